#pragma once

#include <string>
#include <string_view>

#include "machine/tests/encoding.h"

namespace coppice::riscv {

// RISC-V code, as it is being written for one place in the arena.
class Listing {
 public:
  explicit Listing(uint64_t start) : start_(start) {}

  uint64_t start() const { return start_; }
  uint64_t here() const { return start_ + bytes_.size(); }
  const std::string& bytes() const { return bytes_; }

  // The immediate is cut to fit.
  void Emit(const Encoding& encoding, Operands operands);
  void Emit(std::string_view name, Operands operands) { Emit(Encoding::Named(name), operands); }
  void EmitRaw(uint32_t word, size_t bytes = 4);

  void Op(std::string_view name, uint32_t rd, uint32_t rs1, uint32_t rs2) {
    Emit(name, {.rd = rd, .rs1 = rs1, .rs2 = rs2});
  }
  void OpImmediate(std::string_view name, uint32_t rd, uint32_t rs1, int64_t immediate) {
    Emit(name, {.rd = rd, .rs1 = rs1, .immediate = immediate});
  }
  void Store(std::string_view name, uint32_t source, uint32_t base, int64_t offset = 0) {
    Emit(name, {.rs1 = base, .rs2 = source, .immediate = offset});
  }
  void ReadCsr(uint32_t rd, unsigned csr) { OpImmediate("csrrs", rd, 0, csr); }
  void WriteCsr(unsigned csr, uint32_t source) { OpImmediate("csrrw", 0, source, csr); }
  void Set(uint32_t rd, uint64_t value);
  // A branch or jal, to a place in the arena.
  void Jump(std::string_view name, Operands operands, uint64_t target);

  // A branch or jal whose target is not written yet.
  struct Leap {
    std::string_view name;
    Operands operands;
    uint64_t from;
  };
  Leap JumpAhead(std::string_view name, Operands operands);
  void Land(const Leap& leap);

  static constexpr uint32_t kEcall = 0x00000073;
  static constexpr uint32_t kEbreak = 0x00100073;
  static constexpr uint32_t kSret = 0x10200073;
  static constexpr uint32_t kWfi = 0x10500073;
  static constexpr uint32_t kSfenceVma = 0x12000073;

 private:
  uint64_t start_;
  std::string bytes_;
};

}  // namespace coppice::riscv
