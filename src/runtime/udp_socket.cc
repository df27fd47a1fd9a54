#include "runtime/udp_socket.h"

#include <sys/random.h>

#include <array>

#include "runtime/file_descriptor.h"

namespace pairkv {
namespace {

// The kernel limits it to net.core.rmem_max and net.core.wmem_max.
constexpr int kSocketBufferBytes = 4 << 20;
// More than a paused process finds queued: a sender falls back to TCP after its first timeout.
constexpr size_t kMaxDatagramsPerIteration = 4096;

class UdpSocket final : public DatagramSocket {
 public:
  UdpSocket(Poller& poller, Counters& counters, FileDescriptor socket, const SocketAddress& address)
      : DatagramSocket(counters, address),
        socket_(std::move(socket)),
        watcher_(poller, socket_.get(), [this] { ReceiveDatagrams(); }) {
    for (size_t index = 0; index < kBatchSize; ++index) {
      receive_batch_.SetMessage(index, received_[index].remote, received_[index].bytes);
    }
  }

  // Returns 0 or an error number.
  int StartReceiving() { return watcher_.SetEnabled(true); }

 private:
  struct ReceiveBuffer {
    SocketAddress remote;
    std::array<char, kMaxDatagramBytes> bytes;
  };

  // The arguments of sendmmsg or recvmmsg.
  struct MessageBatch {
    void SetMessage(size_t index, SocketAddress& remote, std::span<char> bytes) {
      vectors[index] = {bytes.data(), bytes.size()};
      messages[index].msg_hdr = {.msg_name = &remote,
                                 .msg_namelen = sizeof(SocketAddress),
                                 .msg_iov = &vectors[index],
                                 .msg_iovlen = 1};
    }

    std::array<mmsghdr, kBatchSize> messages{};
    std::array<iovec, kBatchSize> vectors{};
  };

  // Not Runtime::GenerateRandom, whose later values can be computed from earlier ones.
  uint64_t GenerateToken() override {
    uint64_t token = 0;
    const ssize_t result = getrandom(&token, sizeof(token), 0);
    PAIRKV_CHECK(result == sizeof(token) || errno == EINTR, "getrandom: errno={}", errno);
    return token;
  }

  void TransmitDatagrams(std::span<Datagram> datagrams) override {
    for (size_t index = 0; index < datagrams.size(); ++index) {
      send_batch_.SetMessage(index, datagrams[index].remote, datagrams[index].bytes);
    }
    for (size_t index = 0; index < datagrams.size();) {
      const int result = sendmmsg(socket_.get(), &send_batch_.messages[index],
                                  static_cast<unsigned>(datagrams.size() - index), 0);
      index += static_cast<size_t>(std::max(result, 1));
    }
  }

  void ReceiveDatagrams() {
    for (size_t total = 0; total < kMaxDatagramsPerIteration; total += kBatchSize) {
      const int result =
          recvmmsg(socket_.get(), receive_batch_.messages.data(), kBatchSize, 0, nullptr);
      const auto count = static_cast<size_t>(std::max(result, 0));
      for (size_t index = 0; index < count; ++index) {
        AddReceivedDatagram(received_[index].remote, {received_[index].bytes.data(),
                                                      receive_batch_.messages[index].msg_len});
      }
      DispatchSegments();
      if (count < kBatchSize) return;
    }
  }

  const FileDescriptor socket_;
  ReadWatcher watcher_;
  const std::unique_ptr<ReceiveBuffer[]> received_ =
      std::make_unique_for_overwrite<ReceiveBuffer[]>(kBatchSize);
  MessageBatch send_batch_;
  MessageBatch receive_batch_;
};

}  // namespace

std::unique_ptr<DatagramSocket> OpenUdpSocket(Poller& poller, Counters& counters,
                                              const SocketAddress& address) {
  FileDescriptor descriptor(
      socket(address.generic.sa_family, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!descriptor.is_open() || bind(descriptor.get(), &address.generic, address.GetLength()) != 0) {
    return nullptr;
  }
  SetSocketOption(descriptor, SOL_SOCKET, SO_RCVBUF, kSocketBufferBytes);
  SetSocketOption(descriptor, SOL_SOCKET, SO_SNDBUF, kSocketBufferBytes);
  // Unfragmented IPv4 packets need no ID, whose counter all CPUs share.
  SetSocketOption(descriptor, IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_DO);
  auto result = std::make_unique<UdpSocket>(poller, counters, std::move(descriptor), address);
  return result->StartReceiving() == 0 ? std::move(result) : nullptr;
}

}  // namespace pairkv
