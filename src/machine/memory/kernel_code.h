#pragma once

#include <cstdint>
#include <vector>

#include "pages/page.h"

namespace coppice {

// Where a machine's TLB had found translations for supervisor mode. A clone that starts
// with these is spared a walk and two searches for each page of its kernel, which is a tenth of a
// first command (journal/a-fork-that-knows-its-kernel.md). No guest can tell.
//
// They are true only of the state that the machine had when they were listed.
struct KernelCode {
  struct Page {
    uint64_t address;
    PageIndex index;
    const std::byte* translation;
  };

  // The translations lie in this generation of this store.
  const void* store = nullptr;
  uint64_t generation = 0;
  uint8_t mode;  // That the translations are for: see CodeKey.
  std::vector<Page> pages;
};

}  // namespace coppice
