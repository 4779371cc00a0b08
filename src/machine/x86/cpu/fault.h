#pragma once

#include <cstdint>

namespace coppice::x86 {

// Numbered by vector.
enum class Exception : uint8_t {
  kDivideError = 0,
  kDebug = 1,
  kBreakpoint = 3,
  kInvalidOpcode = 6,
  kDeviceNotAvailable = 7,
  kDoubleFault = 8,
  kInvalidTss = 10,
  kSegmentNotPresent = 11,
  kStackFault = 12,
  kGeneralProtection = 13,
  kPageFault = 14,
  kX87Error = 16,
  kSimdError = 19,
};

struct Fault {
  Exception exception = Exception::kInvalidOpcode;
  uint32_t error_code = 0;
  uint64_t address = 0;  // Of a page fault, for cr2.
};

}  // namespace coppice::x86
