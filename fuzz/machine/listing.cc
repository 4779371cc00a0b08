#include "fuzz/machine/listing.h"

#include <bit>

namespace coppice::riscv {

void Listing::Emit(const Encoding& encoding, Operands operands) {
  operands.immediate = encoding.FitImmediate(operands.immediate);
  EmitRaw(encoding.Encode(operands), encoding.bytes());
}

void Listing::EmitRaw(uint32_t word, size_t bytes) {
  bytes_.append(reinterpret_cast<const char*>(&word), bytes);
}

void Listing::Set(uint32_t rd, uint64_t value) {
  const int64_t low = static_cast<int64_t>(value << 52) >> 52;
  const auto high = static_cast<int64_t>(value - low);
  if (high == static_cast<int32_t>(high)) {
    if (high != 0) OpImmediate("lui", rd, 0, high >> 12);
  } else {
    const int shift = std::countr_zero(value - low);
    Set(rd, high >> shift);
    OpImmediate("slli", rd, rd, shift);
  }
  if (low != 0 || high == 0) OpImmediate("addi", rd, high == 0 ? 0 : rd, low);
}

void Listing::Jump(std::string_view name, Operands operands, uint64_t target) {
  operands.immediate = static_cast<int64_t>(target - here());
  Emit(name, operands);
}

Listing::Leap Listing::JumpAhead(std::string_view name, Operands operands) {
  const Leap leap = {name, operands, here()};
  Emit(name, operands);
  return leap;
}

void Listing::Land(const Leap& leap) {
  Listing again(leap.from);
  again.Jump(leap.name, leap.operands, here());
  bytes_.replace(leap.from - start_, again.bytes_.size(), again.bytes_);
}

}  // namespace coppice::riscv
