#include "machine/riscv/translator/emitter.h"

#include <bit>
#include <cstring>
#include <utility>

#include "base/invariant.h"
#include "pages/blob.h"

namespace coppice::riscv::translator {
namespace {

using isa::Op;

constexpr size_t kMaxBytesPerInstruction = 256;  // With its share of cold code.

std::optional<CodeOffset> Write(CodeStore& store, CodePage& page, const std::vector<Trace>& traces,
                                bool apart) {
  size_t buffer_bytes = kMaxBytesPerInstruction;
  for (const Trace& trace : traces) buffer_bytes += trace.size() * kMaxBytesPerInstruction;
  const auto buffer = std::make_unique_for_overwrite<std::byte[]>(buffer_bytes);
  Emitter emitter({buffer.get(), buffer_bytes}, store, page, apart);
  emitter.EmitRegion(traces);
  return emitter.Publish();
}

// Every machine that has a page with this hash will run the translation, so it must be made from
// those bytes, whatever the calling machine's TLB believes.
std::vector<Trace> FindCheckedRegion(std::span<const std::byte, kPageBytes> code, CodePage& page,
                                     uint64_t start, Extent extent) {
  const std::string blob = NodeBlob(0, code);
  const std::span<const std::byte, kPageBytes> copy(BodyOfBlob(blob).data(), kPageBytes);
  INVARIANT(page.hash == kHoleHash ? IsAllZero(copy) : page.hash == HashOfBlob(blob));
  return FindRegion(copy, page, start, extent);
}

// A far call is an auipc, whose result only the jump after it sees.
bool IsFarCall(const Instruction& first, const Instruction& second) {
  return first.op == Op::kAuipc && first.unfinished == 2 && second.op == Op::kJalr &&
         first.word.rd() != 0 && second.word.rs1() == first.word.rd() &&
         second.word.rd() == first.word.rd() && std::abs(first.word.u()) < 1 << 30;
}

}  // namespace

void Translate(CodeStore& store, CodePage& page, std::span<const std::byte, kPageBytes> code,
               uint64_t start) {
  if (page.being_translated.exchange(true, std::memory_order_acquire)) return;
  if (!page.IsTranslated(start)) {
    const Extent extent = store.eager() ? Extent::kEverything : Extent::kWhatHasRun;
    const std::vector<Trace> traces = FindCheckedRegion(code, page, start, extent);
    Write(store, page, traces, /*apart=*/false);
    for (const Trace& trace : traces) {
      for (const Instruction& instruction : trace) {
        if (page.ValueAt(instruction.offset) >= CodePage::kInsideTrace) continue;
        page.EntryAt(instruction.offset).store(CodePage::kInsideTrace, std::memory_order_relaxed);
      }
    }
  }
  page.being_translated.store(false, std::memory_order_release);
}

std::optional<CodeOffset> TranslateApart(CodeStore& store, CodePage& page,
                                         std::span<const std::byte, kPageBytes> code,
                                         uint64_t start) {
  return Write(store, page, FindCheckedRegion(code, page, start, Extent::kOneTrace),
               /*apart=*/true);
}

Emitter::Emitter(std::span<std::byte> buffer, CodeStore& store, CodePage& page, bool apart)
    : Assembler(buffer, store.layout(), page.privilege),
      store_(store),
      page_(page),
      routines_(store.routines(page.privilege)),
      apart_(apart) {}

void Emitter::EmitRegion(const std::vector<Trace>& traces) {
  start_ = traces.front().front().offset;
  if (!apart_) {
    for (const Trace& trace : traces) code_at_[trace.front().offset] = 0;
    EmitDoor(start_);
  }
  for (size_t i = 0; i < traces.size(); ++i) {
    if (!apart_) code_at_[traces[i].front().offset] = Landing();
    EmitTrace(traces[i], i + 1 < traces.size() ? std::optional<uint64_t>(traces[i + 1][0].offset)
                                               : std::nullopt);
  }
  while (getSize() % CodeStore::kAlignment != 0) int3();
  hot_bytes_ = getSize();
  EmitDetours();
  EmitLinks();
}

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

  if (!apart_) page_.NoteDoor(start_);
  for (const auto& [offset, at] : code_at_) {
    page_.EntryAt(offset).store(place(at), std::memory_order_release);
  }
  return hot;
}

// It starts only if there is time for all of it, and each block pays for itself.
void Emitter::EmitTrace(const Trace& trace, std::optional<uint64_t> next_start) {
  stack_ = near_ = std::nullopt;
  float_is_dirty_ = false;
  const bool one_block = trace.front().unfinished == trace.size();
  one_block ? sub(budget, trace.size()) : cmp(budget, trace.size());
  const uint32_t refund = one_block ? trace.size() : 0;
  to_exits_.push_back({JumpIf(Condition::kBelow), refund << 16 | trace.front().offset});

  for (size_t i = 0; i < trace.size(); ++i) {
    const Instruction& instruction = trace[i];
    if (i == 0 ? !one_block : trace[i - 1].unfinished == 1) sub(budget, instruction.unfinished);
    const bool is_last = i + 1 == trace.size();
    const std::optional<uint64_t> next = is_last ? next_start : trace[i + 1].offset;
    if (IsBranch(instruction.op)) {
      EmitBranch(instruction, next);
    } else if (instruction.op == Op::kJal) {
      EmitJump(instruction, instruction.offset + instruction.word.j(), next);
    } else if (instruction.op == Op::kJalr) {
      EmitJump(instruction, std::nullopt, next);
    } else if (!is_last && IsFarCall(instruction, trace[i + 1])) {
      const Instruction& jump = trace[++i];
      EmitJump(jump, (instruction.offset + instruction.word.u() + jump.word.i()) & ~1, next_start);
    } else {
      EmitStraightLine(std::span(trace).subspan(i));
      if (is_last) GoTo(instruction.end(), next);
    }
  }
}

void Emitter::EmitStraightLine(Rest rest) {
  const Instruction& first = rest.front();
  if (first.op == Op::kSystem || first.op == Op::kUndecided) float_is_dirty_ = false;
  const bool emitted = first.op == Op::kAtomic ? EmitAtomic(first.word)
                       : first.op == Op::kSystem
                           ? EmitSystem(first.word, first.unfinished)
                           : EmitLoadOrStore(rest) || EmitInteger(first) || EmitFloat(first);
  if (!emitted) EmitStep(first);
  FollowWindows(first);
  if (detour_.miss || !detour_.guards.empty()) {
    detour_.instruction = first;
    detour_.resume = Landing();
    detours_.push_back(std::move(detour_));
  }
  detour_ = {};
}

void Emitter::EmitDetours() {
  for (const Detour& detour : detours_) {
    if (const std::optional<Miss>& miss = detour.miss) {
      Fill(miss->guard, getSize());
      to_store_.push_back({Call(), routines_.refill[static_cast<int>(miss->access)]});
      Fill(JumpIf(Condition::kNotEqual), miss->retry);
    }
    for (const Hole guard : detour.guards) Fill(guard, getSize());
    if (detour.shared) {
      CallWith(routines_.back_out, detour.instruction);
      links_.push_back({Jump(/*movable=*/true), Link::kApart});
    } else {
      EmitStep(detour.instruction);
      Fill(Jump(), detour.resume);
    }
  }
  for (const Fix& exit : to_exits_) {
    Fill(exit.hole, getSize());
    mov(eax, exit.target);
    to_store_.push_back({Jump(), routines_.out_of_budget});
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

void Emitter::EmitStep(const Instruction& instruction) {
  const Op op = instruction.op;
  const bool with_word = instruction.bytes == 4 &&
                         (op == Op::kSystem || op == Op::kFloat || op == Op::kFloatMultiplyAdd);
  if (with_word) mov(edx, instruction.word.bits);
  CallWith(with_word ? routines_.word_step : routines_.step, instruction);
}

void Emitter::CallWith(CodeOffset routine, const Instruction& instruction) {
  const Step step = {instruction.offset, static_cast<uint8_t>(instruction.bytes),
                     static_cast<uint8_t>(instruction.unfinished)};
  mov(eax, std::bit_cast<uint32_t>(step));
  to_store_.push_back({Call(), routine});
}

}  // namespace coppice::riscv::translator
