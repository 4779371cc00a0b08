// Addresses, the windows that let accesses share a look in the TLB, and the stack.

#include "machine/x86/translator/emitter.h"

namespace coppice::x86::translator {
namespace {

// A wider window would too often straddle two pages.
constexpr int64_t kMaxNearBytes = 256;
constexpr int64_t kMaxStackBytes = 512;

// A trace's worth of these still adds up to a displacement.
bool IsShort(int64_t distance) { return std::abs(distance / 2) < 1 << 21; }

bool IsRegister(Operand operand, unsigned guest) {
  return operand.kind == Operand::Kind::kGeneral && operand.number == guest;
}

const Operand* MemoryOperandOf(const Instruction& in) {
  const auto found = std::ranges::find(in.operands, Operand::Kind::kMemory, &Operand::kind);
  return found != std::end(in.operands) ? found : nullptr;
}

bool Accesses(const Instruction& in) {
  return in.mnemonic != ZYDIS_MNEMONIC_LEA && in.mnemonic != ZYDIS_MNEMONIC_NOP &&
         MemoryOperandOf(in) != nullptr;
}

// This is a guess, for choosing the size of a window.
bool WritesFirstOperand(const Instruction& in) {
  switch (in.mnemonic) {
    case ZYDIS_MNEMONIC_BT:
    case ZYDIS_MNEMONIC_CALL:
    case ZYDIS_MNEMONIC_CMP:
    case ZYDIS_MNEMONIC_DIV:
    case ZYDIS_MNEMONIC_IDIV:
    case ZYDIS_MNEMONIC_JMP:
    case ZYDIS_MNEMONIC_MUL:
    case ZYDIS_MNEMONIC_PREFETCHNTA ... ZYDIS_MNEMONIC_PREFETCHW:
    case ZYDIS_MNEMONIC_PUSH:
    case ZYDIS_MNEMONIC_TEST: return false;
    default: return true;
  }
}

// How far it adds to rsp, if that is all that it does to a register.
std::optional<int64_t> AdjustmentOf(const Instruction& in) {
  if (!IsRegister(in.operands[0], kRsp) || in.operands[0].bytes != 8) return {};
  const auto amount = static_cast<int64_t>(in.immediate);
  if (in.operands[1].kind == Operand::Kind::kImmediate && IsShort(amount)) {
    if (in.mnemonic == ZYDIS_MNEMONIC_ADD) return amount;
    if (in.mnemonic == ZYDIS_MNEMONIC_SUB) return -amount;
  }
  if (in.mnemonic == ZYDIS_MNEMONIC_LEA && in.plain_address && in.base == kRsp && in.scale == 0 &&
      IsShort(in.displacement)) {
    return in.displacement;
  }
  return {};
}

// How far it pushes or pops.
int64_t PushOrPopOf(const Instruction& in) {
  switch (in.mnemonic) {
    case ZYDIS_MNEMONIC_CALL:
    case ZYDIS_MNEMONIC_PUSH:
    case ZYDIS_MNEMONIC_PUSHFQ: return -8;
    case ZYDIS_MNEMONIC_POP:
    case ZYDIS_MNEMONIC_RET: return 8;
    default: return 0;
  }
}

}  // namespace

// Of its memory operand, if that is at a constant distance from a register or from the code.
std::optional<Emitter::Window> Emitter::ReachOf(const Placed& in) {
  const bool from_code =
      in.base == Instruction::kRipBase && in.address_bytes == 8 && in.segment == Segment::kDs;
  const auto displacement = static_cast<int64_t>(in.displacement);
  if (!Accesses(in) || !(in.plain_address || from_code) || in.scale != 0 ||
      std::abs(displacement) >= 1 << 30) {
    return {};
  }
  const bool stores = in.operands[0].kind == Kind::kMemory && WritesFirstOperand(in);
  const int64_t begin = displacement + (from_code ? in.end() : 0);
  return Window{in.base, stores ? Access::kWrite : Access::kRead, begin,
                begin + MemoryOperandOf(in)->bytes};
}

std::optional<Emitter::HostAddress> Emitter::LocateOperand(const Instruction& in, Access access,
                                                           unsigned alignment) {
  const Operand* operand = MemoryOperandOf(in);
  if (operand == nullptr) return {};
  if (alignment > 1) SettleForGuard();
  const HostAddress host = Locate(access, operand->bytes);
  if (alignment > 1) {
    const bool is_congruent = host.displacement % static_cast<int>(alignment) == 0;
    if (!is_congruent) lea(scratch.cvt32(), ptr[host.exp()]);
    test((is_congruent ? host.base : scratch).cvt8(), alignment - 1);
    StepIf(Condition::kNotEqual);
    detour_.shared |= near_ && host.base == pointer && !apart_;
  }
  return host;
}

// The memory operand of the instruction being emitted. It holds until the next Settle.
Emitter::HostAddress Emitter::Locate(Access access, unsigned bytes, bool may_use_stack) {
  if (std::optional<Window> reach = ReachOf(rest_.front())) {
    reach = {reach->base, access, reach->begin, reach->begin + bytes};
    if (reach->base != kRsp) return InWindow(*reach);
    if (may_use_stack || (stack_ && stack_->Shows(*reach)))
      return OnStack(reach->begin, reach->end);
  }
  SettleForGuard();
  const uint32_t retry = getSize();
  EffectiveAddress(pointer, 0, pointer, scratch);
  AddSegmentBase(pointer);
  Probe(access, bytes, retry);
  return {pointer};
}

void Emitter::Probe(Access access, unsigned bytes, uint32_t retry) {
  UsePointer();
  FindPointer(access, bytes, retry);
}

Emitter::HostAddress Emitter::InWindow(const Window& reach) {
  if (!near_ || !near_->Shows(reach)) {
    const auto kept =
        std::ranges::find_if(kept_, [&](const auto& it) { return it && it->window.Shows(reach); });
    if (kept == kept_.end()) return OpenWindow(reach);
    mov(pointer, InKeptWindow(kept - kept_.begin(), offsetof(WindowStart, host)));
    near_ = (*kept)->window;
  }
  return {pointer, static_cast<int32_t>(reach.begin - near_->begin)};
}

// Accesses come in runs from one base register, such as a structure's fields. A run needs only one
// look in the TLB. If something else needs rsi meanwhile, the window is kept in memory.
Emitter::HostAddress Emitter::OpenWindow(const Window& first) {
  Window window = first;
  const Placed* last_use = nullptr;
  std::optional<size_t> room;
  bool loses_pointer = false;
  for (size_t i = 1; i < rest_.size() && !apart_; ++i) {
    const Placed &before = rest_[i - 1], &in = rest_[i];
    if (IsRegister(before.operands[0], first.base) && WritesFirstOperand(before)) break;
    const std::optional<Window> next = ReachOf(in);
    if (!next || next->base != first.base) {
      const bool uses_stack = next ? next->base == kRsp : !Accesses(in) && PushOrPopOf(in) != 0;
      const bool adds_two_slots = in.scale != 0 && !HomeOf(in.base) && !HomeOf(in.index);
      loses_pointer |= uses_stack ? !stack_ : Accesses(in) || adds_two_slots;
      continue;
    }
    // A store past a branch may be one that the program has no right to make.
    if (next->access > window.access && i >= rest_.front().unfinished) break;
    const Window wider = {first.base, std::max(window.access, next->access),
                          std::min(window.begin, next->begin), std::max(window.end, next->end)};
    if (wider.end - wider.begin > kMaxNearBytes) break;
    if (loses_pointer) {
      const std::optional<size_t> found = FindRoomToKeep(wider.access);
      if (!found) break;
      room = found;
    }
    window = wider;
    last_use = &in;
  }

  SettleForGuard();
  const uint32_t retry = getSize();
  EffectiveAddress(pointer, window.begin - first.begin, pointer, scratch);
  if (room) mov(InKeptWindow(*room, offsetof(WindowStart, address)), pointer);
  Probe(window.access, window.end - window.begin, retry);
  if (room) {
    mov(InKeptWindow(*room, offsetof(WindowStart, host)), pointer);
    kept_[*room] = {window, last_use};
  }
  detour_.shared |= last_use != nullptr;
  if (last_use != nullptr) near_ = window;
  return {pointer, static_cast<int32_t>(first.begin - window.begin)};
}

std::optional<size_t> Emitter::FindRoomToKeep(Access access) const {
  for (size_t i = 0; i < kept_.size(); ++i) {
    if (kKeptAccesses[i] == access && !kept_[i]) return i;
  }
  return {};
}

Xbyak::Address Emitter::InKeptWindow(size_t number, int32_t field) const {
  return qword[InLocals(offsetof(Locals, kept_windows) + number * sizeof(WindowStart) + field)];
}

// Returns a bit for each kept window that this instruction or a later one uses.
uint8_t Emitter::DropDeadWindows() {
  uint8_t live = 0;
  for (size_t i = 0; i < kept_.size(); ++i) {
    if (kept_[i] && kept_[i]->last_use < rest_.data()) kept_[i].reset();
    live |= kept_[i].has_value() << i;
  }
  return live;
}

void Emitter::ForgetWindows() {
  stack_ = near_ = std::nullopt;
  kept_.fill(std::nullopt);
}

// Bytes at a distance from rsp. One check serves all that the trace goes on to reach around there.
Emitter::HostAddress Emitter::OnStack(int64_t begin, int64_t end) {
  Window window = {kRsp, Access::kWrite, begin, end};
  if (stack_ && stack_->Shows(window)) return {r14, static_cast<int32_t>(unmoved_bytes_ + begin)};

  bool shared = false;
  const auto take_in = [&](int64_t from, int64_t to) {
    from = std::min(window.begin, from), to = std::max(window.end, to);
    if (to - from > kMaxStackBytes) return false;
    window = {kRsp, Access::kWrite, from, to};
    return shared = true;
  };
  int64_t moved = 0;
  for (size_t i = 1; i < rest_.size() && !apart_; ++i) {
    const Placed &before = rest_[i - 1], &in = rest_[i];
    const std::optional<int64_t> adjustment = AdjustmentOf(before);
    if (before.mnemonic == ZYDIS_MNEMONIC_LEAVE ||
        (!adjustment && IsRegister(before.operands[0], kRsp) && WritesFirstOperand(before))) {
      break;
    }
    moved += adjustment.value_or(PushOrPopOf(before));
    const std::optional<Window> next = ReachOf(in);
    if (next && next->base == kRsp && !take_in(moved + next->begin, moved + next->end)) break;
    const int64_t move = PushOrPopOf(in), top = moved + std::min<int64_t>(move, 0);
    if (move != 0 && !take_in(top, top + 8)) break;
  }

  SettleForGuard();
  const uint32_t retry = getSize();
  lea(scratch, ptr[r14 + window.begin]);
  sub(scratch, qword[InLocals(offsetof(Locals, stack_page))]);
  cmp(scratch, kPageBytes - (window.end - window.begin));
  detour_.misses.push_back({JumpIf(Condition::kAbove), routines_.own[kMoveStack], retry});
  detour_.shared |= shared;
  UsePointer();
  stack_ = shared ? std::optional(window) : std::nullopt;
  return {r14, static_cast<int32_t>(begin)};
}

// Of the instruction being emitted, plus `addend`. It leaves the flags alone, and uses the
// temporaries in order, as it needs them.
void Emitter::EffectiveAddress(const Reg& to, int64_t addend, const Reg64& first,
                               const Reg64& second) {
  const Placed& in = rest_.front();
  const Reg result = in.address_bytes == 4 ? to.cvt32() : to;
  int64_t displacement = in.displacement + addend;
  if (in.base == Instruction::kNoBase && in.scale == 0)
    return mov(result, result.isBit(32) ? uint32_t(displacement) : displacement);

  Xbyak::RegExp sum;
  if (in.base == Instruction::kRipBase || (in.base == kRsp && in.scale == 0)) {
    const bool from_code = in.base == Instruction::kRipBase;
    mov(first, qword[from_code ? InFrame(offsetof(Frame, page_address))
                               : InLocals(offsetof(Locals, stack_shift))]);
    const int32_t more = from_code ? in.end() : unmoved_bytes_;
    if (displacement + more == int32_t(displacement + more)) {
      displacement += more;
    } else {
      lea(first, ptr[first + more]);
    }
    sum = from_code ? Xbyak::RegExp(first) : first + r14;
  } else if (in.base != Instruction::kNoBase) {
    sum = Get(in.base, first);
  }
  if (in.scale != 0) {
    const bool first_is_free = in.base == Instruction::kNoBase || HomeOf(in.base);
    sum = sum + Get(in.index, first_is_free ? first : second) * in.scale;
  }
  if (displacement != 0 || sum.getIndex().getBit() != 0 || result.isBit(32)) {
    lea(result, ptr[sum + displacement]);
  } else if (sum.getBase() != result) {
    mov(result, sum.getBase());
  }
}

void Emitter::AddSegmentBase(const Reg64& address) {
  const Segment segment = rest_.front().segment;
  if (segment == Segment::kFs) add(address, qword[InState(offsetof(CpuState, fs_base))]);
  if (segment == Segment::kGs) add(address, qword[InState(offsetof(CpuState, gs_base))]);
}

void Emitter::MoveRsp(int64_t bytes) {
  unmoved_bytes_ += bytes;
  if (!stack_) return;
  stack_->begin -= bytes;
  stack_->end -= bytes;
}

bool Emitter::EmitStackOperation(const Placed& in) {
  const Operand operand = in.operands[0];
  if (const std::optional<int64_t> adjustment = AdjustmentOf(in)) {
    if (in.mnemonic != ZYDIS_MNEMONIC_LEA) {  // The flags come from the guest's address.
      const Reg64 value = Get(kRsp, scratch);
      in.mnemonic == ZYDIS_MNEMONIC_ADD ? add(value, in.immediate) : sub(value, in.immediate);
      AfterUsing({0, kStatusFlags, kStatusFlags});
    }
    MoveRsp(*adjustment);
    return true;
  }
  if (in.operand_bytes != 8) return false;

  switch (in.mnemonic) {
    case ZYDIS_MNEMONIC_PUSH: {
      if (operand.kind == Kind::kSegment) return false;
      if (operand.kind == Kind::kMemory) Settle();
      const Address top = qword[OnStack(-8, 0).exp()];
      operand.kind == Kind::kImmediate ? mov(top, in.immediate)
                                       : mov(top, Read(in, 0, /*may_use_stack=*/false));
      MoveRsp(-8);
      return true;
    }
    case ZYDIS_MNEMONIC_POP: {
      if (operand.kind != Kind::kGeneral) return false;
      const Reg64 value = HomeOf(operand.number).value_or(scratch);
      mov(value, qword[OnStack(0, 8).exp()]);
      Set(operand.number, value);
      if (operand.number != kRsp) MoveRsp(8);
      return true;
    }
    case ZYDIS_MNEMONIC_LEAVE: {
      EndLoans();
      const Reg64 frame = *HomeOf(kRbp);
      SettleForGuard();
      const uint32_t retry = getSize();
      mov(pointer, frame);
      Probe(Access::kRead, 8, retry);
      lea(scratch, ptr[frame + 8]);
      mov(frame, qword[pointer]);
      NoteWritten(kRbp);
      Set(kRsp, scratch);
      return true;
    }
    default: return false;
  }
}

}  // namespace coppice::x86::translator
