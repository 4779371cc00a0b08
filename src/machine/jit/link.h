#pragma once

#include <cstdint>

#include "machine/jit/code_page.h"

namespace coppice::jit {

// A jump whose target had no translation when it was written. It leads to the Runner, which points
// it at one as soon as it can.
struct Link {
  enum Kind : uint32_t {
    kNone,
    kNear,   // Within the page.
    kFar,    // To whatever is at the guest address in `scratch`, by its checked entry.
    kApart,  // To a translation of its own, in which no accesses share a look in the TLB.
  };

  CodeOffset end;  // Of the jump. That may be the very end of the store.
  Kind kind : 2;
  uint32_t page_number : 30;  // Of the CodePage whose code has the jump.
};

}  // namespace coppice::jit
