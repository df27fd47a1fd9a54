// Large frames on a Channel, over real sockets.
#include <gmock/gmock.h>

#include <random>

#include "protocol/background_receiver.h"
#include "protocol/channel.h"
#include "tests/unit/runtime/loop_fixture.h"

namespace pairkv {
namespace {

struct TestMessage {
  static constexpr MessageType kType = MessageType::kRequest;
  std::string name;
  std::vector<std::string> values;
  PAIRKV_FIELDS(name, values)
};

struct RecordingHandler : Channel::Handler {
  bool OnMessage(Channel& /*channel*/, MessageType /*type*/, std::string_view payload) override {
    TestMessage message;
    if (!Decode(payload, message)) return false;
    names += message.name;
    if (!message.values.empty()) last_values = message.values;
    return true;
  }
  void OnClose(Channel& /*channel*/, const absl::Status& reason) override {
    ADD_FAILURE() << reason;
  }

  std::unique_ptr<Channel> channel;
  std::string names;
  std::vector<std::string> last_values;
};

std::string GenerateValue(size_t byte_count, uint32_t seed) {
  std::string value(byte_count, '\0');
  std::ranges::generate(value, std::minstd_rand(seed));
  return value;
}

class BackgroundFramesTest : public LoopFixture {
 protected:
  void SetUp() override {
    loop_ = EventLoop::Create({.use_in_process_connections = false}).value();
    const std::string address = "127.0.0.1:" + ReservePort();
    listener_ = loop_
                    ->Listen(address,
                             [this](auto connection) {
                               acceptor_.channel = std::make_unique<Channel>(
                                   *loop_, std::move(connection), Hello(), credentials_, acceptor_);
                             })
                    .value();
    dialer_.channel = std::make_unique<Channel>(*loop_, address, Hello(), dialer_);
    ASSERT_TRUE(RunUntil([&] { return dialer_.channel->is_open(); }));
    dialer_.channel->Send(TestMessage{"."});
    ASSERT_TRUE(RunUntil([&] { return acceptor_.names == "."; }));
    acceptor_.names.clear();
  }

  const std::string first_ = GenerateValue(size_t{4} << 20U, 1);
  const std::string second_ = GenerateValue(size_t{1} << 20U, 2);
  Credentials credentials_;
  std::unique_ptr<Listener> listener_;
  RecordingHandler dialer_;
  RecordingHandler acceptor_;
};

TEST_F(BackgroundFramesTest, OnlySmallAndForegroundFramesOvertakeInBothDirections) {
  for (auto [sender, receiver] : {std::pair(&dialer_, &acceptor_), {&acceptor_, &dialer_}}) {
    Channel& channel = *sender->channel;
    channel.Send(TestMessage{"a"});
    channel.Send(TestMessage{"d", {first_}}, FrameOrder::kBackgroundIfLarge);
    channel.Send(TestMessage{"e", {second_}}, FrameOrder::kBackgroundIfLarge);
    channel.Send(TestMessage{"b"}, FrameOrder::kBackgroundIfLarge);
    channel.Send(TestMessage{"f"}, FrameOrder::kAfterBackground);
    channel.Send(TestMessage{"c", {first_}});
    ASSERT_TRUE(RunUntil([peer = receiver] { return peer->names.size() == 6; }));
    EXPECT_EQ(receiver->names, "abcdef");
    EXPECT_TRUE(receiver->last_values == std::vector{second_});
  }
}

TEST(BackgroundReceiverTest, RejectsMalformedFrames) {
  for (const std::string& fragment :
       {std::string("\xff\xff\xff\xff\x0a"), std::string("\x01\0\0\0\x0axx", 7)}) {
    EXPECT_TRUE(absl::IsInvalidArgument(BackgroundReceiver().AddFragment(fragment).status()));
  }
}

}  // namespace
}  // namespace pairkv
