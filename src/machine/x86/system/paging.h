#pragma once

#include "machine/memory/mmu.h"
#include "machine/x86/cpu/cpu_state.h"
#include "machine/x86/system/layout.h"
#include "machine/x86/system/system_state.h"

namespace coppice::x86 {

// The PagingScheme of x86-64.
//
// A walk sets no accessed or dirty bit. It stops at one that is clear, and only a real access then
// sets it and walks again. So the TLB holds a page only if a walk to it would write nothing.
class FourLevelPaging {
 public:
  enum class Fault : uint8_t { kNotPresent, kForbidden, kReservedBit, kNotAccessed, kNotDirty };
  static constexpr int kRootLevel = 3;
  static constexpr uint64_t kRamBase = 0;
  static constexpr Region kDeviceHole = x86::kDeviceHole;

  // Bits of a page table entry.
  static constexpr uint64_t kPresent = 1 << 0;
  static constexpr uint64_t kWritable = 1 << 1;
  static constexpr uint64_t kUser = 1 << 2;
  static constexpr uint64_t kAccessed = 1 << 5;
  static constexpr uint64_t kDirty = 1 << 6;
  static constexpr uint64_t kLarge = 1 << 7;
  static constexpr uint64_t kNoExecute = uint64_t{1} << 63;

  FourLevelPaging(const CpuState& cpu, const SystemState& system) : cpu_(cpu), system_(system) {}

  // Instructions refuse such an address before they ask.
  static Fault NotCanonical(Access) { return Fault::kNotPresent; }
  // Where there is no RAM an entry reads as all ones.
  static Fault TableOutsideRam(Access) { return Fault::kReservedBit; }
  static bool IsPresent(uint64_t entry) { return entry & kPresent; }

  uint64_t root() const { return system_.cr3 & -kPageBytes; }
  Privilege privilege() const { return system_.privilege; }
  bool may_borrow() const { return false; }  // There is no SMAP, so nothing is borrowed.
  WalkStep<Fault> Follow(uint64_t entry, int level, Access access, uint64_t& inherited) const;

 private:
  bool Permits(uint64_t denied, Access access) const;

  const CpuState& cpu_;
  const SystemState& system_;
};

using Mmu = BasicMmu<FourLevelPaging>;

}  // namespace coppice::x86

extern template class coppice::BasicMmu<coppice::x86::FourLevelPaging>;
