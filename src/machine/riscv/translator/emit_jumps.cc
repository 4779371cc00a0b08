// The ways from one trace to another.
//
// A jump within a page is direct. So is one to another page, but the same translation runs in
// address spaces where that page differs, so it goes by the target's door.

#include "base/invariant.h"
#include "machine/riscv/translator/emitter.h"

namespace coppice::riscv::translator {

using isa::Op;

namespace {

bool IsOnPage(int64_t offset) { return static_cast<uint64_t>(offset) < kPageBytes; }

}  // namespace

// Takes a guest address in rax.
void Emitter::EmitDoor(uint16_t offset) {
  const auto with_32_bits = [&](uint32_t value) { rewrite(getSize() - 4, value, 4); };
  lea(rdx, ptr[rax + INT32_MAX]);
  with_32_bits(-offset);
  FindSlot(Access::kTranslated, rdx, rax);
  cmp(rdx, qword[InTlb(Access::kTranslated, rax, offsetof(Tlb::Entry, address))]);
  turned_away_.push_back(JumpIf(Condition::kNotEqual));
  cmp(dword[InTlb(Access::kTranslated, rax, offsetof(Tlb::Entry, host))], INT32_MAX);
  with_32_bits(reinterpret_cast<uintptr_t>(&page_));  // All CodePages lie within 4 GiB.
  turned_away_.push_back(JumpIf(Condition::kNotEqual));
  mov(qword[InFrame(offsetof(Frame, page_address))], rdx);
  INVARIANT(getSize() == CodePage::kDoorBytes);
}

void Emitter::EmitBranch(const Instruction& instruction, std::optional<uint64_t> next) {
  using enum Condition;
  constexpr Condition kByOp[] = {kEqual, kNotEqual, kLess, kGreaterOrEqual, kBelow, kAboveOrEqual};
  Condition condition = kByOp[static_cast<int>(instruction.op) - static_cast<int>(Op::kBeq)];
  int64_t target = instruction.offset + instruction.word.b(), otherwise = instruction.end();
  if (next == static_cast<uint64_t>(target)) {
    condition = static_cast<Condition>(static_cast<uint8_t>(condition) ^ 1);
    std::swap(target, otherwise);
  }
  Compare(instruction.word.rs1(), instruction.word.rs2());
  if (IsOnPage(target)) {
    LinkNear(JumpIf(condition, !IsKnown(target)), target);
  } else {
    to_far_.push_back({JumpIf(condition), static_cast<uint32_t>(target)});
  }
  GoTo(otherwise, next);
}

// `target` is an offset from the page, unless it is in a register.
void Emitter::EmitJump(const Instruction& instruction, std::optional<int64_t> target,
                       std::optional<uint64_t> next) {
  const isa::Word word = instruction.word;
  const bool returns = !target && word.rd() == 0 && IsLink(word.rs1());
  const bool calls = IsLink(word.rd()) && IsOnPage(instruction.end());
  if (returns && word.rs1() == 1 && word.i() == 0) {
    return to_store_.push_back({Jump(), routines_.return_to_ra});
  }
  if (!target) CopyPlus(rax, word.rs1(), word.i());
  if (returns) return to_store_.push_back({Jump(), routines_.return_to});

  if (word.rd() != 0) {
    const Reg64 link = target ? rax : rdx;
    PageRelative(link, instruction.end());
    Set(word.rd(), link);
    if (calls) push(link);
  }
  if (!target) and_(rax, -2);

  if (!calls) {
    if (target) return GoTo(*target, next);
    to_store_.push_back({Call(), routines_.find});
    return jmp(rax);
  }
  if (target && IsOnPage(*target)) {
    LinkNear(Call(!IsKnown(*target)), *target);
  } else {
    if (target) add(rax, *target - instruction.end());
    links_.push_back({Call(/*movable=*/true), Link::kFar});
  }
  GoTo(instruction.end(), next);
}

void Emitter::GoTo(int64_t offset, std::optional<uint64_t> next) {
  if (next == static_cast<uint64_t>(offset)) return;
  if (IsOnPage(offset)) return LinkNear(Jump(!IsKnown(offset)), offset);
  PageRelative(rax, offset);
  links_.push_back({Jump(/*movable=*/true), Link::kFar});
}

bool Emitter::IsKnown(int64_t offset) const {
  return code_at_.contains(offset) || page_.IsTranslated(offset);
}

// Another thread can make an offset known at any moment, but never unknown.
void Emitter::LinkNear(Hole hole, int64_t offset) {
  if (code_at_.contains(offset)) return to_traces_.push_back({hole, static_cast<uint32_t>(offset)});
  if (page_.IsTranslated(offset)) return to_store_.push_back({hole, page_.ValueAt(offset)});
  links_.push_back({hole, Link::kNear, offset});
}

void Emitter::EmitLinks() {
  if (!turned_away_.empty()) {
    for (const Hole hole : turned_away_) Fill(hole, getSize());
    lea(rax, ptr[rdx + start_]);
    to_store_.push_back({Jump(), routines_.go_to});
  }
  for (const Fix& fix : to_far_) {
    Fill(fix.hole, getSize());
    GoTo(static_cast<int32_t>(fix.target));
  }
  for (LooseLink& link : links_) {
    Fill(link.hole, getSize());
    if (link.kind == Link::kNear) PageRelative(rax, link.offset);
    mov(rdx, INT64_MAX);
    link.argument = getSize() - sizeof(Link);
    to_store_.push_back({Jump(), routines_.link});
  }
}

}  // namespace coppice::riscv::translator
