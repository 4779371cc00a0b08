#include "machine/jit/emitter.h"

#include <bit>
#include <cstring>
#include <utility>

#include "base/invariant.h"

namespace coppice::jit {

Emitter::Emitter(std::span<std::byte> buffer, CodeStore& store, CodePage& page, bool apart)
    : Assembler(buffer, store.convention(page.key.isa)),
      routines_(store.routines(page.key.isa, page.key.privilege)),
      privilege_(page.key.privilege),
      mode_(page.key.mode),
      apart_(apart),
      store_(store),
      page_(page) {}

std::optional<CodeOffset> Emitter::Publish() {
  const std::optional<CodeOffset> hot = store_.Allocate(page_.age, CodeStore::kHot, hot_bytes_);
  const std::optional<CodeOffset> cold =
      store_.Allocate(page_.age, CodeStore::kCold, getSize() - hot_bytes_);
  if (!hot || !cold) return {};
  const auto place = [&](uint32_t at) {
    return at < hot_bytes_ ? *hot + at : *cold + at - hot_bytes_;
  };
  const auto end_of = [&](Hole hole) { return place(hole - 4) + 4; };
  const auto point = [&](Hole hole, CodeOffset to) { rewrite(hole - 4, to - end_of(hole), 4); };

  for (const Fix& fix : within_) point(fix.hole, place(fix.target));
  for (const Fix& fix : to_traces_) point(fix.hole, place(code_at_.at(fix.target)));
  for (const Fix& fix : to_store_) point(fix.hole, fix.target);
  for (const LooseLink& link : links_) {
    const Link argument = {end_of(link.hole), link.kind, store_.NumberOf(page_)};
    rewrite(link.argument, std::bit_cast<uint64_t>(argument), sizeof argument);
  }
  std::memcpy(store_.writable(*hot), getCode(), hot_bytes_);
  std::memcpy(store_.writable(*cold), getCode() + hot_bytes_, getSize() - hot_bytes_);

  if (!apart_) page_.NoteCheckedEntry(start_);
  for (const auto& [offset, at] : code_at_) {
    page_.EntryAt(offset).store(place(at), std::memory_order_release);
  }
  return hot;
}

// Takes a guest address in `scratch`.
void Emitter::EmitCheckedEntry() {
  const auto with_32_bits = [&](uint32_t value) { rewrite(getSize() - 4, value, 4); };
  lea(pointer, ptr[scratch + INT32_MAX]);
  with_32_bits(-start_);
  FindSlot(Access::kTranslated, pointer, scratch);
  cmp(pointer, qword[InTlb(Access::kTranslated, scratch, offsetof(Tlb::Entry, address))]);
  turned_away_.push_back(JumpIf(Condition::kNotEqual));
  cmp(dword[InTlb(Access::kTranslated, scratch, offsetof(Tlb::Entry, host))], INT32_MAX);
  with_32_bits(reinterpret_cast<uintptr_t>(&page_));  // All CodePages lie within 4 GiB.
  turned_away_.push_back(JumpIf(Condition::kNotEqual));
  mov(qword[InFrame(offsetof(Frame, page_address))], pointer);
  INVARIANT(getSize() == convention_.entry_check_bytes);
}

void Emitter::CheckBudget(uint16_t offset, uint32_t count, bool pays) {
  pays ? sub(budget, count) : cmp(budget, count);
  to_exits_.push_back({JumpIf(Condition::kBelow), (pays ? count : 0) << 16 | offset});
}

void Emitter::FindPointer(Access access, uint32_t bytes, uint32_t retry) {
  ProbeTlb(access, pointer, scratch);
  cmp(pointer, kPageBytes - bytes);
  detour_.misses.push_back(
      {JumpIf(Condition::kAbove), routines_.refill[static_cast<int>(access)], retry});
  add(pointer, qword[InTlb(access, scratch, offsetof(Tlb::Entry, host))]);
}

void Emitter::EndDetour(Step step, uint32_t argument) {
  if (HasDetour()) {
    detour_.step = step;
    detour_.argument = argument;
    detour_.resume = getSize();
    detours_.push_back(std::move(detour_));
  }
  detour_ = {};
}

void Emitter::GoTo(int64_t offset, std::optional<uint64_t> next) {
  if (next == static_cast<uint64_t>(offset)) return;
  if (IsOnPage(offset)) return LinkNear(Jump(!IsKnown(offset)), offset);
  PageRelative(scratch, offset);
  links_.push_back({Jump(/*movable=*/true), Link::kFar});
}

void Emitter::GoToScratch() {
  CallTo(routines_.find);
  jmp(scratch);
}

void Emitter::Branch(Condition condition, int64_t target, int64_t otherwise,
                     std::optional<uint64_t> next) {
  if (next == static_cast<uint64_t>(target)) {
    condition = static_cast<Condition>(static_cast<uint8_t>(condition) ^ 1);
    std::swap(target, otherwise);
  }
  if (IsOnPage(target)) {
    LinkNear(JumpIf(condition, !IsKnown(target)), target);
  } else {
    to_far_.push_back({JumpIf(condition), target});
  }
  GoTo(otherwise, next);
}

void Emitter::CallGuest(std::optional<int64_t> target, int64_t end, std::optional<uint64_t> next) {
  if (target && IsOnPage(*target)) {
    LinkNear(Call(!IsKnown(*target)), *target);
  } else {
    if (target) add(scratch, *target - end);
    links_.push_back({Call(/*movable=*/true), Link::kFar});
  }
  GoTo(end, next);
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

void Emitter::EmitColdCode() {
  while (getSize() % CodeStore::kAlignment != 0) int3();
  hot_bytes_ = getSize();
  EmitDetours();
  EmitLinks();
}

void Emitter::EmitDetours() {
  for (const Detour& detour : detours_) {
    std::vector<Hole> guards = detour.guards;
    for (const Miss& miss : detour.misses) {
      Fill(miss.guard, getSize());
      BeginMiss(&detour - detours_.data());
      CallTo(miss.routine);
      Fill(JumpIf(Condition::kNotEqual), miss.retry);
      if (&miss != &detour.misses.back()) guards.push_back(Jump());
    }
    for (const Hole guard : guards) Fill(guard, getSize());
    BeginDetour(&detour - detours_.data());
    if (detour.shared) {
      CallWith(routines_.back_out, detour.step);
      links_.push_back({Jump(/*movable=*/true), Link::kApart});
    } else {
      EmitStep(detour.step, detour.argument);
      Fill(Jump(), detour.resume);
    }
  }
  for (const Fix& exit : to_exits_) {
    Fill(exit.hole, getSize());
    mov(scratch.cvt32(), exit.target);
    JumpTo(routines_.out_of_budget);
  }
}

void Emitter::EmitLinks() {
  if (!turned_away_.empty()) {
    for (const Hole hole : turned_away_) Fill(hole, getSize());
    lea(scratch, ptr[pointer + start_]);
    JumpTo(routines_.go_to);
  }
  for (const FarBranch& branch : to_far_) {
    Fill(branch.hole, getSize());
    GoTo(branch.offset);
  }
  for (LooseLink& link : links_) {
    Fill(link.hole, getSize());
    if (link.kind == Link::kNear) PageRelative(scratch, link.offset);
    mov(pointer, INT64_MAX);
    link.argument = getSize() - sizeof(Link);
    JumpTo(routines_.link);
  }
}

// A movable one is for CodeStore::Redirect.
Emitter::Hole Emitter::EmitHole(std::initializer_list<uint8_t> opcode, bool movable) {
  const size_t room = CodeStore::kAlignment - (getSize() + opcode.size()) % CodeStore::kAlignment;
  if (movable && room < 4) nop(room);
  for (const uint8_t byte : opcode) db(byte);
  dd(0);
  return getSize();
}

Emitter::Hole Emitter::JumpIf(Condition condition, bool movable) {
  return EmitHole({0x0f, static_cast<uint8_t>(0x80 | static_cast<uint8_t>(condition))}, movable);
}

void Emitter::CallWith(CodeOffset routine, Step step) {
  mov(scratch.cvt32(), std::bit_cast<uint32_t>(step));
  CallTo(routine);
}

}  // namespace coppice::jit
