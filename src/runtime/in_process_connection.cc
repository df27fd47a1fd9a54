#include "runtime/in_process_connection.h"

namespace pairkv {
namespace {

class InProcessConnection final : public BufferedConnection {
 public:
  using BufferedConnection::BufferedConnection;

  ~InProcessConnection() override {
    if (peer_ == nullptr) return;
    peer_->peer_ = nullptr;
    if (!output().empty()) peer_->QueueInput(output().view());
    peer_->EndInput();
    peer_->RequestFlush();
  }

  void Link(InProcessConnection& peer) {
    peer_ = &peer;
    peer.peer_ = this;
    // Holds input until the listener has set a handler.
    peer.SetReadingPaused(true);
  }

  void Refuse() {
    if (peer_ == nullptr) return;
    peer_->Fail(absl::UnavailableError("connect: the listener was closed"));
    std::exchange(peer_, nullptr)->peer_ = nullptr;
  }

  void SetDeadPeerTimeout(Duration /*timeout*/) override {}

 private:
  void Flush() override {
    if (peer_ != nullptr) {
      if (peer_->is_input_blocked()) return;
      peer_->QueueInput(output().view());
    }
    ConsumeOutput(output().size());
  }

  void SetInputBlocked(bool blocked) override {
    if (!blocked && peer_ != nullptr) peer_->RequestFlush();
  }

  InProcessConnection* peer_ = nullptr;
};

}  // namespace

std::unique_ptr<Connection> ConnectInProcess(ConnectionContext& context,
                                             std::weak_ptr<Runtime::AcceptCallback> on_accept) {
  auto client = std::make_unique<InProcessConnection>(context);
  auto server = std::make_unique<InProcessConnection>(context);
  client->Link(*server);
  context.runtime.Schedule(
      Duration::zero(), [server = std::move(server), on_accept = std::move(on_accept)]() mutable {
        const std::shared_ptr<Runtime::AcceptCallback> callback = on_accept.lock();
        if (callback == nullptr) return server->Refuse();
        server->SetReadingPaused(false);
        (*callback)(std::move(server));
      });
  return client;
}

}  // namespace pairkv
