#include "machine/memory/tlb.h"

namespace coppice {

Tlb::Tlb() {
  for (Id id = 0; id < kEntries; ++id) entries_[id] = {EmptyAddress(id), nullptr};
  for (Id id = 0; id < kEntries + kChains; ++id) links_[id] = {0, id, id};
}

void Tlb::Insert(Privilege privilege, Access access, uint64_t address, PageIndex page,
                 const std::byte* host, bool borrowed) {
  const Id id = IdOf(privilege, access, address);
  NoteLoss(id);
  entries_[id] = {address & ~(kPageBytes - 1), const_cast<std::byte*>(host)};
  filled_.Assign(id, true);
  lower_half_.Assign(id, static_cast<int64_t>(address) >= 0);
  borrowed_.Assign(id, borrowed);

  Link& link = links_[id];
  if (PageIndex{link.page} == page && link.next != id) return;
  links_[link.previous].next = link.next;
  links_[link.next].previous = link.previous;
  const Id head = ChainOf(page);
  link = {static_cast<uint32_t>(page), head, links_[head].next};
  links_[link.next].previous = id;
  links_[head].next = id;
}

void Tlb::SuspendLowerHalf(PageIndex root) {
  SuspendBorrowed(root);
  lower_half_.ForEach([&](Id id) { Hide(id, AsleepAddress(entries_[id].address, root)); });
}

void Tlb::SuspendBorrowed(PageIndex root) {
  borrowed_.ForEach([&](Id id) {
    const uint64_t address = entries_[id].address;
    address < kLowerHalfBytes ? Hide(id, AsleepAddress(address, root) | kBorrowed) : Forget(id);
  });
}

bool Tlb::Wake(Privilege privilege, Access access, uint64_t address, PageIndex root,
               bool may_borrow) {
  if (address >= kLowerHalfBytes) return false;
  address &= ~(kPageBytes - 1);
  const Id id = IdOf(privilege, access, address);
  const uint64_t difference = entries_[id].address ^ AsleepAddress(address, root);
  if (difference != 0 && !(difference == kBorrowed && may_borrow)) return false;
  entries_[id].address = address;
  lower_half_.Assign(id, true);
  borrowed_.Assign(id, difference == kBorrowed);
  return true;
}

void Tlb::ForgetRange(uint64_t address, uint64_t bytes, Owner owner) {
  const auto forget_if_meant = [&](Id id) {
    const uint64_t its = entries_[id].address;
    const bool owned = its & kAsleep ? !owner.root || PageIndex{its / kLowerHalfBytes} == owner.root
                                     : owner.is_current;
    if (owned && AwakeAddress(its) - address < bytes) Forget(id);
  };
  for (const Privilege privilege : {Privilege::kUser, Privilege::kSupervisor}) {
    for (const Access access :
         {Access::kRead, Access::kWrite, Access::kFetch, Access::kTranslated}) {
      const Id first = IdOf(privilege, access, address);
      if (bytes > kPageBytes) {
        filled_.ForEachAmong(first, std::min<uint64_t>(bytes / kPageBytes, SlotsFor(access)),
                             forget_if_meant);
      } else if (filled_.Contains(first)) {
        forget_if_meant(first);
      }
    }
  }
}

void Tlb::ForgetAll() {
  filled_.ForEach([this](Id id) { Forget(id); });
}

void Tlb::ForgetWrites() {
  for (const Privilege privilege : {Privilege::kUser, Privilege::kSupervisor}) {
    filled_.ForEachAmong(IdOf(privilege, Access::kWrite, 0), SlotsFor(Access::kWrite),
                         [this](Id id) { Forget(id); });
  }
}

}  // namespace coppice
