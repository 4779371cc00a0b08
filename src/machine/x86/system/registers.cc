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

uint64_t Registers::WakeCycles(uint64_t id) const {
  const uint64_t unstalled_cycles = std::max(cpu.now_cycles, system.stalled_until_cycles);
  const auto of = [&](const auto& it) {
    if (!it.system.halted) return unstalled_cycles;
    if (!(it.cpu.rflags & kInterruptFlag)) return kNever;
    if (it.local_apic.Interrupting()) return unstalled_cycles;
    return std::max(unstalled_cycles, it.local_apic.NextTimerCycles());
  };
  if (id == turns.current) return of(*this);
  return IsStarted(id) ? of(parked[id]) : kNever;
}

uint64_t Registers::OthersWakeCycles() const {
  uint64_t first_cycles = kNever;
  for (uint64_t id = 0; id < parked.size(); ++id) {
    if (id != turns.current) first_cycles = std::min(first_cycles, WakeCycles(id));
  }
  return first_cycles;
}

uint64_t Registers::NextActivityCycles() const {
  const uint64_t own_cycles = WakeCycles(turns.current);
  return parked.empty() ? own_cycles : std::min(own_cycles, OthersWakeCycles());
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
                         data_disks.InterruptLines() << kFirstDataDiskInterrupt |
                         generation_id.Interrupting(virtio[kBlockSlot]) << kGenerationIdInterrupt;
  io_apic.Route(lines,
                [this](uint8_t id) -> LocalApic& { return ApicOf(id < cpu_count() ? id : 0); });
}

// There are no NMIs, so a processor that halts with interrupts off never runs again.
void Registers::Halt() {
  turns.started = uint64_t{1} << turns.current;
  system.halted = true;
  cpu.rflags &= ~kInterruptFlag;
  virtio = {};
  data_disks.Reset();
}

}  // namespace coppice::x86
