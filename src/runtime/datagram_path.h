// Connects the HybridStream of one connection to a DatagramSocket and to a timer.
#ifndef PAIRKV_RUNTIME_DATAGRAM_PATH_H_
#define PAIRKV_RUNTIME_DATAGRAM_PATH_H_

#include <memory>

#include "absl/container/inlined_vector.h"
#include "runtime/datagram_socket.h"
#include "runtime/hybrid_stream.h"
#include "runtime/runtime.h"

namespace pairkv {

class DatagramPath final : private DatagramSocket::Receiver, private HybridStream::Delegate {
 public:
  class Owner {
   public:
    virtual ~Owner() = default;
    // May destroy the path.
    virtual void OnDatagramInput(std::string_view bytes) = 0;
    // See Connection::Handler::PreviewData.
    virtual InputPreviewer* PreviewDatagramInput(std::string_view bytes) = 0;
    // is_flush_due() became true.
    virtual void OnFlushDue() = 0;
    // The most bytes that one packet of the reliable stream carries.
    virtual size_t GetMaxSegmentBytes() const = 0;
    // Called once, by the constructor.
    virtual DatagramSocket::Priority GetDatagramPriority() const = 0;
  };

  // An acceptor receives datagrams on the port of its listener, and learns the remote port from
  // them, so its `remote` has port 0. A dialer's `local` has port 0.
  struct Addresses {
    SocketAddress local;
    SocketAddress remote;
  };

  // Returns null if `addresses.local` cannot be bound.
  static std::unique_ptr<DatagramPath> Create(Runtime& runtime, DatagramSocketSet& sockets,
                                              const Addresses& addresses, Owner& owner);
  DatagramPath(Runtime& runtime, DatagramSocketSet& sockets, DatagramSocket& socket,
               const SocketAddress& remote, Owner& owner);
  ~DatagramPath() override { socket_.UnregisterReceiver(local_token_); }

  uint64_t local_token() const { return local_token_; }
  void set_remote_token(uint64_t token) { remote_token_ = token; }
  // While disabled, incoming datagrams are dropped, and so outgoing bytes use TCP.
  void SetReceiveEnabled(bool enabled);

  // See Connection.
  void AllowLateRetransmission(size_t byte_count) { non_urgent_bytes_ += byte_count; }
  void SkipPacketSpacing() { skips_packet_spacing_ = true; }
  void AddPrefetchRange(const void* address, size_t byte_count) {
    prefetch_ranges_.emplace_back(address, byte_count);
  }
  // Starts to load those ranges.
  void PrefetchState() const override;

  // See HybridStream.
  size_t Flush(std::string_view bytes, ByteBuffer& tcp_output);
  bool is_flush_due() const { return stream_.is_flush_due(); }
  void PrefetchSpace(size_t byte_count) const { stream_.PrefetchSpace(byte_count); }
  void ExpireHold() { stream_.ExpireHold(); }
  size_t GetUnacknowledgedBytes() const { return stream_.GetUnacknowledgedBytes(); }
  // Returns the new bytes in the records of `input`, as a view of `input` or of `storage`.
  absl::StatusOr<std::string_view> ReceiveRecords(std::string_view input, ByteBuffer& storage);

 private:
  InputPreviewer* PreviewDatagram(const SocketAddress& source, std::string_view segment) override;
  void OnDatagram(const SocketAddress& source, std::string_view segment) override;
  void SendDatagram(const SegmentHeader& header, std::string_view payload) override;
  bool CanReachRemote() const override { return remote_token_ != 0 && remote_.GetPort() != 0; }
  size_t GetMaxPayloadBytes() const override;
  bool HasSegmentationOffload() const override { return socket_.HasSegmentationOffload(); }
  void OnLoss() override { runtime_.counters().Increment("datagram_fallbacks"); }
  void RecordMissedDatagram(Time now) override { sockets_.RecordMissedDatagram(now); }
  Time GetLastMissTime() const override { return sockets_.last_miss_time(); }
  PacketPacer& GetPacer() override { return *pacer_; }
  int64_t GetSharingStreamCount() const override { return pacer_.use_count(); }

  bool AcceptsSource(const SocketAddress& source) const {
    return is_receive_enabled_ && remote_token_ != 0 && source.HasSameHost(remote_);
  }
  Time GetReceiveTime() const;
  // Follows every call that changes stream_.
  void ScheduleWork();

  Runtime& runtime_;
  DatagramSocketSet& sockets_;
  DatagramSocket& socket_;
  Owner& owner_;
  DatagramSocket::Priority priority_;  // The owner's, except during Flush.
  SocketAddress remote_;  // An acceptor learns the port from datagrams; it is 0 before.
  std::shared_ptr<PacketPacer> pacer_;  // Of remote_. Null before the first datagram.
  uint64_t& held_flush_count_;
  const uint64_t local_token_;
  uint64_t remote_token_ = 0;
  size_t non_urgent_bytes_ = 0;  // Among those of the next flush.
  bool skips_packet_spacing_ = false;
  bool is_receive_enabled_ = true;
  Time timer_deadline_ = Time::max();
  absl::InlinedVector<std::pair<const void*, size_t>, 4> prefetch_ranges_;
  Timer timer_;
  HybridStream stream_;
};

}  // namespace pairkv

#endif  // PAIRKV_RUNTIME_DATAGRAM_PATH_H_
