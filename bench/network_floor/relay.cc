#include "bench/network_floor/relay.h"

#include <algorithm>
#include <cstring>

#include "cluster/status_macros.h"

namespace pairkv::bench {
namespace {

constexpr size_t kMessageBytes = 300;  // About the mean of the main job.
constexpr size_t kRelayPartnerCount = 16;

}  // namespace

MessageStream::MessageStream(std::unique_ptr<Connection> connection, Receiver receiver)
    : connection_(std::move(connection)), receiver_(std::move(receiver)) {
  connection_->SetHandler(this);
}

void MessageStream::Send(const CallHeader& header) {
  if (connection_ == nullptr) return;
  ByteBuffer& output = connection_->GetOutput();
  char* message = output.Reserve(kMessageBytes);
  std::memset(message, 0, kMessageBytes);
  std::memcpy(message, &header, sizeof(header));
  output.Commit(kMessageBytes);
}

size_t MessageStream::OnData(std::string_view input) {
  size_t offset = 0;
  for (; input.size() - offset >= kMessageBytes; offset += kMessageBytes) {
    CallHeader header;
    std::memcpy(&header, input.data() + offset, sizeof(header));
    receiver_(*this, header);
  }
  return offset;
}

RelayClient::RelayClient(Runtime& runtime, const std::vector<std::string>& addresses)
    : runtime_(runtime), addresses_(addresses), streams_(addresses.size()) {}

void RelayClient::Call(size_t server, CallKind kind, size_t participant_count, Callback done) {
  if (streams_[server] == nullptr) {
    streams_[server] = std::make_unique<MessageStream>(
        runtime_.Connect(addresses_[server]), [this](MessageStream&, const CallHeader& reply) {
          if (auto call = calls_.extract(reply.id)) call.mapped()();
        });
  }
  calls_.emplace(++last_id_, std::move(done));
  streams_[server]->Send({last_id_, kind, static_cast<uint8_t>(participant_count)});
}

void RelayClient::CallAll(const std::vector<size_t>& servers, CallKind kind, Callback done) {
  if (servers.empty()) return done();
  const auto state = std::make_shared<std::pair<size_t, Callback>>(servers.size(), std::move(done));
  for (const size_t server : servers) {
    Call(server, kind, 0, [state] {
      if (--state->first == 0) state->second();
    });
  }
}

RelayServer::RelayServer(Runtime& runtime, const std::vector<std::string>& addresses, size_t index)
    : runtime_(runtime),
      index_(index),
      server_count_(addresses.size()),
      client_(runtime, addresses) {}

absl::Status RelayServer::Listen(const std::string& address) {
  PAIRKV_TRY_VALUE(listener, runtime_.Listen(address, [this](std::unique_ptr<Connection> accepted) {
    streams_.push_back(std::make_unique<MessageStream>(
        std::move(accepted),
        [this](MessageStream& stream, const CallHeader& header) { HandleCall(stream, header); }));
  }));
  listener_ = std::move(listener);
  return absl::OkStatus();
}

void RelayServer::HandleCall(MessageStream& stream, const CallHeader& header) {
  if (header.kind == CallKind::kEcho) return stream.Send(header);
  std::vector<size_t> participants(header.participant_count);
  for (size_t& participant : participants) participant = client_.DrawServer();
  client_.CallAll(participants, CallKind::kReplicate, [this, &stream, header, participants] {
    client_.Call(DrawPartner(), CallKind::kEcho, 0, [this, &stream, header, participants] {
      stream.Send(header);
      client_.CallAll(participants, CallKind::kEcho, [] {});
    });
  });
}

size_t RelayServer::DrawPartner() const {
  const size_t partner_count = std::min(kRelayPartnerCount, server_count_ - 1);
  return (index_ + 1 + runtime_.GenerateRandom() % partner_count) % server_count_;
}

}  // namespace pairkv::bench
