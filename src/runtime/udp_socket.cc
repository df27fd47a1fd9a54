#include "runtime/udp_socket.h"

#include <netinet/udp.h>
#include <sys/random.h>

#include <array>

#include "runtime/file_descriptor.h"

namespace pairkv {
namespace {

// The kernel limits it to net.core.rmem_max and net.core.wmem_max.
constexpr int kSocketBufferBytes = 4 << 20;
// More than a paused process finds queued: a sender falls back to TCP after its first timeout.
constexpr size_t kMaxDatagramsPerIteration = 4096;

// Holds whatever the kernel has coalesced. The excess over 64 KiB keeps the starts of the buffers
// in different cache sets.
constexpr size_t kReceiveBufferBytes = (size_t{64} << 10U) + 1536;

// The ancillary data UDP_SEGMENT or UDP_GRO: the size of the datagrams in a buffer.
template <typename Size>
struct DatagramSizeMessage {
  static constexpr size_t kLength = CMSG_LEN(sizeof(Size));

  size_t length = kLength;  // The first three fields are a cmsghdr.
  int level = SOL_UDP;
  int type = UDP_SEGMENT;
  Size datagram_bytes = 0;
};
static_assert(offsetof(DatagramSizeMessage<int>, datagram_bytes) == CMSG_LEN(0));

class UdpSocket final : public DatagramSocket {
 public:
  UdpSocket(Poller& poller, Counters& counters, FileDescriptor socket, const SocketAddress& address)
      : DatagramSocket(counters, address),
        socket_(std::move(socket)),
        watcher_(poller, socket_.get(), [this] { ReceiveDatagrams(); }) {
    const int zero = 0;
    has_segmentation_offload_ =
        setsockopt(socket_.get(), SOL_UDP, UDP_SEGMENT, &zero, sizeof(zero)) == 0;
    for (size_t index = 0; index < kBatchSize; ++index) ResetReceiveMessage(index);
    watcher_.EnableAsBusy();
  }

  bool HasSegmentationOffload() const override { return has_segmentation_offload_; }

 private:
  // The arguments of sendmmsg or recvmmsg.
  template <typename Size>
  struct MessageBatch {
    struct Fields {
      SocketAddress remote;
      iovec vector{};
      DatagramSizeMessage<Size> size;
    };

    // `bytes` is one datagram unless `has_size`.
    void SetMessage(size_t index, std::span<char> bytes, bool has_size) {
      fields[index].vector = {bytes.data(), bytes.size()};
      messages[index].msg_hdr = {.msg_name = &fields[index].remote,
                                 .msg_namelen = sizeof(SocketAddress),
                                 .msg_iov = &fields[index].vector,
                                 .msg_iovlen = 1,
                                 .msg_control = has_size ? &fields[index].size : nullptr,
                                 .msg_controllen = has_size ? sizeof(fields[index].size) : 0};
    }

    std::array<mmsghdr, kBatchSize> messages{};
    std::array<Fields, kBatchSize> fields{};
  };

  // Not Runtime::GenerateRandom, whose later values can be computed from earlier ones.
  uint64_t GenerateToken() override {
    uint64_t token = 0;
    const ssize_t result = getrandom(&token, sizeof(token), 0);
    PAIRKV_CHECK(result == sizeof(token) || errno == EINTR, "getrandom: errno={}", errno);
    return token;
  }

  void TransmitDatagrams(std::span<DatagramRun* const> runs) override {
    for (size_t index = 0; index < runs.size(); ++index) {
      DatagramRun& run = *runs[index];
      send_batch_.fields[index].remote = run.remote;
      send_batch_.fields[index].size.datagram_bytes = static_cast<uint16_t>(run.datagram_bytes);
      send_batch_.SetMessage(index, run.bytes, run.bytes.size() > run.datagram_bytes);
    }
    for (size_t index = 0; index < runs.size();) {
      const int result = sendmmsg(socket_.get(), &send_batch_.messages[index],
                                  static_cast<unsigned>(runs.size() - index), 0);
      if (result < 0 && runs[index]->CountDatagrams() > 1) {
        // The device cannot compute checksums.
        if (errno == EIO) has_segmentation_offload_ = false;
        SendSeparately(*runs[index]);
      }
      index += static_cast<size_t>(std::max(result, 1));
    }
  }

  void SendSeparately(const DatagramRun& run) {
    for (size_t index = 0; index < run.CountDatagrams(); ++index) {
      const std::string_view datagram = run.GetDatagram(index);
      sendto(socket_.get(), datagram.data(), datagram.size(), 0, &run.remote.generic,
             run.remote.GetLength());
    }
  }

  void ResetReceiveMessage(size_t index) {
    receive_batch_.SetMessage(index,
                              {&receive_buffers_[index * kReceiveBufferBytes], kReceiveBufferBytes},
                              /*has_size=*/true);
  }

  void ReceiveDatagrams() {
    for (size_t total = 0; total < kMaxDatagramsPerIteration;) {
      const int result =
          recvmmsg(socket_.get(), receive_batch_.messages.data(), kBatchSize, 0, nullptr);
      const auto count = static_cast<size_t>(std::max(result, 0));
      for (size_t index = 0; index < count; ++index) {
        const mmsghdr& message = receive_batch_.messages[index];
        const auto& [remote, vector, size] = receive_batch_.fields[index];
        const std::span<char> bytes(static_cast<char*>(vector.iov_base), message.msg_len);
        const bool is_run = message.msg_hdr.msg_controllen > 0 && size.datagram_bytes > 0;
        const size_t datagram_bytes = is_run ? size.datagram_bytes : bytes.size();
        size_t offset = 0;
        do {
          AddReceivedDatagram(
              remote, bytes.subspan(offset, std::min(datagram_bytes, bytes.size() - offset)));
          ++total;
        } while ((offset += datagram_bytes) < bytes.size());
        ResetReceiveMessage(index);
      }
      DispatchSegments();
      if (count < kBatchSize) return;
    }
  }

  const FileDescriptor socket_;
  ReadWatcher watcher_;
  bool has_segmentation_offload_ = false;
  const std::unique_ptr<char[]> receive_buffers_ =
      std::make_unique_for_overwrite<char[]>(kBatchSize * kReceiveBufferBytes);
  MessageBatch<uint16_t> send_batch_;
  MessageBatch<int> receive_batch_;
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
  SetSocketOption(descriptor, SOL_UDP, UDP_GRO, 1);
  return std::make_unique<UdpSocket>(poller, counters, std::move(descriptor), address);
}

}  // namespace pairkv
