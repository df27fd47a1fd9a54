#include "common/size_class.h"

#include <gtest/gtest.h>

namespace pairkv {
namespace {

TEST(SizeClassTest, EachClassStartsWhereThePreviousOneEnds) {
  SizeClass previous = GetSizeClass(0);
  EXPECT_EQ(previous.index, 0);
  EXPECT_EQ(previous.block_bytes, 16);
  for (size_t byte_count = 1; byte_count < 100'000; ++byte_count) {
    const SizeClass current = GetSizeClass(byte_count);
    ASSERT_EQ(current.index, previous.index + (byte_count > previous.block_bytes ? 1 : 0));
    ASSERT_GE(current.block_bytes, byte_count);
    ASSERT_LT(current.block_bytes - byte_count, std::max<size_t>(16, byte_count / 4));
    previous = current;
  }
}

}  // namespace
}  // namespace pairkv
