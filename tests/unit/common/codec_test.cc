#include "common/codec.h"

#include <gtest/gtest.h>

#include <random>
#include <string>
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

// The decoder reads a whole word if that much input remains.
TEST(CodecTest, DecodesVarintsOfEveryLengthBeforeAnyRemainder) {
  std::mt19937_64 random(1);
  for (unsigned shift = 0; shift < 64; ++shift) {
    for (size_t remainder_bytes = 0; remainder_bytes <= 8; ++remainder_bytes) {
      const uint64_t expected = (random() | uint64_t{1} << 63U) >> shift;
      const std::string remainder(remainder_bytes, static_cast<char>(random()));
      const std::string input = EncodeToString(expected) + remainder;
      Decoder decoder(input);
      uint64_t value = 0;
      ASSERT_TRUE(decoder.Read(value));
      EXPECT_EQ(value, expected);
      EXPECT_EQ(decoder.remaining(), remainder);
    }
  }
}

TEST(CodecTest, RejectsUnterminatedAndOverlongVarints) {
  uint64_t value = 0;
  for (size_t byte_count = 0; byte_count <= 2 * kMaxVarintBytes; ++byte_count) {
    const std::string input(byte_count, '\x80');
    EXPECT_FALSE(Decode(input, value)) << byte_count;
    EXPECT_EQ(Decode(input + '\x01', value), byte_count < kMaxVarintBytes) << byte_count;
  }
}

TEST(CodecTest, MalformedElementFailsTheLaterReads) {
  const std::string input = EncodeToString(std::vector<uint32_t>{1, 256, 2}, 3U);
  Decoder decoder(input);
  std::vector<uint8_t> elements;
  uint32_t number = 0;
  EXPECT_FALSE(decoder.Read(elements));
  EXPECT_FALSE(decoder.Read(number));
}

TEST(CodecTest, RejectsNumberBeyondItsType) {
  bool flag = false;
  uint8_t byte = 0;
  EXPECT_FALSE(Decode(EncodeToString(2U), flag));
  EXPECT_FALSE(Decode(EncodeToString(256U), byte));
}

}  // namespace
}  // namespace pairkv
