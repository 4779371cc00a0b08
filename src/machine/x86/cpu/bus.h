#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>

#include "machine/x86/cpu/instruction.h"

namespace coppice::x86 {

// The system level, as instructions see it. Addresses are linear, and no range crosses a page. Only
// the two Find calls may be given one that is not canonical. A call that fails has called
// Cpu::Raise. Any but those two may call Cpu::RequestYield.
class Bus {
 public:
  // The host address of the byte, if the TLB has its page; else null. They change nothing. Using
  // the result, up to the end of its page, must be the same to the guest as calling Read or Write.
  // It is not kept past any other call of the bus.
  virtual const std::byte* FindForRead(uint64_t address) = 0;
  virtual std::byte* FindForWrite(uint64_t address) = 0;

  // These walk the page tables, and reach devices too.
  virtual bool Read(uint64_t address, std::span<std::byte> data) = 0;
  virtual bool Write(uint64_t address, std::span<const std::byte> data) = 0;
  // Walks as Write does, and fails if it would, but stores no data.
  virtual bool ProbeWrite(uint64_t address) = 0;

  // Walks to `source`, if there is one, as Read does, and then to `destination` as Write does. It
  // returns nothing after a fault, and null pointers if either is not in RAM. Otherwise the caller
  // must store the bytes, before any other call of the bus.
  struct Copy {
    const std::byte* from = nullptr;
    std::byte* to = nullptr;
  };
  virtual std::optional<Copy> BeginCopy(std::optional<uint64_t> source, uint64_t destination,
                                        size_t bytes) = 0;

  // The host address of the code at `address`, or null after a fault. Its whole page is used until
  // the run ends, or anything but Find is called. It needs no watching for stores.
  virtual const std::byte* Fetch(uint64_t address) = 0;

  // The instruction is slow on the host, so this many idle cycles should follow it.
  virtual void Stall(uint64_t cycles) = 0;

  // Executes `pause`.
  virtual Flow Pause() { return Flow::kNext; }

  // Executes one of the instructions that system.cc lists.
  virtual Flow ExecuteSystem(const Instruction& instruction) = 0;

 protected:
  ~Bus() = default;
};

}  // namespace coppice::x86
