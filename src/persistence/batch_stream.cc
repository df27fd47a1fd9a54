#include "persistence/batch_stream.h"

#include <xxhash.h>

#include <algorithm>
#include <utility>

#include "common/check.h"

namespace pairkv {
namespace {

constexpr size_t kMaxWriteCount = 4;

}  // namespace

BatchStream::BatchStream(Disk& disk, const SegmentName& segment, Disk::StatusCallback& on_written)
    : disk_(disk),
      segment_(segment),
      file_name_(segment.ToString()),
      on_written_(on_written),
      checksum_(XXH3_createState(), XXH3_freeState),
      header_piece_{AllocateAlignedBytes(kDiskBlockBytes), 0, sizeof(BatchHeader)},
      written_pieces_(kMaxWriteCount) {
  PAIRKV_CHECK(XXH3_64bits_reset(checksum_.get()) == XXH_OK, "allocating a checksum state failed");
}

void BatchStream::Append(std::string_view bytes) {
  XXH3_64bits_update(checksum_.get(), bytes.data(), bytes.size());
  while (!bytes.empty()) {
    const size_t file_offset = sizeof(BatchHeader) + payload_bytes_;
    const bool is_first_block = file_offset < kDiskBlockBytes;
    Piece& piece = is_first_block ? header_piece_ : open_piece_;
    if (piece.bytes == nullptr) {
      piece = {spare_bytes_ ? std::move(spare_bytes_) : AllocateAlignedBytes(kBackgroundWriteBytes),
               file_offset};
    }
    const size_t capacity = is_first_block ? kDiskBlockBytes : kBackgroundWriteBytes;
    const size_t byte_count =
        bytes.copy(&piece.bytes[piece.byte_count], capacity - piece.byte_count);
    bytes.remove_prefix(byte_count);
    piece.byte_count += byte_count;
    payload_bytes_ += byte_count;
    if (piece.byte_count == kBackgroundWriteBytes) QueuePiece(piece);
  }
}

void BatchStream::Finish(BatchHeader header) {
  header.payload_checksum = XXH3_64bits_digest(checksum_.get());
  WriteBatchHeader(header, segment_, 0, header_piece_.bytes.get());
  // If only some of these writes survive a crash, the checksum shows a torn batch.
  if (open_piece_.bytes != nullptr) QueuePiece(open_piece_);
  QueuePiece(header_piece_);
}

void BatchStream::QueuePiece(Piece& piece) {
  const size_t used_bytes = std::exchange(piece.byte_count, RoundUpToBlock(piece.byte_count));
  std::fill_n(piece.bytes.get() + used_bytes, piece.byte_count - used_bytes, 0);
  queued_pieces_.push_back(std::move(piece));
  StartWrites();
}

void BatchStream::StartWrites() {
  for (Piece& piece : written_pieces_) {
    if (piece.bytes != nullptr || queued_pieces_.empty()) continue;
    piece = std::move(queued_pieces_.front());
    queued_pieces_.pop_front();
    ++write_count_;
    disk_.Write(file_name_, piece.file_offset, {piece.bytes.get(), piece.byte_count},
                [this, &piece](const absl::Status& status) {
                  --write_count_;
                  spare_bytes_ = std::move(piece.bytes);
                  if (status.ok()) StartWrites();
                  on_written_(status);
                });
  }
}

}  // namespace pairkv
