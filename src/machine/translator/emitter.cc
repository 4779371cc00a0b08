#include "machine/translator/emitter.h"

#include <bit>
#include <cstring>
#include <utility>

namespace coppice::translator {
namespace {

using isa::Op;

constexpr uint32_t kOutside = UINT32_MAX;
constexpr size_t kMaxBytesPerInstruction = 256;  // With its share of cold code.

Step StepOver(std::span<const Instruction> rest, size_t count) {
  return {.half_word = rest.front().offset / 2u,
          .half_words = static_cast<uint32_t>(rest[count - 1].end() - rest.front().offset) / 2,
          .count = static_cast<uint32_t>(count),
          .unfinished = static_cast<uint32_t>(rest.size())};
}

}  // namespace

void Translate(CodeStore& store, CodePage& page, std::span<const std::byte, kPageBytes> code,
               uint64_t start) {
  if (page.being_translated.exchange(true, std::memory_order_acquire)) return;
  if (const std::vector<Block> blocks = FindRegion(code, page, start, store.eager());
      !blocks.empty()) {
    size_t buffer_bytes = 0;
    for (const Block& block : blocks) buffer_bytes += block.size() * kMaxBytesPerInstruction;
    const auto buffer = std::make_unique_for_overwrite<std::byte[]>(buffer_bytes);
    Emitter emitter({buffer.get(), buffer_bytes}, store, page);
    emitter.EmitRegion(blocks);
    emitter.Publish();
  }
  page.being_translated.store(false, std::memory_order_release);
}

Emitter::Emitter(std::span<std::byte> buffer, CodeStore& store, CodePage& page)
    : Assembler(buffer, store.layout(), page.privilege),
      store_(store),
      page_(page),
      routines_(store.routines(page.privilege)),
      code_at_(kPageBytes / 2, kOutside) {}

void Emitter::EmitRegion(const std::vector<Block>& blocks) {
  for (const Block& block : blocks) code_at_[block.front().offset / 2] = 0;
  for (size_t i = 0; i < blocks.size(); ++i) {
    EmitBlock(blocks[i], i + 1 < blocks.size() ? std::optional<uint64_t>(blocks[i + 1][0].offset)
                                               : std::nullopt);
  }
  EmitColdCode();
  for (const Link& link : to_blocks_) Fill(link.hole, code_at_[link.target / 2]);
}

void Emitter::Publish() {
  const std::optional<CodeOffset> start = store_.Allocate(getSize());
  if (!start) return;
  for (const Link& link : to_store_) Fill(link.hole, link.target - *start);
  std::memcpy(store_.writable(*start), getCode(), getSize());
  for (size_t half_word = 0; half_word < code_at_.size(); ++half_word) {
    if (code_at_[half_word] == kOutside) continue;
    page_.entries[half_word].store(*start + code_at_[half_word], std::memory_order_release);
  }
}

void Emitter::EmitBlock(const Block& block, std::optional<uint64_t> next_start) {
  code_at_[block.front().offset / 2] = getSize();
  sub(budget, block.size());
  to_exits_.push_back(
      {JumpIf(Condition::kBelow), static_cast<int64_t>(block.size() << 16 | block.front().offset)});

  const Instruction& last = block.back();
  const bool jumps = last.op == Op::kJal || last.op == Op::kJalr;
  for (std::span rest(block); rest.size() > (jumps || IsBranch(last.op) ? 1 : 0);) {
    rest = rest.subspan(EmitStraightLine(rest));
  }
  if (IsBranch(last.op)) EmitBranch(last);
  if (last.op == Op::kJal) EmitJump(last);
  if (last.op == Op::kJalr) EmitIndirectJump(last);
  // A return goes to whatever its lookup finds, never simply to the code after the call.
  if (!jumps && next_start != last.end()) GoTo(last.end());
}

// Emits one or more instructions from the front of `rest`, and returns how many.
size_t Emitter::EmitStraightLine(std::span<const Instruction> rest) {
  const Instruction& first = rest.front();
  size_t count = EmitAccesses(rest);
  if (count == 0) {
    count = 1;
    const bool emitted = first.op == Op::kAtomic   ? EmitAtomic(first.word)
                         : first.op == Op::kSystem ? EmitSystem(first.word, rest.size())
                                                   : EmitInteger(first) || EmitFloat(first);
    if (!emitted) EmitStep(StepOver(rest, 1));
  }
  if (miss_ || !guards_.empty()) {
    detours_.push_back({std::exchange(miss_, {}), std::exchange(guards_, {}), StepOver(rest, count),
                        static_cast<uint32_t>(getSize())});
  }
  return count;
}

void Emitter::EmitBranch(const Instruction& instruction) {
  using enum Condition;
  constexpr Condition kByOp[] = {kEqual, kNotEqual, kLess, kGreaterOrEqual, kBelow, kAboveOrEqual};
  Compare(instruction.word.rs1(), instruction.word.rs2());
  const Hole hole = JumpIf(kByOp[static_cast<int>(instruction.op) - static_cast<int>(Op::kBeq)]);
  LinkTo(hole, instruction.offset + instruction.word.b());
}

void Emitter::EmitJump(const Instruction& instruction) {
  const unsigned rd = instruction.word.rd();
  const int64_t target = instruction.offset + instruction.word.j();
  if (rd != 0) {
    PageRelative(RegisterOr(rd, rax), instruction.end());
    Set(rd, RegisterOr(rd, rax));
  }
  if (!IsLink(rd)) return GoTo(target);
  if (IsLinkable(target)) {
    pop(rdx);
    return LinkTo(Call(), target);
  }
  PageRelative(rax, target);
  to_store_.push_back({Call(), routines_.find});
  pop(rdx);
  call(rax);
}

void Emitter::EmitIndirectJump(const Instruction& instruction) {
  const isa::Word word = instruction.word;
  CopyPlus(rax, word.rs1(), word.i());
  and_(rax, -2);
  if (word.rd() != 0) {
    PageRelative(rdx, instruction.end());
    Set(word.rd(), rdx);
  }
  if (word.rd() == 0 && IsLink(word.rs1())) {
    return to_store_.push_back({Jump(), routines_.return_to});
  }
  to_store_.push_back({Call(), routines_.find});
  if (!IsLink(word.rd())) return jmp(rax);
  pop(rdx);
  call(rax);
}

void Emitter::GoTo(int64_t offset) {
  if (IsLinkable(offset)) return LinkTo(Jump(), offset);
  PageRelative(rax, offset);
  to_store_.push_back({Call(), routines_.find});
  jmp(rax);
}

void Emitter::EmitColdCode() {
  for (const Link& link : to_far_) {
    Fill(link.hole, getSize());
    GoTo(link.target);
  }
  for (const Detour& detour : detours_) {
    if (const std::optional<Miss>& miss = detour.miss) {
      Fill(miss->guard, getSize());
      to_store_.push_back({Call(), routines_.refill[static_cast<int>(miss->access)]});
      Fill(JumpIf(Condition::kNotEqual), miss->retry);
    }
    for (const Hole guard : detour.guards) Fill(guard, getSize());
    EmitStep(detour.step);
    Fill(Jump(), detour.resume);
  }
  for (const Link& link : to_exits_) {
    Fill(link.hole, getSize());
    mov(eax, link.target);
    to_store_.push_back({Jump(), routines_.out_of_budget});
  }
}

// A jump within the page is direct. One to another page cannot be, since the same translation runs
// in address spaces where that page differs.
bool Emitter::IsLinkable(int64_t offset) const {
  return static_cast<uint64_t>(offset) < kPageBytes &&
         (code_at_[offset / 2] != kOutside || page_.IsTranslated(offset));
}

void Emitter::LinkTo(Hole hole, int64_t offset) {
  if (!IsLinkable(offset)) return to_far_.push_back({hole, offset});
  if (code_at_[offset / 2] != kOutside) return to_blocks_.push_back({hole, offset});
  to_store_.push_back({hole, page_.ValueAt(offset)});
}

Emitter::Hole Emitter::EmitHole(std::initializer_list<uint8_t> opcode) {
  for (const uint8_t byte : opcode) db(byte);
  dd(0);
  return getSize();
}

Emitter::Hole Emitter::JumpIf(Condition condition) {
  return EmitHole({0x0f, static_cast<uint8_t>(0x80 | static_cast<uint8_t>(condition))});
}

void Emitter::EmitStep(Step step) {
  mov(eax, std::bit_cast<uint32_t>(step));
  to_store_.push_back({Call(), routines_.step});
}

}  // namespace coppice::translator
