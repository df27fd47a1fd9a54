#include "store/record.h"

#include <gtest/gtest.h>

#include <random>
#include <string>

namespace pairkv {
namespace {

TEST(RecordTest, StaysAtItsAddressWithinOneSizeClass) {
  const Record record("key", {ValueType::kString, 1, 0, std::string(110, 'a')});
  const char* address = record.GetKey().data();
  record.Assign({ValueType::kString, 1'000'000, 0, std::string(115, 'b')});
  EXPECT_EQ(record.GetKey().data(), address);
  EXPECT_EQ(record.GetView().value, std::string(115, 'b'));
}

// A longer or shorter header moves a kept value within its own block.
TEST(RecordTest, MatchesModelUnderRandomAssignments) {
  std::mt19937_64 random(1);
  std::string expected;
  const Record record("key", {ValueType::kString});
  for (int step = 0; step < 20'000; ++step) {
    RecordView view = record.GetView();
    view.version = random() >> (random() % 64);
    view.expiry_ms = random() % 2 == 0 ? 0 : random() >> (random() % 64);
    std::string bytes(random() % 8 == 0 ? random() % 300 : random() % 4, '\0');
    for (char& byte : bytes) byte = static_cast<char>(random());
    if (random() % 4 == 0) {
      view.value = expected = bytes;
      record.Assign(view);
    } else {
      expected += bytes;
      record.Assign(view, bytes);
    }
    ASSERT_EQ(record.GetKey(), "key");
    ASSERT_EQ(record.GetView().value, expected);
    ASSERT_EQ(record.GetView().version, view.version);
    ASSERT_EQ(record.GetView().expiry_ms, view.expiry_ms);
  }
}

}  // namespace
}  // namespace pairkv
