#include "machine/riscv/platform.h"

#include "machine/riscv/cpu/interpreter.h"
#include "machine/riscv/sbi.h"

namespace coppice::riscv {

Platform::Platform(Registers& registers, PageTree& memory, PageTree& disk, Outbox& outbox,
                   const Stalls& stalls, uint32_t machine_version, jit::CodeStore* store)
    : registers_(registers),
      outbox_(outbox),
      stalls_(stalls),
      has_generation_id_(GenerationId::ExistsIn(machine_version)),
      store_(store),
      hart_(registers.hart, memory, *this, stalls),
      virtio_(registers, registers.hart.now_cycles, hart_.mmu(), disk, outbox, machine_version) {
  if (store != nullptr) runner_.emplace(hart_, *store);
}

Platform::Run::Run(Platform& platform, uint64_t page_limit) : hart_(platform.hart_) {
  hart_.set_page_limit(page_limit);
  if (!platform.runner_ || !visit_.emplace(*platform.store_).admitted()) return;
  runner_ = &*platform.runner_;
  runner_->Synchronize();
}

void Platform::Run::Execute(uint64_t count) {
  runner_ != nullptr ? runner_->Run(count) : void(Interpret(hart_, count));
  hart_.BeginStall();
}

std::optional<uint64_t> Platform::Load(uint64_t physical, unsigned bytes) {
  const std::optional<uint64_t> value = LoadFromDevice(physical, bytes);
  RouteInterrupts();
  return value;
}

bool Platform::Store(uint64_t physical, unsigned bytes, uint64_t value) {
  const bool answered = StoreToDevice(physical, bytes, value);
  RouteInterrupts();
  return answered;
}

void Platform::CallFirmware() {
  power_request_ = AnswerSbiCall(registers_.hart, hart_.mmu(), outbox_.console);
}

std::optional<uint64_t> Platform::LoadFromDevice(uint64_t physical, unsigned bytes) {
  if (virtio_.Has(physical - kVirtioRegion.base)) {
    return virtio_.Load(physical - kVirtioRegion.base, bytes);
  }
  if (kPlicRegion.Contains(physical) && bytes == 4 && physical % 4 == 0) {
    return registers_.plic.Load(physical - kPlicRegion.base, registers_.InterruptLines());
  }
  if (kUartRegion.Contains(physical)) return registers_.uart.Load(physical - kUartRegion.base);
  if (has_generation_id_ && kGenerationIdRegion.Contains(physical)) {
    return registers_.generation_id.Load(physical - kGenerationIdRegion.base, bytes,
                                         registers_.random);
  }
  return {};
}

bool Platform::StoreToDevice(uint64_t physical, unsigned bytes, uint64_t value) {
  if (virtio_.Has(physical - kVirtioRegion.base)) {
    const std::optional<uint64_t> cost_cycles =
        virtio_.Store(physical - kVirtioRegion.base, bytes, value, stalls_);
    if (cost_cycles)
      registers_.hart.stalled_until_cycles = registers_.hart.now_cycles + *cost_cycles;
    return cost_cycles.has_value();
  }
  if (kPlicRegion.Contains(physical) && bytes == 4 && physical % 4 == 0) {
    registers_.plic.Store(physical - kPlicRegion.base, value);
    return true;
  }
  if (kUartRegion.Contains(physical)) {
    registers_.uart.Store(physical - kUartRegion.base, value, outbox_.console);
    return true;
  }
  return false;
}

}  // namespace coppice::riscv
