#include "machine/x86/cpu/requirements.h"

#include <cpuid.h>

#include "machine/x86/cpu/cpu.h"

namespace coppice::x86 {

std::string_view MissingHostExtension() {
  unsigned eax = 0, ebx = 0, ecx = 0, edx = 0;
  __get_cpuid(1, &eax, &ebx, &ecx, &edx);
  if (!__builtin_cpu_supports("avx2")) return "AVX2";  // This asks the kernel's consent too.
  if (!(ecx & bit_FMA)) return "FMA";
  if (!(ecx & bit_F16C)) return "F16C";
  if (!(ecx & bit_AES)) return "AES-NI";
  if (!(ecx & bit_PCLMUL)) return "PCLMULQDQ";
  return "";
}

bool IsPossible(const CpuState& state) {
  constexpr uint64_t kReservedFlags = ~uint64_t{0x3f7fd5};
  return IsPossibleX87(state.x87) && state.mxcsr <= kMxcsrMask &&
         (state.rflags & kReservedFlags) == kFixedFlag;
}

}  // namespace coppice::x86
