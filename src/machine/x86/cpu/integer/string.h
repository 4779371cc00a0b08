#pragma once

#include <cstdint>

namespace coppice::x86 {

// How much a forward `rep movs` or `rep stos` does in one cycle.
inline constexpr uint64_t kStringChunkBytes = 64;

}  // namespace coppice::x86
