// One transaction for several blocks that each have a token. See journal/token-groups.md.
//
// The results of all blocks are stored once, under a hidden key with a random name. The record of
// each token is its digest, kGroupReferenceTag, that key, and the index of its first result there.
//
// A header precedes the results: a ResultView with kImpossibleVersion, whose value is a bitmap of
// the results whose key was written again after their block. Their version belongs to another
// value. Release 0.2.0 wrote no header.
//
// From format 4 on, the nodes replace the references; see transaction/token_records.h.
#ifndef PAIRKV_CLIENT_TOKEN_GROUP_CALL_H_
#define PAIRKV_CLIENT_TOKEN_GROUP_CALL_H_

#include "client/write_call.h"

namespace pairkv {

// A client that does not know the tag reports it as the outcome.
inline constexpr Outcome kGroupReferenceTag = Outcome::kUnknown;

// Puts two guard operations for each block, and one for the group, before the user's.
class TokenGroupCall final : public WriteCall {
 public:
  using WriteCall::WriteCall;

  bool Validate() override;

 private:
  void EndAttempts(Result result) override;

  size_t GetGuardCount() const { return 2 * options().token_blocks.size() + 1; }
  // Equals the digest of a TokenCall with the operations of `block`.
  uint64_t ComputeDigest(const TokenBlock& block) const;
};

}  // namespace pairkv

#endif  // PAIRKV_CLIENT_TOKEN_GROUP_CALL_H_
