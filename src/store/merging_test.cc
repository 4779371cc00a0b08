// Pages that are merged while a machine has them in its TLB.

#include "machine/riscv/cpu/sv39.h"
#include "store/store_fixture.h"

namespace coppice {
namespace {

using Merging = StoreFixture;

TEST_F(Merging, ATlbLosesTheFramesThatWentAndKeepsOthers) {
  constexpr uint64_t kPages = 200;
  const std::string alike = Noise(kPages * kPageBytes);
  const StateFiles earlier = FilesOf(alike);
  ASSERT_TRUE(pager_->Merge(earlier).ok());

  StateFiles files = FilesOf(alike + Noise(kPages * kPageBytes));
  PageTree ram = MemoryOf(files);
  const riscv::HartState hart;
  const auto mmu = std::make_unique<riscv::Mmu>(riscv::Sv39(hart), ram);
  const auto address_of = [](uint64_t page) { return riscv::kRamBase + page * kPageBytes; };
  uint64_t then;
  {
    const Pool::Access access(pool_);
    then = access.epoch();
    for (uint64_t page = 0; page < 2 * kPages; ++page) mmu->Refill(address_of(page), Access::kRead);
  }
  ASSERT_TRUE(pager_->Merge(files).ok());

  const Pool::Access access(pool_);
  mmu->ForgetRetired(then, access.epoch());
  uint64_t kept = 0;
  for (uint64_t page = 0; page < 2 * kPages; ++page) {
    const std::byte* frame = mmu->tlb().Find(hart.privilege, Access::kRead, address_of(page), 1);
    if (frame == nullptr) continue;
    ASSERT_EQ(frame, ram.ReadablePage(PageIndex{page})) << page;
    ++kept;
  }
  EXPECT_GT(kept, 0);
}

}  // namespace
}  // namespace coppice
