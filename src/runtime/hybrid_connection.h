// A Connection over a reliable byte stream, which an upgrade supplements with datagrams. TCP and
// the simulator each provide that stream. See journal/datagrams.md.
#ifndef PAIRKV_RUNTIME_HYBRID_CONNECTION_H_
#define PAIRKV_RUNTIME_HYBRID_CONNECTION_H_

#include <memory>
#include <optional>

#include "runtime/buffered_connection.h"
#include "runtime/datagram_path.h"

namespace pairkv {

class HybridConnection : public BufferedConnection, private DatagramPath::Owner {
 public:
  size_t GetUnsentBytes() const override;
  size_t GetUnacknowledgedBytes() const override;
  uint64_t ReserveDatagramToken() final;
  void UpgradeOutput() override;
  void UpgradeInput(uint64_t remote_token, std::string_view remainder) final;
  void AllowLateRetransmission(size_t byte_count) final;
  void SkipPacketSpacing() final;
  void AddPrefetchRange(const void* address, size_t byte_count) final;

 protected:
  // `datagram_sockets` is null if datagrams are disabled.
  HybridConnection(ConnectionContext& context, DatagramSocketSet* datagram_sockets)
      : BufferedConnection(context), datagram_sockets_(datagram_sockets) {}

  // Returns nullopt unless the stream is connected.
  virtual std::optional<DatagramPath::Addresses> GetDatagramAddresses() const = 0;
  // If false, the subclass calls RequestFlush once it becomes true.
  virtual bool IsStreamWritable() const = 0;
  // Returns the number of bytes that the stream took. After fewer than all, it is not writable.
  virtual size_t WriteToStream(std::string_view bytes) = 0;
  // Tells the subclass that AbortConnection was called.
  virtual void CloseStream() = 0;

  bool is_output_upgraded() const { return is_output_upgraded_; }
  // The handler may destroy this connection.
  void ReceiveFromStream(std::string_view bytes);
  // Follows each change of whether the subclass reads the stream.
  void SetDatagramInputEnabled(bool enabled);
  void AbortConnection(const absl::Status& reason);
  // For the destructor of the subclass. Includes the unacknowledged datagram bytes, which the end
  // of the stream must not overtake.
  void SendFinalOutput();

  bool HasTransportOutput() const final;
  void PrefetchForFlush() const final { PrefetchObject(path_.get()); }
  void PrefetchFlushSpace(size_t byte_count) const final {
    if (path_ != nullptr) path_->PrefetchSpace(byte_count);
  }
  void PrefetchHandler() const final {
    if (path_ != nullptr) path_->PrefetchState();
  }
  void Flush() override;

 private:
  void OnDatagramInput(std::string_view bytes) final { DeliverInput(bytes); }
  InputPreviewer* PreviewDatagramInput(std::string_view bytes) final { return PreviewInput(bytes); }
  void OnFlushDue() final { RequestFlush(); }
  DatagramSocket::Priority GetDatagramPriority() const final {
    return is_high_priority() ? DatagramSocket::Priority::kHigh : DatagramSocket::Priority::kNormal;
  }

  ByteBuffer& GetStreamOutput() { return is_output_upgraded_ ? records_ : output(); }
  // Returns the new bytes in the records of `input`, as a view of `input` or of `storage`.
  std::string_view DecodeRecords(std::string_view input, ByteBuffer& storage);

  DatagramSocketSet* const datagram_sockets_;
  std::unique_ptr<DatagramPath> path_;  // Null unless a token is reserved and the stream is open.
  ByteBuffer records_;                  // The unsent stream bytes after UpgradeOutput.
  bool is_output_upgraded_ = false;
  bool is_input_upgraded_ = false;
};

}  // namespace pairkv

#endif  // PAIRKV_RUNTIME_HYBRID_CONNECTION_H_
