#include "runtime/resolver.h"

#include <atomic>
#include <future>
#include <mutex>

#include "tests/unit/runtime/loop_fixture.h"

namespace pairkv {
namespace {

class ResolverTest : public LoopFixture {
 protected:
  void CreateResolver(Duration max_wait) {
    resolver_.emplace(*loop_, max_wait, [server = name_server_](const std::string& /*address*/) {
      const std::lock_guard lock(server->mutex);
      return server->answer;
    });
  }

  void SetAnswer(Endpoints answer) {
    const std::lock_guard lock(name_server_->mutex);
    name_server_->answer = std::move(answer);
  }

  // Returns the port of the first endpoint, or 0 after an error.
  int ResolvePort() {
    std::optional<Endpoints> result;
    resolver_->Resolve("name:1", [&](const Endpoints& endpoints) { result = endpoints; });
    if (!RunUntil([&] { return result.has_value(); })) return -1;
    if (!result->ok()) return 0;
    return ntohs(reinterpret_cast<const sockaddr_in*>((*result)->front().address())->sin_port);
  }

  struct NameServer {
    std::mutex mutex;  // While a test holds it, the name server does not answer.
    Endpoints answer = ParseAddress("127.0.0.1:1");
  };
  // A lookup may outlive the test.
  const std::shared_ptr<NameServer> name_server_ = std::make_shared<NameServer>();
  std::optional<Resolver> resolver_;
};

TEST_F(ResolverTest, UsesTheLastResultWhileTheNameServerDoesNotAnswer) {
  CreateResolver(std::chrono::milliseconds(1));
  EXPECT_EQ(ResolvePort(), 1);
  const std::lock_guard lock(name_server_->mutex);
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
    return ++lookup_count == 1 ? name_server_->answer : absl::UnavailableError("timeout");
  });
  resolver_->Prefetch("127.0.0.1:1");
  resolver_->Prefetch("name:1");
  ASSERT_TRUE(RunUntil([&] { return lookup_count == 1; }));
  EXPECT_EQ(ResolvePort(), 1);
  EXPECT_EQ(ResolvePort(), 1);
  resolver_.reset();
}

TEST_F(ResolverTest, DestructorDoesNotWaitForALookup) {
  std::promise<void> release;
  const auto step = std::make_shared<std::atomic<int>>(0);
  resolver_.emplace(*loop_, std::chrono::minutes(1),
                    [step, released = release.get_future().share()](const std::string& address) {
                      ++*step;
                      released.wait_for(std::chrono::seconds(20));
                      ++*step;
                      return Endpoints(absl::UnavailableError(address));
                    });
  resolver_->Prefetch("name:1");
  ASSERT_TRUE(RunUntil([&] { return *step == 1; }));
  resolver_.reset();
  EXPECT_EQ(*step, 1);
  release.set_value();
}

}  // namespace
}  // namespace pairkv
