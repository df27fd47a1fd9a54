#include "replication/entry_window.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "common/check.h"

namespace pairkv {
namespace {

// Together they bound what an idle window holds without a charge.
constexpr size_t kMaxFreeBlockCount = 64;
constexpr size_t kMaxFreeBlockBytes = size_t{128} << 10U;
constexpr size_t kMaxFreeBytes = size_t{1} << 20U;

}  // namespace

EntryWindow::Offset EntryWindow::AddRecord(Offset previous_offset, const BatchItem& item,
                                           absl::Cord undo_prefix, std::string_view undo_suffix) {
  Block& block = *open_;
  const Offset offset = block.end_offset();
  if (!undo_prefix.empty()) [[unlikely]] {
    block.undo_prefix_bytes_ += undo_prefix.size();
    block.undo_prefixes_[offset] = std::move(undo_prefix);
  }
  AddItem(item);  // Its last field is the entry.
  static_assert(sizeof(Header) == 4 * sizeof(uint64_t));
  block.records_.AppendWords(previous_offset, block.items_.size(), item.bytes.size(),
                             undo_suffix.size());
  block.records_.Append(undo_suffix);
  block.items_.PrefetchNextAppend();
  block.records_.PrefetchNextAppend();
  UpdateCharge();
  return offset;
}

std::shared_ptr<EntryWindow::Block> EntryWindow::SealBlock() {
  std::shared_ptr<Block> block = std::move(open_);
  if (free_blocks_.empty()) {
    open_ = std::make_shared<Block>();
  } else {
    open_ = std::move(free_blocks_.back());
    free_blocks_.pop_back();
    free_bytes_ -= open_->GetAllocatedBytes();
  }
  open_->start_offset_ = block->end_offset();
  // The next block is probably as large, and its buffers were last used milliseconds ago.
  open_->items_.PrefetchSpace(block->items_.size());
  open_->records_.PrefetchSpace(block->records_.size());
  if (!block->records_.empty()) sealed_.push_back(block);
  sealed_bytes_ += block->GetAllocatedBytes();
  UpdateCharge();
  return block;
}

void EntryWindow::ReleaseBlock(std::shared_ptr<Block> block) {
  if (block.use_count() > 1) return;
  const size_t byte_count = block->GetAllocatedBytes();
  sealed_bytes_ -= byte_count;
  UpdateCharge();
  if (byte_count > kMaxFreeBlockBytes || free_bytes_ + byte_count > kMaxFreeBytes ||
      free_blocks_.size() == kMaxFreeBlockCount)
    return;
  block->items_.Clear();
  block->records_.Clear();
  if (std::exchange(block->undo_prefix_bytes_, 0) > 0) block->undo_prefixes_.clear();
  free_bytes_ += block->GetAllocatedBytes();
  free_blocks_.push_back(std::move(block));
}

size_t EntryWindow::TrimRecords(Offset offset) {
  size_t byte_count = 0;
  for (; !sealed_.empty() && sealed_.front()->end_offset() <= offset; sealed_.pop_front()) {
    const Block& block = *sealed_.front();
    start_offset_ = block.end_offset();
    byte_count += block.items_.size() + block.records_.size();
    ReleaseBlock(std::move(sealed_.front()));
  }
  PAIRKV_CHECK(offset <= start_offset_, "offset={} is inside the block at start_offset={}", offset,
               start_offset_);
  return byte_count;
}

const EntryWindow::Block& EntryWindow::FindBlock(Offset offset) const {
  const auto block = std::ranges::upper_bound(sealed_, offset, {}, &Block::end_offset);
  return block != sealed_.end() ? **block : *open_;
}

std::vector<EntryWindow::Record> EntryWindow::ListRecords(Offset last_offset) const {
  std::vector<Record> chain;
  for (Header header{last_offset}; Contains(header.previous_offset);) {
    const Offset offset = header.previous_offset;
    const Block& block = FindBlock(offset);
    const std::string_view bytes = block.records_.view().substr(offset - block.start_offset_);
    std::memcpy(&header, bytes.data(), sizeof(header));
    const auto prefix = block.undo_prefixes_.find(offset);
    absl::Cord undo_record = prefix != block.undo_prefixes_.end() ? prefix->second : absl::Cord();
    undo_record.Append(absl::string_view(bytes.data() + sizeof(header), header.undo_bytes));
    chain.push_back(
        {block.items().substr(header.entry_end - header.entry_bytes, header.entry_bytes),
         std::move(undo_record)});
  }
  std::reverse(chain.begin(), chain.end());
  return chain;
}

}  // namespace pairkv
