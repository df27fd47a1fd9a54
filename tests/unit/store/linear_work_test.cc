// Legal transactions whose work must follow their size, not the size of the stored values.
#include <gtest/gtest.h>
#include <sys/mman.h>
#include <unistd.h>

#include <set>

#include "protocol/keys.h"
#include "store/bucket_state.h"
#include "store/key_page.h"

namespace pairkv {
namespace {

template <typename Entry>
bool ApplyEntry(BucketState& state, const Entry& entry, ByteBuffer* undo_record = nullptr) {
  return state.Apply(EncodeToString(Entry::kType, entry), undo_record);
}

bool ApplyMutation(BucketState& state, const Mutation& mutation,
                   ByteBuffer* undo_record = nullptr) {
  return ApplyEntry(state, WriteEntry{EncodeToString(mutation)}, undo_record);
}

TEST(LinearWorkTest, RepeatedKeyHasOneLockForEachOwner) {
  BucketState state;
  for (uint64_t sequence = 1; sequence <= 2; ++sequence) {
    ASSERT_TRUE(ApplyEntry(state, PrepareEntry{{0, 1, sequence}, {"a", "b", "a", "b", "a"}}));
  }
  EXPECT_EQ(state.locks().size(), 4);
  ASSERT_TRUE(ApplyEntry(state, ResolveEntry{{0, 1, 1}}));
  EXPECT_EQ(state.FindLock("a"), state.FindPreparedWrite({0, 1, 2}));
  ASSERT_TRUE(ApplyEntry(state, ResolveEntry{{0, 1, 2}}));
  EXPECT_TRUE(state.locks().empty());
}

TEST(LinearWorkTest, ChangeOfTheExpiryTimeDoesNotMoveALargeValue) {
  BucketState state;
  const std::string value(100'000, 'v');
  ASSERT_TRUE(ApplyMutation(state, {MutationType::kPut, "key", {}, value}));
  const void* const address = state.table().Find("key").value.data();
  for (const uint64_t expiry_ms : {uint64_t{1}, uint64_t{INT64_MAX}, uint64_t{0}}) {
    ASSERT_TRUE(ApplyMutation(state, {MutationType::kSetExpiry, "key", {}, {}, expiry_ms}));
    const RecordView record = state.table().Find("key");
    EXPECT_EQ(static_cast<const void*>(record.value.data()), address);
    EXPECT_EQ(record.expiry_ms, expiry_ms);
    EXPECT_TRUE(record.value == value);
  }
}

// Any access to the protected page in the middle of the value ends the test.
TEST(LinearWorkTest, RollbackOfAnAppendDoesNotReadTheValue) {
  BucketState state;
  const std::string value(1'000'000, 'v');
  ByteBuffer undo_record;
  ASSERT_TRUE(ApplyMutation(state, {MutationType::kPut, "key", {}, value}));
  ASSERT_TRUE(ApplyMutation(state, {MutationType::kAppend, "key", {}, "suffix"}, &undo_record));
  const auto page_bytes = static_cast<size_t>(sysconf(_SC_PAGESIZE));
  char* page = const_cast<char*>(state.table().Find("key").value.data()) + value.size() / 2;
  page -= reinterpret_cast<uintptr_t>(page) % page_bytes;
  ASSERT_EQ(mprotect(page, page_bytes, PROT_NONE), 0);
  EXPECT_TRUE(state.Revert(undo_record.view()));
  ASSERT_EQ(mprotect(page, page_bytes, PROT_READ | PROT_WRITE), 0);
  EXPECT_TRUE(state.table().Find("key").value == value);
}

TEST(LinearWorkTest, PagesOfKeysWithSimilarHashesAreBounded) {
  BucketState state;
  std::multiset<std::string> expected;
  for (int index = 0; expected.size() < 20'000; ++index) {
    const std::string key = fmt::format("\xFF{:01000}", index);
    const std::string stored_key = kKeyEscape + key;
    if (static_cast<uint32_t>(HashBytes(stored_key)) >> 29U != 0) continue;
    expected.insert(key);
    ASSERT_TRUE(ApplyMutation(state, {MutationType::kPut, stored_key}));
  }
  std::multiset<std::string> listed;
  KeyPage page;
  do {
    page = BuildKeyPage(state.table(), page.next_hash);
    EXPECT_LT(EncodeToString(page).size(), size_t{9} << 20U);
    for (const KeyPage::Item& item : page.items) listed.insert(item.key);
  } while (page.next_hash != 0);
  EXPECT_TRUE(listed == expected);
}

}  // namespace
}  // namespace pairkv
