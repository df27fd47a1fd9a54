#include "store/block_queue.h"

#include <gtest/gtest.h>

#include <array>
#include <random>

namespace pairkv {
namespace {

// Each of three queues may become a copy of another, and must not see that one's later changes.
TEST(BlockQueueTest, QueuesAndTheirCopiesBehaveLikeStrings) {
  std::mt19937_64 random(1);
  std::string source(100'000, '\0');
  for (char& byte : source) byte = static_cast<char>(random());
  std::array<BlockQueue, 3> queues;
  std::array<std::string, 3> models;
  for (int step = 0; step < 10'000; ++step) {
    SCOPED_TRACE(step);
    const size_t index = random() % queues.size();
    BlockQueue& queue = queues[index];
    std::string& model = models[index];
    const std::string bytes = source.substr(random() % 1000, random() % (2U << random() % 16));
    const size_t removed_bytes = std::min(model.size(), 2 * bytes.size());
    switch (random() % 8) {
      case 0:
        queue.Prepend(bytes);
        model.insert(0, bytes);
        break;
      case 1:
      case 2:
        queue.RemovePrefix(removed_bytes);
        model.erase(0, removed_bytes);
        break;
      case 3:
        queue.RemoveSuffix(removed_bytes);
        model.resize(model.size() - removed_bytes);
        break;
      case 4:
        queue = queues[step % queues.size()];
        model = models[step % queues.size()];
        break;
      default:
        queue.Append(bytes);
        model += bytes;
    }
    const size_t offset = random() % (model.size() + 1);
    const size_t byte_count = std::min(bytes.size(), model.size() - offset);
    ByteBuffer buffer;
    ASSERT_EQ(queue.GetRange(offset, byte_count, buffer), model.substr(offset, byte_count));
    for (size_t other = 0; other < queues.size(); ++other) {
      ASSERT_EQ(queues[other].size(), models[other].size());
      ASSERT_TRUE(std::string(queues[other]) == models[other]);
    }
  }
}

}  // namespace
}  // namespace pairkv
