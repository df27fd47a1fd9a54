// The JSON Lines form of keys. See docs/backup.md#json-lines.
#ifndef PAIRKV_BACKUP_JSON_LINES_H_
#define PAIRKV_BACKUP_JSON_LINES_H_

#include <istream>
#include <string>
#include <string_view>

#include "backup/import_spool.h"
#include "snapshot/encoded_record.h"

namespace pairkv {

// Returns the line for `record`, which has a user key, with its newline.
std::string FormatJsonLine(const EncodedRecord& record);
// Returns `bytes` as JSON: a string if they are UTF-8, and otherwise {"base64": ...}.
std::string FormatJsonBytes(std::string_view bytes);
void AppendJsonBytes(std::string_view bytes, std::string& output);
// Appends the members of the line for `record` that follow its key.
void AppendJsonValue(const EncodedRecord& record, std::string& output);

// Adds every line of `input` to `spool`. An error names `input_name` and the line.
absl::Status ReadJsonLines(std::istream& input, const std::string& input_name, ImportSpool& spool);

}  // namespace pairkv

#endif  // PAIRKV_BACKUP_JSON_LINES_H_
