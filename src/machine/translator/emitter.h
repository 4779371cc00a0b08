#pragma once

#include <optional>
#include <vector>

#include "machine/translator/assembler.h"
#include "machine/translator/code_store.h"
#include "machine/translator/region.h"

namespace coppice::translator {

// Translates the region at `start` of a page of guest code, and publishes its blocks in `page`. It
// does nothing if the store is full, or if another thread is at work on the same page.
void Translate(CodeStore& store, CodePage& page, std::span<const std::byte, kPageBytes> code,
               uint64_t start);

// Writes the host code for one region. Only an instruction's common case is written out: a guard
// sends every other to a Step, before anything has been changed.
class Emitter : public Assembler {
 public:
  Emitter(std::span<std::byte> buffer, CodeStore& store, CodePage& page);

  void EmitRegion(const std::vector<Block>& blocks);
  void Publish();

 private:
  // x86's condition codes.
  enum class Condition : uint8_t {
    kOverflow = 0x0,
    kBelow = 0x2,
    kAboveOrEqual,
    kEqual,
    kNotEqual,
    kBelowOrEqual,
    kAbove,
    kParity = 0xa,
    kLess = 0xc,
    kGreaterOrEqual,
    kLessOrEqual,
    kGreater,
  };

  // A 32-bit displacement that is filled in later, by where it ends.
  using Hole = uint32_t;
  struct Link {
    Hole hole;
    int64_t target;
  };
  struct Miss {
    Hole guard;
    Access access;
    uint32_t retry;
  };
  // Code that is kept out of the way, after the last block.
  struct Detour {
    std::optional<Miss> miss;
    std::vector<Hole> guards;
    Step step;
    uint32_t resume;
  };

  // emitter.cc: blocks and the ways between them.
  void EmitBlock(const Block& block, std::optional<uint64_t> next_start);
  size_t EmitStraightLine(std::span<const Instruction> rest);
  void EmitBranch(const Instruction& instruction);
  void EmitJump(const Instruction& instruction);
  void EmitIndirectJump(const Instruction& instruction);
  void GoTo(int64_t offset);
  void EmitColdCode();
  bool IsLinkable(int64_t offset) const;
  void LinkTo(Hole hole, int64_t offset);
  Hole EmitHole(std::initializer_list<uint8_t> opcode);
  Hole JumpIf(Condition condition);
  Hole Jump() { return EmitHole({0xe9}); }
  Hole Call() { return EmitHole({0xe8}); }
  void Fill(Hole hole, uint64_t target) { rewrite(hole - 4, target - hole, 4); }
  void EmitStep(Step step);
  void StepIf(Condition condition) { guards_.push_back(JumpIf(condition)); }

  // emit_integer.cc
  static bool UsesOnlyRax(isa::Op op);
  bool EmitInteger(const Instruction& instruction);
  bool EmitArithmetic(isa::Op op, isa::Word word);
  bool EmitImmediate(isa::Op op, isa::Word word);
  bool EmitMultiply(isa::Op op, isa::Word word);
  bool EmitBitManipulation(isa::Op op, isa::Word word);
  void EmitDivide(isa::Word word);
  void EmitAddImmediate(isa::Word word);
  void Compare(unsigned left, unsigned right);
  void SetIf(Condition condition, unsigned rd);
  void SetExtended(unsigned rd, const Reg64& value);

  // emit_memory.cc
  size_t EmitAccesses(std::span<const Instruction> rest);
  void EmitAccess(const Instruction& instruction, const Xbyak::RegExp& host);
  bool EmitAtomic(isa::Word word);
  void FindInTlb(Access access, unsigned base, int32_t displacement, uint64_t bytes);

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

  CodeStore& store_;
  CodePage& page_;
  const Routines& routines_;

  std::vector<uint32_t> code_at_;  // By half word of the page; kOutside for what starts no block.
  std::vector<Link> to_blocks_;    // Each of these has a different kind of target: a page offset,
  std::vector<Link> to_store_;     // a CodeOffset,
  std::vector<Link> to_far_;       // a page offset that has to be looked up,
  std::vector<Link> to_exits_;     // and the argument of Routines::out_of_budget.
  std::vector<Detour> detours_;
  // Of the instructions being emitted.
  std::optional<Miss> miss_;
  std::vector<Hole> guards_;
};

}  // namespace coppice::translator
