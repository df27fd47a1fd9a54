#include "runtime/resolver.h"

#include <atomic>
#include <mutex>

#include "tests/unit/runtime/loop_fixture.h"

namespace pairkv {
namespace {

class ResolverTest : public LoopFixture {
 protected:
  void CreateResolver(Duration max_wait) {
    resolver_.emplace(*loop_, max_wait, [this](const std::string& /*address*/) {
      const std::lock_guard lock(name_server_mutex_);
      return answer_;
    });
  }

  void SetAnswer(Endpoints answer) {
    const std::lock_guard lock(name_server_mutex_);
    answer_ = std::move(answer);
  }

  // Returns the port of the first endpoint, or 0 after an error.
  int ResolvePort() {
    std::optional<Endpoints> result;
    resolver_->Resolve("name:1", [&](const Endpoints& endpoints) { result = endpoints; });
    if (!RunUntil([&] { return result.has_value(); })) return -1;
    if (!result->ok()) return 0;
    return ntohs(reinterpret_cast<const sockaddr_in*>((*result)->front().address())->sin_port);
  }

  std::mutex name_server_mutex_;  // While a test holds it, the name server does not answer.
  Endpoints answer_ = ParseAddress("127.0.0.1:1");
  std::optional<Resolver> resolver_;
};

TEST_F(ResolverTest, UsesTheLastResultWhileTheNameServerDoesNotAnswer) {
  CreateResolver(std::chrono::milliseconds(1));
  EXPECT_EQ(ResolvePort(), 1);
  const std::lock_guard lock(name_server_mutex_);
  EXPECT_EQ(ResolvePort(), 1);
  EXPECT_EQ(ResolvePort(), 1);
}

TEST_F(ResolverTest, FollowsAChangeAndKeepsTheLastResultOnlyAfterATemporaryFailure) {
  CreateResolver(std::chrono::minutes(1));
  EXPECT_EQ(ResolvePort(), 1);
  SetAnswer(ParseAddress("127.0.0.1:2"));
  EXPECT_EQ(ResolvePort(), 2);
  SetAnswer(absl::UnavailableError("timeout"));
  EXPECT_EQ(ResolvePort(), 2);
  SetAnswer(absl::NotFoundError("no such name"));
  EXPECT_EQ(ResolvePort(), 0);
}

TEST_F(ResolverTest, KeepsTheResultOfAPrefetch) {
  std::atomic<int> lookup_count = 0;
  resolver_.emplace(*loop_, std::chrono::minutes(1), [&](const std::string& /*address*/) {
    return ++lookup_count == 1 ? answer_ : absl::UnavailableError("timeout");
  });
  resolver_->Prefetch("127.0.0.1:1");
  resolver_->Prefetch("name:1");
  ASSERT_TRUE(RunUntil([&] { return lookup_count == 1; }));
  EXPECT_EQ(ResolvePort(), 1);
  EXPECT_EQ(ResolvePort(), 1);
  resolver_.reset();
}

}  // namespace
}  // namespace pairkv
