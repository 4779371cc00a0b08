#pragma once

#include <array>
#include <atomic>
#include <cstdint>

#include "machine/cpu/hart_state.h"
#include "pages/page.h"

namespace coppice::translator {

// A position in the code store.
using CodeOffset = uint32_t;

// What is known about one page of guest code, run at one privilege. It starts as zeros.
struct CodePage {
  // An entry below this counts how often the interpreter has started there. The store begins with
  // as many bytes that lead back to the interpreter, so translated code need not tell the two
  // apart.
  static constexpr CodeOffset kFirstCode = 64;

  std::atomic<CodeOffset>& EntryAt(uint64_t offset) { return entries[offset / 2]; }
  CodeOffset ValueAt(uint64_t offset) { return EntryAt(offset).load(std::memory_order_acquire); }
  bool IsTranslated(uint64_t offset) { return ValueAt(offset) >= kFirstCode; }

  std::array<std::atomic<CodeOffset>, kPageBytes / 2> entries;
  Hash hash;
  Privilege privilege;
  std::atomic<bool> being_translated;
};

}  // namespace coppice::translator
