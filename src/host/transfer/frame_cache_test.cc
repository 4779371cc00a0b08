#include "host/transfer/frame_cache.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <atomic>
#include <thread>

namespace coppice {
namespace {

using testing::ElementsAre;

Hash Named(int number) { return Sha256(std::as_bytes(std::span(&number, 1))); }

TEST(FrameCache, CallersWhoAskTogetherMakeEachFrameOnce) {
  constexpr int kFrames = 1000;
  FrameCache cache;
  std::atomic<int> made = 0;
  const auto make = [&](std::span<const Hash> hashes) {
    made += std::ssize(hashes);
    std::vector<std::string> frames;
    for (const Hash& hash : hashes) frames.push_back(ToHex(hash));
    return frames;
  };
  std::vector<std::jthread> callers(4);
  for (std::jthread& caller : callers) {
    caller = std::jthread([&] {
      for (int i = 0; i < kFrames; ++i) {
        const Hash first = Named(i), last = Named(kFrames - 1 - i);
        EXPECT_THAT(cache.Get(std::array{first, last, first}, make),
                    ElementsAre(ToHex(first), ToHex(last), ToHex(first)));
      }
    });
  }
  callers.clear();
  EXPECT_EQ(made, kFrames);
}

TEST(FrameCache, WhatCouldNotBeHadIsAskedForAgain) {
  FrameCache cache;
  const std::vector<Hash> hashes = {Named(0)};
  EXPECT_THAT(cache.Get(hashes, [](auto) { return std::vector<std::string>(); }), ElementsAre(""));
  EXPECT_THAT(cache.Get(hashes, [](auto) { return std::vector<std::string>{"now"}; }),
              ElementsAre("now"));
}

}  // namespace
}  // namespace coppice
