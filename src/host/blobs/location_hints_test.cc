#include "host/blobs/location_hints.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <bit>
#include <random>

#include "base/test_seed.h"

namespace coppice {
namespace {

TEST(LocationHints, AFullTableSeldomGuessesAtABlobThatNobodyNamed) {
  std::mt19937_64 random(TestSeed());
  const auto new_hash = [&] {
    return std::bit_cast<Hash>(std::array{random(), random(), random(), random()});
  };
  LocationHints hints;
  std::vector<Hash> named(1000);
  for (int batch = 0; batch < 4000; ++batch) {
    std::ranges::generate(named, new_hash);
    hints.Note(named, "old");
  }
  EXPECT_EQ(hints.Guess(named.back()), "old");
  int wrong = 0;
  for (int i = 0; i < 1000; ++i) wrong += hints.Guess(new_hash()).empty() ? 0 : 1;
  EXPECT_LT(wrong, 10);
}

}  // namespace
}  // namespace coppice
