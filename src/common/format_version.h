// The versions of the log entries and bucket images. See docs/formats.md.
#ifndef PAIRKV_COMMON_FORMAT_VERSION_H_
#define PAIRKV_COMMON_FORMAT_VERSION_H_

#include <fmt/core.h>

#include <cstdint>
#include <string>

namespace pairkv {

// The version of release 0.2.1, and the lowest that this program writes. A cluster of a lower
// version rises to it when it starts after a full stop.
inline constexpr uint32_t kMinWritableFormatVersion = 4;
// A node sends or logs what release 0.2.1 cannot read only if this version is active.
inline constexpr uint32_t kVersion5FormatVersion = 5;
// This program reads every version from 1 to this one.
inline constexpr uint32_t kMaxFormatVersion = kVersion5FormatVersion;

// Returns the name of the empty file that marks a log whose records may have format `version`.
// Programs that do not read `version` take it for a segment of that version, and refuse to start.
inline std::string GetVersionMarkerName(uint32_t version) {
  return fmt::format("v{}.wal", version);
}

// A cluster's format rises in two steps, so that every data directory has its version marker before
// any node sends an entry of that version. Neither field ever decreases.
struct ClusterFormat {
  uint32_t required_version = 1;  // Every node and controller must read it.
  uint32_t active_version = 1;    // Nodes may write it. At most `required_version`.

  bool operator==(const ClusterFormat&) const = default;
};

}  // namespace pairkv

#endif  // PAIRKV_COMMON_FORMAT_VERSION_H_
