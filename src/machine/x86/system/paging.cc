#include "machine/x86/system/paging.h"

#include "machine/memory/mmu_impl.h"

namespace coppice::x86 {

// `denied` has kWritable, kUser or kNoExecute if any level withholds that right.
inline bool FourLevelPaging::Permits(uint64_t denied, Access access) const {
  const bool by_user = system_.privilege == Privilege::kUser;
  if (by_user && (denied & kUser)) return false;
  switch (access) {
    case Access::kRead: return true;
    case Access::kWrite:
      return !(denied & kWritable) || !(by_user || (cpu_.cr0 & kCr0WriteProtect));
    default:
      return !(denied & kNoExecute) && (by_user || (denied & kUser) || !(cpu_.cr4 & kCr4Smep));
  }
}

inline WalkStep<FourLevelPaging::Fault> FourLevelPaging::Follow(uint64_t entry, int level,
                                                                Access access,
                                                                uint64_t& inherited) const {
  constexpr uint64_t kAddress = (uint64_t{1} << kPhysicalAddressBits) - kPageBytes;
  constexpr uint64_t kBeyondAddress = (uint64_t{1} << 52) - (uint64_t{1} << kPhysicalAddressBits);
  if (!(entry & kPresent)) return {Fault::kNotPresent};

  const bool is_leaf = level == 0 || (entry & kLarge);
  const uint64_t span = BytesPerEntry(level);
  uint64_t reserved = kBeyondAddress | (system_.efer & kEferNoExecute ? 0 : kNoExecute);
  if (level == kRootLevel) reserved |= kLarge;
  if (is_leaf) reserved |= (span - 1) & -(2 * kPageBytes);  // A large page's bit 12 is for the PAT.
  if (entry & reserved) return {Fault::kReservedBit};

  inherited |= (~entry & (kWritable | kUser)) | (entry & kNoExecute);
  if (is_leaf && !Permits(inherited, access)) return {Fault::kForbidden};
  if (is_leaf && access == Access::kWrite && !(entry & kDirty)) return {Fault::kNotDirty};
  if (!(entry & kAccessed)) return {Fault::kNotAccessed};
  return {.target = entry & kAddress & -(is_leaf ? span : kPageBytes), .is_leaf = is_leaf};
}

}  // namespace coppice::x86

template class coppice::BasicMmu<coppice::x86::FourLevelPaging>;
