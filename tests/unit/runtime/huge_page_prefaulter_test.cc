#include "runtime/huge_page_prefaulter.h"

#include <algorithm>
#include <vector>

#include "tests/unit/runtime/loop_fixture.h"

namespace pairkv {
namespace {

class HugePagePrefaulterTest : public LoopFixture {
 protected:
  static constexpr size_t kMappingBytes = 7 * kHugePageBytes;

  void SetUp() override {
    loop_ = EventLoop::Create({}).value();
    ASSERT_NE(mapping_, MAP_FAILED);
    if (madvise(mapping_, 0, MADV_POPULATE_WRITE) != 0) GTEST_SKIP() << "Linux is before 5.14";
  }
  void TearDown() override { munmap(mapping_, kMappingBytes); }

  char* GetPage(size_t index) const {
    const size_t offset = reinterpret_cast<uintptr_t>(mapping_) % kHugePageBytes;
    return static_cast<char*>(mapping_) + (index + 1) * kHugePageBytes - offset;
  }
  bool IsResident(size_t index) const {
    std::vector<unsigned char> flags(kHugePageBytes / static_cast<size_t>(getpagesize()));
    EXPECT_EQ(mincore(GetPage(index), kHugePageBytes, flags.data()), 0);
    return std::all_of(flags.begin(), flags.end(), [](unsigned flag) { return (flag & 1U) != 0; });
  }

  void* const mapping_ =
      mmap(nullptr, kMappingBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
};

TEST_F(HugePagePrefaulterTest, PopulatesOnlyThePageAfterAnAllocationAndKeepsItsContent) {
  GetPage(2)[100] = 'x';
  {
    HugePagePrefaulter prefaulter(/*arena=*/{});
    prefaulter.OnAllocation(GetPage(0), kHugePageBytes + 1);
    EXPECT_TRUE(RunUntil([&] { return IsResident(2); }));
  }
  EXPECT_EQ(GetPage(2)[100], 'x');
  EXPECT_FALSE(IsResident(3));
}

TEST_F(HugePagePrefaulterTest, PopulatesSeveralPagesUpToTheEndOfTheArena) {
  GetPage(2)[0] = 'x';
  {
    HugePagePrefaulter prefaulter({GetPage(0), GetPage(5)});
    prefaulter.OnAllocation(GetPage(0), 1);
    EXPECT_TRUE(RunUntil([&] { return IsResident(1) && IsResident(4); }));
  }
  EXPECT_EQ(GetPage(2)[0], 'x');
  EXPECT_FALSE(IsResident(5));
}

}  // namespace
}  // namespace pairkv
