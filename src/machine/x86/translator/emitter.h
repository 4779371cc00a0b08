#pragma once

#include <absl/container/inlined_vector.h>

#include <array>
#include <optional>
#include <span>

#include "machine/jit/emitter.h"
#include "machine/x86/translator/flag_recipe.h"
#include "machine/x86/translator/frame.h"
#include "machine/x86/translator/homes.h"
#include "machine/x86/translator/region.h"

namespace coppice::x86::translator {

// Writes the host code for one region. No byte of the guest's is copied: an instruction that is on
// a list here is encoded afresh from its decoded operands, and any other is left to a step.
//
// Along a trace the flags, rsp and vectors' upper halves are brought up to date lazily. Settle does
// that before any jump, so every step and every trace begins with them in their places.
class Emitter final : public jit::Emitter {
 public:
  using Decoder = PageDecoder;
  static constexpr size_t kMaxBytesPerInstruction = 640;  // With its share of cold code.

  using jit::Emitter::Emitter;

  void EmitRegion(const std::vector<Trace>& traces);

 private:
  using Operand = x86::Operand;
  using Kind = Operand::Kind;
  using Reg = Xbyak::Reg;

  enum Use : uint8_t { kRead = 1, kWrite, kModify };
  // Of the status flags. Those that it writes and does not define are 0, whatever the host leaves.
  struct FlagUse {
    uint16_t reads;
    uint16_t writes;
    uint16_t defines;
  };
  // How an instruction treats its operands. Those after the second are only read.
  struct Form {
    Use first = kModify;
    uint8_t may_be_memory = 0;  // A bit for each operand that can be used where it lies in a slot.
    FlagUse flags = {};
    Use second = kRead;
  };
  struct HostAddress {
    Reg64 base;
    int32_t displacement = 0;

    Xbyak::RegExp exp() const { return base + displacement; }
  };
  // Bytes around a guest register's value that are known to be on one page.
  struct Window {
    uint8_t base;
    Access access;
    int64_t begin;  // From the register's present value.
    int64_t end;

    bool Shows(const Window& other) const {
      return other.base == base && other.access <= access && other.begin >= begin &&
             other.end <= end;
    }
  };
  // Where the upper half of a guest's vector register is. Its lower half is always in the host's.
  enum class Upper : uint8_t { kInState, kInHost, kInBoth };
  // A window whose host address is in Locals::kept_windows.
  struct KeptWindow {
    Window window;
    const Placed* last_use;
  };
  // For one block, the borrower is in the lender's home, and the lender is in its own slot.
  struct Loan {
    uint8_t lender;
    uint8_t borrower;

    bool operator==(const Loan&) const = default;
  };
  using Loans = absl::InlinedVector<Loan, 8>;
  // What the cold code of a guard must put in its place.
  struct Unsettled {
    std::optional<FlagRecipe> flags;
    std::array<Upper, 16> uppers = {};
    Loans loans;

    bool operator==(const Unsettled&) const = default;
  };

  struct AroundDetour {
    Unsettled before;
    Loans after;
    uint8_t live_windows;
  };

  // emitter.cc: traces, jumps and steps. Any call named Emit that returns false has changed nothing
  // of the guest's. `next` is the offset on the page whose code comes next, if any does.
  void EmitTrace(const Trace& trace, std::optional<uint64_t> next_start);
  void EmitInstruction(const Placed& in, std::optional<uint64_t> next);
  void CheckOverhang(std::string_view bytes);
  void EmitCall(const Placed& in, std::optional<uint64_t> next);
  void EmitReturn(const Placed& in);
  void LoadTarget(const Placed& in);
  void EmitWholeStep(const Placed& in);
  void BeginDetour(size_t number) override;
  void BeginMiss(size_t number) override;
  void EmitStep(jit::Step step, uint32_t argument) override;
  uint32_t ArgumentOf(const Placed& in) const;
  static jit::Step StepOf(const Placed& in);
  void Settle();
  void SettleRsp();
  // For a guard, which changes the host's flags. It leaves what it can to the cold code.
  void SettleForGuard();

  // emit_flags.cc
  static uint16_t FlagsOf(unsigned condition);
  void SaveFlags();
  void RecomputeFlags(const FlagRecipe& recipe);
  void SaveFlagsToChangeThem();
  void RestoreFlags(uint16_t needed);
  void BeforeUsing(FlagUse flags);
  void AfterUsing(FlagUse flags);
  bool EmitFlagMove(const Placed& in);

  // emit_loans.cc
  std::optional<Reg64> HomeOf(unsigned guest) const;
  static Loans ChooseLoans(std::span<const Placed> block);
  void BeginLoans();
  void EndLoans();

  // emit_operands.cc
  Xbyak::RegExp InState(int32_t offset) const { return rbp + (convention_.state + offset); }
  Address Slot(unsigned guest) const {
    return qword[InLocals(offsetof(Locals, slots) + 8 * guest)];
  }
  // A host register that holds all of a guest's, which is `temporary` if it has no home.
  Reg64 Get(unsigned guest, const Reg64& temporary);
  void Set(unsigned guest, const Reg64& value);
  // Likewise for an operand, of 4 or 8 bytes if it is in memory. It may use both scratch registers.
  Reg64 Read(const Placed& in, unsigned index, bool may_use_stack = true);
  void NoteWritten(unsigned guest);
  void UsePointer() { near_.reset(); }
  // Runs `in` itself on the host, after finding its memory operand or with that at `memory`.
  bool EmitAsItIs(const Instruction& in, const Form& form);
  bool Reencode(const Instruction& in, const Form& form, std::optional<HostAddress> memory);

  // emit_memory.cc
  std::optional<HostAddress> LocateOperand(const Instruction& in, Access access,
                                           unsigned alignment = 1);
  HostAddress Locate(Access access, unsigned bytes, bool may_use_stack = true);
  HostAddress InWindow(const Window& reach);
  HostAddress OpenWindow(const Window& first);
  std::optional<size_t> FindRoomToKeep(Access access) const;
  Address InKeptWindow(size_t number, int32_t field) const;
  uint8_t DropDeadWindows();
  void ForgetWindows();
  HostAddress OnStack(int64_t begin, int64_t end);
  void Probe(Access access, unsigned bytes, uint32_t retry);
  void EffectiveAddress(const Reg& to, int64_t addend, const Reg64& first, const Reg64& second);
  void AddSegmentBase(const Reg64& address);
  void MoveRsp(int64_t bytes);
  bool EmitStackOperation(const Placed& in);
  static std::optional<Window> ReachOf(const Placed& in);

  // emit_integer.cc
  bool EmitInteger(const Placed& in);
  bool EmitMove(const Placed& in);
  bool EmitLoadAddress(const Placed& in);
  bool EmitLogic(const Placed& in);
  bool EmitExchange(const Placed& in);
  bool EmitCompareExchange(const Placed& in);
  bool EmitCompareExchangePair(const Placed& in);
  bool EmitMultiply(const Placed& in);
  bool EmitDivide(const Placed& in);
  void SpreadSign(unsigned bytes, const Reg64& to);

  // emit_bits.cc
  bool EmitBits(const Placed& in);
  bool EmitShift(const Placed& in);
  bool EmitBitTest(const Placed& in);
  bool EmitBitScan(const Placed& in);

  // emit_string.cc
  bool EmitRepeated(const Placed& in);

  // emit_vector.cc
  bool EmitVector(const Placed& in);
  void RequireGuestMxcsr();
  void LoadUpper(int number);
  void StoreUpper(int number);
  void StoreUppers();

  // emit_system.cc
  bool EmitSystem(const Placed& in);
  bool EmitMoveFromSystem(const Placed& in);
  bool EmitSegmentBase(const Placed& in, int32_t offset, bool writes);
  Xbyak::RegExp InSystem(int32_t offset) const;
  void ReadClock(const Reg64& to, const Placed& in);

  std::span<const Placed> rest_;  // Of the trace, from the instruction being emitted.

  // What is known there.
  bool flags_saved_ = true;      // ax has them. If not, those that the host lacks are 0.
  uint16_t flags_in_host_ = 0;   // Those that are the same in the host's.
  int32_t unmoved_bytes_ = 0;    // By which rsp has moved and r14 has not.
  std::optional<Window> stack_;  // On Locals::stack_page.
  std::optional<Window> near_;   // Its first byte is at rsi.
  std::array<std::optional<KeptWindow>, kKeptAccesses.size()> kept_;
  Loans loans_;
  std::array<Upper, 16> uppers_ = {};
  bool has_guest_mxcsr_ = false;
  std::optional<FlagRecipe> recipe_;
  bool flags_dropped_ = false;  // Only the recipe has them.

  Unsettled unsettled_;                       // At the guards of the instruction being emitted.
  std::vector<AroundDetour> around_detours_;  // By each detour's number.
};

}  // namespace coppice::x86::translator
