// The Cpu's accesses that miss the TLB or cross a page, and operands of any size and kind.

#include <algorithm>

#include "machine/x86/cpu/operands.h"

namespace coppice::x86 {

bool Cpu::Read(uint64_t address, std::span<std::byte> data, Segment segment) {
  const size_t first = std::min(data.size(), BytesLeftInPage(address));
  if (const std::byte* upper = first < data.size() ? bus_->FindForRead(address + first) : nullptr) {
    if (const std::byte* lower = bus_->FindForRead(address)) {
      std::copy_n(upper, data.size() - first, std::copy_n(lower, first, data.begin()));
      return true;
    }
  }
  ForgetCodePage();
  return CheckCanonical(address, data.size(), segment) && bus_->Read(address, data.first(first)) &&
         (first == data.size() || bus_->Read(address + first, data.subspan(first)));
}

bool Cpu::ProbeWrite(uint64_t address, size_t bytes, Segment segment) {
  const size_t first = BytesLeftInPage(address);
  if (bus_->FindForWrite(address) && bus_->FindForWrite(address + bytes - 1)) return true;
  ForgetCodePage();
  return CheckCanonical(address, bytes, segment) && bus_->ProbeWrite(address) &&
         (bytes <= first || bus_->ProbeWrite(address + first));
}

bool Cpu::Write(uint64_t address, std::span<const std::byte> data, Segment segment) {
  const size_t first = BytesLeftInPage(address);
  if (std::byte* upper = first < data.size() ? FindForWrite(address + first, 1) : nullptr) {
    if (std::byte* lower = FindForWrite(address, 1)) {
      std::ranges::copy(data.first(first), lower);
      std::ranges::copy(data.subspan(first), upper);
      return true;
    }
  }
  ForgetCodePage();
  if (data.size() <= first) {
    return CheckCanonical(address, data.size(), segment) && bus_->Write(address, data);
  }
  return ProbeWrite(address, data.size(), segment) && bus_->Write(address, data.first(first)) &&
         bus_->Write(address + first, data.subspan(first));
}

std::optional<Bus::Copy> Cpu::BeginCopy(std::optional<uint64_t> source, uint64_t destination,
                                        size_t bytes) {
  ForgetCodePage();
  // Such an address is not in RAM, and faults when the first element reaches it.
  if (!IsCanonical(source.value_or(0)) || !IsCanonical(destination)) return Bus::Copy();
  return bus_->BeginCopy(source, destination, bytes);
}

bool Cpu::ReadOperand(const Instruction& in, unsigned index, uint64_t& value) {
  const Operand operand = in.operands[index];
  if (operand.kind == Operand::Kind::kImmediate) {
    value = in.immediate;
    return true;
  }
  return BySizeAndForm(operand, [&]<typename T, Form kForm>() {
    T narrow;
    if (!Get<kForm>(*this, in, index, narrow)) return false;
    value = narrow;
    return true;
  });
}

bool Cpu::WriteOperand(const Instruction& in, unsigned index, uint64_t value) {
  return BySizeAndForm(in.operands[index], [&]<typename T, Form kForm>() {
    return Set<kForm>(*this, in, index, T(value));
  });
}

}  // namespace coppice::x86
