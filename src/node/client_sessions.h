// The open channels of clients.
#ifndef PAIRKV_NODE_CLIENT_SESSIONS_H_
#define PAIRKV_NODE_CLIENT_SESSIONS_H_

#include <map>
#include <memory>

#include "absl/container/flat_hash_map.h"
#include "transaction/transaction_context.h"

namespace pairkv {

class ClientSessions final : public Responder {
 public:
  class Handler {
   public:
    virtual ~Handler() = default;
    virtual void OnRequest(const Caller& caller, const Request& request) = 0;
    virtual void OnStallReport(BucketId bucket) = 0;
    virtual NodeStatus GetStatus() = 0;
  };

  ClientSessions(NodeContext& context, Handler& handler);

  // Takes over an accepted, open channel of ChannelKind::kClient.
  void Adopt(std::unique_ptr<Channel> channel);
  void OnMapChanged();
  size_t size() const { return sessions_.size(); }

  void Respond(const Caller& caller, const Verdict& verdict, std::string_view body,
               uint64_t read_stamp) override;
  bool IsConnected(const Caller& caller) const override {
    return sessions_.contains(caller.session_id);
  }

 private:
  class Session final : public Channel::Handler {
   public:
    Session(ClientSessions& owner, uint64_t id, std::unique_ptr<Channel> channel);

    Channel& channel() { return *channel_; }
    // Stops reading while the client does not read its replies.
    bool IsBacklogged();

    bool OnMessage(Channel& channel, MessageType type, std::string_view payload) override;
    void OnClose(Channel& channel, const absl::Status& reason) override;
    void OnDrained(Channel& channel) override { channel.connection().SetReadingPaused(false); }

   private:
    void OnRequest(const Request& request);

    ClientSessions& owner_;
    uint64_t id_;
    std::unique_ptr<Channel> channel_;
  };
  struct MapWaiter {
    MapVersion base_version = 0;
    Time deadline{};
  };

  void Close(uint64_t session_id);
  void OnMapRequest(uint64_t session_id, const MapRequest& request);
  void SendMap(uint64_t session_id, MapVersion base_version);
  void AnswerMapWaiters();

  NodeContext& context_;
  Handler& handler_;
  absl::flat_hash_map<uint64_t, std::unique_ptr<Session>> sessions_;
  absl::flat_hash_map<uint64_t, uint64_t> session_by_client_;
  std::map<uint64_t, MapWaiter> map_waiters_;  // By session ID.
  uint64_t next_session_id_ = 1;
  Timer map_timer_;
};

}  // namespace pairkv

#endif  // PAIRKV_NODE_CLIENT_SESSIONS_H_
