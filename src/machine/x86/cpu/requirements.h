#pragma once

#include <string_view>

#include "machine/x86/cpu/cpu_state.h"

// What must hold before a Cpu runs.
namespace coppice::x86 {

// An extension that the interpreter needs and the host's processor lacks, or else "".
std::string_view MissingHostExtension();

// Whether instructions could have left the flags, mxcsr and the x87 unit so. Check a state that
// comes from outside: the host would fault on a reserved bit of mxcsr.
bool IsPossible(const CpuState& state);
bool IsPossibleX87(const X87State& state);

}  // namespace coppice::x86
