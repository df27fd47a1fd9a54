// Reads the mutations of an archived event.
#ifndef PAIRKV_ARCHIVE_EVENT_MUTATIONS_H_
#define PAIRKV_ARCHIVE_EVENT_MUTATIONS_H_

#include <fmt/core.h>

#include "absl/status/status.h"
#include "feed/feed_event.h"
#include "store/encoded_hash.h"

namespace pairkv {

inline bool IsFeedMutation(const Mutation& mutation) {
  if (mutation.type == MutationType::kPutHash)
    return MeasureEncodedHash(mutation.value).has_value();
  return mutation.type <= MutationType::kPutAtVersion &&
         mutation.type != MutationType::kPutWithResults;
}

// Returns false at the first mutation that is malformed, or of a type that no feed has.
[[nodiscard]] bool VisitPartMutations(const FeedPart& part, const auto& visit) {
  Decoder decoder(part.mutations);
  for (Mutation mutation; !decoder.empty(); visit(mutation)) {
    if (!decoder.Read(mutation) || !IsFeedMutation(mutation)) return false;
  }
  return true;
}

inline absl::Status MakeMalformedEventError(const FeedEvent& event) {
  return absl::DataLossError(
      fmt::format("the transaction at position {} is malformed", event.timestamp));
}

}  // namespace pairkv

#endif  // PAIRKV_ARCHIVE_EVENT_MUTATIONS_H_
