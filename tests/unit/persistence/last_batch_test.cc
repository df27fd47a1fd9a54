// Damage to the last batch of an idle log is told from a torn write.
#include "tests/unit/persistence/log_fixture.h"

namespace pairkv {
namespace {

using namespace std::chrono_literals;

class LastBatchTest : public WriteAheadLogTest {
 protected:
  void WriteImageAndIdle(const std::string& image) {
    log_->StartIdleProbes();
    log_->AppendImage(0, buckets_[0] = image);
    Sync();
    runtime_.RunIteration(1s);
    Sync();
  }
};

TEST_F(LastBatchTest, DamageAfterAnIdleProbeIsNoTornWrite) {
  ASSERT_TRUE(Reopen().ok());
  WriteImageAndIdle("first image");
  WriteImageAndIdle("last image");
  log_.reset();
  for (auto& [name, content] : files_) {
    if (const size_t offset = content.find("last image"); offset != std::string::npos) {
      content[offset] ^= 1;
    }
  }
  ASSERT_TRUE(Reopen().ok());
  EXPECT_TRUE(buckets_.empty());
  EXPECT_EQ(GetCounter("log_quarantines"), 1);
}

TEST_F(LastBatchTest, IdleProbesChangeNoRecordAcrossSegmentsAndRestarts) {
  ASSERT_TRUE(Reopen().ok());
  for (int index = 1; index <= 35; ++index) {
    WriteImageAndIdle(std::to_string(index));
    if (index % 7 != 0) continue;
    const LogPosition position = log_->GetDurablePosition();
    ASSERT_TRUE(Reopen().ok());
    EXPECT_EQ(buckets_[0], std::to_string(index));
    EXPECT_EQ(log_->GetDurablePosition(), position);
  }
}

}  // namespace
}  // namespace pairkv
