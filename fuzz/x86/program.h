#pragma once

#include "machine/state.h"
#include "machine/tests/dice.h"

namespace coppice::x86 {

// A machine about to loop over random statements. They rewrite page tables and code, switch address
// spaces and rings, and take interrupts. After an exception it goes on with the next statement.
MachineState RandomSystemProgram(Pool& pool, Dice& dice);

// The same on several CPUs, which also interrupt each other, spin, and start those that are off.
MachineState RandomParallelProgram(Pool& pool, Dice& dice);

// Gives the machine more CPUs, each a copy of its first. Some have yet to be started.
void CopyToOtherCpus(MachineState& start, Dice& dice);

// Sets breakpoints where the program will be at some moments, and where its registers will point.
void SetRandomBreakpoints(MachineState& start, Dice& dice);

}  // namespace coppice::x86
