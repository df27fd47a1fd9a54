// Encoding, decoding, digesting and freeing a bucket in slices.
#include <gtest/gtest.h>

#include <random>

#include "store/image_decoder.h"
#include "store/image_encoder.h"

namespace pairkv {
namespace {

class SlicedImageTest : public testing::Test {
 protected:
  // Returns an entry that changes one of `key_count` keys, or the stored results.
  std::string DrawEntry(size_t key_count) {
    if (random_() % 200 == 0) return EncodeToString(EntryType::kTrimResults, TrimResultsEntry{30});
    const std::string key = std::to_string(random_() % key_count);
    const std::string field(random_() % 3 * 100, 'f');
    const std::string value(random_() % 200, static_cast<char>(random_()));
    const std::string mutation = EncodeToString(
        Mutation{static_cast<MutationType>(random_() % 7), key, field, value, random_() % 2 * 999});
    WriteEntry entry{mutation};
    if (random_() % 4 == 0) entry.result = StoredResult{{1, 2}, 3, random_(), "results"};
    return EncodeToString(EntryType::kWrite, entry);
  }

  // Applies the same entries to `state_` and `twin_`.
  void ApplyEntries(size_t entry_count, size_t key_count) {
    for (; entry_count > 0; --entry_count) {
      const std::string entry = DrawEntry(key_count);
      ASSERT_TRUE(state_.Apply(entry) && twin_.Apply(entry));
    }
  }

  std::mt19937 random_{1};
  MemoryPool pool_;
  BucketState state_;
  BucketState twin_;
};

TEST_F(SlicedImageTest, OverlappingEncodersEachYieldTheStateAtTheirStart) {
  struct Copy {
    std::unique_ptr<ImageEncoder> encoder;
    uint64_t expected_digest = 0;
    size_t byte_count = 0;
    ImageDecoder decoder;
  };
  for (const size_t key_count : {1, 30, 1000, 40'000}) {
    std::vector<Copy> copies(3);
    for (int finished_count = 0; finished_count < 12;) {
      ApplyEntries(random_() % (2 + key_count / 200), key_count);
      Copy& copy = copies[random_() % copies.size()];
      if (copy.encoder == nullptr) {
        copy = {std::make_unique<ImageEncoder>(state_), twin_.ComputeDigest()};
      }
      const size_t max_bytes = 1 + random_() % (20 + key_count);
      const std::string_view slice = copy.encoder->EncodeSlice(max_bytes);
      ASSERT_LE(slice.size(), max_bytes);
      copy.byte_count += slice.size();
      copy.decoder.DecodeSlice(slice);
      ASSERT_EQ(copy.decoder.is_complete(), copy.encoder->is_done());
      if (!copy.encoder->is_done()) continue;
      ASSERT_EQ(copy.byte_count, copy.encoder->image_bytes());
      ASSERT_EQ(copy.decoder.TakeState()->ComputeDigest(), copy.expected_digest) << key_count;
      copy.encoder.reset();
      ++finished_count;
    }
  }
  EXPECT_GT(state_.table().records().size(), 10'000);  // Several shards.
}

TEST_F(SlicedImageTest, EncoderIsCancelledWhenItsStateEnds) {
  ApplyEntries(100, 100);
  ImageEncoder of_replaced(state_);
  ImageEncoder of_moved(twin_);
  state_ = std::move(twin_);
  EXPECT_TRUE(of_replaced.is_cancelled());
  EXPECT_TRUE(of_moved.is_cancelled());
  auto state = std::make_unique<BucketState>();
  ImageEncoder of_destroyed(*state);
  ImageEncoder finished(*state);
  finished.EncodeSlice(finished.image_bytes());
  state.reset();
  EXPECT_TRUE(of_destroyed.is_cancelled());
  EXPECT_FALSE(finished.is_cancelled());
}

TEST_F(SlicedImageTest, OnlyOneEntryAboveTheLimitCancelsAnEncoder) {
  const auto apply_mutations = [&](MutationType type, int first_key, int key_count) {
    std::string mutations;
    for (int key = first_key; key < first_key + key_count; ++key) {
      mutations += EncodeToString(Mutation{type, std::to_string(key), {}, std::string(1000, 'x')});
    }
    ASSERT_TRUE(state_.Apply(EncodeToString(EntryType::kWrite, WriteEntry{mutations})));
  };
  apply_mutations(MutationType::kPut, 0, 40);
  const uint64_t expected_digest = state_.ComputeDigest();
  ImageEncoder unlimited(state_);
  ImageEncoder limited(state_, pool_, /*max_preserved_bytes=*/10'000);
  for (int key = 0; key < 20; key += 5) apply_mutations(MutationType::kDelete, key, 5);
  EXPECT_FALSE(limited.is_cancelled());
  apply_mutations(MutationType::kDelete, 20, 20);
  EXPECT_TRUE(limited.is_cancelled());
  const auto copy = BucketState::DecodeImage(unlimited.EncodeSlice(unlimited.image_bytes()));
  ASSERT_NE(copy, nullptr);
  EXPECT_EQ(copy->ComputeDigest(), expected_digest);
}

TEST_F(SlicedImageTest, SmallChangesOfLargeRecordsCancelNoEncoder) {
  using enum MutationType;
  const auto apply_mutation = [&](const Mutation& mutation) {
    ASSERT_TRUE(
        state_.Apply(EncodeToString(EntryType::kWrite, WriteEntry{EncodeToString(mutation)})));
  };
  const std::string value(2000, 'x');
  apply_mutation({kPut, "string", {}, value});
  apply_mutation({kHashPut, "hash", "large", value});
  for (const Mutation& mutation :
       {Mutation{kHashPut, "hash", "small", "1"}, Mutation{kHashDelete, "hash", "small"},
        Mutation{kAppend, "string", {}, "1"}, Mutation{kSetExpiry, "string", {}, {}, 999}}) {
    ImageEncoder encoder(state_, pool_, /*max_preserved_bytes=*/1000);
    apply_mutation(mutation);
    EXPECT_FALSE(encoder.is_cancelled());
  }
}

TEST_F(SlicedImageTest, SmallChangesOfLargeHashesPreserveOnlyTheDifference) {
  const auto change_hashes = [&](MutationType type, std::string_view field, size_t value_bytes) {
    std::string mutations;
    for (int key = 0; key < 100; ++key) {
      mutations +=
          EncodeToString(Mutation{type, std::to_string(key), field, std::string(value_bytes, 'x')});
    }
    ASSERT_TRUE(state_.Apply(EncodeToString(EntryType::kWrite, WriteEntry{mutations})));
  };
  change_hashes(MutationType::kHashPut, "data", 50'000);
  change_hashes(MutationType::kHashPut, "count", 1);
  const uint64_t expected_digest = state_.ComputeDigest();
  ImageEncoder limited(state_, pool_, /*max_preserved_bytes=*/100'000);
  ImageEncoder unlimited(state_, pool_, SIZE_MAX);
  change_hashes(MutationType::kHashPut, "count", 2);
  EXPECT_FALSE(limited.is_cancelled());
  EXPECT_LT(pool_.charged_bytes(), 100'000);

  change_hashes(MutationType::kHashDelete, "data", 0);
  EXPECT_TRUE(limited.is_cancelled());
  EXPECT_GT(pool_.charged_bytes(), 100 * 50'000);
  const auto copy = BucketState::DecodeImage(unlimited.EncodeSlice(unlimited.image_bytes()));
  ASSERT_NE(copy, nullptr);
  EXPECT_EQ(copy->ComputeDigest(), expected_digest);
  EXPECT_EQ(pool_.charged_bytes(), 0);
}

TEST_F(SlicedImageTest, RandomChangesOfLargeValuesLeaveTheImageUnchanged) {
  using enum MutationType;
  const auto apply_mutations = [&](size_t count) {
    for (; count > 0; --count) {
      const bool is_hash = random_() % 2 == 0;
      MutationType type = !is_hash ? kAppend : random_() % 4 == 0 ? kHashDelete : kHashPut;
      if (random_() % 8 == 0)
        type = std::array{kSetExpiry, kSetExpiry, kPut, kDelete}[random_() % 4];
      const std::string mutation = EncodeToString(Mutation{
          type, std::to_string(random_() % 20 * 2 + (is_hash ? 1 : 0)),
          std::to_string(random_() % 30),
          std::string(random_() % 400, static_cast<char>(random_())), random_() % 2 * 999});
      ASSERT_TRUE(state_.Apply(EncodeToString(EntryType::kWrite, WriteEntry{mutation})));
    }
  };
  for (int round = 0; round < 100; ++round) {
    apply_mutations(200);
    const uint64_t expected_digest = state_.ComputeDigest();
    ImageEncoder encoder(state_, pool_, SIZE_MAX);
    ImageDecoder decoder;
    while (!encoder.is_done()) {
      apply_mutations(random_() % 20);
      decoder.DecodeSlice(encoder.EncodeSlice(1 + random_() % 5000));
    }
    ASSERT_TRUE(decoder.is_complete());
    ASSERT_EQ(decoder.TakeState()->ComputeDigest(), expected_digest) << round;
    ASSERT_EQ(pool_.charged_bytes(), 0) << round;
  }
}

TEST_F(SlicedImageTest, DecoderRejectsBytesAfterTheImage) {
  ApplyEntries(100, 100);
  ByteBuffer image;
  state_.EncodeImage(image);
  ImageDecoder decoder;
  for (const char& byte : image.view()) decoder.DecodeSlice({&byte, 1});
  EXPECT_TRUE(decoder.is_complete());
  decoder.DecodeSlice("x");
  EXPECT_FALSE(decoder.is_complete());
}

TEST_F(SlicedImageTest, SlicedDigestEqualsTheDigestOfOneStep) {
  ApplyEntries(60'000, 40'000);
  int slice_count = 0;
  for (; !state_.AdvanceDigest(); ++slice_count) ApplyEntries(5000, 80'000);
  ApplyEntries(5000, 80'000);
  EXPECT_GT(slice_count, 3);
  EXPECT_EQ(state_.ComputeDigest(), twin_.ComputeDigest());
}

TEST_F(SlicedImageTest, LargeStateIsFreedInSeveralSlices) {
  ApplyEntries(60'000, 40'000);
  int slice_count = 1;
  while (!state_.FreeSlice(1000)) ++slice_count;
  EXPECT_GT(slice_count, 3);
  EXPECT_EQ(state_.table().records().GetSlotCount(), 0);
}

}  // namespace
}  // namespace pairkv
