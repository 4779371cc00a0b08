#pragma once

#include <array>
#include <span>

#include "machine/riscv/translator/frame.h"

namespace coppice::riscv::translator {

// Writes the start of a code store, which will run at `executable`, and returns its length. It
// fills in the routines of each privilege.
uint64_t WriteRoutines(const Layout& layout, std::span<std::byte> buffer,
                       const std::byte* executable, std::array<Routines, 2>& routines);

}  // namespace coppice::riscv::translator
