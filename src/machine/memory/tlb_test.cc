#include "machine/memory/tlb.h"

#include <gtest/gtest.h>

#include <map>
#include <memory>
#include <random>
#include <utility>

#include "base/test_seed.h"

namespace coppice {
namespace {

constexpr uint64_t kAddress = 0x1234'5000;
constexpr PageIndex kPage{7};
constexpr SpaceId kSpace{1}, kOtherSpace{2};

class SleepingEntryTest : public testing::Test {
 protected:
  SleepingEntryTest() {
    tlb_->Insert({Privilege::kUser, Access::kRead, kAddress, kSpace}, kPage, &frame_, false);
    tlb_->SwitchSpace(kSpace, kOtherSpace);
  }

  bool Found(uint64_t address) const {
    return tlb_->Find(Privilege::kUser, Access::kRead, address, 1) != nullptr;
  }
  bool Wake(uint64_t address, SpaceId space) {
    return tlb_->Wake({Privilege::kUser, Access::kRead, address, space}, false);
  }

  const std::byte frame_{};
  const std::unique_ptr<Tlb> tlb_ = std::make_unique<Tlb>();
};

TEST_F(SleepingEntryTest, WakesOnlyInItsOwnSpaceEveryTime) {
  for (int i = 0; i < 3; ++i) {
    EXPECT_FALSE(Wake(kAddress, kOtherSpace));
    EXPECT_FALSE(Found(kAddress));
    tlb_->SwitchSpace(kOtherSpace, kSpace);
    EXPECT_TRUE(Wake(kAddress, kSpace));
    EXPECT_TRUE(Found(kAddress));
    tlb_->SwitchSpace(kSpace, kOtherSpace);
  }
}

TEST_F(SleepingEntryTest, NoOtherAddressReachesIt) {
  for (int bit = kPageShift; bit < 64; ++bit) {
    const uint64_t address = kAddress ^ uint64_t { 1 } << bit;
    EXPECT_FALSE(Found(address)) << bit;
    for (const SpaceId space : {SpaceId{0}, kSpace}) EXPECT_FALSE(Wake(address, space)) << bit;
  }
}

TEST_F(SleepingEntryTest, ComesBackWithItsOwnSpaceUnlessItWasForgotten) {
  // Only a Tlb that has grown has fronts to spare.
  for (uint64_t page = 0; page < 10'000; ++page) {
    tlb_->Insert({Privilege::kUser, Access::kFetch, page * kPageBytes, kOtherSpace}, kPage, &frame_,
                 false);
    tlb_->NoteElapsed(1);
  }
  tlb_->SwitchSpace(kOtherSpace, kSpace);
  tlb_->Insert({Privilege::kUser, Access::kRead, kAddress, kSpace}, kPage, &frame_, false);
  for (int i = 0; i < 4; ++i) {
    tlb_->SwitchSpace(kSpace, kOtherSpace);
    EXPECT_FALSE(Found(kAddress));
    tlb_->SwitchSpace(kOtherSpace, kSpace);
    EXPECT_TRUE(Found(kAddress));
  }

  tlb_->SwitchSpace(kSpace, kOtherSpace);
  tlb_->ForgetRange(kAddress, kPageBytes, kSpace);
  tlb_->SwitchSpace(kOtherSpace, kSpace);
  EXPECT_FALSE(Found(kAddress));
}

TEST(TlbTest, GrowsUntilItHoldsWhatIsUsed) {
  constexpr uint64_t kPages = 16'000;
  const auto tlb = std::make_unique<Tlb>();
  const uint64_t first_bytes = tlb->heap_bytes();
  const std::byte frame{};
  uint64_t misses = 0;
  for (int pass = 0; pass < 3; ++pass) {
    misses = 0;
    for (uint64_t i = 0; i < kPages; ++i) {
      const Tlb::Key key = {Privilege::kUser, Access::kRead, i * kPageBytes, kSpace};
      if (tlb->Wake(key, false)) continue;
      ++misses;
      tlb->Insert(key, PageIndex{i}, &frame, false);
      tlb->NoteElapsed(1);
    }
  }
  EXPECT_LT(misses, kPages / 10);
  EXPECT_GT(tlb->heap_bytes(), first_bytes);
}

TEST(TlbTest, SearchesAreBoundedByGuestTimeAndStillFindWhatIsStale) {
  constexpr uint64_t kAliases = 4000, kSearches = 10'000;
  const auto tlb = std::make_unique<Tlb>();
  const std::byte frame{};
  for (uint64_t i = 0; i < kAliases; ++i) {
    tlb->Insert({Privilege::kUser, Access::kRead, i * kPageBytes, kSpace}, kPage, &frame, false);
  }
  uint64_t looked_at = 0;
  for (uint64_t i = 0; i < kSearches; ++i) {
    tlb->ForgetPage(kPage, [&](Access, const std::byte*) { return ++looked_at == 0; });
  }
  EXPECT_LT(looked_at, kSearches * kAliases / 100);

  tlb->ForgetPage(kPage, [](Access, const std::byte*) { return true; });
  for (uint64_t i = 0; i < kAliases; ++i) {
    ASSERT_EQ(tlb->Find(Privilege::kUser, Access::kRead, i * kPageBytes, 1), nullptr) << i;
  }
}

// The Tlb may lose a mapping at any time, but must never give one that a plain map does not hold.
// There are so many that sets overflow, and pages share chains.
class TlbModel {
 public:
  explicit TlbModel(uint64_t ns_per_step) : ns_per_step_(ns_per_step) {}

  void Step() {
    const Tlb::Key key = AnyKey();
    const uint64_t choice = random_() % 4000;
    tlb_->NoteElapsed(ns_per_step_);
    if (choice >= 2000) return Insert(key);
    if (choice >= 30) return Check(key);
    if (choice >= 20) return Switch();
    if (choice >= 10) return ForgetPage(AnyPage());
    if (choice >= 5) return ForgetRange(key, kPageBytes << random_() % 2 * 9);
    if (choice >= 1) {
      may_borrow_ = !may_borrow_;
      if (!may_borrow_) tlb_->SuspendBorrowed();
    } else if (random_() % 10 == 0) {
      tlb_->ForgetWrites();
      std::erase_if(held_, [](auto& each) { return std::get<1>(each.first) == Access::kWrite; });
    }
  }

  int hits() const { return hits_; }

 private:
  using Name = std::tuple<Privilege, Access, uint64_t, SpaceId>;
  struct Held {
    PageIndex page;
    const std::byte* host;
    bool borrowed;
  };

  static bool IsUpper(uint64_t address) { return address >> 63; }
  static Name NameOf(const Tlb::Key& key) {
    return {key.privilege, key.access, key.address, IsUpper(key.address) ? SpaceId{} : key.space};
  }
  PageIndex AnyPage() { return PageIndex{random_() % 100 + random_() % 4 * 65536}; }
  SpaceId AnySpace() { return static_cast<SpaceId>(random_() % 5 + random_() % 2 * 0x8000); }
  Tlb::Key AnyKey() {
    const uint64_t address =
        (random_() % 256 + random_() % 2 * 8192) * kPageBytes + (random_() % 2 << 46);
    return {Privilege{random_() % 2}, static_cast<Access>(random_() % kAccessKinds),
            random_() % 4 == 0 ? address - (uint64_t{1} << 47) : address, space_};
  }

  void Insert(const Tlb::Key& key) {
    const Held held = {
        AnyPage(), &frames_[random_() % frames_.size()],
        may_borrow_ && key.privilege == Privilege::kSupervisor && random_() % 4 == 0};
    tlb_->Insert(key, held.page, held.host, held.borrowed);
    held_[NameOf(key)] = held;
    EXPECT_EQ(tlb_->Find(key.privilege, key.access, key.address, 1), held.host);
  }

  void Check(const Tlb::Key& key) {
    if (random_() % 2 == 0) tlb_->Wake(key, may_borrow_);
    const std::byte* host = tlb_->Find(key.privilege, key.access, key.address, 1);
    if (host == nullptr) return;
    ++hits_;
    const auto held = held_.find(NameOf(key));
    ASSERT_TRUE(held != held_.end());
    ASSERT_EQ(host, held->second.host);
    ASSERT_TRUE(may_borrow_ || !held->second.borrowed);
  }

  void Switch() {
    const SpaceId left = std::exchange(space_, AnySpace());
    if (left != space_) tlb_->SwitchSpace(left, space_);
  }

  void ForgetPage(PageIndex page) {
    tlb_->ForgetPage(page, [](Access, const std::byte*) { return true; });
    std::erase_if(held_, [&](auto& each) { return each.second.page == page; });
  }

  void ForgetRange(const Tlb::Key& key, uint64_t bytes) {
    const uint64_t start = key.address & -bytes;
    std::optional<SpaceId> only;
    if (random_() % 4 != 0) only = AnySpace();
    tlb_->ForgetRange(start, bytes, only);
    std::erase_if(held_, [&](auto& each) {
      const auto& [privilege, access, address, space] = each.first;
      return address - start < bytes && (IsUpper(address) || only.value_or(space) == space);
    });
  }

  const uint64_t ns_per_step_;
  std::mt19937_64 random_{TestSeed()};
  const std::unique_ptr<Tlb> tlb_ = std::make_unique<Tlb>();
  std::map<Name, Held> held_;
  std::array<std::byte, 1000> frames_ = {};
  SpaceId space_{};
  bool may_borrow_ = false;
  int hits_ = 0;
};

TEST(TlbTest, GivesOnlyWhatAModelHolds) {
  // With no time, searches soon cannot be paid for.
  for (const uint64_t ns_per_step : {1000, 0}) {
    TlbModel model(ns_per_step);
    for (int step = 0; step < 200'000 && !HasFailure(); ++step) model.Step();
    EXPECT_GT(model.hits(), 1000);
  }
}

}  // namespace
}  // namespace coppice
