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

  void PreloadValues(const std::vector<std::string_view>& values) {
    bool is_sent = false;
    ASSERT_TRUE(dialer_.channel->PreloadValues(values, [&] { is_sent = true; }));
    ASSERT_TRUE(RunUntil([&] { return is_sent && dialer_.channel->GetUnsentBytes() == 0; }));
  }

  // Returns the number of bytes that the dialer needed for `values`.
  size_t TransferValues(const std::vector<std::string>& values) {
    acceptor_.names.clear();
    dialer_.channel->Send(TestMessage{"v", values});
    const size_t byte_count = dialer_.channel->GetUnsentBytes();
    EXPECT_TRUE(RunUntil([&] { return acceptor_.names == "v"; }));
    EXPECT_TRUE(acceptor_.last_values == values);
    return byte_count;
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

TEST_F(BackgroundFramesTest, PreloadedValuesAreLeftOutOfOneLaterFrame) {
  PreloadValues({first_, second_});
  EXPECT_LT(TransferValues({"x", first_, "y", second_, "z"}), 100);
  EXPECT_GT(TransferValues({second_}), second_.size());
}

TEST_F(BackgroundFramesTest, ValueThatDiffersFromItsPreloadIsSentWhole) {
  PreloadValues({second_});
  std::string changed = second_;
  changed.back() ^= 1;
  EXPECT_GT(TransferValues({changed}), changed.size());
  EXPECT_LT(TransferValues({second_}), 100);
}

TEST_F(BackgroundFramesTest, UnusedPreloadsStayWithinTheLimitOfTheReceiver) {
  for (int count = 0; count < 10; ++count) PreloadValues({first_, first_, first_});
  PreloadValues({second_});
  EXPECT_LT(TransferValues({second_}), 100);
}

TEST_F(BackgroundFramesTest, PreloadCallbackRunsAlthoughTheChannelIsDestroyed) {
  bool is_called = false;
  ASSERT_TRUE(dialer_.channel->PreloadValues(std::vector<std::string_view>{first_},
                                             [&] { is_called = true; }));
  dialer_.channel.reset();
  acceptor_.channel.reset();
  EXPECT_TRUE(RunUntil([&] { return is_called; }));
}

TEST(BackgroundReceiverTest, RejectsMalformedFrames) {
  const std::vector<std::pair<MessageType, std::string>> frames = {
      {MessageType::kFragment, std::string("\xff\xff\xff\xff\x0a")},
      {MessageType::kFragment, std::string("\x01\0\0\0\x0axx", 7)},
      {PreloadRelease::kType, EncodeToString(PreloadRelease{1})},
      {CompressedFrame::kType, ""},
      {CompressedFrame::kType, EncodeToString(CompressedFrame{.pieces = {{"", 1, 0}}})}};
  for (const auto& [type, payload] : frames) {
    EXPECT_TRUE(absl::IsInvalidArgument(BackgroundReceiver().ReceiveFrame(type, payload).status()));
  }
}

}  // namespace
}  // namespace pairkv
