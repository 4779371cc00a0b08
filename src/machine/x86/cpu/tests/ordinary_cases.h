#pragma once

#include "machine/x86/cpu/tests/encodings.h"
#include "machine/x86/cpu/tests/host_cpu.h"

// The cases that portable programs rely on, in which any vendor's processor must agree. They leave
// out what vendors are known to do differently, and corners that only Intel's has been seen in.
namespace coppice::x86 {

// Masks every exception, and fills the x87's stack with moderate numbers.
void MakeOrdinary(const Disassembly& instruction, CpuState& state);

bool IsOrdinary(const Disassembly& instruction);
bool IsOrdinary(const Disassembly& instruction, const Outcome& start, const Outcome& model);

// Copies from `model` to `host` the parts of an ordinary case's outcome that are not compared.
void IgnoreVendorsDetails(const Disassembly& instruction, const Outcome& model, Outcome& host);

}  // namespace coppice::x86
