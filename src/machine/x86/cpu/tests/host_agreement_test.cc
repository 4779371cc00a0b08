// Runs every form of every unprivileged instruction on the interpreter and on the host's processor,
// from the same random states, and compares all registers, memory and faults.

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <cmath>
#include <set>

#include "base/test_seed.h"
#include "machine/x86/cpu/requirements.h"
#include "machine/x86/cpu/tests/open_results.h"
#include "machine/x86/cpu/tests/ordinary_cases.h"
#include "machine/x86/cpu/tests/random_state.h"

namespace coppice::x86 {
namespace {

Ending EndingOf(std::optional<Exception> exception) {
  if (!exception) return Ending::kCompleted;
  switch (*exception) {
    case Exception::kInvalidOpcode: return Ending::kInvalidOpcode;
    case Exception::kPageFault: return Ending::kPageFault;
    case Exception::kStackFault:
    case Exception::kGeneralProtection: return Ending::kProtection;
    default: return Ending::kArithmetic;
  }
}

std::string Differences(const Outcome& start, const Outcome& model, const Outcome& host) {
  std::string text;
  const auto compare = [&](const char* name, unsigned count, auto get) {
    for (unsigned i = 0; i < count && text.size() < 600; ++i) {
      if (get(model, i) == get(host, i)) continue;
      text += fmt::format("  {}[{}] was {:x}, is {:x}, should be {:x}\n", name, i, get(start, i),
                          get(model, i), get(host, i));
    }
  };
#define COMPARE(name, count, value) \
  compare(name, count,              \
          [](const Outcome& o, [[maybe_unused]] unsigned i) { return uint64_t(value); })
  COMPARE("ending", 1, o.ending);
  COMPARE("rip", 1, o.state.rip);
  COMPARE("rflags", 1, o.state.rflags);
  COMPARE("gpr", 16, o.state.gpr[i]);
  COMPARE("ymm words", 64, o.state.ymm[i / 4].words[i % 4]);
  COMPARE("mxcsr", 1, o.state.mxcsr);
  COMPARE("x87 control", 1, o.state.x87.control);
  COMPARE("x87 status", 1, o.state.x87.status);
  COMPARE("x87 occupied", 1, o.state.x87.occupied);
  COMPARE("x87 significand", 8, o.state.x87.registers[i].significand);
  COMPARE("x87 exponent", 8, o.state.x87.registers[i].sign_and_exponent);
  if (model.data != host.data) COMPARE("data", kRegionBytes, o.data[i]);
  if (text.empty() || model.state.x87 == host.state.x87) return text;
  const X87State& unit = start.state.x87;
  const Float80 x = unit.registers[(unit.status >> 11) % 8],
                y = unit.registers[((unit.status >> 11) + 1) % 8];
  return text + fmt::format("  from st0 {:x}:{:x}, st1 {:x}:{:x}, control {:x}, occupied {:x}\n",
                            x.sign_and_exponent, x.significand, y.sign_and_exponent, y.significand,
                            unit.control, unit.occupied);
}

enum class Cases { kOrdinary, kAll };

class HostAgreement : public testing::Test {
 protected:
  void SetUp() override {
    if (!MissingHostExtension().empty())
      GTEST_SKIP() << "The host lacks " << MissingHostExtension();
    machine_.tlb_hits = [this] { return !dice_.OneIn(4); };
    for (uint8_t& byte : start_.data) byte = dice_.OneIn(2) ? 0 : dice_.Bits();
  }

  // Nothing, if the instruction is not one for the host to run: it reached outside the test's
  // space.
  std::optional<Outcome> Interpret(const Disassembly& instruction) {
    machine_.state = start_.state;
    machine_.data = start_.data;
    machine_.Place(instruction.bytes);
    machine_.touched_code = false;
    machine_.handed_over.reset();
    std::optional<Exception> exception;
    do {
      exception = machine_.Run(1);
    } while (!exception && instruction.IsString() && machine_.state.rip == start_.state.rip);

    const uint64_t rip = machine_.state.rip;
    const bool lands = exception || rip == start_.state.rip + instruction.info.length ||
                       HostCpu::IsLandingPlace(rip - host_.base());
    const bool strays = exception == Exception::kPageFault &&
                        machine_.cpu.fault().address - (machine_.data_address() - kPage / 2) >=
                            kRegionBytes + kPage;
    if (!lands || strays || machine_.touched_code || machine_.handed_over) return std::nullopt;
    return Outcome{machine_.state, machine_.data, EndingOf(exception)};
  }

  static bool IsUnprivileged(const InstructionForm& form) {
    FlatMachine machine;
    machine.Place(form.example.bytes);
    return machine.Run(1) != Exception::kInvalidOpcode && !machine.handed_over;
  }

  // Returns false after the first disagreement.
  bool Check(const InstructionForm& form, Cases cases, int trials) {
    for (int compared = 0, drawn = 0; compared < trials; ++drawn) {
      if (drawn > 1000 * trials) {
        ADD_FAILURE() << "Cannot run " << form.example.Text();
        return false;
      }
      Disassembly instruction = form.Draw(dice_);
      DrawState(dice_, host_.base(), instruction, start_);
      if (cases == Cases::kOrdinary) MakeOrdinary(instruction, start_.state);
      const std::optional<Outcome> model = Interpret(instruction);
      if (!model || IsWhollyOpen(instruction, start_, *model)) continue;
      if (cases == Cases::kOrdinary && !IsOrdinary(instruction, start_, *model)) continue;
      EXPECT_TRUE(IsPossible(model->state)) << instruction.Text();

      Outcome host = start_;
      host_.Execute(instruction.bytes, host);
      SettleOpenResults(instruction, start_, *model, host);
      if (cases == Cases::kOrdinary) IgnoreVendorsDetails(instruction, *model, host);
      const std::string differences = Differences(start_, *model, host);
      if (!differences.empty()) {
        ADD_FAILURE() << instruction.Text() << "\n" << differences;
        return false;
      }
      ++compared;
    }
    return true;
  }

  // Returns how many mnemonics it checked.
  size_t CheckAll(Cases cases, int trials) {
    if (const char* rounds = std::getenv("COPPICE_ROUNDS"))
      trials = std::ceil(trials * std::atof(rounds));
    std::set<std::string_view> checked, failed;
    int forms = 0;
    for (const InstructionForm& form : AllForms()) {
      const std::string_view name = form.example.name();
      if (failed.contains(name) || !IsUnprivileged(form)) continue;
      if (cases == Cases::kOrdinary && !IsOrdinary(form.example)) continue;
      (Check(form, cases, trials) ? checked : failed).insert(name);
      ++forms;
    }
    fmt::print("{} forms of {} mnemonics, {} times each\n", forms, checked.size(), trials);
    return checked.size();
  }

  Dice dice_{TestSeed()};
  HostCpu& host_ = HostCpu::Get();
  FlatMachine machine_{host_.base()};
  Outcome start_;
};

TEST_F(HostAgreement, OrdinaryCases) { EXPECT_GE(CheckAll(Cases::kOrdinary, 20), 843); }

TEST_F(HostAgreement, AllCases) {
  if (!__builtin_cpu_is("intel")) GTEST_SKIP() << "Where vendors differ, the machine follows Intel";
  EXPECT_GE(CheckAll(Cases::kAll, 60), 874);
}

}  // namespace
}  // namespace coppice::x86
