#include "machine/memory/tlb.h"

namespace coppice {

Tlb::Tlb() {
  for (Id id = 0; id < entries_.size(); ++id) entries_[id] = {EmptyAddress(id), nullptr};
  for (Id id = 0; id < links_.size(); ++id) links_[id] = {0, id, id};
}

void Tlb::Insert(Privilege privilege, Access access, uint64_t address, PageIndex page,
                 const std::byte* host, bool borrowed) {
  const Id id = IdOf(privilege, access, address);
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

void Tlb::ForgetRange(uint64_t address, uint64_t bytes) {
  const auto forget_if_inside = [&](Id id) {
    if (entries_[id].address - address < bytes) Forget(id);
  };
  if (bytes > kPageBytes) return filled_.ForEach(forget_if_inside);
  for (Id id = SlotOf(address); id < kEntries; id += kSlots) forget_if_inside(id);
}

void Tlb::ForgetWrites() {
  filled_.ForEach([this](Id id) {
    if (AccessOf(id) == Access::kWrite) Forget(id);
  });
}

}  // namespace coppice
