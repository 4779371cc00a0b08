#pragma once

#include <optional>
#include <vector>

#include "machine/riscv/translator/assembler.h"
#include "machine/riscv/translator/region.h"

namespace coppice::riscv::translator {

// Writes the host code for one region. Only an instruction's common case is written out: a guard
// sends every other elsewhere, before anything has been changed.
class Emitter : public Assembler {
 public:
  using Decoder = PageDecoder;
  static constexpr size_t kMaxBytesPerInstruction = 256;  // With its share of cold code.

  using Assembler::Assembler;

  void EmitRegion(const std::vector<Trace>& traces);

 private:
  // Bytes around a guest register's value that are known to be on one page, at a host register.
  struct Window {
    unsigned base;
    Access access;
    int64_t begin;  // From the guest register's present value. The host register points here.
    int64_t end;
  };
  using Rest = std::span<const Instruction>;  // Of a trace.

  // emitter.cc: traces, and where code goes.
  void EmitTrace(const Trace& trace, std::optional<uint64_t> next_start);
  void EmitStraightLine(Rest rest);
  void EmitStep(jit::Step step, uint32_t word) override;

  // emit_jumps.cc. `next` is the offset on the page whose code comes next, if any does.
  void EmitBranch(const Instruction& instruction, std::optional<uint64_t> next);
  void EmitJump(const Instruction& instruction, std::optional<int64_t> target,
                std::optional<uint64_t> next);

  // emit_integer.cc
  static bool UsesOnlyRax(isa::Op op);
  bool EmitInteger(const Instruction& instruction);
  bool EmitArithmetic(isa::Op op, isa::Word word);
  bool EmitImmediate(isa::Op op, isa::Word word);
  bool EmitMultiply(isa::Op op, isa::Word word);
  void EmitDivide(isa::Word word);
  void EmitAddImmediate(isa::Word word);
  void Compare(unsigned left, unsigned right);
  void SetIf(Condition condition, unsigned rd);
  void SetExtended(unsigned rd, const Reg64& value);

  // emit_bits.cc
  bool EmitBitManipulation(isa::Op op, isa::Word word);

  // emit_memory.cc
  bool EmitLoadOrStore(Rest rest);
  Xbyak::RegExp OpenWindow(Rest rest);
  void FollowWindows(const Instruction& instruction);
  void EmitAccess(const Instruction& instruction, const Xbyak::RegExp& host);
  bool EmitAtomic(isa::Word word);
  void FindInTlb(Access access, unsigned base, int64_t begin, int64_t end);

  // emit_float.cc
  bool EmitFloat(const Instruction& instruction);
  bool EmitFloatArithmetic(const Instruction& instruction);
  bool EmitDoubleMove(isa::Word word);
  bool EmitDoubleConversion(isa::Word word);
  bool EmitDoubleComparison(isa::Word word);
  void RequireFloatDirty();
  void RequireHostFloat();

  // emit_system.cc
  bool EmitSystem(isa::Word word, uint64_t unfinished);
  bool EmitStatusChange(isa::Word word);

  // What is known at the instruction being emitted.
  std::optional<Window> stack_;  // At r14.
  std::optional<Window> near_;   // At rdx.
  bool float_is_dirty_ = false;
};

}  // namespace coppice::riscv::translator
