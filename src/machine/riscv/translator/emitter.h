#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <vector>

#include "machine/riscv/translator/assembler.h"
#include "machine/riscv/translator/code_store.h"
#include "machine/riscv/translator/region.h"

namespace coppice::riscv::translator {

// Translates the region at `start` of a page of guest code, and publishes its traces in `page`. It
// does nothing if the store is full, or if another thread is at work on the same page. `code` must
// have the page's hash.
void Translate(CodeStore& store, CodePage& page, std::span<const std::byte, kPageBytes> code,
               uint64_t start);
// Translates one trace, for a Link::kApart. It fails if the store is full.
std::optional<CodeOffset> TranslateApart(CodeStore& store, CodePage& page,
                                         std::span<const std::byte, kPageBytes> code,
                                         uint64_t start);

// Writes the host code for one region. Only an instruction's common case is written out: a guard
// sends every other elsewhere, before anything has been changed.
class Emitter : public Assembler {
 public:
  // If `apart`, each access has its own look in the TLB, and the page is told of nothing.
  Emitter(std::span<std::byte> buffer, CodeStore& store, CodePage& page, bool apart);

  void EmitRegion(const std::vector<Trace>& traces);
  // Copies it into the store, and returns where it starts.
  std::optional<CodeOffset> Publish();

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
  struct Fix {
    Hole hole;
    uint32_t target;
  };
  struct LooseLink {
    Hole hole;
    Link::Kind kind;
    int64_t offset;         // Of the target, for all but kFar.
    uint32_t argument = 0;  // Where the Link itself is to be written.
  };
  struct Miss {
    Hole guard;
    Access access;
    uint32_t retry;
  };
  // What an instruction's guards lead to.
  struct Detour {
    std::optional<Miss> miss;
    std::vector<Hole> guards;
    // Later instructions rely on them too, so there is no coming back: it leads to a Link::kApart.
    bool shared = false;
    Instruction instruction = {};
    uint32_t resume = 0;
  };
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
  void EmitDetours();
  Hole EmitHole(std::initializer_list<uint8_t> opcode, bool movable);
  Hole JumpIf(Condition condition, bool movable = false);
  Hole Jump(bool movable = false) { return EmitHole({0xe9}, movable); }
  Hole Call(bool movable = false) { return EmitHole({0xe8}, movable); }
  void Fill(Hole hole, uint32_t position) { within_.push_back({hole, position}); }
  void CallWith(CodeOffset routine, const Instruction& instruction);
  void EmitStep(const Instruction& instruction);
  void StepIf(Condition condition) { detour_.guards.push_back(JumpIf(condition)); }

  // emit_jumps.cc. `next` is the offset on the page whose code comes next, if any does.
  void EmitDoor(uint16_t offset);
  void EmitBranch(const Instruction& instruction, std::optional<uint64_t> next);
  void EmitJump(const Instruction& instruction, std::optional<int64_t> target,
                std::optional<uint64_t> next);
  void GoTo(int64_t offset, std::optional<uint64_t> next = {});
  bool IsKnown(int64_t offset) const;
  void LinkNear(Hole hole, int64_t offset);
  void EmitLinks();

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

  CodeStore& store_;
  CodePage& page_;
  const Routines& routines_;
  const bool apart_;

  uint16_t start_ = 0;
  absl::flat_hash_map<uint64_t, uint32_t> code_at_;  // Of each trace, by its offset on the page.
  uint32_t hot_bytes_ = 0;
  std::vector<Fix> within_;        // Each of these has a different kind of target: a position here,
  std::vector<Fix> to_store_;      // a CodeOffset,
  std::vector<Fix> to_traces_;     // the offset of a trace here,
  std::vector<Fix> to_far_;        // an offset outside the page,
  std::vector<Fix> to_exits_;      // and the argument of Routines::out_of_budget.
  std::vector<Hole> turned_away_;  // From the door.
  std::vector<LooseLink> links_;
  std::vector<Detour> detours_;

  // What is known at the instruction being emitted.
  Detour detour_;
  std::optional<Window> stack_;  // At r14.
  std::optional<Window> near_;   // At rdx.
  bool float_is_dirty_ = false;
};

}  // namespace coppice::riscv::translator
