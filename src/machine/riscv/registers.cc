#include "machine/riscv/registers.h"

#include "machine/riscv/cpu/hart.h"

namespace coppice::riscv {

uint64_t Registers::NextActivityCycles() const { return Hart::NextActivityCycles(hart); }
void Registers::IdleUntil(uint64_t time_cycles) { Hart::IdleUntil(hart, time_cycles); }

uint32_t Registers::InterruptLines() const {
  return uart.interrupting() << kUartInterrupt | InterruptLinesOf(virtio) << kFirstVirtioInterrupt |
         data_disks.InterruptLines() << kFirstDataDiskInterrupt |
         generation_id.Interrupting(virtio[kBlockSlot]) << kGenerationIdInterrupt;
}

void Registers::StallUntil(uint64_t time_cycles) {
  hart.stalled_until_cycles = std::max(hart.stalled_until_cycles, time_cycles);
}

void Registers::RouteInterrupts() {
  hart.sip &= ~kExternalInterrupt;
  if (plic.Interrupting(InterruptLines())) hart.sip |= kExternalInterrupt;
}

void Registers::Reset() {
  hart = {
      .pc = boot.kernel.address, .now_cycles = hart.now_cycles, .idle_cycles = hart.idle_cycles};
  hart.x[kA1] = boot.device_tree.address;
  plic = {};
  uart = {};
  generation_id = {};
  virtio = {};
  data_disks.Reset();
}

// A hart that waits with every interrupt masked never runs again.
void Registers::Halt() {
  hart.waiting = true;
  hart.sie = 0;
  virtio = {};
  data_disks.Reset();
}

bool Registers::ArePossible() const {
  return hart.x[0] == 0 && hart.pc % 2 == 0 && Hart::CsrsArePossible(hart) &&
         hart.privilege <= Privilege::kSupervisor && hart.stalled_until_cycles < kNever &&
         boot.device_tree.page_count == 1 && boot.seed_offset <= kPageBytes - kBootSeedBytes;
}

}  // namespace coppice::riscv
