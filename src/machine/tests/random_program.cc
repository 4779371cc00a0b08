#include "machine/tests/random_program.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <utility>

#include "machine/tests/dice.h"
#include "machine/tests/float_operands.h"
#include "machine/tests/user_layout.h"

namespace coppice {
namespace {

using namespace user_layout;
using Instruction = RandomProgram::Instruction;

constexpr uint32_t kRa = 1, kSp = 2, kA0 = 10, kA1 = 11, kA2 = 12, kA7 = 17;
constexpr uint32_t kFloat = 32;  // Floating-point registers are numbered from here.
constexpr int64_t kFflags = 1, kFrm = 2, kFcsr = 3;

// A program is a series of stretches. Each has its own mix of instructions, may be a loop, and sets
// three registers aside: for its constants, for its part of the log, and to count its repeats.
class Generator {
 public:
  explicit Generator(uint64_t seed) : dice_(seed) {
    for (const Encoding& encoding : Encoding::All()) by_kind_[encoding.kind()].push_back(&encoding);
  }

  RandomProgram Generate() && {
    for (uint32_t r = 1; r < 32; ++r) Emit("lui", {.rd = r, .immediate = r});
    for (uint32_t r = 0; r < 32; ++r) Emit("fmv.d.x", {.rd = r, .rs1 = r});
    while (program_.code.size() < kConstants - (64 << 10) &&
           8 * program_.constants.size() < kScratch - kConstants - (4 << 10) &&
           8 * program_.log.size() < kEnd - kLog - (1 << 20)) {
      Stretch();
    }
    Emit("addi", {.rd = kA0, .immediate = 1});
    PointAt(kA1, kScratch);
    PointAt(kA2, kLog + 8 * program_.log.size());
    Emit("sub", {.rd = kA2, .rs1 = kA2, .rs2 = kA1});
    SystemCall(64);
    Emit("addi", {.rd = kA0});
    SystemCall(93);
    return std::move(program_);
  }

 private:
  void Stretch() {
    reserved_ = 0;
    for (uint32_t* r : {&constants_register_, &log_register_, &repeats_register_}) {
      do *r = dice_.Between(kSp + 1, 31);
      while ((reserved_ >> *r & 1) != 0);
      reserved_ |= 1U << *r;
    }
    kinds_.clear();
    for (int i = dice_.Between(1, 4); i > 0; --i) {
      kinds_.push_back(Encoding::Kind(dice_.Below(Encoding::kKindCount)));
      kinds_.insert(kinds_.end(), 3, Encoding::Kind(dice_.Below(Encoding::kMemory)));
    }
    fresh_one_in_ = dice_.Pick({1, 1, 2, 8});
    flags_one_in_ = dice_.Pick({1, 1, 4, 100});

    if (dice_.OneIn(2)) Emit("csrrwi", {.immediate = kFrm});  // The fast paths round to nearest.

    const int64_t repeats = dice_.OneIn(8) ? dice_.Pick({2, 3, 3, 70}) : 1;
    first_constant_ = program_.constants.size();
    first_log_ = program_.log.size();
    PointAt(constants_register_, kConstants + 8 * first_constant_);
    PointAt(log_register_, kLog + 8 * first_log_);
    Emit("addi", {.rd = repeats_register_, .immediate = repeats});
    const int64_t top = Here();
    // These bounds keep the offsets from the two pointers within reach.
    while (program_.constants.size() - first_constant_ < 200 && Here() - top < 2400 &&
           program_.log.size() - first_log_ < 150) {
      Step();
    }
    ReadCsr(kFcsr);
    for (uint32_t r = 1; r < 64; ++r) Log(r);

    const std::vector<Instruction> logged(program_.log.begin() + first_log_, program_.log.end());
    for (int i = 1; i < repeats; ++i) std::ranges::copy(logged, std::back_inserter(program_.log));
    Emit("addi", {.rd = log_register_, .rs1 = log_register_, .immediate = 8 * std::ssize(logged)});
    Emit("addi", {.rd = repeats_register_, .rs1 = repeats_register_, .immediate = -1});
    Emit("bne", {.rs1 = repeats_register_, .immediate = top - Here()});
  }

  void Step() {
    const auto& choices = by_kind_[kinds_[dice_.Below(kinds_.size())]];
    const Encoding& e = *choices[dice_.Below(choices.size())];
    Operands o = DrawOperands(e);
    switch (e.kind()) {
      case Encoding::kMemory:
      case Encoding::kAtomic:
      case Encoding::kReserved: return Access(e, o);
      case Encoding::kBranch:
      case Encoding::kIndirect:
        if (!may_be_skipped_) Jump(e, o);
        return;
      case Encoding::kCsr: return Csr(e, o);
      default:
        Refresh(e, o);
        Run(e, o);
        if (e.kind() != Encoding::kInteger && dice_.OneIn(flags_one_in_)) SwapFlags();
    }
  }

  void Access(const Encoding& e, Operands o) {
    o.rs1 = e.Width('s') == 0 ? kSp : NonzeroRegister(e.Width('s'));
    uint64_t address = kVirtualBase + kScratch;
    address += 4096 * dice_.Between(1, dice_.Pick({2, 254}));
    address += dice_.OneIn(2) ? dice_.Between(-9, 8) : dice_.Between(-2048, 2047);
    if (e.kind() != Encoding::kMemory) address &= e.name().ends_with(".w") ? ~3ULL : ~7ULL;
    Refresh(e, o);
    Set(o.rs1, e.kind() == Encoding::kMemory ? address - o.immediate : address);
    if (e.kind() == Encoding::kReserved) return Reserve(e, o, address);
    if (e.kind() == Encoding::kMemory && !may_be_skipped_ && dice_.OneIn(8)) Neighbours(e, o);
    Run(e, o);
    if (dice_.OneIn(2)) {
      const Instruction access = latest_;
      const uint32_t r = NonzeroRegister();
      Set(r, address);
      Emit("ld", {.rd = r, .rs1 = r});
      unlogged_[r] = access;
    }
  }

  // More accesses from the same base, with arithmetic between them, as in a function's prologue.
  void Neighbours(const Encoding& e, const Operands& original) {
    for (uint32_t r = 1; r < 64; ++r) Log(r);
    const auto& integers = by_kind_[Encoding::kInteger];
    for (int i = dice_.Between(1, 8); i > 0; --i) {
      const Encoding& next = dice_.OneIn(2) ? e : *integers[dice_.Below(integers.size())];
      Operands o = DrawOperands(next);
      if (&next == &e) {
        o.rs1 = original.rs1;
        o.immediate = e.FitImmediate(original.immediate ^ dice_.Below(128));
      }
      if (o.rd != original.rs1) Run(next, o);
    }
  }

  // Only what the manual settles: a store succeeds straight after its load, and fails elsewhere,
  // or with no load since the last store.
  void Reserve(const Encoding& e, Operands o, uint64_t address) {
    const bool word = e.name().ends_with(".w");
    const Encoding& store = Encoding::Named(word ? "sc.w" : "sc.d");
    if (&e != &store) {
      Log(o.rs1);
      Run(e, o);
      if (o.rd == o.rs1) Set(o.rs1, address);
      if (dice_.OneIn(4)) Set(o.rs1, address ^ 4096);
    }
    o.rd = Register(5);
    o.rs2 = Register(5);
    Run(store, o);
  }

  void Jump(const Encoding& e, Operands o) {
    Refresh(e, o);
    const bool indirect = e.kind() == Encoding::kIndirect;
    const uint32_t link = e.name() == "c.jalr" ? kRa : e.Width('d') != 0 ? o.rd : 0;
    Log(link);
    if (indirect) Set(o.rs1 = NonzeroRegister(), 0);
    const size_t target_constant = program_.constants.size() - 1;
    const int64_t origin = Here();
    Run(e, o);
    if (link != 0) unlogged_[link] = latest_;

    may_be_skipped_ = true;
    for (int i = dice_.Between(0, 3); i > 0 && Here() - origin < 128; --i) Step();
    may_be_skipped_ = false;
    if (indirect) {
      // The lowest bit of a target is ignored.
      program_.constants[target_constant] = kVirtualBase + Here() - o.immediate + dice_.Below(2);
    } else {
      o.immediate = Here() - origin;
      const uint32_t word = e.Encode(o);
      std::memcpy(&program_.code[origin], &word, e.bytes());
    }
  }

  // Never leaves frm holding a mode that does not exist.
  void Csr(const Encoding& e, Operands o) {
    const bool replaces = e.name().starts_with("csrrw");
    const bool clears = e.name().starts_with("csrrc");
    o.immediate = replaces || clears ? dice_.Between(kFflags, kFcsr) : kFflags;
    uint64_t value = dice_.Bits();
    if (replaces && o.immediate == kFrm) value = (value & ~7ULL) | dice_.Below(5);
    if (replaces && o.immediate == kFcsr) value = (value & ~0xe0ULL) | dice_.Below(5) << 5;
    if (e.name().ends_with('i')) {
      o.rs1 = value & 31;
    } else if (o.rs1 != 0) {
      Set(o.rs1, value);
    }
    Run(e, o);
  }

  // Logs the flags, as the result of the latest instruction, and leaves at most inexact set.
  void SwapFlags() {
    const Instruction cause = latest_;
    const uint32_t r = NonzeroRegister();
    Log(r);
    Emit("csrrwi", {.rd = r, .rs1 = dice_.OneIn(2), .immediate = kFflags});
    unlogged_[r] = cause;
  }

  void ReadCsr(int64_t csr) {
    const uint32_t r = NonzeroRegister();
    Log(r);
    unlogged_[r] = Emit("csrrs", {.rd = r, .immediate = csr});
  }

  Operands DrawOperands(const Encoding& e) {
    const auto field = [&](char integer, char real) -> uint32_t {
      if (e.Width(real) != 0) return e.Width(real) == 3 ? dice_.Between(8, 15) : dice_.Below(32);
      if (e.Width(integer) == 0) return 0;
      return e.bytes() == 2 ? NonzeroRegister(e.Width(integer)) : Register(5);
    };
    Operands o = {field('d', 'D'), field('s', 'S'), field('t', 'T'), field('u', 'U'),
                  dice_.Pick<uint32_t>({0, 1, 2, 3, 4, 7, 7})};
    if (e.bytes() == 4 && e.Width('d') == e.Width('s') && dice_.OneIn(8)) o.rd = o.rs1;
    if (e.name() == "c.lui_or_addi16sp" && dice_.OneIn(2)) o.rd = kSp;
    do o.immediate = e.FitImmediate(dice_.Edgy());
    while (o.immediate == 0 && e.Width('n') != 0);
    return o;
  }

  uint32_t Register(int width) {
    for (;;) {
      const uint32_t r = width == 3 ? dice_.Between(8, 15) : dice_.Below(32);
      if ((reserved_ >> r & 1) == 0) return r;
    }
  }
  uint32_t NonzeroRegister(int width = 5) {
    const uint32_t r = Register(width);
    return r != 0 ? r : NonzeroRegister(width);
  }

  // Gives the sources new values, or chains of results would soon be all zeros and NaNs.
  void Refresh(const Encoding& e, const Operands& o) {
    if (!dice_.OneIn(fresh_one_in_)) return;
    const uint64_t first = dice_.Edgy();
    if (e.Width('s') != 0) Set(o.rs1, first);
    if (e.Width('t') != 0) Set(o.rs2, dice_.OneIn(8) ? first : dice_.Edgy());
    if (e.bytes() == 2 && e.Width('d') != 0) Set(o.rd, dice_.Edgy());
    if (e.Width('S') + e.Width('T') == 0) return;
    const auto reals =
        e.kind() == Encoding::kSingle ? SingleOperands(dice_) : DoubleOperands(dice_);
    if (e.Width('S') != 0) Set(kFloat + o.rs1, reals[0]);
    if (e.Width('T') != 0) Set(kFloat + o.rs2, reals[1]);
    if (e.Width('U') != 0) Set(kFloat + o.rs3, reals[2]);
  }

  void Run(const Encoding& e, const Operands& o) {
    const uint32_t result = e.Width('D') != 0 ? kFloat + o.rd : e.Width('d') != 0 ? o.rd : 0;
    Log(result);
    latest_ = Emit(e, o);
    if (result != 0) unlogged_[result] = latest_;
    if (!may_be_skipped_) ++program_.counts[&e - Encoding::All().data()];
  }

  void Set(uint32_t r, uint64_t value) {
    Log(r);
    const int64_t offset = 8 * (program_.constants.size() - first_constant_);
    program_.constants.push_back(value);
    Emit(r < kFloat ? "ld" : "fld", {.rd = r, .rs1 = constants_register_, .immediate = offset});
  }

  void Log(uint32_t r) {
    if (unlogged_[r].encoding == nullptr) return;
    const int64_t offset = 8 * (program_.log.size() - first_log_);
    program_.log.push_back(std::exchange(unlogged_[r], {}));
    Emit(r < kFloat ? "sd" : "fsd", {.rs1 = log_register_, .rs2 = r, .immediate = offset});
  }

  void PointAt(uint32_t r, int64_t offset_bytes) {
    const int64_t distance = offset_bytes - Here();
    const int64_t upper = (distance + 2048) >> 12;
    Emit("auipc", {.rd = r, .immediate = upper});
    Emit("addi", {.rd = r, .rs1 = r, .immediate = distance - upper * 4096});
  }

  void SystemCall(int64_t number) {
    Emit("addi", {.rd = kA7, .immediate = number});
    program_.code.append("\x73\0\0\0", 4);
  }

  Instruction Emit(std::string_view name, const Operands& o) {
    return Emit(Encoding::Named(name), o);
  }
  Instruction Emit(const Encoding& e, const Operands& o) {
    const Instruction instruction = {&e, static_cast<uint32_t>(Here()), e.Encode(o)};
    program_.code.append(reinterpret_cast<const char*>(&instruction.word), e.bytes());
    return instruction;
  }

  int64_t Here() const { return std::ssize(program_.code); }

  Dice dice_;
  RandomProgram program_;
  std::array<std::vector<const Encoding*>, Encoding::kKindCount> by_kind_;
  std::array<Instruction, 64> unlogged_;  // For each register, what wrote it.
  Instruction latest_;
  bool may_be_skipped_ = false;

  // The current stretch.
  std::vector<Encoding::Kind> kinds_;
  int fresh_one_in_ = 1, flags_one_in_ = 1;
  uint32_t constants_register_ = 0, log_register_ = 0, repeats_register_ = 0, reserved_ = 0;
  size_t first_constant_ = 0, first_log_ = 0;
};

}  // namespace

RandomProgram RandomProgram::Generate(uint64_t seed) { return Generator(seed).Generate(); }

}  // namespace coppice
