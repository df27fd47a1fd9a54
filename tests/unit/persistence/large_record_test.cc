#include <gtest/gtest.h>

#include <array>

#include "persistence/log_format.h"

namespace pairkv {
namespace {

// Compaction writes a bucket as one record, and a stored bucket may have any size.
TEST(LargeRecordTest, HeaderHoldsTheSizeOfAnyImage) {
  constexpr size_t kImageBytes = size_t{5} << 30U;
  std::array<char, kMaxRecordHeaderBytes> header{};
  char* const end = WriteRecordHeader({RecordType::kImage, 7}, kImageBytes, header.data());
  LogRecord record;
  size_t byte_count = 0;
  ASSERT_TRUE(Decode({header.data(), end}, record.type, record.bucket, byte_count));
  EXPECT_EQ(byte_count, kImageBytes);
}

}  // namespace
}  // namespace pairkv
