#include "backup/backup_format.h"

#include <fmt/core.h>

#include <algorithm>
#include <charconv>

#include "protocol/keys.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace pairkv {
namespace {

constexpr std::string_view kManifestMagic = "pairkv backup manifest ";
constexpr std::string_view kFileNamePrefix = "backup-";

std::string FormatManifestHeader(std::string_view body) {
  return fmt::format("{}{:016x}\n", kManifestMagic, HashBytes(body));
}

bool HasValidBuckets(const BackupManifest& manifest) {
  const auto is_in_range = [&](const auto& item) { return item.bucket < manifest.bucket_count; };
  return manifest.bucket_count > 0 && manifest.bucket_count <= kMaxBucketCount &&
         std::ranges::all_of(manifest.entries, is_in_range) &&
         std::ranges::all_of(manifest.overlays, is_in_range);
}

}  // namespace

std::string FormatDataFileName(BackupNumber number) {
  return fmt::format("{}{:06}.data", kFileNamePrefix, number);
}

std::string FormatManifestFileName(BackupNumber number) {
  return fmt::format("{}{:06}.manifest", kFileNamePrefix, number);
}

std::optional<BackupNumber> ParseBackupNumber(std::string_view name) {
  if (!name.starts_with(kFileNamePrefix)) return std::nullopt;
  BackupNumber number = 0;
  std::from_chars(name.data() + kFileNamePrefix.size(), name.data() + name.size(), number);
  const bool is_backup_file =
      name == FormatDataFileName(number) || name == FormatManifestFileName(number);
  return number != 0 && is_backup_file ? std::optional(number) : std::nullopt;
}

// The checksum covers the version, so that damage is not reported as a later format.
std::string EncodeManifest(const BackupManifest& manifest) {
  std::string body = EncodeToString(kBackupFormatVersion, manifest);
  for (const BucketEntry& entry : manifest.entries) body += EncodeToString(entry.max_version);
  return FormatManifestHeader(body) + body;
}

absl::StatusOr<BackupManifest> DecodeManifest(std::string_view bytes) {
  if (!bytes.starts_with(kManifestMagic)) return absl::DataLossError("it is not a manifest");
  Decoder decoder(bytes.substr(std::min(bytes.size(), FormatManifestHeader("").size())));
  uint32_t version = 0;
  if (!bytes.starts_with(FormatManifestHeader(decoder.remaining())) || !decoder.Read(version)) {
    return absl::DataLossError("its checksum is wrong");
  }
  if (version == 0 || version > kBackupFormatVersion) {
    return absl::UnimplementedError(fmt::format(
        "it has backup format {}, and this program reads 1 to {}", version, kBackupFormatVersion));
  }
  BackupManifest manifest;
  if (decoder.Read(manifest) && version >= 3) {
    for (BucketEntry& entry : manifest.entries) decoder.Read(entry.max_version);
  }
  if (!decoder.ok() || !decoder.empty() || !HasValidBuckets(manifest) ||
      manifest.data_files.empty()) {
    return absl::DataLossError("it is malformed");
  }
  return manifest;
}

struct FileChecksum::State {
  XXH3_state_t hash;
};

FileChecksum::FileChecksum() : state_(std::make_unique<State>()) {
  XXH3_64bits_reset(&state_->hash);
}

FileChecksum::~FileChecksum() = default;

void FileChecksum::AddBytes(std::string_view bytes) {
  XXH3_64bits_update(&state_->hash, bytes.data(), bytes.size());
}

uint64_t FileChecksum::GetValue() const { return XXH3_64bits_digest(&state_->hash); }

}  // namespace pairkv
