#pragma once

// The unprivileged instructions as the manual draws them. It shares nothing with the machine's
// decoder, so that each can check the other.

#include <cstdint>
#include <span>
#include <string>
#include <string_view>

namespace coppice {

struct Operands {
  uint32_t rd = 0, rs1 = 0, rs2 = 0, rs3 = 0;
  uint32_t rounding = 0;
  int64_t immediate = 0;
};

class Encoding {
 public:
  // What a random program has to arrange before it may run the instruction.
  enum Kind {
    kInteger,
    kSingle,  // Its floating-point sources are single precision.
    kDouble,
    kMemory,
    kAtomic,
    kReserved,
    kBranch,
    kIndirect,
    kCsr,
    kKindCount,
  };

  // The pattern has one character for each bit, highest first:
  //   0 1      fixed
  //   d s t    the integer registers rd, rs1 and rs2; a field of three bits starts at register 8
  //   D S T U  the floating-point registers rd, rs1, rs2 and rs3
  //   r        the rounding mode
  //   i        the immediate, or n if it must not be zero
  // `immediate_bits` says, in base 36, which bit of the immediate each of those holds. It starts
  // with a minus if the immediate is signed. If it is empty, they are in order.
  Encoding(Kind kind, std::string_view name, std::string_view pattern,
           std::string_view immediate_bits = "");

  static std::span<const Encoding> All();
  static const Encoding& Named(std::string_view name);

  Kind kind() const { return kind_; }
  std::string_view name() const { return name_; }
  int bytes() const { return static_cast<int>(pattern_.size()) / 8; }
  // How many bits the field with this letter has.
  int Width(char letter) const;
  // The bits that are marked with this letter.
  uint32_t Mask(char letter) const;
  bool Matches(uint32_t word) const { return (word & (Mask('0') | Mask('1'))) == Mask('1'); }

  // `value`, less the bits that the immediate cannot hold.
  int64_t FitImmediate(uint64_t value) const;
  uint32_t Encode(const Operands& operands) const;

 private:
  Kind kind_;
  std::string_view name_;
  std::string pattern_;
  std::string immediate_bits_;  // As numbers.
  bool signed_;
  uint32_t masks_[128] = {};
};

}  // namespace coppice
