#include "protocol/frame.h"

#include <gtest/gtest.h>

#include <random>
#include <vector>

namespace coppice::protocol {
namespace {

std::string Encoded(const Frame& frame) {
  std::string stream;
  AppendFrame(frame.type, frame.id, frame.payload, stream);
  return stream;
}

std::vector<Frame> ReadInPieces(std::string_view stream, size_t piece_bytes) {
  FrameReader reader;
  std::vector<Frame> frames;
  for (size_t at = 0; at < stream.size(); at += piece_bytes) {
    std::string_view piece = stream.substr(at, piece_bytes);
    while (auto frame = reader.Next(piece)) frames.push_back(*frame);
    EXPECT_LT(reader.partial.size(), 2 * kMaxPayloadBytes + 64);
  }
  return frames;
}

Frame EveryByte() {
  Frame frame{Type::kOutput, 0xf8f9fa00f8f9fa00};
  for (int byte = 0; byte < 256; ++byte) frame.payload += static_cast<char>(byte);
  return frame;
}

const Frame kHello{Type::kHello, 1};

TEST(Frame, ArrivesHoweverTheStreamIsSplit) {
  const std::vector<Frame> frames = {
      EveryByte(), kHello, {Type::kExec, 2, std::string(kMaxPayloadBytes, '\xf8')}};
  std::string stream;
  for (const Frame& frame : frames) stream += Encoded(frame);
  for (size_t piece : {1, 2, 7, 4096, 1 << 20}) EXPECT_EQ(ReadInPieces(stream, piece), frames);
}

TEST(Frame, HasAMarkEscapedWhereverItLiesInAWord) {
  for (const char mark : {'\xf8', '\xf9', '\xfa'}) {
    for (size_t size = 1; size < 40; ++size) {
      for (size_t at = 0; at < size; ++at) {
        Frame frame{Type::kOutput, 1, std::string(size, '\xfb')};
        frame.payload[at] = mark;
        ASSERT_EQ(ReadInPieces(Encoded(frame), 64), std::vector{frame}) << at << " of " << size;
      }
    }
  }
}

TEST(Frame, ThatLostItsHeadOrTailIsSkipped) {
  const std::string whole = Encoded(EveryByte());
  for (size_t cut = 1; cut < whole.size(); ++cut) {
    EXPECT_EQ(ReadInPieces(whole.substr(0, cut) + Encoded(kHello), 5), std::vector{kHello});
    EXPECT_EQ(ReadInPieces(whole.substr(cut) + Encoded(kHello), 5), std::vector{kHello});
  }
}

TEST(Frame, ThatIsTooLongIsSkippedInBoundedMemory) {
  for (size_t size : {kMaxPayloadBytes + 1, 8 * kMaxPayloadBytes}) {
    const std::string stream = Encoded({Type::kOutput, 1, std::string(size, 'x')});
    EXPECT_EQ(ReadInPieces(stream + Encoded(kHello), 4096), std::vector{kHello});
  }
}

TEST(Frame, ArrivesAfterAnyNoise) {
  const unsigned seed = std::random_device()();
  SCOPED_TRACE(testing::Message() << "seed " << seed);
  std::mt19937 random(seed);
  for (int round = 0; round < 2000; ++round) {
    std::string noise(random() % 100, 0);
    for (char& byte : noise) byte = static_cast<char>(0xf0 + random() % 16);
    ASSERT_EQ(ReadInPieces(noise + Encoded(kHello), 1 + random() % 50).back(), kHello);
  }
}

}  // namespace
}  // namespace coppice::protocol
