#include "machine/riscv/translator/assembler.h"

#include <utility>
#include <vector>

namespace coppice::riscv::translator {
namespace {

using Xbyak::Operand;

struct Home {
  unsigned guest;
  int host;
};

constexpr Home kHomes[] = {
    {kA5, Operand::RBX}, {kA4, Operand::RCX}, {kA0, Operand::RDI}, {kA3, Operand::RSI},
    {kA1, Operand::R8},  {kA2, Operand::R9},  {5, Operand::R10},   {6, Operand::R11},  // t0, t1
    {8, Operand::R13},   {9, Operand::R12},                                            // s0, s1
};

static_assert(offsetof(HartState, x) == 0);

// An Operand is used by reference, as the base of a register or an address, so both are kept here.
class Operands {
 public:
  explicit Operands(unsigned bits) {
    for (unsigned index = 0; index < 32; ++index) {
      slots_.push_back(Xbyak::AddressFrame(bits)[Assembler::InState(8 * index)]);
    }
    for (unsigned index = 0; index < 32; ++index) operands_[index] = &slots_[index];
    for (const Home& home : kHomes) {
      registers_[home.guest] = Xbyak::Reg(home.host, Operand::REG, bits);
      operands_[home.guest] = &registers_[home.guest];
    }
  }

  const Operand& operator[](unsigned index) const { return *operands_[index]; }

 private:
  std::vector<Xbyak::Address> slots_;
  std::array<Xbyak::Reg, 32> registers_;
  std::array<const Operand*, 32> operands_;
};

}  // namespace

const Operand& Assembler::X(unsigned index) {
  static const Operands operands(64);
  return operands[index];
}

const Operand& Assembler::W(unsigned index) {
  static const Operands operands(32);
  return operands[index];
}

Xbyak::Reg64 Assembler::Get(unsigned index, const Reg64& scratch) {
  const Reg64 result = RegisterOr(index, scratch);
  Copy(result, index);
  return result;
}

// It leaves the flags alone.
void Assembler::Copy(const Reg64& to, unsigned index) {
  if (index == 0) {
    mov(to.cvt32(), 0);
  } else if (IsInRax(index)) {
    if (to != rax) mov(to, rax);
  } else if (X(index) != to) {
    mov(to, X(index));
  }
}

void Assembler::Move(const Reg64& to, unsigned index) {
  if (to != rax || !IsInRax(index)) return Copy(to, index);
  setSize(std::exchange(stored_, {}).begin);
}

void Assembler::CopyPlus(const Reg64& to, unsigned index, int32_t addend) {
  if (index == 0) return mov(to, int64_t{addend});
  if (addend == 0) return Copy(to, index);
  lea(to, ptr[Get(index, to) + addend]);
}

void Assembler::Set(unsigned index, const Reg64& value) {
  if (index == 0 || X(index) == value) return;
  const size_t begin = getSize();
  mov(X(index), value);
  if (value == rax && !InRegister(index)) stored_ = {index, begin, getSize()};
}

void Assembler::LoadGuestRegisters(Xbyak::CodeGenerator& code) {
  for (const Home& home : kHomes) code.mov(Reg64(home.host), code.qword[InState(8 * home.guest)]);
}

void Assembler::StoreGuestRegisters(Xbyak::CodeGenerator& code) {
  for (const Home& home : kHomes) code.mov(code.qword[InState(8 * home.guest)], Reg64(home.host));
}

}  // namespace coppice::riscv::translator
