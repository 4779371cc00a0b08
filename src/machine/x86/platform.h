#pragma once

#include <optional>
#include <utility>

#include "machine/devices/virtio_devices.h"
#include "machine/x86/system/processor.h"
#include "machine/x86/translator/runner.h"

namespace coppice::x86 {

// The processor and the devices, wired together over a machine's state. A Board runs it.
class Platform final : private Chipset {
 public:
  // With no `store`, all code is interpreted.
  Platform(Registers& registers, PageTree& memory, PageTree& disk, Outbox& outbox,
           const Stalls& stalls, uint32_t machine_version, jit::CodeStore* store);

  // The processor, for the length of one Board::RunUntil. It keeps translated code from being
  // flushed.
  class Run {
   public:
    Run(Platform& platform, uint64_t page_limit);

    // As in Processor.
    uint64_t Prepare(uint64_t limit_cycles) { return processor_.Prepare(limit_cycles); }
    // Runs at most what Prepare allowed.
    void Execute(uint64_t count);

   private:
    Processor& processor_;
    std::optional<jit::CodeStore::Visit> visit_;
    translator::Runner* runner_ = nullptr;  // If the visit was admitted.
  };

  Mmu& mmu() { return processor_.mmu(); }
  std::optional<translator::Runner>& runner() { return runner_; }
  VirtioDevices& virtio() { return virtio_; }
  Registers& registers() { return registers_; }
  uint64_t now_cycles() const { return registers_.now_cycles(); }
  uint64_t heap_bytes() { return mmu().tlb().heap_bytes(); }

  void RouteInterrupts() { registers_.RouteInterrupts(); }
  PowerRequest TakePowerRequest() { return std::exchange(power_request_, PowerRequest::kNone); }

 private:
  uint64_t Load(uint64_t physical, unsigned bytes) override;
  void Store(uint64_t physical, unsigned bytes, uint64_t value) override;
  uint8_t In(uint16_t port) override;
  void Out(uint16_t port, uint8_t value) override;
  void EndInterrupt(uint8_t vector) override;
  void TripleFault() override { power_request_ = PowerRequest::kPanic; }

  bool WantsWarmReset();

  Registers& registers_;
  Outbox& outbox_;
  const Stalls stalls_;
  const bool has_generation_id_;
  jit::CodeStore* const store_;
  Processor processor_;
  std::optional<translator::Runner> runner_;
  VirtioDevices virtio_;
  PowerRequest power_request_ = PowerRequest::kNone;
};

}  // namespace coppice::x86
