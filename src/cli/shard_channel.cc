#include "cli/shard_channel.h"

#include <sys/socket.h>

#include <cerrno>
#include <future>

namespace pairkv {
namespace {

struct ShardMessageHeader {
  uint64_t request_id = 0;
  int32_t status_code = 0;
  uint32_t text_size = 0;
};

bool ReceiveExactly(int descriptor, char* data, size_t size) {
  while (size > 0) {
    const ssize_t count = TEMP_FAILURE_RETRY(recv(descriptor, data, size, 0));
    if (count <= 0) return false;
    data += count;
    size -= count;
  }
  return true;
}

}  // namespace

void SendShardMessage(int descriptor, const ShardMessage& message, bool may_block) {
  const ShardMessageHeader header{message.request_id, message.status_code,
                                  static_cast<uint32_t>(message.text.size())};
  const std::string bytes =
      std::string(reinterpret_cast<const char*>(&header), sizeof(header)) + message.text;
  for (std::string_view rest = bytes; !rest.empty();) {
    const ssize_t count = TEMP_FAILURE_RETRY(
        send(descriptor, rest.data(), rest.size(), MSG_NOSIGNAL | (may_block ? 0 : MSG_DONTWAIT)));
    if (count < 0) return;
    rest.remove_prefix(count);
  }
}

std::optional<ShardMessage> ReceiveShardMessage(int descriptor) {
  ShardMessageHeader header;
  if (!ReceiveExactly(descriptor, reinterpret_cast<char*>(&header), sizeof(header))) {
    return std::nullopt;
  }
  ShardMessage message{header.request_id, header.status_code, std::string(header.text_size, '\0')};
  if (!ReceiveExactly(descriptor, message.text.data(), header.text_size)) return std::nullopt;
  return message;
}

ShardChannel::ShardChannel(EventLoop& loop, HttpServer& http)
    : loop_(loop),
      http_(std::make_shared<HttpServer*>(&http)),
      thread_([this] { ServeRequests(); }) {}

ShardChannel::~ShardChannel() {
  *http_ = nullptr;
  shutdown(kShardDescriptor, SHUT_RDWR);
}

void ShardChannel::ServeRequests() {
  SendShardMessage(kShardDescriptor, {}, /*may_block=*/true);
  while (const std::optional<ShardMessage> request = ReceiveShardMessage(kShardDescriptor)) {
    // This thread sends the response, so that a paused supervisor cannot block the loop.
    const auto promise = std::make_shared<std::promise<HttpResponse>>();
    std::future<HttpResponse> future = promise->get_future();
    loop_.Post([http = http_, path = request->text, promise] {
      if (*http == nullptr) return;
      (*http)->ServeAuthorized(
          path, [promise](const HttpResponse& response) { promise->set_value(response); });
    });
    if (future.wait_for(kShardResponseTimeout) != std::future_status::ready) continue;
    HttpResponse response = future.get();
    SendShardMessage(kShardDescriptor,
                     {request->request_id, response.status_code, std::move(response.body)},
                     /*may_block=*/true);
  }
  // A service manager signals every process of the command. After the supervisor's request, that
  // signal would count as a second one, which skips the replies that are due.
  const auto stop_handler = std::signal(SIGTERM, SIG_IGN);
  std::signal(kShardSecondStopSignal, stop_handler);
  std::signal(SIGINT, SIG_IGN);
  loop_.Post([http = http_, &loop = loop_] {
    if (*http != nullptr) loop.Stop();
  });
}

}  // namespace pairkv
