#pragma once

#include "machine/cpu/hart.h"
#include "machine/devices/agent_port.h"
#include "machine/devices/balloon.h"
#include "machine/devices/block.h"
#include "machine/devices/net.h"
#include "machine/devices/rng.h"
#include "machine/machine.h"
#include "machine/sbi.h"
#include "machine/translator/runner.h"

namespace coppice {

// A machine's state, wired up to run: the hart, its TLB and the devices. Beyond the state it holds
// only caches, so a Machine can take the state back out and drop the board at any instruction.
class Board final : private Bus {
 public:
  Board(MachineState state, Outbox& outbox, CodeCache* code_cache);

  MachineState& state() { return state_; }

  // As in Machine, but in the hart's cycles.
  uint64_t cache_bytes() { return sizeof(Board) + hart_.mmu().tlb().heap_bytes(); }
  MachineState Clone();
  Stop RunUntil(uint64_t limit_cycles, uint64_t page_allowance);
  bool DeliverFrame(std::string_view frame);
  size_t DeliverToAgent(std::string_view bytes);
  void Reset();
  void PowerOff();

  // For a test that compares a warm TLB with none.
  void EmptyTlb() { hart_.mmu().ForgetAll(); }

 private:
  std::optional<uint64_t> Load(uint64_t physical, unsigned bytes) override;
  bool Store(uint64_t physical, unsigned bytes, uint64_t value) override;
  void CallFirmware() override;

  // Runs `work` with the TLB's pointers into the pool known to be good.
  template <typename Work>
  auto WithPages(Work work);

  std::optional<uint64_t> LoadFromDevice(uint64_t physical, unsigned bytes);
  bool StoreToDevice(uint64_t physical, unsigned bytes, uint64_t value);
  uint32_t InterruptLines() const;
  void RouteInterrupts();
  bool OutboxIsFull() const;
  Stop ObeyPowerRequest();
  void Halt(Power power);

  MachineState state_;
  Registers& registers_ = state_.registers;
  Outbox& outbox_;
  CodeCache* const code_cache_;
  const Stalls stalls_ = Stalls::Of(state_.version);
  Hart hart_;
  std::optional<translator::Runner> runner_;
  BlockDevice block_;
  NetDevice net_;
  RngDevice rng_;
  BalloonDevice balloon_;
  AgentPort agent_;
  const std::array<VirtioDevice*, kSlotCount> slots_ = {&block_, &net_, &rng_, &balloon_, &agent_};

  uint64_t pool_epoch_ = 0;
  PowerRequest power_request_ = PowerRequest::kNone;  // Obeyed as soon as the ecall is over.
};

}  // namespace coppice
