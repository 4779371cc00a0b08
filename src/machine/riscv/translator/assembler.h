#pragma once

#include <array>
#include <cstddef>
#include <span>

#include "machine/jit/emitter.h"
#include "machine/riscv/translator/frame.h"

namespace coppice::riscv::translator {

// Where translated RISC-V code keeps things.
//
// rbp points into the HartState, gs at the TLB's front, r15 holds the budget, r14 points into the
// guest's stack, and rax and rdx are scratch. The other ten hold the guest registers that compilers
// use most, in every trace alike, so that a jump from one to another moves nothing. The remaining
// guest registers are used where they lie in memory.
class Assembler : public jit::Emitter {
 public:
  using jit::Emitter::Emitter;

  // A guest register, wherever it is, and its low 32 bits.
  static const Operand& X(unsigned index);
  static const Operand& W(unsigned index);
  static bool InRegister(unsigned index) { return X(index).isREG(); }
  // Its host register; or if it has none, `otherwise`.
  static Reg64 RegisterOr(unsigned index, const Reg64& otherwise) {
    return InRegister(index) ? Reg64(X(index).getIdx()) : otherwise;
  }

  // Returns a host register that holds a guest register, loading `scratch` if need be.
  Reg64 Get(unsigned index, const Reg64& scratch);
  void Copy(const Reg64& to, unsigned index);
  // Likewise, if nothing else will read the guest register before it is set again.
  void Move(const Reg64& to, unsigned index);
  void CopyPlus(const Reg64& to, unsigned index, int32_t addend);
  void Set(unsigned index, const Reg64& value);
  // Whether the last thing written was a store of rax to this guest register.
  bool IsInRax(unsigned index) const { return stored_.end == getSize() && stored_.index == index; }
  // The present position, as one that other code jumps to.
  uint32_t Landing() {
    stored_ = {};
    return getSize();
  }

  static void LoadGuestRegisters(Xbyak::CodeGenerator& code);
  static void StoreGuestRegisters(Xbyak::CodeGenerator& code);

  // Fields of the HartState, by offsetof.
  static Xbyak::RegExp InState(int32_t offset) { return Xbyak::util::rbp + (offset - kStateBias); }
  static Xbyak::RegExp F(unsigned index) { return InState(offsetof(HartState, f) + 8 * index); }

 private:
  struct Store {
    unsigned index = 0;
    size_t begin = 0;
    size_t end = SIZE_MAX;
  };
  Store stored_;
};

}  // namespace coppice::riscv::translator
