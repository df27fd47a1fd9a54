// Writes one large batch to the start of a segment in pieces. Its header is written last, so
// recovery does not see the batch before Finish.
#ifndef PAIRKV_PERSISTENCE_BATCH_STREAM_H_
#define PAIRKV_PERSISTENCE_BATCH_STREAM_H_

#include <deque>
#include <memory>
#include <string>
#include <vector>

#include "persistence/log_format.h"

struct XXH3_state_s;

namespace pairkv {

// Must outlive its writes, or the disk.
class BatchStream {
 public:
  // Calls `on_written`, which may destroy the stream, with the result of each write.
  BatchStream(Disk& disk, const SegmentName& segment, Disk::StatusCallback& on_written);

  size_t payload_bytes() const { return payload_bytes_; }
  // The pieces that are full, but not durable yet.
  size_t GetPendingPieceCount() const { return queued_pieces_.size() + write_count_; }
  bool IsDurable() const { return header_piece_.bytes == nullptr && GetPendingPieceCount() == 0; }

  void Append(std::string_view bytes);
  // Writes the remaining payload and `header`, whose checksums it fills in.
  void Finish(BatchHeader header);

 private:
  struct Piece {
    AlignedBytes bytes;
    size_t file_offset = 0;
    size_t byte_count = 0;
  };

  void QueuePiece(Piece& piece);
  void StartWrites();

  Disk& disk_;
  const SegmentName segment_;
  const std::string file_name_;
  Disk::StatusCallback& on_written_;
  std::shared_ptr<XXH3_state_s> checksum_;
  size_t payload_bytes_ = 0;
  Piece header_piece_;  // The first block.
  Piece open_piece_;
  std::deque<Piece> queued_pieces_;
  std::vector<Piece> written_pieces_;  // One for each write; without bytes if it is free.
  size_t write_count_ = 0;
  AlignedBytes spare_bytes_;
};

}  // namespace pairkv

#endif  // PAIRKV_PERSISTENCE_BATCH_STREAM_H_
