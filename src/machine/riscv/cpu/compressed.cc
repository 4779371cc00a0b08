// The C extension, as a rewriting of each 16-bit instruction into the 32-bit one that it stands
// for.

#include <optional>

#include "machine/riscv/cpu/decode.h"

namespace coppice::riscv::isa {
namespace {

// Each operation's fixed bits.
enum Match : uint32_t {
#define X(name, mask, match, ...) k##name = match,
  COPPICE_OPERATIONS(X)
#undef X
      kFld = kFloatLoad | 0x1000,
  kFsd = kFloatStore | 0x1000,
  kEbreak = kSystem | 1 << 20,
};

constexpr unsigned kRa = 1, kSp = 2;

uint32_t R(Match match, unsigned rd, unsigned rs1, unsigned rs2) {
  return match | rd << 7 | rs1 << 15 | rs2 << 20;
}
uint32_t I(Match match, unsigned rd, unsigned rs1, uint32_t immediate) {
  return R(match, rd, rs1, immediate);
}
uint32_t S(Match match, unsigned rs1, unsigned rs2, uint32_t offset) {
  return R(match, offset & 31, rs1, rs2) | offset >> 5 << 25;
}
uint32_t B(Match match, unsigned rs1, uint32_t offset) {
  return S(match, rs1, 0, (offset & 0x7fe) | (offset >> 11 & 1) | (offset >> 1 & 0x800));
}
uint32_t J(uint32_t offset) {
  return kJal | (offset & 0xff000) | (offset & 0x800) << 9 | (offset & 0x7fe) << 20 |
         (offset & 0x100000) << 11;
}

struct Compressed {
  uint32_t bits;

  // Bits `high` down to `low`, moved so that `low` lands at `to`.
  uint32_t At(int high, int low, int to = 0) const {
    return (bits >> low & ((1u << (high - low + 1)) - 1)) << to;
  }
  // Bit 12, copied into every position from `from` up.
  uint32_t Sign(int from) const { return (0 - At(12, 12)) << from; }

  unsigned rd() const { return At(11, 7); }
  unsigned rs2() const { return At(6, 2); }
  unsigned short_rs1() const { return 8 + At(9, 7); }
  unsigned short_rs2() const { return 8 + At(4, 2); }
  uint32_t immediate() const { return Sign(5) | At(6, 2); }
};

using Expansion = std::optional<uint32_t>;

Expansion Unless(bool reserved, uint32_t bits) { return reserved ? Expansion() : bits; }

Expansion Quadrant0(Compressed c) {
  const unsigned base = c.short_rs1(), data = c.short_rs2();
  const uint32_t word = c.At(12, 10, 3) | c.At(6, 6, 2) | c.At(5, 5, 6);
  const uint32_t double_word = c.At(12, 10, 3) | c.At(6, 5, 6);
  const uint32_t frame = c.At(12, 11, 4) | c.At(10, 7, 6) | c.At(6, 6, 2) | c.At(5, 5, 3);
  switch (c.At(15, 13)) {
    case 0: return Unless(frame == 0, I(kAddi, data, kSp, frame));
    case 1: return I(kFld, data, base, double_word);
    case 2: return I(kLw, data, base, word);
    case 3: return I(kLd, data, base, double_word);
    case 5: return S(kFsd, base, data, double_word);
    case 6: return S(kSw, base, data, word);
    case 7: return S(kSd, base, data, double_word);
    default: return {};
  }
}

Expansion Arithmetic(Compressed c) {
  const unsigned rd = c.short_rs1();
  switch (c.At(11, 10)) {
    case 0: return I(kSrli, rd, rd, c.immediate() & 63);
    case 1: return I(kSrai, rd, rd, c.immediate() & 63);
    case 2: return I(kAndi, rd, rd, c.immediate());
    default: break;
  }
  constexpr Match kByNumber[] = {kSub, kXor, kOr, kAnd, kSubw, kAddw};
  const unsigned number = c.At(12, 12, 2) | c.At(6, 5);
  if (number >= std::size(kByNumber)) return {};
  return R(kByNumber[number], rd, rd, c.short_rs2());
}

Expansion Quadrant1(Compressed c) {
  const uint32_t frame = c.Sign(9) | c.At(6, 6, 4) | c.At(5, 5, 6) | c.At(4, 3, 7) | c.At(2, 2, 5);
  const uint32_t branch =
      c.Sign(8) | c.At(11, 10, 3) | c.At(6, 5, 6) | c.At(4, 3, 1) | c.At(2, 2, 5);
  const uint32_t jump = c.Sign(11) | c.At(11, 11, 4) | c.At(10, 9, 8) | c.At(8, 8, 10) |
                        c.At(7, 7, 6) | c.At(6, 6, 7) | c.At(5, 3, 1) | c.At(2, 2, 5);
  switch (c.At(15, 13)) {
    case 0: return I(kAddi, c.rd(), c.rd(), c.immediate());
    case 1: return Unless(c.rd() == 0, I(kAddiw, c.rd(), c.rd(), c.immediate()));
    case 2: return I(kAddi, c.rd(), 0, c.immediate());
    case 3:
      return Unless(c.immediate() == 0, c.rd() == kSp ? I(kAddi, kSp, kSp, frame)
                                                      : kLui | c.rd() << 7 | c.immediate() << 12);
    case 4: return Arithmetic(c);
    case 5: return J(jump);
    case 6: return B(kBeq, c.short_rs1(), branch);
    default: return B(kBne, c.short_rs1(), branch);
  }
}

Expansion JumpOrAdd(Compressed c) {
  const bool high = c.At(12, 12) != 0;
  if (c.rs2() != 0) return R(kAdd, c.rd(), high ? c.rd() : 0, c.rs2());
  if (c.rd() != 0) return I(kJalr, high ? kRa : 0, c.rd(), 0);
  return Unless(!high, kEbreak);
}

Expansion Quadrant2(Compressed c) {
  const uint32_t load_word = c.At(12, 12, 5) | c.At(6, 4, 2) | c.At(3, 2, 6);
  const uint32_t load_double = c.At(12, 12, 5) | c.At(6, 5, 3) | c.At(4, 2, 6);
  const uint32_t store_word = c.At(12, 9, 2) | c.At(8, 7, 6);
  const uint32_t store_double = c.At(12, 10, 3) | c.At(9, 7, 6);
  switch (c.At(15, 13)) {
    case 0: return I(kSlli, c.rd(), c.rd(), c.immediate() & 63);
    case 1: return I(kFld, c.rd(), kSp, load_double);
    case 2: return Unless(c.rd() == 0, I(kLw, c.rd(), kSp, load_word));
    case 3: return Unless(c.rd() == 0, I(kLd, c.rd(), kSp, load_double));
    case 4: return JumpOrAdd(c);
    case 5: return S(kFsd, kSp, c.rs2(), store_double);
    case 6: return S(kSw, kSp, c.rs2(), store_word);
    default: return S(kSd, kSp, c.rs2(), store_double);
  }
}

}  // namespace

Word Expand(uint16_t compressed) {
  constexpr Expansion (*kQuadrants[])(Compressed) = {Quadrant0, Quadrant1, Quadrant2};
  return {kQuadrants[compressed & 3]({compressed}).value_or(compressed)};
}

}  // namespace coppice::riscv::isa
