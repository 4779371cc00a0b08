#include "machine/memory/tlb.h"

#include <gtest/gtest.h>

#include <memory>

namespace coppice {
namespace {

constexpr uint64_t kAddress = 0x1234'5000;
constexpr PageIndex kPage{7}, kRoot{1}, kOtherRoot{2};

class SleepingEntryTest : public testing::Test {
 protected:
  SleepingEntryTest() {
    tlb_->Insert(Privilege::kUser, Access::kRead, kAddress, kPage, &frame_, false);
    tlb_->SuspendLowerHalf(kRoot);
  }

  bool Found(uint64_t address) const {
    return tlb_->Find(Privilege::kUser, Access::kRead, address, 1) != nullptr;
  }
  bool Wake(uint64_t address, PageIndex root) {
    return tlb_->Wake(Privilege::kUser, Access::kRead, address, root, false);
  }

  const std::byte frame_{};
  const std::unique_ptr<Tlb> tlb_ = std::make_unique<Tlb>();
};

TEST_F(SleepingEntryTest, WakesOnlyInItsOwnSpaceEveryTime) {
  for (int i = 0; i < 3; ++i) {
    EXPECT_FALSE(Wake(kAddress, kOtherRoot));
    EXPECT_FALSE(Found(kAddress));
    EXPECT_TRUE(Wake(kAddress, kRoot));
    EXPECT_TRUE(Found(kAddress));
    tlb_->SuspendLowerHalf(kRoot);
  }
}

TEST_F(SleepingEntryTest, NoOtherAddressReachesIt) {
  for (int bit = kPageShift; bit < 64; ++bit) {
    const uint64_t address = kAddress ^ uint64_t { 1 } << bit;
    EXPECT_FALSE(Found(address)) << bit;
    for (const PageIndex root : {PageIndex{0}, kRoot}) EXPECT_FALSE(Wake(address, root)) << bit;
  }
}

}  // namespace
}  // namespace coppice
