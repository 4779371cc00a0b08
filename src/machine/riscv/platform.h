#pragma once

#include <optional>
#include <utility>

#include "machine/devices/virtio_devices.h"
#include "machine/riscv/cpu/hart.h"
#include "machine/riscv/registers.h"
#include "machine/riscv/translator/runner.h"

namespace coppice::riscv {

// The hart, its firmware and the devices, wired together over a machine's state. A Board runs it.
class Platform final : private Bus {
 public:
  // With no `store`, all code is interpreted.
  Platform(Registers& registers, PageTree& memory, PageTree& disk, Outbox& outbox,
           const Stalls& stalls, uint32_t machine_version, jit::CodeStore* store);

  // The hart, for the length of one Board::RunUntil. It keeps translated code from being flushed.
  class Run {
   public:
    Run(Platform& platform, uint64_t page_limit);

    // As in Hart.
    uint64_t Prepare(uint64_t limit_cycles) { return hart_.Prepare(limit_cycles); }
    // Runs at most what Prepare allowed.
    void Execute(uint64_t count);

   private:
    Hart& hart_;
    std::optional<jit::CodeStore::Visit> visit_;
    translator::Runner* runner_ = nullptr;  // If the visit was admitted.
  };

  Mmu& mmu() { return hart_.mmu(); }
  std::optional<translator::Runner>& runner() { return runner_; }
  VirtioDevices& virtio() { return virtio_; }
  Registers& registers() { return registers_; }
  uint64_t now_cycles() const { return registers_.now_cycles(); }
  uint64_t heap_bytes() { return mmu().tlb().heap_bytes(); }

  void RouteInterrupts() { registers_.RouteInterrupts(); }
  PowerRequest TakePowerRequest() { return std::exchange(power_request_, PowerRequest::kNone); }

 private:
  std::optional<uint64_t> Load(uint64_t physical, unsigned bytes) override;
  bool Store(uint64_t physical, unsigned bytes, uint64_t value) override;
  void CallFirmware() override;

  std::optional<uint64_t> LoadFromDevice(uint64_t physical, unsigned bytes);
  bool StoreToDevice(uint64_t physical, unsigned bytes, uint64_t value);

  Registers& registers_;
  Outbox& outbox_;
  const Stalls stalls_;
  const bool has_generation_id_;
  jit::CodeStore* const store_;
  Hart hart_;
  std::optional<translator::Runner> runner_;
  VirtioDevices virtio_;
  PowerRequest power_request_ = PowerRequest::kNone;
};

}  // namespace coppice::riscv
