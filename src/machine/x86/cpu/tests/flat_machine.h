#pragma once

#include <array>
#include <functional>
#include <optional>
#include <vector>

#include "machine/x86/cpu/cpu.h"

namespace coppice::x86 {

// The pages of a test's address space, from its lowest. The others are not mapped.
inline constexpr uint64_t kPage = Cpu::kPageBytes;
inline constexpr uint64_t kCodeOffset = 0;
inline constexpr uint64_t kDataOffset = 3 * kPage;
inline constexpr uint64_t kRegionBytes = 2 * kPage;  // Of code, and of data.
inline constexpr uint64_t kSpaceBytes = 6 * kPage;

using Region = std::array<uint8_t, kRegionBytes>;

// A state in which every unit is on.
CpuState EnabledState();

// A Cpu with a little memory and no system level.
class FlatMachine final : public Bus {
 public:
  explicit FlatMachine(uint64_t base = 0x10000) : base_(base) { state.rip = code_address(); }

  uint64_t code_address() const { return base_ + kCodeOffset; }
  uint64_t data_address() const { return base_ + kDataOffset; }

  // Puts `bytes` at rip.
  void Place(const std::vector<uint8_t>& bytes);
  // Returns the exception that ended the run early, if one did.
  std::optional<Exception> Run(uint64_t cycles);

  const std::byte* FindForRead(uint64_t address) override { return FindForWrite(address); }
  std::byte* FindForWrite(uint64_t address) override {
    return tlb_hits() ? Locate(address) : nullptr;
  }
  bool Read(uint64_t address, std::span<std::byte> bytes) override;
  bool Write(uint64_t address, std::span<const std::byte> bytes) override;
  bool ProbeWrite(uint64_t address) override { return Walk(address, 1) != nullptr; }
  std::optional<Copy> BeginCopy(std::optional<uint64_t> source, uint64_t destination,
                                size_t bytes) override;
  const std::byte* Fetch(uint64_t address) override;
  void Stall(uint64_t) override {}
  Flow ExecuteSystem(const Instruction& in) override;

  CpuState state = EnabledState();
  Cpu cpu{state, *this};
  Region code = {};
  Region data = {};
  std::function<bool()> tlb_hits = [] { return true; };
  std::optional<Instruction> handed_over;
  bool touched_code = false;  // Other than by fetching it.

 private:
  std::byte* Locate(uint64_t address);
  std::byte* Walk(uint64_t address, size_t bytes);

  const uint64_t base_;
};

}  // namespace coppice::x86
