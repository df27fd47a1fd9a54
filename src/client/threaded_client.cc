// pairkv::Client: a ClientCore on its own event loop thread.
#include <fmt/core.h>

#include <condition_variable>
#include <future>
#include <mutex>
#include <span>
#include <thread>
#include <utility>
#include <variant>

#include "client/client_core.h"
#include "client/operation_codec.h"
#include "client/optimistic_update.h"
#include "pairkv/client.h"
#include "runtime/event_loop.h"

namespace pairkv {
namespace {

// A thread that submits faster than the event loop starts calls waits at this queue length.
constexpr size_t kMaxSubmissionCount = 4096;

Duration MeasureElapsed(std::chrono::steady_clock::time_point start_time) {
  return std::chrono::duration_cast<Duration>(std::chrono::steady_clock::now() - start_time);
}

// Converting `duration` to the unit of `limit` could overflow.
bool IsPositiveUpTo(std::chrono::milliseconds duration, Duration limit) {
  return duration.count() > 0 && duration.count() <= ToMilliseconds(limit);
}

class ThreadedClient final : public Client {
 public:
  ThreadedClient(std::unique_ptr<EventLoop> loop, Duration timeout)
      : loop_(std::move(loop)), timeout_(timeout), thread_([this] {
          loop_->Run();
          core_.reset();
        }) {}

  ~ThreadedClient() override {
    loop_->Post([this] {
      is_closing_ = true;
      StopIfIdle();
    });
    thread_.join();
  }

  absl::Status StartCore(ClientCoreOptions options) {
    std::promise<absl::Status> promise;
    std::future<absl::Status> future = promise.get_future();
    loop_->Post([this, options = std::move(options), promise = std::move(promise)]() mutable {
      core_ = ClientCore::Create(*loop_, std::move(options));
      core_->WaitForMap(FulfillPromise(std::move(promise)));
    });
    return future.get();
  }

  Result Commit(Transaction transaction) override {
    return SubmitForFuture(MakeRequest(std::move(transaction), /*retry_conflicts=*/true)).get();
  }
  void CommitAsync(Transaction transaction, ResultCallback done) override {
    Submit({MakeRequest(std::move(transaction), /*retry_conflicts=*/true),
            ToCoreCallback(std::move(done))});
  }
  Result TryCommit(Transaction transaction) override {
    return SubmitForFuture(MakeRequest(std::move(transaction), /*retry_conflicts=*/false)).get();
  }
  void TryCommitAsync(Transaction transaction, ResultCallback done) override {
    Submit({MakeRequest(std::move(transaction), /*retry_conflicts=*/false),
            ToCoreCallback(std::move(done))});
  }

  Result GetTokenResult(std::string token, TokenOptions options) override {
    return SubmitForFuture(MakeLookup(std::move(token), options)).get();
  }
  void GetTokenResultAsync(std::string token, TokenOptions options, ResultCallback done) override {
    Submit({MakeLookup(std::move(token), options), ToCoreCallback(std::move(done))});
  }

  Result Update(const std::vector<std::string>& keys, const UpdateFunction& update,
                UpdateOptions options) override {
    if (IsLoopThread() || !IsValid(options)) return MakeInvalidResult(ErrorCode::kInvalidOperation);
    const auto start_time = std::chrono::steady_clock::now();
    const Duration timeout = GetTimeout(options);
    UpdateLoop loop(keys, std::move(options.token), Time(), timeout, options.token_options);
    while (true) {
      UpdateLoop::Calls calls = loop.BuildCalls(update, [&] { return MeasureElapsed(start_time); });
      if (calls.empty()) return loop.TakeResult();
      std::vector<std::future<Result>> results;
      std::vector<Submission> submissions;
      for (CallRequest& call : calls) {
        std::promise<Result> promise;
        results.push_back(promise.get_future());
        submissions.push_back({std::move(call), FulfillPromise(std::move(promise))});
      }
      EnqueueSubmissions(submissions);
      for (size_t index = 0; index < results.size(); ++index) {
        loop.RecordResult(index, results[index].get());
      }
    }
  }

  void UpdateAsync(std::vector<std::string> keys, UpdateFunction update, ResultCallback done,
                   UpdateOptions options) override {
    Submit({AsyncUpdate{std::move(keys), std::move(update), std::move(options)},
            ToCoreCallback(std::move(done))});
  }

 private:
  struct AsyncUpdate {
    std::vector<std::string> keys;
    UpdateFunction function;
    UpdateOptions options;
  };
  struct Submission {
    std::variant<CallRequest, AsyncUpdate> request;
    ClientCore::ResultCallback done;
    std::chrono::steady_clock::time_point start_time = std::chrono::steady_clock::now();
  };

  static bool IsValid(const UpdateOptions& options) {
    return options.timeout.count() == 0 || IsPositiveUpTo(options.timeout, kMaxCallTimeout);
  }
  Duration GetTimeout(const UpdateOptions& options) const {
    return options.timeout.count() == 0 ? timeout_ : options.timeout;
  }
  static ClientCore::ResultCallback ToCoreCallback(ResultCallback done) {
    if (done == nullptr) return [](const Result&) {};
    return done;
  }

  static CallRequest MakeRequest(Transaction transaction, bool retry_conflicts) {
    return {transaction.TakeOperations(),
            {.retry_conflicts = retry_conflicts,
             .token = transaction.token(),
             .token_options = transaction.token_options()}};
  }
  static CallRequest MakeLookup(std::string token, TokenOptions options) {
    return {
        .options = {.token = std::move(token), .token_options = options, .looks_up_token = true}};
  }

  template <typename T>
  static absl::AnyInvocable<void(T)> FulfillPromise(std::promise<T> promise) {
    return [promise = std::move(promise)](T value) mutable { promise.set_value(std::move(value)); };
  }

  bool IsLoopThread() const { return std::this_thread::get_id() == thread_.get_id(); }

  std::future<Result> SubmitForFuture(CallRequest request) {
    std::promise<Result> promise;
    std::future<Result> future = promise.get_future();
    if (IsLoopThread()) {
      promise.set_value(MakeInvalidResult(ErrorCode::kInvalidOperation));
    } else {
      Submit({std::move(request), FulfillPromise(std::move(promise))});
    }
    return future;
  }

  void Submit(Submission submission) {
    if (IsLoopThread()) return StartCall(std::move(submission));
    EnqueueSubmissions({&submission, 1});
  }

  void EnqueueSubmissions(std::span<Submission> submissions) {
    std::unique_lock lock(mutex_);
    has_room_.wait(lock, [this] { return submissions_.size() < kMaxSubmissionCount; });
    // Posting under the lock orders it before the destructor's Post.
    if (submissions_.empty()) loop_->Post([this] { StartSubmissions(); });
    for (Submission& submission : submissions) submissions_.push_back(std::move(submission));
  }

  void StartSubmissions() {
    {
      const std::lock_guard lock(mutex_);
      starting_.swap(submissions_);
    }
    has_room_.notify_all();
    for (Submission& submission : starting_) StartCall(std::move(submission));
    starting_.clear();
  }

  void StartCall(Submission submission) {
    ++pending_count_;
    auto done = [this, done = std::move(submission.done)](Result result) mutable {
      done(std::move(result));
      --pending_count_;
      StopIfIdle();
    };
    const Duration queue_delay = MeasureElapsed(submission.start_time);
    if (auto* call = std::get_if<CallRequest>(&submission.request)) {
      Duration& timeout = call->options.timeout;
      timeout = (timeout == Duration::zero() ? timeout_ : timeout) - queue_delay;
      if (timeout <= Duration::zero()) {
        const bool has_token = !call->options.token.empty();
        return PostResult(std::move(done), {has_token ? Outcome::kUnknown : Outcome::kUnavailable});
      }
      return core_->Execute(std::move(call->operations), std::move(call->options), std::move(done));
    }
    auto& [keys, function, options] = std::get<AsyncUpdate>(submission.request);
    if (function == nullptr || !IsValid(options)) {
      return PostResult(std::move(done), MakeInvalidResult(ErrorCode::kInvalidOperation));
    }
    const Duration timeout = GetTimeout(options);
    StartUpdate(*core_, *loop_,
                UpdateLoop(std::move(keys), std::move(options.token),
                           loop_->GetTime() - queue_delay, timeout, options.token_options),
                std::move(function), std::move(done));
  }

  void PostResult(ClientCore::ResultCallback done, Result result) {
    loop_->Post([done = std::move(done), result = std::move(result)]() mutable {
      done(std::move(result));
    });
  }

  void StopIfIdle() {
    if (is_closing_ && pending_count_ == 0) loop_->Stop();
  }

  const std::unique_ptr<EventLoop> loop_;
  const Duration timeout_;

  std::mutex mutex_;
  std::condition_variable has_room_;
  std::vector<Submission> submissions_;  // Guarded by `mutex_`.

  // Used only on `thread_`.
  std::unique_ptr<ClientCore> core_;
  std::vector<Submission> starting_;
  size_t pending_count_ = 0;
  bool is_closing_ = false;

  std::thread thread_;
};

absl::Status ValidateOptions(const ClientOptions& options) {
  if (options.seed_addresses.empty()) return absl::InvalidArgumentError("seed_addresses is empty");
  if (!IsPositiveUpTo(options.timeout, kMaxCallTimeout)) {
    return absl::InvalidArgumentError("timeout must be between 1 ms and 24 hours");
  }
  if (!IsPositiveUpTo(options.token_retention, std::chrono::years(1))) {
    return absl::InvalidArgumentError("token_retention must be between 1 ms and 1 year");
  }
  if (!IsPositiveUpTo(options.max_queue_delay, kMaxCallTimeout)) {
    return absl::InvalidArgumentError("max_queue_delay must be between 1 ms and 24 hours");
  }
  if (options.max_pending_calls == 0) return absl::InvalidArgumentError("max_pending_calls is 0");
  return absl::OkStatus();
}

absl::StatusOr<std::unique_ptr<Client>> CreateClient(const ClientOptions& options) {
  if (absl::Status status = ValidateOptions(options); !status.ok()) return status;
  auto loop = EventLoop::Create({.tls = {.ca_file = options.tls_ca_file}});
  if (!loop.ok()) return loop.status();
  auto client = std::make_unique<ThreadedClient>(*std::move(loop), options.timeout);
  const absl::Status status = client->StartCore({.seed_addresses = options.seed_addresses,
                                                 .password = options.password,
                                                 .timeout = options.timeout,
                                                 .token_retention = options.token_retention,
                                                 .max_pending_calls = options.max_pending_calls,
                                                 .max_queue_delay = options.max_queue_delay,
                                                 .connect_eagerly = options.connect_eagerly});
  if (!status.ok()) return status;
  return client;
}

}  // namespace

std::unique_ptr<Client> Client::Connect(const ClientOptions& options, std::string& error) {
  absl::StatusOr<std::unique_ptr<Client>> client = CreateClient(options);
  error = std::string(client.status().message());
  return client.ok() ? *std::move(client) : nullptr;
}

}  // namespace pairkv
