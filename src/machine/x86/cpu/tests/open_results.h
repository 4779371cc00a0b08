#pragma once

#include "machine/x86/cpu/tests/encodings.h"
#include "machine/x86/cpu/tests/host_cpu.h"

// What the manuals leave open.
namespace coppice::x86 {

// The masked count of a shift or a rotation.
unsigned ShiftCount(const Disassembly& instruction, const CpuState& state);

// Whether the host could tell nothing about this case, or could not safely run it.
bool IsWhollyOpen(const Disassembly& instruction, const Outcome& start, const Outcome& model);

// Replaces each open result in `host` with what the machine defines. Where that would take the
// interpreter's own arithmetic, it checks `model` against the manuals' bound, and copies it.
void SettleOpenResults(const Disassembly& instruction, const Outcome& start, const Outcome& model,
                       Outcome& host);

}  // namespace coppice::x86
