#pragma once

// How a machine's several CPUs share one thread, one clock and one TLB.
//
// `Registers` holds one CPU, the current one, where the interpreter and translated code find it.
// The others are parked. Suppose that CPU 0 runs while CPU 1 is halted. Nobody waits, so the turn
// has no end. CPU 0 then interrupts CPU 1. Now the turn gets an end, about one slice later, which
// is drawn from the machine's seed. At that instant, or sooner if CPU 0 halts or runs `pause`, the
// two change places. If CPU 0 still has work, the new turn gets an end in the same way.
//
// All of that follows from the machine's state, so it is the same however a run is broken off. A
// turn ends only between instructions, which makes each atomic, with or without a lock prefix.

#include <cstdint>

#include "machine/devices/power.h"
#include "machine/x86/cpu/cpu_state.h"
#include "machine/x86/system/local_apic.h"
#include "machine/x86/system/system_state.h"

namespace coppice::x86 {

// A CPU as it was when its last turn ended, with the machine's clocks of that instant.
struct ParkedCpu {
  CpuState cpu;
  SystemState system;
  LocalApic local_apic;
};

struct Turns {
  // A change of places is slow on the host, so the machine stalls for this long after one.
  static constexpr uint64_t kSwitchCycles = 200;

  uint64_t end_cycles = kNever;
  uint64_t current = 0;  // A CPU's number is also its APIC's id.
  uint64_t started = 1;  // A bit for each CPU that the kernel has started.
  uint64_t slice_ns = 0;
};

// They are hashed and exported as they lie in memory.
static_assert(std::has_unique_object_representations_v<ParkedCpu> &&
              std::has_unique_object_representations_v<Turns>);

}  // namespace coppice::x86
