#include "client/client_core.h"

#include <algorithm>
#include <utility>

#include "absl/strings/str_cat.h"
#include "client/atomic_key_count_call.h"
#include "client/key_count_call.h"
#include "client/query_call.h"
#include "client/read_call.h"
#include "client/token_call.h"
#include "protocol/keys.h"

namespace pairkv {
namespace {

class ClientCoreImpl final : public ClientCore, private Dispatcher::Observer {
 public:
  ClientCoreImpl(Runtime& runtime, ClientCoreOptions options)
      : options_(std::move(options)),
        dispatcher_(runtime, options_, *this),
        context_{runtime, options_, dispatcher_, calls_},
        calls_(runtime, options_, dispatcher_.links()) {}

  void Execute(std::vector<Operation> operations, CallOptions options,
               ResultCallback done) override {
    if (!options.token.empty() || !options.token_blocks.empty()) LimitTokenTimeout(options);
    std::unique_ptr<Call> call;
    if (!options.token.empty() || options.looks_up_token) {
      call = CreateCall<TokenCall>(operations, options, done);
    } else if (!options.token_blocks.empty()) {
      call = CreateCall<MultiTokenCall>(operations, options, done);
    } else if (options.locks_keys || std::ranges::any_of(operations, IsWrite, &Operation::code)) {
      call = CreateCall<WriteCall>(operations, options, done);
    } else {
      call = CreateCall<ReadCall>(operations, options, done);
    }
    calls_.AddCall(std::move(call));
  }

  void QueryBucket(RequestKind kind, BucketId bucket, std::string body,
                   BodyCallback done) override {
    calls_.AddCall(
        std::make_unique<QueryCall>(context_, kind, bucket, std::move(body), std::move(done)));
  }

  void CountKeys(uint64_t max_bucket_key_count, KeyCountCallback done) override {
    calls_.AddCall(std::make_unique<KeyCountCall>(context_, max_bucket_key_count, std::move(done)));
  }

  void CountKeysAtomically(Duration timeout, TotalCallback done) override {
    calls_.AddCall(std::make_unique<AtomicKeyCountCall>(context_, timeout, std::move(done)));
  }

  void WaitForMap(absl::AnyInvocable<void(absl::Status)> done) override {
    calls_.AddCall(std::make_unique<MapWaitCall>(context_, seed_error_, std::move(done)));
  }

  const ClusterMap& GetMap() const override { return dispatcher_.map(); }

  uint8_t GetKeyWriteRate(std::string_view key) const override {
    return context_.homes.GetLog2WriteRate(key, context_.now());
  }

  bool IsKeySuspect(std::string_view key) const override {
    if (GetMap().bucket_count() == 0) return false;
    std::string stored_key(key);
    EscapeKey(stored_key);
    return dispatcher_.IsSuspect(ComputeBucket(stored_key, GetMap().bucket_count()));
  }

 private:
  void LimitTokenTimeout(CallOptions& options) const {
    const Duration max_timeout = context_.GetMaxTokenDelay() - options.age;
    if (options.timeout == Duration::zero()) options.timeout = options_.timeout;
    if (max_timeout > Duration::zero()) options.timeout = std::min(options.timeout, max_timeout);
  }

  // Moves from each argument.
  template <typename CallType>
  std::unique_ptr<Call> CreateCall(std::vector<Operation>& operations, CallOptions& options,
                                   ResultCallback& done) {
    return std::make_unique<CallType>(context_, std::move(operations), std::move(options),
                                      std::move(done));
  }

  void OnMapChanged() override { calls_.SetNodeCount(GetMap().nodes().size()); }

  void OnCredit(NodeId node, const Credit& credit) override { calls_.SetCredit(node, credit); }

  void OnDisconnected() override {
    ++context_.disconnection_count;
    calls_.ReportDisconnection();
  }

  void OnSeedFailed(const std::string& address, const absl::Status& reason) override {
    seed_error_ = absl::Status(reason.code(), absl::StrCat(address, ": ", reason.message()));
    if (absl::IsPermissionDenied(reason) && GetMap().bucket_count() == 0) {
      calls_.AbortCalls(ErrorCode::kPermissionDenied);
    }
  }

  const ClientCoreOptions options_;
  absl::Status seed_error_;
  Dispatcher dispatcher_;
  CallContext context_;
  CallTable calls_;  // Last, because running calls refer to the other members.
};

}  // namespace

std::unique_ptr<ClientCore> ClientCore::Create(Runtime& runtime, ClientCoreOptions options) {
  if (options.shared_map == nullptr) options.shared_map = CreateSharedMap();
  return std::make_unique<ClientCoreImpl>(runtime, std::move(options));
}

}  // namespace pairkv
