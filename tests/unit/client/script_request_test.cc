#include "protocol/script_request.h"

#include <gtest/gtest.h>

#include <random>

#include "client/operation_codec.h"
#include "pairkv/client.h"
#include "protocol/keys.h"
#include "protocol/script_reply.h"

namespace pairkv {
namespace {

ErrorCode FindScriptError(const Transaction& transaction) {
  return FindViolation(transaction.operations()).value_or(Result()).error;
}

TEST(ScriptRequestTest, LimitsAreExact) {
  for (const size_t excess : {0, 1}) {
    const ErrorCode expected = excess == 0 ? ErrorCode::kNone : ErrorCode::kTransactionTooLarge;
    const std::vector<std::string> keys(kMaxScriptKeyCount + excess, "key");
    const std::string source(kMaxScriptBytes + excess, ' ');
    EXPECT_EQ(FindScriptError(Transaction().RunScript("", keys)), expected);
    EXPECT_EQ(FindScriptError(Transaction().RunScript(source, {})), expected);
    // The count and the length take four bytes.
    EXPECT_EQ(FindScriptError(Transaction().RunScript("", {}, {source.substr(4)})), expected);
  }
}

TEST(ScriptRequestTest, ScriptIsTheWholeTransaction) {
  for (const Transaction& transaction :
       {Transaction().Get("a").RunScript("", {"a"}), Transaction().RunScript("", {"a"}).Get("a"),
        Transaction().RunScript("", {}).RunScript("", {})}) {
    EXPECT_EQ(FindScriptError(transaction), ErrorCode::kInvalidOperation);
  }
}

TEST(ScriptRequestTest, MalformedReplyBecomesAnError) {
  const std::string array = EncodeToString(ScriptReplyItem{ScriptReplyType::kArray, 1});
  std::string nested;
  for (int depth = 0; depth < 100'000; ++depth) nested += array;
  for (const std::string& bytes :
       {std::string(), array, nested, std::string("\x7F\x01\x01"),
        EncodeToString(ScriptReplyItem{ScriptReplyType::kMap, INT64_MAX})}) {
    EXPECT_EQ(ParseScriptReply({Outcome::kCommitted, {{.value = bytes}}}).type,
              ScriptReply::Type::kError);
  }
  EXPECT_EQ(ParseScriptReply({Outcome::kUnknown}).text, "unknown");
}

TEST(GeneratedTokenTest, IsInTheBucketOfAWrittenKey) {
  constexpr size_t kBucketCount = 16'384;
  std::mt19937 random(1);
  for (int count = 0; count < 2000; ++count) {
    std::string key;
    while (random() % 6 != 0) key += "ab{}\xFF"[random() % 5];
    const std::string token = Transaction().Get("read").Delete(key).GenerateToken().token();
    EXPECT_TRUE(token.starts_with('{') || key.empty() || key.find('}') != std::string::npos);
    if (!token.starts_with('{')) continue;
    EscapeKey(key);
    EXPECT_EQ(ComputeBucket(MakeTokenKey(token), kBucketCount), ComputeBucket(key, kBucketCount));
  }
  EXPECT_LE(Transaction().Delete(std::string(kMaxKeyBytes, 'k')).GenerateToken().token().size(),
            kMaxKeyBytes);
}

}  // namespace
}  // namespace pairkv
