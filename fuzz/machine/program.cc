// A program's shape, and the statements that steer it.

#include "fuzz/machine/program.h"

#include "machine/riscv/cpu/csr.h"

namespace coppice::riscv {

using namespace arena;

MachineState Program::Write(Pool& pool, Tape& tape, std::span<const Statement> statements) {
  constexpr uint64_t kRoomForAStatement = 400;
  Program program(pool, tape);
  while (!tape.empty() && program.routine_ < kRoutines) {
    const Statement statement = statements[tape.Byte() % statements.size()];
    program.dice_ = Dice(tape.Number(2));
    (program.*statement)();
    std::vector<Block>& blocks = program.blocks_;
    while (!blocks.empty() && --blocks.back().statements_left < 0) program.EndBlock();
    if (program.code_.bytes().size() > kRoutineBytes - kRoomForAStatement) program.NextRoutine();
  }
  return program.Finish();
}

Program::Program(Pool& pool, Tape& tape)
    : tape_(tape),
      dice_(tape.Number(2)),
      slack_(2 * dice_.Below(64)),
      state_(Make(pool, StartOf(0), dice_)),
      code_(StartOf(routine_)) {
  for (uint64_t& view : views_) view = kViews[dice_.Below(kViews.size())];
  pages_ = {kData, kData + dice_.Below(kDataPages), dice_.Below(kPages - 1) + 1};
  for (const uint32_t pointer : {kPointer, kOtherPointer}) {
    state_.riscv().hart.x[pointer] = Address();
  }
  BeginRoutine();
}

uint64_t Program::StartOf(uint64_t routine) const {
  return kCode * kPageBytes + (routine + 1) * kRoutineBytes - slack_;
}

void Program::BeginRoutine() {
  code_ = Listing(StartOf(routine_));
  code_.OpImmediate("addi", kSp, kSp, -kFrameBytes);
  code_.Store("sd", kRa, kSp);
  Mark();
}

void Program::EndRoutine() {
  while (!blocks_.empty()) EndBlock();
  Leave();
  state_.memory.Write(code_.start(), std::as_bytes(std::span(code_.bytes())));
}

void Program::Leave() {
  code_.OpImmediate("ld", kRa, kSp, 0);
  code_.OpImmediate("addi", kSp, kSp, kFrameBytes);
  code_.Emit(dice_.OneIn(2) ? "jalr" : "c.jr", {.rs1 = kRa});
}

void Program::Mark() {
  marks_.push_back(code_.here());
  code_.OpImmediate("addi", kChecksum, kChecksum, 1);
}

MachineState Program::Finish() {
  if (routine_ < kRoutines) NextRoutine();
  code_ = Listing(StartOf(0));
  for (uint64_t routine = 1; routine < routine_; ++routine) {
    code_.Jump("jal", {.rd = kRa}, StartOf(routine));
  }
  code_.Jump("jal", {}, StartOf(0));
  state_.memory.Write(code_.start(), std::as_bytes(std::span(code_.bytes())));

  // The other code does the same, but leaves another checksum.
  for (uint64_t page = 0; page < kCodePages; ++page) {
    state_.memory.ShareFrom(state_.memory, PageIndex{kCode + page}, PageIndex{kOtherCode + page});
  }
  for (const uint64_t mark : marks_) {
    Put(state_, mark + (kOtherCode - kCode) * kPageBytes + 3, uint8_t{1});
  }
  for (uint64_t page = 0; page < kPages; ++page) {
    state_.disk.ShareFrom(state_.memory, PageIndex{page}, PageIndex{page});
  }
  return std::move(state_);
}

void Program::NextRoutine() {
  EndRoutine();
  if (++routine_ < kRoutines) BeginRoutine();
}

void Program::Loop() {
  const auto is_loop = [](const Block& block) { return !block.skip; };
  if (std::ranges::any_of(blocks_, is_loop)) return;
  code_.Set(kCounter, dice_.Between(2, 12));
  blocks_.push_back({.statements_left = dice_.Between(1, 6), .top = code_.here()});
}

void Program::Skip() {
  if (blocks_.size() > 4) return;
  const std::string_view name = dice_.Pick({"beq", "bne", "blt", "bge", "bltu", "bgeu", "c.beqz"});
  const uint32_t tested = dice_.OneIn(2) ? Source() : kChecksum;
  blocks_.push_back({dice_.Between(1, 3), code_.JumpAhead(name, {.rs1 = tested, .rs2 = Source()})});
}

void Program::Seldom() {
  if (blocks_.size() > 4) return;
  code_.ReadCsr(kT0, isa::kTime);
  code_.OpImmediate("andi", kT0, kT0, dice_.Pick({0x3, 0x15, 0x3c, 0x700}));
  blocks_.push_back({1, code_.JumpAhead("bne", {.rs1 = kT0})});
}

void Program::EndBlock() {
  const Block block = blocks_.back();
  blocks_.pop_back();
  if (block.skip) return code_.Land(*block.skip);
  code_.OpImmediate("addi", kCounter, kCounter, -1);
  code_.Jump("blt", {.rs2 = kCounter}, block.top);
}

void Program::Call() {
  // Now and then it recurses, or lands where nothing has been written.
  if (dice_.OneIn(16)) return CallRoutine(dice_.Below(kRoutines));
  if (routine_ > 1) CallRoutine(1 + dice_.Below(routine_ - 1));
}

void Program::CallRoutine(uint64_t routine) {
  uint32_t link = kRa;
  if (dice_.OneIn(6)) {
    link = 0;
    code_.OpImmediate("ld", kRa, kSp, 0);
    code_.OpImmediate("addi", kSp, kSp, kFrameBytes);
  }
  const auto distance = static_cast<int64_t>(StartOf(routine) - code_.here());
  switch (dice_.Below(3)) {
    case 0: return code_.Jump("jal", {.rd = link}, StartOf(routine));
    case 1: {
      const uint32_t base = link != 0 ? link : kT0;
      code_.OpImmediate("auipc", base, 0, (distance + 0x800) >> 12);
      return code_.OpImmediate("jalr", link, base, distance);
    }
    default:
      code_.Set(kT0, View() + StartOf(routine));
      if (dice_.OneIn(2)) {
        // The same call leads now to one view, and now to another.
        code_.OpImmediate("bexti", kT1, kChecksum, dice_.Between(0, 2));
        code_.OpImmediate("slli", kT1, kT1, dice_.Pick({21, 25}));
        code_.Op("xor", kT0, kT0, kT1);
      }
      code_.OpImmediate("jalr", link, kT0, dice_.Below(2));
  }
}

void Program::Return() {
  if (!blocks_.empty()) return Leave();
  // It returns to the same place, but in another view than the one that called.
  code_.OpImmediate("ld", kT0, kSp, 0);
  code_.OpImmediate("binvi", kT0, kT0, dice_.Pick({21, 25}));
  code_.Store("sd", kT0, kSp);
}

// Goes on with the next statement, in some view and at the privilege that fits it.
void Program::ChangeView() {
  const uint64_t view = View();
  const bool for_user = view == kUser || view == kSharedUser;
  code_.Set(kT1, kStatusSpp);
  code_.OpImmediate(for_user ? "csrrc" : "csrrs", 0, kT1, isa::kSstatus);
  code_.Set(kT0, view);
  constexpr uint64_t kBytesLeft = 5 * 4;
  const auto next = static_cast<int64_t>(code_.here() + kBytesLeft);
  code_.OpImmediate("lui", kT1, 0, (next + 0x800) >> 12);
  code_.OpImmediate("addi", kT1, kT1, next);
  code_.Op("add", kT0, kT0, kT1);
  code_.WriteCsr(isa::kSepc, kT0);
  dice_.OneIn(4) ? code_.OpImmediate("jalr", 0, kT0, 0) : code_.EmitRaw(Listing::kSret);
  Mark();
}

uint64_t Program::View() {
  return dice_.OneIn(8) ? kViews[dice_.Below(kViews.size())] : views_[dice_.Below(views_.size())];
}

uint64_t Program::Page() {
  return dice_.OneIn(16) ? 1 + dice_.Below(kPages) : pages_[dice_.Below(pages_.size())];
}

uint64_t Program::Address() {
  if (dice_.OneIn(32)) return dice_.Edgy();
  const uint64_t edge = View() + (Page() + dice_.Below(2)) * kPageBytes;
  return edge + dice_.Between(-8, 8) * (dice_.OneIn(4) ? 1 : 8);
}

}  // namespace coppice::riscv
