#pragma once

#include <array>
#include <cstdint>

#include "machine/tests/dice.h"

namespace coppice {

// Register contents for the three sources of a floating-point instruction. They are drawn together,
// so that sums cancel, results land halfway or at the ends of the range, and NaNs meet infinities
// far more often than by chance. A single is now and then not NaN-boxed.
std::array<uint64_t, 3> SingleOperands(Dice& dice);
std::array<uint64_t, 3> DoubleOperands(Dice& dice);

}  // namespace coppice
