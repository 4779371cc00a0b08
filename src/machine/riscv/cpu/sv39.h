#pragma once

#include <array>

#include "machine/memory/mmu.h"
#include "machine/riscv/cpu/hart_state.h"

namespace coppice::riscv {

inline constexpr uint64_t kRamBase = 0x8000'0000;

constexpr Exception PageFault(Access access) {
  using enum Exception;
  return std::array{kLoadPage, kStorePage, kFetchPage}[static_cast<int>(access)];
}
constexpr Exception AccessFault(Access access) {
  using enum Exception;
  return std::array{kLoadAccess, kStoreAccess, kFetchAccess}[static_cast<int>(access)];
}

// RISC-V's PagingScheme. A clear accessed or dirty bit is a fault, as in Svade.
class Sv39 {
 public:
  using Fault = Exception;
  static constexpr int kRootLevel = 2;
  static constexpr uint64_t kRamBase = riscv::kRamBase;
  static constexpr Region kDeviceHole = {};

  explicit Sv39(const HartState& hart) : hart_(hart) {}

  static Fault NotCanonical(Access access) { return PageFault(access); }
  static Fault TableOutsideRam(Access access) { return AccessFault(access); }
  static bool IsPresent(uint64_t entry);
  static uint64_t RootOf(uint64_t satp) {
    return satp >> 60 != 0 ? satp << 20 >> 20 << kPageShift : kNotPaging;
  }

  uint64_t root() const { return RootOf(hart_.satp); }
  Privilege privilege() const { return hart_.privilege; }
  bool may_borrow() const { return hart_.sstatus & kStatusSum; }
  WalkStep<Fault> Follow(uint64_t entry, int level, Access access, uint64_t& inherited) const;

 private:
  bool Permits(uint64_t leaf, Access access) const;

  const HartState& hart_;
};

using Mmu = BasicMmu<Sv39>;

}  // namespace coppice::riscv

extern template class coppice::BasicMmu<coppice::riscv::Sv39>;
