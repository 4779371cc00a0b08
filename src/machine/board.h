#pragma once

#include <optional>
#include <variant>

#include "machine/machine.h"
#include "machine/riscv/platform.h"
#include "machine/sampler.h"
#include "machine/x86/platform.h"

namespace coppice {

// A machine's state, wired up to run on its architecture's Platform. Beyond the state it holds only
// caches, so a Machine can take the state back out and drop the board at any instruction.
class Board final {
 public:
  // `behaviour` is as in Machine, and by default the state's version.
  Board(MachineState state, Outbox& outbox, CodeCache* code_cache,
        std::optional<MachineVersion> behaviour = std::nullopt,
        std::shared_ptr<const KernelCode> inherited = nullptr);

  MachineState& state() { return state_; }

  // As in Machine, but in the CPU's cycles.
  uint64_t cache_bytes();
  MachineState Clone();
  std::shared_ptr<const KernelCode> ListKernelCode();
  std::string AuditTlb();
  Stop RunUntil(uint64_t limit_cycles, uint64_t page_allowance);
  Delivery DeliverFrame(std::string_view frame);
  size_t DeliverToAgent(std::string_view bytes);
  void Reset();
  void PowerOff();

  // Call after changing the registers from outside. Tests also compare a warm TLB with none.
  void EmptyTlb();

 private:
  using Platform = std::variant<riscv::Platform, x86::Platform>;

  Platform MakePlatform(riscv::Registers& registers, CodeCache* code_cache);
  Platform MakePlatform(x86::Registers& registers, CodeCache* code_cache);

  // Runs `work` with the TLB's pointers into the pool known to be good.
  template <typename P, typename Work>
  auto WithPages(P& platform, Work work);
  template <typename P>
  Stop RunOn(P& platform, uint64_t limit_cycles, uint64_t page_allowance);

  bool OutboxIsFull() const;
  Stop Obey(PowerRequest request);
  void Halt(Power power);

  MachineState state_;
  const Stalls stalls_;
  Outbox& outbox_;
  Platform platform_;
  Sampler sampler_;
  uint64_t pool_epoch_ = 0;
  std::shared_ptr<const KernelCode> inherited_;  // Until the state first changes.
};

}  // namespace coppice
