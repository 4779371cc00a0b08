#include "host/transfer/patch_queue.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>
#include <set>

#include "base/test_seed.h"
#include "pages/patch.h"

namespace coppice {
namespace {

class PatchOrder : public testing::Test {
 protected:
  static constexpr int kMachines = 3;
  static constexpr int kPages = 4 * PatchQueue::kPlacesInSlice;

  static uint64_t PlaceOf(int page) { return NodePlace::Above(0, uint64_t{7} * page, 0).bits; }
  static uint32_t PrefixOf(int machine, int page) { return machine * kPages + page; }

  static std::vector<engine::Patched> Changed() {
    std::vector<engine::Patched> changed(kMachines);
    for (int machine = 0; machine < kMachines; ++machine) {
      for (int page = 0; page < kPages; ++page) {
        changed[machine].add_places(PlaceOf(page));
        changed[machine].add_hash_prefixes(PrefixOf(machine, page));
      }
    }
    return changed;
  }
  PatchQueue::Slice Next() { return queue_.Pop().value_or(PatchQueue::Slice{.machine = -1}); }

  PatchQueue queue_{Changed(), std::vector<absl::flat_hash_set<uint64_t>>(kMachines)};
};

TEST_F(PatchOrder, MachinesTakeTurnsWhileNobodyWaits) {
  queue_.NoteFault(PrefixOf(kMachines, 0));
  for (int turn = 0; turn < 4 * kMachines; ++turn) {
    const PatchQueue::Slice slice = Next();
    EXPECT_EQ(slice.machine, turn % kMachines);
    EXPECT_THAT(slice.places,
                testing::Contains(PlaceOf(turn / kMachines * PatchQueue::kPlacesInSlice)));
  }
  EXPECT_FALSE(queue_.Pop().has_value());
}

TEST_F(PatchOrder, AFaultBringsItsSliceForwardAndThenItsMachine) {
  queue_.NoteFault(PrefixOf(2, kPages - 1));
  const PatchQueue::Slice slice = Next();
  EXPECT_EQ(slice.machine, 2);
  EXPECT_THAT(slice.places, testing::Contains(PlaceOf(kPages - 2)));
  for (const int machine : {2, 2, 2, 0, 1}) EXPECT_EQ(Next().machine, machine);
}

TEST_F(PatchOrder, InAnyOrderEachPageGoesOnceAndNeverAheadOfItsBranch) {
  std::mt19937_64 random(TestSeed());
  std::set<std::pair<int, uint64_t>> sent;
  int pages = 0;
  for (int turn = 0; turn < 4 * kMachines; ++turn) {
    queue_.NoteFault(random() % PrefixOf(kMachines, 0));
    const PatchQueue::Slice slice = Next();
    for (const uint64_t bits : slice.places) ASSERT_TRUE(sent.emplace(slice.machine, bits).second);
    for (const uint64_t bits : slice.places) {
      const NodePlace place{bits};
      pages += place.level() == 0 ? 1 : 0;
      ASSERT_TRUE(place.level() == kLevels - 1 ||
                  sent.contains({slice.machine, place.parent().bits}));
    }
  }
  EXPECT_EQ(pages, kMachines * kPages);
  EXPECT_TRUE(sent.contains({0, NodePlace::Above(0, 7000, 2).bits}));
}

}  // namespace
}  // namespace coppice
