#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <vector>

#include "machine/jit/assembler.h"
#include "machine/jit/code_store.h"

namespace coppice::jit {

// What every architecture needs to write the host code for one region: the ways between traces, the
// cold code, and its place in the store. Only an instruction's common case is written out. A guard
// sends every other elsewhere, before anything has been changed.
//
// A jump within a page is direct. So is one to another page, but the same translation runs in
// address spaces where that page differs, so it goes by the target's checked entry.
class Emitter : public Assembler {
 public:
  // If `apart`, each access has its own look in the TLB, and the page is told of nothing.
  Emitter(std::span<std::byte> buffer, CodeStore& store, CodePage& page, bool apart);

  // Copies it into the store, and returns where it starts.
  std::optional<CodeOffset> Publish();

 protected:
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
  // A guard whose cause `routine` may mend. That clears the zero flag if it has.
  struct Miss {
    Hole guard;
    CodeOffset routine;
    uint32_t retry;
  };
  // What an instruction's guards lead to.
  struct Detour {
    std::vector<Miss> misses;
    std::vector<Hole> guards;
    // Later instructions rely on them too, so there is no coming back: it leads to a Link::kApart.
    bool shared = false;
    Step step = {};
    uint32_t argument = 0;  // For EmitStep.
    uint32_t resume = 0;
  };

  static bool IsOnPage(int64_t offset) { return static_cast<uint64_t>(offset) < kPageBytes; }

  // Writes a whole region. `emit_trace` is also given the offset of the trace that comes next.
  template <typename Trace, typename EmitTrace>
  void EmitTraces(const std::vector<Trace>& traces, EmitTrace emit_trace) {
    start_ = traces.front().front().offset;
    if (!apart_) {
      for (const Trace& trace : traces) code_at_[trace.front().offset] = 0;
      EmitCheckedEntry();
    }
    for (size_t i = 0; i < traces.size(); ++i) {
      if (!apart_) code_at_[traces[i].front().offset] = getSize();
      emit_trace(traces[i], i + 1 < traces.size() ? std::optional<uint64_t>(traces[i + 1][0].offset)
                                                  : std::nullopt);
    }
    EmitColdCode();
  }

  // Comes first wherever guards lead that no routine has mended. Detours are numbered from 0.
  virtual void BeginDetour(size_t /*number*/) {}
  // Comes before each call of a Miss's routine, and must leave every register alone.
  virtual void BeginMiss(size_t /*number*/) {}
  // Has the interpreter run one instruction.
  virtual void EmitStep(Step step, uint32_t argument) = 0;

  // Leaves, unless there is time for the `count` instructions of the trace at `offset`.
  void CheckBudget(uint16_t offset, uint32_t count, bool pays);

  // Turns the guest address in `pointer` into a host address for `bytes`, using `scratch`. After a
  // refill it starts again at `retry`.
  void FindPointer(Access access, uint32_t bytes, uint32_t retry);
  void StepIf(Condition condition) { detour_.guards.push_back(JumpIf(condition)); }
  bool HasDetour() const { return !detour_.misses.empty() || !detour_.guards.empty(); }
  // Call after each instruction. Its step comes back here.
  void EndDetour(Step step, uint32_t argument);

  // Targets are offsets from the page. `next` is the one whose code comes next, if any does.
  void GoTo(int64_t offset, std::optional<uint64_t> next = {});
  void GoToScratch();
  void Branch(Condition condition, int64_t target, int64_t otherwise, std::optional<uint64_t> next);
  // The guest's return address has been pushed on the host's stack. It is in `scratch` too, unless
  // there is no `target`, and that is.
  void CallGuest(std::optional<int64_t> target, int64_t end, std::optional<uint64_t> next);

  Hole JumpIf(Condition condition, bool movable = false);
  void JumpTo(CodeOffset routine) { to_store_.push_back({Jump(), routine}); }
  void CallTo(CodeOffset routine) { to_store_.push_back({Call(), routine}); }
  void CallWith(CodeOffset routine, Step step);

  const Routines& routines_;
  const Privilege privilege_;
  const uint8_t mode_;
  const bool apart_;
  Detour detour_;  // Of the instruction being emitted.

 private:
  struct Fix {
    Hole hole;
    uint32_t target;
  };
  struct FarBranch {
    Hole hole;
    int64_t offset;
  };
  struct LooseLink {
    Hole hole;
    Link::Kind kind;
    int64_t offset;         // Of the target, for all but kFar.
    uint32_t argument = 0;  // Where the Link itself is to be written.
  };

  void EmitCheckedEntry();
  void EmitColdCode();
  void EmitDetours();
  void EmitLinks();
  Hole EmitHole(std::initializer_list<uint8_t> opcode, bool movable);
  Hole Jump(bool movable = false) { return EmitHole({0xe9}, movable); }
  Hole Call(bool movable = false) { return EmitHole({0xe8}, movable); }
  void Fill(Hole hole, uint32_t position) { within_.push_back({hole, position}); }
  bool IsKnown(int64_t offset) const;
  void LinkNear(Hole hole, int64_t offset);

  CodeStore& store_;
  CodePage& page_;

  uint16_t start_ = 0;
  absl::flat_hash_map<uint64_t, uint32_t> code_at_;  // Of each trace, by its offset on the page.
  uint32_t hot_bytes_ = 0;
  std::vector<Fix> within_;        // Each of these has a different kind of target: a position here,
  std::vector<Fix> to_store_;      // a CodeOffset,
  std::vector<Fix> to_traces_;     // the offset of a trace here,
  std::vector<FarBranch> to_far_;  // an offset outside the page,
  std::vector<Fix> to_exits_;      // and the argument of Routines::out_of_budget.
  std::vector<Hole> turned_away_;  // From the checked entry.
  std::vector<LooseLink> links_;
  std::vector<Detour> detours_;
};

}  // namespace coppice::jit
