// One client connection: reading commands, back-pressure, and closing.
#ifndef PAIRKV_RESP_SESSION_H_
#define PAIRKV_RESP_SESSION_H_

#include <memory>

#include "resp/command.h"
#include "resp/pipeline.h"
#include "resp/pipeline_end_detector.h"

namespace pairkv::resp {

class Session final : private Connection::Handler {
 public:
  class Owner {
   public:
    virtual ~Owner() = default;
    virtual void OnBufferedBytesChanged(size_t old_byte_count, size_t new_byte_count) = 0;
    // The owner destroys the session, but not before this returns.
    virtual void OnSessionEnded(uint64_t id) = 0;
  };

  Session(ServerState& server, Owner& owner, uint64_t id, std::unique_ptr<Connection> connection);
  Session(const Session&) = delete;
  Session& operator=(const Session&) = delete;
  ~Session() override;

  // Reports any change to the owner, and returns the bytes that this connection holds.
  size_t UpdateBufferedBytes();
  // Ends the session once its client has no reason to resend a command that has applied.
  void BeginShutdown() { progress_timer_.Defer(); }

 private:
  size_t OnData(std::string_view input) override;
  void OnClosed(const absl::Status& reason) override;
  void OnDrained() override { progress_timer_.Defer(); }

  void Advance();
  bool IsOutputFull() const;
  bool HasPipelineEnded(Time since, const PipelineEndDetector::Thresholds& thresholds) const;
  void ContinueShutdown();

  ServerState& server_;
  Owner& owner_;
  std::unique_ptr<Connection> connection_;
  SessionState state_;
  CommandParser parser_;
  Pipeline pipeline_;
  PipelineEndDetector end_detector_{server_.runtime, *connection_};
  Timer progress_timer_;
  Timer authentication_timer_;
  Timer linger_timer_;
  Timer shutdown_timer_{server_.runtime, [this] { Advance(); }};
  std::optional<Time> last_call_end_time_;  // Only during a shutdown.
  size_t buffered_bytes_ = 0;
  bool is_reading_paused_ = false;
  bool is_input_finished_ = false;  // Further input is ignored; the replies are still sent.
  bool has_protocol_error_ = false;
};

}  // namespace pairkv::resp

#endif  // PAIRKV_RESP_SESSION_H_
