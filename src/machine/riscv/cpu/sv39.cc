#include "machine/riscv/cpu/sv39.h"

#include "machine/memory/mmu_impl.h"

namespace coppice::riscv {
namespace {

// Bits of a page table entry.
enum : uint64_t {
  kValid = 1 << 0,
  kReadable = 1 << 1,
  kWritable = 1 << 2,
  kExecutable = 1 << 3,
  kUser = 1 << 4,
  kAccessed = 1 << 6,
  kDirty = 1 << 7,
  kReserved = ~uint64_t{0} << 54,
};

}  // namespace

bool Sv39::IsPresent(uint64_t entry) { return entry & kValid; }

[[gnu::always_inline]] inline bool Sv39::Permits(uint64_t leaf, Access access) const {
  if (hart_.privilege == Privilege::kUser) {
    if (!(leaf & kUser)) return false;
  } else if (leaf & kUser) {
    if (access == Access::kFetch || !may_borrow()) return false;
  }
  if (!(leaf & kAccessed)) return false;
  switch (access) {
    case Access::kRead:
      return leaf & (kReadable | (hart_.sstatus & kStatusMxr ? kExecutable : kReadable));
    case Access::kWrite: return (leaf & kWritable) && (leaf & kDirty);
    default: return leaf & kExecutable;
  }
}

[[gnu::always_inline]] inline WalkStep<Exception> Sv39::Follow(uint64_t entry, int level,
                                                               Access access, uint64_t&) const {
  if (!(entry & kValid) || (entry & kReserved)) return {PageFault(access)};
  const uint64_t target = entry >> 10 << kPageShift;
  if (!(entry & (kReadable | kWritable | kExecutable))) {
    if (level == 0 || (entry & (kUser | kAccessed | kDirty))) return {PageFault(access)};
    return {.target = target};
  }
  if ((entry & (kReadable | kWritable)) == kWritable || target % BytesPerEntry(level) != 0 ||
      !Permits(entry, access)) {
    return {PageFault(access)};
  }
  return {.target = target,
          .is_leaf = true,
          .borrowed = (entry & kUser) && hart_.privilege == Privilege::kSupervisor};
}

}  // namespace coppice::riscv

template class coppice::BasicMmu<coppice::riscv::Sv39>;
