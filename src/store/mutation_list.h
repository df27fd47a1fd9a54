// Decodes log entries and their mutations without a bucket's state.
#ifndef PAIRKV_STORE_MUTATION_LIST_H_
#define PAIRKV_STORE_MUTATION_LIST_H_

#include <optional>
#include <string_view>

#include "store/log_entry.h"

namespace pairkv {

using MutationList = absl::InlinedVector<Mutation, 4>;

inline bool ReplacesKey(MutationType type) {
  using enum MutationType;
  return type == kPut || type == kPutWithResults || type == kPutAtVersion || type == kPutHash ||
         type == kDelete;
}

// Returns true if the result of a mutation of `type` depends on the key's previous value.
inline bool IsPartialMutation(MutationType type) {
  return type != MutationType::kUseUpload && type != MutationType::kLock && !ReplacesKey(type);
}

// Stops at the first malformed mutation. The result refers to `mutations`.
inline MutationList DecodeMutations(std::string_view mutations) {
  MutationList list;
  Decoder decoder(mutations);
  for (Mutation mutation; !decoder.empty() && decoder.Read(mutation);) list.push_back(mutation);
  return list;
}

// Returns nullopt if `bytes` are malformed or an entry of another type.
template <typename Entry>
std::optional<Entry> DecodeEntry(std::string_view bytes) {
  if (!bytes.starts_with(static_cast<char>(Entry::kType))) return std::nullopt;
  Entry entry;
  if (!Decode(bytes.substr(1), entry)) return std::nullopt;
  return entry;
}

}  // namespace pairkv

#endif  // PAIRKV_STORE_MUTATION_LIST_H_
