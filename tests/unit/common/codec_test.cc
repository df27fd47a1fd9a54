#include "common/codec.h"

#include <gtest/gtest.h>

#include <vector>

namespace pairkv {
namespace {

enum class Code : uint8_t {};

struct LongestFields {
  bool flag = true;
  Code code{255};
  uint16_t small = UINT16_MAX;
  uint32_t medium = UINT32_MAX;
  uint64_t large = UINT64_MAX;
  int32_t negative_medium = INT32_MIN;
  int64_t negative_large = INT64_MIN;
  std::optional<uint64_t> optional = UINT64_MAX;
  PAIRKV_FIELDS(flag, code, small, medium, large, negative_medium, negative_large, optional)
};

// The encoder reserves an upper bound, and then writes without checks.
TEST(CodecTest, LongestEncodingsStayWithinTheReservation) {
  const std::vector<LongestFields> values(1000);
  ByteBuffer buffer;
  Encoder(buffer).Write(values);
  EXPECT_LE(buffer.size(), buffer.capacity());
  std::vector<LongestFields> decoded(1);
  ASSERT_TRUE(Decode(buffer.view(), decoded));
  ASSERT_EQ(decoded.size(), values.size());
  EXPECT_TRUE(decoded.back().TieFields() == values.back().TieFields());
}

TEST(CodecTest, RejectsNumberBeyondItsType) {
  bool flag = false;
  uint8_t byte = 0;
  EXPECT_FALSE(Decode(EncodeToString(2U), flag));
  EXPECT_FALSE(Decode(EncodeToString(256U), byte));
}

}  // namespace
}  // namespace pairkv
