#pragma once

#include <cstdint>

// What CPUID says of the instructions in this library. The system level adds the bits of its own.
namespace coppice::x86 {

inline constexpr uint32_t kLeaf1EcxInstructions = 1 << 0 |   // SSE3
                                                  1 << 1 |   // PCLMULQDQ
                                                  1 << 9 |   // SSSE3
                                                  1 << 12 |  // FMA
                                                  1 << 13 |  // CMPXCHG16B
                                                  1 << 19 |  // SSE4.1
                                                  1 << 20 |  // SSE4.2
                                                  1 << 22 |  // MOVBE
                                                  1 << 23 |  // POPCNT
                                                  1 << 25 |  // AES
                                                  1 << 26 |  // XSAVE
                                                  1 << 28 |  // AVX
                                                  1 << 29;   // F16C

inline constexpr uint32_t kLeaf1EdxInstructions = 1 << 0 |   // x87
                                                  1 << 8 |   // CMPXCHG8B
                                                  1 << 15 |  // CMOV
                                                  1 << 19 |  // CLFLUSH
                                                  1 << 23 |  // MMX
                                                  1 << 24 |  // FXSAVE
                                                  1 << 25 |  // SSE
                                                  1 << 26;   // SSE2

inline constexpr uint32_t kLeaf7EbxInstructions = 1 << 3 |  // BMI1
                                                  1 << 5 |  // AVX2
                                                  1 << 8 |  // BMI2
                                                  1 << 9 |  // Fast `rep movsb` and `rep stosb`
                                                  1 << 13;  // The x87's CS and DS are stored as 0

inline constexpr uint32_t kExtendedLeaf1EcxInstructions = 1 << 0 |  // LAHF
                                                          1 << 5 |  // LZCNT
                                                          1 << 8;   // PREFETCHW

// For leaf 0xd: where xsave puts the upper halves of the ymm registers, which end its area.
inline constexpr uint32_t kXsaveAvxOffset = 576;
inline constexpr uint32_t kXsaveAvxBytes = 256;

}  // namespace coppice::x86
