#include "machine/x86/platform.h"

namespace coppice::x86 {

Platform::Platform(Registers& registers, PageTree& memory, PageTree& disk, Outbox& outbox,
                   const Stalls& stalls, uint32_t machine_version, jit::CodeStore* store)
    : registers_(registers),
      outbox_(outbox),
      stalls_(stalls),
      has_generation_id_(GenerationId::ExistsIn(machine_version)),
      store_(store),
      processor_(registers, memory, *this, stalls, machine_version),
      virtio_(registers, registers.cpu.now_cycles, processor_.mmu(), disk, outbox,
              machine_version) {
  if (store != nullptr && translator::Runner::HostIsAble())
    runner_.emplace(processor_, registers, *store);
}

Platform::Run::Run(Platform& platform, uint64_t page_limit) : processor_(platform.processor_) {
  processor_.set_page_limit(page_limit);
  if (!platform.runner_ || !visit_.emplace(*platform.store_).admitted()) return;
  runner_ = &*platform.runner_;
  runner_->Synchronize();
}

void Platform::Run::Execute(uint64_t count) {
  Cpu& cpu = processor_.cpu();
  processor_.Execute(count, [&] {
    return runner_ != nullptr ? runner_->Execute(count) : cpu.Run(cpu.state().now_cycles + count);
  });
}

uint64_t Platform::Load(uint64_t physical, unsigned bytes) {
  if (virtio_.Has(physical - kVirtioRegion.base)) {
    return virtio_.Load(physical - kVirtioRegion.base, bytes).value_or(UINT64_MAX);
  }
  if (kIoApicRegion.Contains(physical) && bytes == 4) {
    return registers_.io_apic.Load(physical - kIoApicRegion.base);
  }
  if (has_generation_id_ && kGenerationIdRegion.Contains(physical)) {
    const uint64_t value = registers_.generation_id.Load(physical - kGenerationIdRegion.base, bytes,
                                                         registers_.random);
    RouteInterrupts();
    return value;
  }
  return UINT64_MAX;
}

void Platform::Store(uint64_t physical, unsigned bytes, uint64_t value) {
  if (virtio_.Has(physical - kVirtioRegion.base)) {
    // One instruction can store several times, so the costs add up.
    uint64_t& until_cycles = registers_.system.stalled_until_cycles;
    until_cycles = std::max(until_cycles, now_cycles()) +
                   virtio_.Store(physical - kVirtioRegion.base, bytes, value, stalls_).value_or(0);
  } else if (kIoApicRegion.Contains(physical) && bytes == 4) {
    registers_.io_apic.Store(physical - kIoApicRegion.base, value);
  }
  RouteInterrupts();
}

uint8_t Platform::In(uint16_t port) {
  // There is no real-time clock. All ones would say that it is busy, and Linux would wait a second.
  if (port == kRtcDataPort || port == kSleepPort) return 0;
  if (!kUartPorts.Contains(port)) return UINT8_MAX;
  const uint8_t value = registers_.uart.Load(port - kUartPorts.base);
  RouteInterrupts();
  return value;
}

void Platform::Out(uint16_t port, uint8_t value) {
  constexpr uint8_t kSleepEnable = 1 << 5;
  if (kUartPorts.Contains(port)) {
    registers_.uart.Store(port - kUartPorts.base, value, outbox_.console);
    RouteInterrupts();
  } else if (port == kSleepPort && value == (kSleepTypeOff << 2 | kSleepEnable)) {
    power_request_ = PowerRequest::kOff;
  } else if (port == kResetPort && value == kResetValue) {
    power_request_ = WantsWarmReset() ? PowerRequest::kPanic : PowerRequest::kReboot;
  }
}

void Platform::EndInterrupt(uint8_t vector) {
  registers_.io_apic.EndInterrupt(vector);
  RouteInterrupts();
}

// A kernel asks a PC's firmware for a warm reset by a flag in low memory.
bool Platform::WantsWarmReset() {
  constexpr uint64_t kFlagAddress = 0x472;
  constexpr uint16_t kWarm = 0x1234;
  uint16_t flag = 0;
  mmu().Read(kFlagAddress, std::as_writable_bytes(std::span(&flag, 1)));
  return flag == kWarm;
}

}  // namespace coppice::x86
