#include "host/recovery/frame_chunks.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

namespace coppice {
namespace {

class FrameChunksTest : public testing::Test {
 protected:
  void Add(uint64_t from_ns, uint64_t to_ns, uint64_t epoch = 1) {
    peer::FrameChunk chunk;
    chunk.set_from_ns(from_ns);
    chunk.set_to_ns(to_ns);
    chunk.set_epoch(epoch);
    chunk.set_cpu_ns(100);
    chunks_.Add(chunk);
  }
  std::string Between(uint64_t from_ns, uint64_t to_ns) const {
    std::string text;
    for (const peer::FrameChunk* chunk : chunks_.Between(from_ns, to_ns)) {
      text += fmt::format("({},{}]", chunk->from_ns(), chunk->to_ns());
    }
    return text;
  }

  FrameChunks chunks_;
};

TEST_F(FrameChunksTest, AnHeirsChunksReplaceWhatTheOwnerDidPastTheHorizon) {
  for (const uint64_t from_ns : {0, 10, 20}) Add(from_ns, from_ns + 10);
  Add(15, 18, /*epoch=*/2);
  Add(30, 40);  // The old owner has yet to learn of it.
  EXPECT_EQ(Between(0, 100), "(0,10](10,15](15,18]");
  EXPECT_EQ(Between(10, 15), "(10,15]");
}

TEST_F(FrameChunksTest, TheyReachAsFarAsAGapOrACost) {
  for (const uint64_t from_ns : {0, 10, 20, 40}) Add(from_ns, from_ns + 10);
  EXPECT_EQ(chunks_.ReachFrom(5, 1000), 30);
  EXPECT_EQ(chunks_.ReachFrom(5, 150), 20);
  EXPECT_EQ(chunks_.ReachFrom(30, 1000), 30);
}

TEST_F(FrameChunksTest, AChunkIsDroppedOnlyWhole) {
  for (const uint64_t from_ns : {0, 10}) Add(from_ns, from_ns + 10);
  chunks_.DropUpTo(19);
  EXPECT_EQ(Between(0, 100), "(10,20]");
  chunks_.DropUpTo(20);
  EXPECT_EQ(chunks_.bytes(), 0);
}

}  // namespace
}  // namespace coppice
