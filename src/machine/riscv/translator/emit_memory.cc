// Loads, stores and atomics.

#include "machine/riscv/cpu/atomics.h"
#include "machine/riscv/translator/emitter.h"

namespace coppice::riscv::translator {
namespace {

using isa::Op;
using isa::Word;

// A wider window would too often straddle two pages.
constexpr int64_t kMaxNearBytes = 256;
constexpr int64_t kMaxStackBytes = 1024;

struct Reach {
  Access access;
  int64_t begin;  // From the base register.
  int64_t end;
};

std::optional<Reach> ReachOf(const Instruction& instruction) {
  const Op op = instruction.op;
  const Word word = instruction.word;
  const int64_t bytes = 1 << word.funct3() % 4;
  if ((op >= Op::kLb && op <= Op::kLwu) || op == Op::kFloatLoad) {
    return Reach{Access::kRead, word.i(), word.i() + bytes};
  }
  if ((op >= Op::kSb && op <= Op::kSd) || op == Op::kFloatStore) {
    return Reach{Access::kWrite, word.s(), word.s() + bytes};
  }
  return {};
}

// How far an instruction moves a register, if that can be told.
std::optional<int64_t> MoveOf(const Instruction& instruction, unsigned index) {
  const Op op = instruction.op;
  const Word word = instruction.word;
  const bool has_rd = !IsBranch(op) && !(op >= Op::kSb && op <= Op::kSd) && op != Op::kFloatStore;
  if (op == Op::kUndecided) return {};
  if (!has_rd || word.rd() != index || index == 0) return 0;
  return op == Op::kAddi && word.rs1() == index ? std::optional(word.i()) : std::nullopt;
}

}  // namespace

bool Emitter::EmitLoadOrStore(Rest rest) {
  const Instruction& instruction = rest.front();
  const std::optional<Reach> reach = ReachOf(instruction);
  if (!reach) return false;
  if (instruction.op == Op::kFloatStore && apart_) {
    test(dword[InState(offsetof(HartState, sstatus))], kStatusFs);
    StepIf(Condition::kEqual);
  } else if (instruction.op == Op::kFloatLoad || instruction.op == Op::kFloatStore) {
    detour_.shared = !apart_ && !float_is_dirty_;
    RequireFloatDirty();
    float_is_dirty_ = !apart_;
  }

  const auto shows = [&](const std::optional<Window>& window) {
    return window && window->base == instruction.word.rs1() && reach->begin >= window->begin &&
           reach->end <= window->end && reach->access <= window->access;
  };
  EmitAccess(instruction, shows(stack_)  ? r14 + (reach->begin - stack_->begin)
                          : shows(near_) ? rdx + (reach->begin - near_->begin)
                                         : OpenWindow(rest));
  return true;
}

// Accesses come in runs from one base register: a function's frame, a structure's fields. A run
// needs only one look in the TLB. Returns the host address for the access that `rest` starts with.
//
// A window on the stack outlasts a step or a refill, since the Runner then checks that the entry
// for writing at sp is as it was. So it is for writing, and takes in sp wherever that moves.
Xbyak::RegExp Emitter::OpenWindow(Rest rest) {
  const Reach first = *ReachOf(rest.front());
  const unsigned base = rest.front().word.rs1();
  const bool on_stack = base == kSp;
  Window window = {base, on_stack ? Access::kWrite : first.access, first.begin, first.end};
  Window wider = window;
  bool shared = false;

  int64_t moved = 0;
  const auto take_in_sp = [&] {
    wider = {base, Access::kWrite, std::min(wider.begin, moved), std::max(wider.end, moved + 1)};
  };
  for (size_t i = 1; i < rest.size() && !apart_; ++i) {
    if (on_stack) take_in_sp();
    const std::optional<int64_t> move = MoveOf(rest[i - 1], base);
    if (!move) break;
    moved += *move;
    if (on_stack) take_in_sp();
    const std::optional<Reach> next = ReachOf(rest[i]);
    if (!next || rest[i].word.rs1() != base) {
      if (on_stack || UsesOnlyRax(rest[i].op) || (next && stack_ && rest[i].word.rs1() == kSp))
        continue;
      break;
    }
    // A store past a branch may be one that the program has no right to make.
    if (next->access > wider.access && i >= rest.front().unfinished) break;
    wider = {base, std::max(wider.access, next->access), std::min(wider.begin, moved + next->begin),
             std::max(wider.end, moved + next->end)};
    if (wider.end - wider.begin > (on_stack ? kMaxStackBytes : kMaxNearBytes)) break;
    window = wider;
    shared = true;
  }

  if (!shared) window.access = first.access;
  FindInTlb(window.access, base, window.begin, window.end);
  detour_.shared |= shared;
  const Reg64 host = shared && on_stack ? r14 : rdx;
  if (host != rdx) mov(host, rdx);
  if (shared) (on_stack ? stack_ : near_) = window;
  return host + (first.begin - window.begin);
}

void Emitter::FollowWindows(const Instruction& instruction) {
  if (!UsesOnlyRax(instruction.op) && !ReachOf(instruction)) near_.reset();
  for (std::optional<Window>* window : {&stack_, &near_}) {
    if (!*window) continue;
    const std::optional<int64_t> move = MoveOf(instruction, (*window)->base);
    if (!move) {
      window->reset();
      continue;
    }
    (*window)->begin -= *move;
    (*window)->end -= *move;
  }
  if (stack_ && (stack_->begin > 0 || stack_->end <= 0)) stack_.reset();
}

// Leaves in rdx the host address of `begin`.
void Emitter::FindInTlb(Access access, unsigned base, int64_t begin, int64_t end) {
  near_.reset();
  const uint32_t retry = Landing();
  CopyPlus(rdx, base, begin);
  FindPointer(access, end - begin, retry);
}

void Emitter::EmitAccess(const Instruction& instruction, const Xbyak::RegExp& host) {
  const Word word = instruction.word;
  const Reg64 result = RegisterOr(word.rd(), rax);
  const bool single = word.funct3() == 2;
  switch (instruction.op) {
    case Op::kLb: movsx(result, byte[host]); break;
    case Op::kLh: movsx(result, this->word[host]); break;
    case Op::kLw: movsxd(result, dword[host]); break;
    case Op::kLd: mov(result, qword[host]); break;
    case Op::kLbu: movzx(result.cvt32(), byte[host]); break;
    case Op::kLhu: movzx(result.cvt32(), this->word[host]); break;
    case Op::kLwu: mov(result.cvt32(), dword[host]); break;
    case Op::kFloatLoad:
      if (single) {
        mov(eax, dword[host]);
        mov(dword[F(word.rd())], eax);
        return mov(dword[F(word.rd()) + 4], -1);
      }
      mov(rax, qword[host]);
      return mov(qword[F(word.rd())], rax);
    case Op::kFloatStore:
      single ? mov(eax, dword[F(word.rs2())]) : mov(rax, qword[F(word.rs2())]);
      return single ? mov(dword[host], eax) : mov(qword[host], rax);
    default: {
      const int bits = 8 << word.funct3();
      const Address target = Xbyak::AddressFrame(bits)[host];
      return word.rs2() == 0 ? mov(target, 0) : mov(target, Get(word.rs2(), rax).changeBit(bits));
    }
  }
  Set(word.rd(), result);
}

bool Emitter::EmitAtomic(Word word) {
  using namespace isa;
  const unsigned operation = word.funct5();
  if (operation > kAmoAnd || !IsLegalAtomic(word)) return false;
  const unsigned bytes = 1 << word.funct3();
  const Address memory = Xbyak::AddressFrame(8 * bytes)[rdx];
  const Address reservation = qword[InState(offsetof(HartState, reservation))];

  const Reg64 address = Get(word.rs1(), rax);
  test(address.cvt8(), bytes - 1);
  StepIf(Condition::kNotEqual);
  if (operation == kStoreConditional && word.rd() == 0) {
    // This is how a kernel drops the reservation as it returns from a trap. It seldom has one.
    cmp(reservation, kNoReservation);
    StepIf(Condition::kNotEqual);
    return true;
  }
  if (operation == kStoreConditional) {
    cmp(reservation, address);
    StepIf(Condition::kNotEqual);
  }
  FindInTlb(operation == kLoadReserved ? Access::kRead : Access::kWrite, word.rs1(), 0, bytes);

  // The old value waits in xmm0, since there is no third scratch register.
  bytes == 4 ? vmovd(xmm0, memory) : vmovq(xmm0, memory);
  const Reg64 operand = Get(operation == kLoadReserved ? word.rs1() : word.rs2(), rax);
  const Xbyak::Reg value = operand.changeBit(8 * bytes);
  switch (operation) {
    case kLoadReserved: mov(reservation, operand); break;
    case kAmoAdd: add(memory, value); break;
    case kAmoXor: xor_(memory, value); break;
    case kAmoOr: or_(memory, value); break;
    case kAmoAnd: and_(memory, value); break;
    default: mov(memory, value);
  }
  if (operation == kStoreConditional) mov(reservation, kNoReservation);
  if (word.rd() == 0) return true;
  operation == kStoreConditional ? xor_(eax, eax) : vmovq(rax, xmm0);
  bytes == 4 ? SetExtended(word.rd(), rax) : Set(word.rd(), rax);
  return true;
}

}  // namespace coppice::riscv::translator
