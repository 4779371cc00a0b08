#pragma once

#include <csignal>

#include "machine/x86/cpu/tests/flat_machine.h"

namespace coppice::x86 {

// How an instruction ended, as far as a process can tell.
enum class Ending { kCompleted, kInvalidOpcode, kArithmetic, kProtection, kPageFault };

struct Outcome {
  CpuState state;
  Region data;
  Ending ending = Ending::kCompleted;
};

// Runs single instructions on the host's own processor, in a space laid out as FlatMachine's. It
// takes over the process's handlers of faults, so there can be only one.
class HostCpu {
 public:
  // A branch must go to the next instruction, or to these offsets in the code.
  static constexpr uint64_t kInstructionOffset = 256;
  static constexpr bool IsLandingPlace(uint64_t offset) {
    return offset < kPage && offset - kInstructionOffset >= 32;
  }

  static HostCpu& Get();

  uint64_t base() const { return uintptr_t(space_); }
  static constexpr uint64_t kGsBase = 0x12340;

  // Executes `instruction` at kInstructionOffset, and updates `outcome`.
  void Execute(std::span<const uint8_t> instruction, Outcome& outcome);

 private:
  struct Frame;

  HostCpu();
  static void OnSignal(int signal, siginfo_t* info, void* context);

  uint8_t* space_;
  Frame* frame_;
  void (*enter_)();
  const uint8_t* leave_;
};

}  // namespace coppice::x86
