#include "machine/x86/cpu/tests/flat_machine.h"

#include <algorithm>

#include "base/invariant.h"

namespace coppice::x86 {

CpuState EnabledState() {
  return {.cr0 = kCr0MonitorCoprocessor,
          .cr4 = kCr4OsFxsr | kCr4OsXmmExceptions | kCr4OsXsave,
          .xcr0 = kXcr0X87 | kXcr0Sse | kXcr0Avx};
}

void FlatMachine::Place(const std::vector<uint8_t>& bytes) {
  std::ranges::copy(bytes, &code[state.rip - code_address()]);
}

std::optional<Exception> FlatMachine::Run(uint64_t cycles) {
  const uint64_t limit = state.now_cycles + cycles;
  const Flow flow = cpu.Run(limit);
  INVARIANT(flow == Flow::kNext ? state.now_cycles == limit : state.now_cycles <= limit);
  return flow == Flow::kFault ? std::optional(cpu.fault().exception) : std::nullopt;
}

bool FlatMachine::Read(uint64_t address, std::span<std::byte> bytes) {
  const std::byte* host = Walk(address, bytes.size());
  if (host != nullptr) std::memcpy(bytes.data(), host, bytes.size());
  return host != nullptr;
}

bool FlatMachine::Write(uint64_t address, std::span<const std::byte> bytes) {
  std::byte* host = Walk(address, bytes.size());
  if (host != nullptr) std::ranges::copy(bytes, host);
  return host != nullptr;
}

auto FlatMachine::BeginCopy(std::optional<uint64_t> source, uint64_t destination, size_t bytes)
    -> std::optional<Copy> {
  const std::byte* from = source ? Walk(*source, bytes) : nullptr;
  if (source && from == nullptr) return {};
  std::byte* to = Walk(destination, bytes);
  if (to == nullptr) return {};
  return Copy{from, to};
}

const std::byte* FlatMachine::Fetch(uint64_t address) {
  const bool touched_before = touched_code;
  const std::byte* host = Walk(address, 1);
  touched_code = touched_before;
  return host;
}

Flow FlatMachine::ExecuteSystem(const Instruction& in) {
  handed_over = in;
  return Flow::kYield;
}

std::byte* FlatMachine::Locate(uint64_t address) {
  uint8_t* host = nullptr;
  if (address - code_address() < kRegionBytes) host = &code[address - code_address()];
  touched_code |= host != nullptr;
  if (address - data_address() < kRegionBytes) host = &data[address - data_address()];
  return reinterpret_cast<std::byte*>(host);
}

std::byte* FlatMachine::Walk(uint64_t address, size_t bytes) {
  INVARIANT(IsCanonical(address) && bytes > 0 && bytes <= Cpu::BytesLeftInPage(address));
  std::byte* host = Locate(address);
  if (host == nullptr) cpu.Raise(Exception::kPageFault, 0, address);
  return host;
}

}  // namespace coppice::x86
