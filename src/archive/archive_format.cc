#include "archive/archive_format.h"

#include <fmt/core.h>

#include <array>
#include <bit>
#include <charconv>
#include <cstring>

#include "protocol/keys.h"

namespace pairkv {
namespace {

constexpr std::string_view kSegmentNamePrefix = "feed-";

// Every later version keeps the size, `magic`, `version` and `checksum`.
struct StoredHeader {
  std::array<char, kBlockMagic.size()> magic{};
  uint64_t version = kArchiveFormatVersion;
  uint64_t cluster_id = 0;
  uint64_t start = 0;
  uint64_t end = 0;
  uint64_t payload_bytes = 0;
  uint64_t payload_checksum = 0;
  uint64_t checksum = 0;
};
static_assert(sizeof(StoredHeader) == kBlockHeaderBytes);
static_assert(std::endian::native == std::endian::little);

std::string_view GetHeaderBytes(const StoredHeader& header) {
  return {reinterpret_cast<const char*>(&header), sizeof(header)};
}

uint64_t ComputeHeaderChecksum(StoredHeader header, uint64_t file_offset) {
  header.checksum = file_offset;
  return HashBytes(GetHeaderBytes(header));
}

}  // namespace

std::string EncodeBlockHeader(const BlockHeader& header, uint64_t file_offset) {
  StoredHeader stored{.cluster_id = header.cluster_id,
                      .start = header.start,
                      .end = header.end,

                      .payload_bytes = header.payload_bytes,
                      .payload_checksum = header.payload_checksum};
  kBlockMagic.copy(stored.magic.data(), stored.magic.size());
  stored.checksum = ComputeHeaderChecksum(stored, file_offset);
  return std::string(GetHeaderBytes(stored));
}

absl::StatusOr<BlockHeader> DecodeBlockHeader(std::string_view bytes, uint64_t file_offset) {
  StoredHeader stored;
  if (bytes.size() != sizeof(stored) || !bytes.starts_with(kBlockMagic)) {
    return absl::DataLossError("it is not a block header");
  }
  std::memcpy(&stored, bytes.data(), sizeof(stored));
  if (stored.checksum != ComputeHeaderChecksum(stored, file_offset)) {
    return absl::DataLossError("the checksum of the block header is wrong");
  }
  if (stored.version != kArchiveFormatVersion) {
    return absl::UnimplementedError(
        fmt::format("the feed archive has format {}, and this program reads format {}",
                    stored.version, kArchiveFormatVersion));
  }
  if (stored.start > stored.end || stored.payload_bytes > INT64_MAX) {
    return absl::DataLossError("the block header is malformed");
  }
  return BlockHeader{stored.cluster_id, stored.start, stored.end, stored.payload_bytes,
                     stored.payload_checksum};
}

PositionDelta PositionDelta::Compute(const FeedPosition& from, const FeedPosition& to) {
  PositionDelta delta{.changes = to, .bucket_count = static_cast<uint32_t>(to.buckets.size())};
  delta.changes.buckets.clear();
  for (BucketId bucket = 0; bucket < to.buckets.size(); ++bucket) {
    if (bucket < from.buckets.size() &&
        from.buckets[bucket].TieFields() == to.buckets[bucket].TieFields()) {
      continue;
    }
    delta.bucket_ids.push_back(bucket);
    delta.changes.buckets.push_back(to.buckets[bucket]);
  }
  return delta;
}

bool PositionDelta::ApplyTo(FeedPosition& position) const {
  if (bucket_count > kMaxBucketCount || bucket_ids.size() != changes.buckets.size()) return false;
  auto buckets = std::move(position.buckets);
  buckets.resize(bucket_count);
  for (size_t index = 0; index < bucket_ids.size(); ++index) {
    if (bucket_ids[index] >= bucket_count) return false;
    buckets[bucket_ids[index]] = changes.buckets[index];
  }
  position = changes;
  position.buckets = std::move(buckets);
  return true;
}

std::string FormatArchiveFileName(FeedTimestamp start) {
  return fmt::format("{}{:020}.segment", kSegmentNamePrefix, start);
}

std::optional<FeedTimestamp> ParseArchiveFileName(std::string_view name) {
  if (!name.starts_with(kSegmentNamePrefix)) return std::nullopt;
  uint64_t start = 0;
  std::from_chars(name.data() + kSegmentNamePrefix.size(), name.data() + name.size(), start);
  return name == FormatArchiveFileName(start) ? std::optional(start) : std::nullopt;
}

}  // namespace pairkv
