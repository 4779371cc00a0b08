#include "machine/x86/system/registers.h"

#include <algorithm>

#include "machine/x86/cpu/requirements.h"
#include "machine/x86/system/layout.h"

namespace coppice::x86 {

absl::Status Registers::CheckRunnable(uint32_t machine_version) {
  if (machine_version < 4) {
    return absl::InvalidArgumentError(
        fmt::format("an amd64 machine needs machine version 4 or later, not {}", machine_version));
  }
  if (const std::string_view missing = MissingHostExtension(); !missing.empty()) {
    return absl::FailedPreconditionError(
        fmt::format("an amd64 machine needs a host whose processor has {}", missing));
  }
  return absl::OkStatus();
}

uint64_t Registers::NextActivityCycles() const {
  const uint64_t unstalled_cycles = std::max(cpu.now_cycles, system.stalled_until_cycles);
  if (!system.halted) return unstalled_cycles;
  if (!(cpu.rflags & kInterruptFlag)) return kNever;
  if (local_apic.Interrupting()) return unstalled_cycles;
  return std::max(unstalled_cycles, local_apic.NextTimerCycles());
}

void Registers::IdleUntil(uint64_t time_cycles) {
  system.idle_cycles += time_cycles - cpu.now_cycles;
  cpu.now_cycles = time_cycles;
}

void Registers::StallUntil(uint64_t time_cycles) {
  system.stalled_until_cycles = std::max(system.stalled_until_cycles, time_cycles);
}

void Registers::RouteInterrupts() {
  const uint32_t lines = uart.interrupting() << kUartInterrupt |
                         InterruptLinesOf(virtio) << kFirstVirtioInterrupt |
                         generation_id.Interrupting(virtio[kBlockSlot]) << kGenerationIdInterrupt;
  io_apic.Route(lines, local_apic);
}

// There are no NMIs, so a processor that halts with interrupts off never runs again.
void Registers::Halt() {
  system.halted = true;
  cpu.rflags &= ~kInterruptFlag;
  virtio = {};
}

}  // namespace coppice::x86
