#pragma once

#include <span>

#include "pages/page_tree.h"

namespace coppice {

// A machine's RAM by physical address, as devices see it. Whatever the CPU has cached stays true.
// All calls need a Pool::Access.
class GuestRam {
 public:
  virtual bool IsRam(uint64_t physical, uint64_t bytes) const = 0;

  // For the rest, the range must be RAM.
  virtual PageIndex PageOf(uint64_t physical) const = 0;
  virtual void Read(uint64_t physical, std::span<std::byte> out) const = 0;
  virtual void Write(uint64_t physical, std::span<const std::byte> in) = 0;
  virtual void SharePageFrom(const PageTree& source, PageIndex from, PageIndex page) = 0;
  virtual void SharePageWith(PageTree& target, PageIndex to, PageIndex page) = 0;
  virtual void DiscardPages(PageIndex first, uint64_t count) = 0;

 protected:
  ~GuestRam() = default;
};

}  // namespace coppice
