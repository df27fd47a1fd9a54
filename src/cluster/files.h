// Blocking helpers for the small text files of the command line.
#ifndef PAIRKV_CLUSTER_FILES_H_
#define PAIRKV_CLUSTER_FILES_H_

#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "protocol/credentials.h"

namespace pairkv {

// Returns the content without a UTF-8 byte order mark. Refuses UTF-16 and other binary content.
absl::StatusOr<std::string> ReadTextFile(const std::filesystem::path& path);

// Replaces `path` atomically and durably.
absl::Status WriteTextFile(const std::filesystem::path& path, std::string_view text);

struct ContentLine {
  std::string location;  // "path:line", for error messages.
  std::string text;
};

// Returns the trimmed lines of `path` that are not empty. A '#' at the start of a line or after
// white space starts a comment.
absl::StatusOr<std::vector<ContentLine>> ReadContentLines(const std::filesystem::path& path);

// Returns the one or two lines of `path` that are neither blank nor a comment, without surrounding
// white space. An empty `path` gives an empty password.
absl::StatusOr<Password> ReadPasswordFile(const std::string& path);

// Returns OK if `error` is clear, else a status that names `action` and `path`.
absl::Status ConvertFileError(const std::error_code& error, std::string_view action,
                              const std::filesystem::path& path);

}  // namespace pairkv

#endif  // PAIRKV_CLUSTER_FILES_H_
