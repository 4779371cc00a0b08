#pragma once

// What the debug registers ask for, from machine version 6.
//
// A debugger that watches a variable puts its address in dr0, and says in dr7 that writes of its
// four bytes are to trap. While dr7 enables anything, the Processor interprets all code, and its
// Cpu reaches memory through a WatchedBus. That bus hides the variable's page from the fast paths,
// notes the store, and ends the run. The Processor then sets bit 0 of dr6, and raises #DB.
//
// Each access to a watched page is slow on the host, and so is each instruction on the page of a
// breakpoint. They stall the processor, as other slow instructions do.

#include <array>

#include "machine/x86/cpu/cpu.h"
#include "machine/x86/system/system_state.h"

namespace coppice::x86 {

// The enabled ones among dr0 to dr3.
class Breakpoints {
 public:
  static constexpr bool ExistIn(uint32_t machine_version) { return machine_version >= 6; }
  static constexpr bool AnyIsEnabled(uint64_t dr7) { return (dr7 & 0xff) != 0; }

  explicit Breakpoints(const SystemState& system);

  // Those that the access meets, as the low bits of dr6. A fetch is of an instruction's first byte.
  uint8_t MetBy(Access access, uint64_t address, uint64_t bytes) const;
  // Whether any access of this kind to the page of `address` could meet one.
  bool AreOnPage(Access access, uint64_t address) const {
    return MetBy(access, address - address % Cpu::kPageBytes, Cpu::kPageBytes) != 0;
  }

 private:
  struct Point {
    uint64_t address = 0;  // A multiple of its size, so it lies within one page.
    uint64_t bytes = 0;
    bool traps_fetches = false;
    bool traps_reads = false;
    bool traps_writes = false;
  };

  std::array<Point, 4> points_;
};

// While it lives, it stands between a Cpu and that Cpu's bus. A `rep` moves one element in each
// cycle on a watched page, so that it traps just after the element that met a breakpoint.
class WatchedBus final : private Bus {
 public:
  WatchedBus(Cpu& cpu, const Breakpoints& breakpoints);
  WatchedBus(const WatchedBus&) = delete;
  WatchedBus& operator=(const WatchedBus&) = delete;
  ~WatchedBus();

  // The breakpoints that loads and stores have met. An access to a watched page ends the run.
  uint8_t met() const { return met_; }

 private:
  const std::byte* FindForRead(uint64_t address) override;
  std::byte* FindForWrite(uint64_t address) override;
  bool Read(uint64_t address, std::span<std::byte> data) override;
  bool Write(uint64_t address, std::span<const std::byte> data) override;
  bool ProbeWrite(uint64_t address) override { return bus_.ProbeWrite(address); }
  std::optional<Copy> BeginCopy(std::optional<uint64_t> source, uint64_t destination,
                                size_t bytes) override;
  const std::byte* Fetch(uint64_t address) override { return bus_.Fetch(address); }
  void Stall(uint64_t cycles) override { bus_.Stall(cycles); }
  Flow ExecuteSystem(const Instruction& in) override { return bus_.ExecuteSystem(in); }

  void Note(Access access, uint64_t address, uint64_t bytes);

  Cpu& cpu_;
  const Breakpoints& breakpoints_;
  Bus& bus_;
  uint8_t met_ = 0;
};

}  // namespace coppice::x86
