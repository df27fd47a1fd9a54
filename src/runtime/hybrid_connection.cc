#include "runtime/hybrid_connection.h"

namespace pairkv {

size_t HybridConnection::GetUnsentBytes() const {
  return BufferedConnection::GetUnsentBytes() + records_.size();
}

size_t HybridConnection::GetUnacknowledgedBytes() const {
  return HybridConnection::GetUnsentBytes() +
         (path_ != nullptr ? path_->GetUnacknowledgedBytes() : 0);
}

uint64_t HybridConnection::ReserveDatagramToken() {
  if (path_ == nullptr && datagram_sockets_ != nullptr && !has_failed()) {
    if (const std::optional<DatagramPath::Addresses> addresses = GetDatagramAddresses()) {
      path_ = DatagramPath::Create(context().runtime, *datagram_sockets_, *addresses, *this);
    }
  }
  return path_ != nullptr ? path_->local_token() : 0;
}

void HybridConnection::UpgradeOutput() {
  if (path_ == nullptr) return;  // The connection has failed.
  records_ = std::move(output());
  is_output_upgraded_ = true;
}

void HybridConnection::UpgradeInput(uint64_t remote_token, std::string_view remainder) {
  if (path_ == nullptr) return;
  path_->set_remote_token(remote_token);
  is_input_upgraded_ = true;
  // A layer above, such as TLS, calls this after OnData has returned if its handler was paused.
  const ByteBuffer queued_input = TakeQueuedInput();
  for (const std::string_view records : {remainder, queued_input.view()}) {
    ByteBuffer storage;
    const std::string_view bytes = DecodeRecords(records, storage);
    if (!bytes.empty()) QueueInput(bytes);
  }
}

void HybridConnection::AllowLateRetransmission(size_t byte_count) {
  if (path_ != nullptr && is_output_upgraded_) path_->AllowLateRetransmission(byte_count);
}

void HybridConnection::SkipPacketSpacing() {
  if (path_ == nullptr) return;
  path_->SkipPacketSpacing();
  if (!output().empty()) RequestFlush();
}

void HybridConnection::AddPrefetchRange(const void* address, size_t byte_count) {
  if (path_ != nullptr) path_->AddPrefetchRange(address, byte_count);
}

void HybridConnection::ReceiveFromStream(std::string_view bytes) {
  if (!is_input_upgraded_) return DeliverInput(bytes);
  FlushQueue& flush_queue = context().flush_queue;  // The handler may destroy this connection.
  ByteBuffer storage;
  flush_queue.LendStorage(storage);
  bytes = DecodeRecords(bytes, storage);
  if (!bytes.empty()) DeliverInput(bytes);
  flush_queue.ReclaimStorage(storage);
}

void HybridConnection::SetDatagramInputEnabled(bool enabled) {
  if (path_ != nullptr) path_->SetReceiveEnabled(enabled);
}

void HybridConnection::AbortConnection(const absl::Status& reason) {
  CloseStream();
  path_.reset();
  records_.Reset(0);
  Fail(reason);
}

void HybridConnection::SendFinalOutput() {
  SetDatagramInputEnabled(false);
  while (!has_failed()) {
    if (is_output_upgraded_) {
      if (!output().empty()) path_->ExpireHold();
      output().Consume(path_->Flush(output().view(), records_));
    }
    const size_t byte_count = GetStreamOutput().size();
    if (byte_count == 0 || WriteToStream(GetStreamOutput().view()) < byte_count) return;
    GetStreamOutput().Clear();
  }
}

bool HybridConnection::HasTransportOutput() const {
  return !records_.empty() || (path_ != nullptr && path_->is_flush_due());
}

void HybridConnection::Flush() {
  if (!IsStreamWritable()) return;
  FlushQueue& flush_queue = context().flush_queue;
  if (is_output_upgraded_ && records_.empty()) {
    flush_queue.LendStorage(records_);
    ConsumeOutput(path_->Flush(output().view(), records_));
    if (records_.empty()) return flush_queue.ReclaimStorage(records_);
  }
  const size_t sent_bytes = WriteToStream(GetStreamOutput().view().substr(0, kMaxFlushBytes));
  if (has_failed()) return;
  if (is_output_upgraded_) {
    records_.Consume(sent_bytes);
    if (records_.empty()) flush_queue.ReclaimStorage(records_);
  }
  ConsumeOutput(is_output_upgraded_ ? 0 : sent_bytes);
  if (IsStreamWritable() && (!output().empty() || HasTransportOutput())) RequestFlush();
}

std::string_view HybridConnection::DecodeRecords(std::string_view input, ByteBuffer& storage) {
  if (path_ == nullptr) return {};
  const absl::StatusOr<std::string_view> bytes = path_->ReceiveRecords(input, storage);
  if (!bytes.ok()) AbortConnection(bytes.status());
  return bytes.value_or("");
}

}  // namespace pairkv
