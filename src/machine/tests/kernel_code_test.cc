// Translations that an Mmu has inherited must go stale exactly as those that it has found.

#include <gtest/gtest.h>

#include "machine/riscv/cpu/sv39.h"
#include "machine/riscv/layout.h"

namespace coppice::riscv {
namespace {

class KernelCodeTest : public testing::TestWithParam<Privilege> {
 protected:
  static constexpr uint64_t kUpper = 0xffff'ffc0'0000'0000;
  // Pages of RAM. Both roots lead to one chain of tables, from either half.
  enum Page : uint64_t { kRoot, kOtherRoot, kMiddle, kLeaves, kCode, kOtherCode, kPageCount };
  static constexpr uint64_t kBranch = 0x01, kRunnable = 0x4b;

  static uint64_t Physical(Page page) { return kRamBase + page * kPageBytes; }
  static uint64_t Satp(Page root) { return uint64_t{8} << 60 | Physical(root) >> kPageShift; }
  static void Point(Mmu& mmu, Page table, uint64_t index, Page to, uint64_t bits) {
    const uint64_t entry = Physical(to) >> kPageShift << 10 | bits;
    mmu.Write(Physical(table) + index * sizeof entry, std::as_bytes(std::span(&entry, 1)));
  }

  KernelCodeTest() {
    for (const Page root : {kRoot, kOtherRoot}) Point(*parent_, root, 256, kMiddle, kBranch);
    Point(*parent_, kRoot, 0, kMiddle, kBranch);
    Point(*parent_, kMiddle, 0, kLeaves, kBranch);
    Point(*parent_, kLeaves, 0, kCode, kRunnable);
    for (const uint64_t address : {uint64_t{0}, kUpper}) {
      EXPECT_EQ(parent_->Translate(address, Access::kFetch).physical, Physical(kCode));
      parent_->AttachTranslation(address, PageIndex{kCode}, &translation_);
    }
  }

  // The heir is made while the hart has the privilege under test.
  Mmu& Fork() {
    parent_->ProtectAll();
    hart_.privilege = GetParam();
    heir_ = std::make_unique<Mmu>(Sv39(hart_), clone_.emplace(ram_));
    heir_->InheritKernelCode(parent_->ListKernelCode());
    hart_.privilege = Privilege::kSupervisor;
    return *heir_;
  }

  bool HeirHas(uint64_t address) {
    return heir_->Find(address, 1, Access::kTranslated) == &translation_;
  }

  Pool pool_;
  const Pool::Access access_{pool_};
  PageTree ram_{pool_, kPageCount};
  std::optional<PageTree> clone_;
  HartState hart_ = [] {
    HartState hart = {};
    hart.privilege = Privilege::kSupervisor;
    hart.satp = Satp(kRoot);
    return hart;
  }();
  std::byte translation_ = {};
  std::unique_ptr<Mmu> parent_ = std::make_unique<Mmu>(Sv39(hart_), ram_);
  std::unique_ptr<Mmu> heir_;
};

TEST_P(KernelCodeTest, ItGoesWhenAnyOfItsTablesOrItsPageIsWritten) {
  for (const Page written : {kRoot, kMiddle, kLeaves, kCode}) {
    Mmu& heir = Fork();
    ASSERT_TRUE(HeirHas(kUpper));
    Point(heir, written, written == kRoot ? 256 : 0, kOtherCode, kRunnable);
    EXPECT_FALSE(HeirHas(kUpper)) << written;
  }
}

TEST_P(KernelCodeTest, AnotherSpacesLowerHalfIsNotInherited) {
  Fork();
  EXPECT_TRUE(HeirHas(0));
  hart_.satp = Satp(kOtherRoot);
  parent_->RootChanged(Physical(kRoot));
  Fork();
  EXPECT_TRUE(HeirHas(kUpper));
  EXPECT_FALSE(HeirHas(0));
}

INSTANTIATE_TEST_SUITE_P(Either, KernelCodeTest,
                         testing::Values(Privilege::kUser, Privilege::kSupervisor));

}  // namespace
}  // namespace coppice::riscv
