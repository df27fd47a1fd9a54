// A server that exchanges the messages of pairkv's protocol, and does nothing else.
#ifndef PAIRKV_BENCH_NETWORK_FLOOR_RELAY_H_
#define PAIRKV_BENCH_NETWORK_FLOOR_RELAY_H_

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "runtime/runtime.h"

namespace pairkv::bench {

enum class CallKind : uint8_t {
  kEcho,       // Answered at once, like a trade's read.
  kReplicate,  // Answered after an echo from a partner, like a read, a write or a prepare.
  kCommit,     // A kReplicate on each participant, then one here, then an echo to each participant.
};

struct CallHeader {
  uint64_t id = 0;
  CallKind kind = CallKind::kEcho;
  uint8_t participant_count = 0;
};

// A connection that carries messages of a fixed size. It does not reconnect.
class MessageStream final : private Connection::Handler {
 public:
  using Receiver = absl::AnyInvocable<void(MessageStream&, const CallHeader&)>;

  MessageStream(std::unique_ptr<Connection> connection, Receiver receiver);
  void Send(const CallHeader& header);

 private:
  size_t OnData(std::string_view input) override;
  void OnClosed(const absl::Status& /*reason*/) override { connection_.reset(); }

  std::unique_ptr<Connection> connection_;
  Receiver receiver_;
};

// One connection to each server. A call to a server that has failed never completes.
class RelayClient {
 public:
  RelayClient(Runtime& runtime, const std::vector<std::string>& addresses);

  size_t DrawServer() const { return runtime_.GenerateRandom() % addresses_.size(); }
  void Call(size_t server, CallKind kind, size_t participant_count, Callback done);
  // Sends one call to each of `servers`, and calls `done` after the last reply.
  void CallAll(const std::vector<size_t>& servers, CallKind kind, Callback done);

 private:
  Runtime& runtime_;
  const std::vector<std::string>& addresses_;
  std::vector<std::unique_ptr<MessageStream>> streams_;  // Null until the first call.
  absl::flat_hash_map<uint64_t, Callback> calls_;
  uint64_t last_id_ = 0;
};

class RelayServer {
 public:
  // `addresses[index]` is this server, and its partners follow it.
  RelayServer(Runtime& runtime, const std::vector<std::string>& addresses, size_t index);

  absl::Status Listen(const std::string& address);

 private:
  void HandleCall(MessageStream& stream, const CallHeader& header);
  size_t DrawPartner() const;

  Runtime& runtime_;
  size_t index_;
  size_t server_count_;
  RelayClient client_;
  std::unique_ptr<Listener> listener_;
  std::vector<std::unique_ptr<MessageStream>> streams_;
};

}  // namespace pairkv::bench

#endif  // PAIRKV_BENCH_NETWORK_FLOOR_RELAY_H_
