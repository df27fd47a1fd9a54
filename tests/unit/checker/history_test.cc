#include <fmt/core.h>
#include <gmock/gmock.h>

#include "checker/checker.h"
#include "tests/unit/checker/history_builder.h"

namespace pairkv::checker {
namespace {

History MakeHistory() {
  History history{.faults = {{1, 2, "kill node 3"}}};
  AddCall(history, 3, 4, {Get("list:l", "a b "), Set("x", "-12", 7)}).token = "t";
  AddCall(history, 5, 6, {Increment("y", -1)}, Outcome::kUnknown).expected_sum = 0;
  AddCall(history, 7, 8, {GetAbsent("z")}).may_be_stale = true;
  return history;
}

TEST(HistoryTest, SurvivesEncoding) {
  const History history = MakeHistory();
  const absl::StatusOr<History> decoded = DecodeHistory(EncodeHistory(history));
  ASSERT_TRUE(decoded.ok()) << decoded.status();
  EXPECT_EQ(EncodeHistory(*decoded), EncodeHistory(history));
  EXPECT_EQ(FormatTransaction(decoded->transactions[0]),
            FormatTransaction(history.transactions[0]));
}

TEST(HistoryTest, ReadsFormatVersion1) {
  const History history = MakeHistory();
  std::string bytes =
      "pairkv-history\n" +
      EncodeToString(uint32_t{1}, history.faults, history.transactions[0], history.transactions[1]);
  bytes += fmt::format("{:016x}", ComputeDigest(bytes).hash);
  const absl::StatusOr<History> decoded = DecodeHistory(bytes);
  ASSERT_TRUE(decoded.ok()) << decoded.status();
  EXPECT_EQ(FormatTransaction(decoded->transactions.at(1)),
            FormatTransaction(history.transactions[1]));
}

TEST(HistoryTest, RejectsEveryTruncationAndBitFlip) {
  const std::string bytes = EncodeHistory(MakeHistory());
  for (size_t index = 0; index < bytes.size(); ++index) {
    EXPECT_FALSE(DecodeHistory(bytes.substr(0, index)).ok()) << index;
    std::string corrupt = bytes;
    corrupt[index] ^= 1;
    EXPECT_FALSE(DecodeHistory(corrupt).ok()) << index;
  }
}

TEST(HistoryTest, FilterKeepsOperationIndexes) {
  Transaction call = DescribeCall({GetAbsent("x").operation, GetAbsent("y").operation}, 0, 0,
                                  [](std::string_view key) { return key == "y"; });
  RecordResult({Outcome::kCommitted, {{}, Get("y", "5", 9).result}}, 1, call);
  EXPECT_TRUE(call.is_partial);
  EXPECT_EQ(FormatTransaction(call), "[0..1 us, clock 0] committed get(y)=5@v9");
}

TEST(HistoryTest, FormatEscapesKeys) {
  EXPECT_THAT(FormatTransaction(DescribeCall({GetAbsent("a\nb").operation}, 0, 0)),
              testing::HasSubstr("get(a\\nb)"));
}

TEST(HistoryTest, ChecksAnUnknownCallWhoseRecordHasAVersion) {
  History history;
  AddCall(history, 1, 2, {Set("x", "1", 7)}).outcome = Outcome::kUnknown;
  EXPECT_TRUE(CheckHistory(history).ok());
}

}  // namespace
}  // namespace pairkv::checker
