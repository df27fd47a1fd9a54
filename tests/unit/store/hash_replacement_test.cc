#include <gtest/gtest.h>

#include "store/evaluator.h"
#include "store/validation.h"

namespace pairkv {
namespace {

using namespace std::string_view_literals;

std::string EncodeWrite(const Mutation& mutation) {
  return EncodeToString(WriteEntry::kType, WriteEntry{EncodeToString(mutation)});
}

TEST(HashReplacementTest, RevertRestoresEveryTypeOfValue) {
  using enum MutationType;
  const std::string fields = EncodeToString("a"sv, "1"sv, "b"sv, "2"sv);
  for (const MutationType previous_type : {kDelete, kPut, kHashPut}) {
    BucketState state;
    ASSERT_TRUE(state.Apply(EncodeWrite({previous_type, "key", "field", "value"})));
    ASSERT_TRUE(state.Apply(EncodeWrite({kSetExpiry, "key", {}, {}, 5})));
    const uint64_t digest = state.ComputeDigest();

    ByteBuffer undo_record;
    ASSERT_TRUE(state.Apply(EncodeWrite({kPutHash, "key", {}, fields, 7}), &undo_record));
    const RecordView view = state.table().Find("key");
    EXPECT_EQ(view.GetFieldCount(), 2);
    EXPECT_EQ(view.FindField("b"), "2");
    EXPECT_EQ(view.expiry_ms, 7);
    EXPECT_EQ(state.table().element_count(), 3);

    ASSERT_TRUE(state.Revert(undo_record.view()));
    EXPECT_EQ(state.ComputeDigest(), digest);
  }
}

TEST(HashReplacementTest, RefusesInvalidFieldsAndOtherOperations) {
  const auto is_valid = [](const std::string& fields, size_t operation_count = 1) {
    const OperationView operation{.code = OpCode::kHashReplace, .key = "key", .value = fields};
    return ValidateRequest(std::vector(operation_count, operation)).ok();
  };
  const std::string field = EncodeToString("b"sv, "1"sv);
  EXPECT_TRUE(is_valid(field));
  EXPECT_FALSE(is_valid(field, 2));
  EXPECT_FALSE(is_valid(""));
  EXPECT_FALSE(is_valid(field + field));
  EXPECT_FALSE(is_valid(field + EncodeToString("a"sv, "1"sv)));
  EXPECT_FALSE(is_valid(field + EncodeToString("c"sv)));
  EXPECT_FALSE(is_valid(EncodeToString(std::string(kMaxKeyBytes + 1, 'f'), "1"sv)));
  EXPECT_FALSE(is_valid(EncodeToString("f"sv, std::string(kMaxValueBytes, 'v'))));
}

}  // namespace
}  // namespace pairkv
