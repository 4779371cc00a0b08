#include "cluster/byte_queue.h"

#include <gtest/gtest.h>

#include <random>

#include "base/test_seed.h"
#include "base/units.h"
#include "protocol/frame.h"

namespace coppice {
namespace {

TEST(ByteQueue, FramesOfOneByteTakeLittleMemoryAndComeBackAsTheyWere) {
  constexpr size_t kInputBytes = 1_MiB;
  std::mt19937_64 random(TestSeed());
  ByteQueue queue;
  std::string expected;
  for (size_t i = 0; i < kInputBytes; ++i) {
    std::string frame;
    const std::string payload(1, static_cast<char>(random()));
    protocol::AppendFrame(protocol::Type::kInput, 1 + random() % 2, payload, frame);
    expected += frame;
    queue.Push(std::move(frame));
  }
  ByteQueue loaded;
  loaded.PushSaved(queue.Front(SIZE_MAX));

  for (ByteQueue each : {queue, loaded}) {
    EXPECT_LT(each.memory_bytes(), 1_MiB + 3 * kInputBytes);
    for (size_t offset = 0; offset < expected.size(); offset = expected.size() - each.size()) {
      const std::string front = each.Front(random() % 64_KiB);
      ASSERT_TRUE(front == expected.substr(offset, front.size())) << offset;
      each.Pop(front.size());
    }
    EXPECT_EQ(each.memory_bytes(), 0);
  }
}

}  // namespace
}  // namespace coppice
