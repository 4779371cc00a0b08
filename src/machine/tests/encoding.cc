#include "machine/tests/encoding.h"

#include <bit>
#include <unordered_map>
#include <utility>

#include "base/invariant.h"

namespace coppice {

Encoding::Encoding(Kind kind, std::string_view name, std::string_view pattern,
                   std::string_view immediate_bits)
    : kind_(kind), name_(name), pattern_(pattern), signed_(immediate_bits.starts_with('-')) {
  std::erase(pattern_, ' ');
  INVARIANT(pattern_.size() == 16 || pattern_.size() == 32);
  for (size_t i = 0; i < pattern_.size(); ++i) {
    masks_[static_cast<uint8_t>(pattern_[i])] |= 1U << (pattern_.size() - 1 - i);
  }

  const size_t width = Width('i') + Width('n');
  for (char digit : immediate_bits.substr(signed_ ? 1 : 0)) {
    immediate_bits_ += static_cast<char>(digit <= '9' ? digit - '0' : digit - 'a' + 10);
  }
  if (immediate_bits_.empty()) {
    for (size_t bit = width; bit-- > 0;) immediate_bits_ += static_cast<char>(bit);
  }
  INVARIANT(immediate_bits_.size() == width);
}

const Encoding& Encoding::Named(std::string_view name) {
  static const auto by_name = [] {
    std::unordered_map<std::string_view, const Encoding*> map;
    for (const Encoding& encoding : All()) map[encoding.name()] = &encoding;
    return map;
  }();
  return *by_name.at(name);
}

int Encoding::Width(char letter) const { return std::popcount(Mask(letter)); }

uint32_t Encoding::Mask(char letter) const { return masks_[static_cast<uint8_t>(letter)]; }

int64_t Encoding::FitImmediate(uint64_t value) const {
  uint64_t mask = 0;
  for (char bit : immediate_bits_) mask |= uint64_t{1} << bit;
  value &= mask;
  if (signed_ && value >= std::bit_floor(mask)) value -= 2 * std::bit_floor(mask);
  return static_cast<int64_t>(value);
}

uint32_t Encoding::Encode(const Operands& operands) const {
  INVARIANT(FitImmediate(operands.immediate) == operands.immediate);
  Operands rest = operands;
  const auto take = [](uint32_t& field) { return std::exchange(field, field >> 1) & 1; };
  auto immediate_bit = immediate_bits_.rbegin();
  uint32_t word = 0;
  for (size_t position = 0; position < pattern_.size(); ++position) {
    uint32_t bit = 0;
    // clang-format off
    switch (pattern_[pattern_.size() - 1 - position]) {
      case '1': bit = 1; break;
      case 'd': case 'D': bit = take(rest.rd); break;
      case 's': case 'S': bit = take(rest.rs1); break;
      case 't': case 'T': bit = take(rest.rs2); break;
      case 'U': bit = take(rest.rs3); break;
      case 'r': bit = take(rest.rounding); break;
      case 'i': case 'n': bit = operands.immediate >> *immediate_bit++ & 1; break;
    }
    // clang-format on
    word |= bit << position;
  }
  return word;
}

}  // namespace coppice
