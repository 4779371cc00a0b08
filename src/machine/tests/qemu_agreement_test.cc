// Random user-mode programs must do on our interpreter and translator exactly what they do on
// qemu-riscv64.

#include <elf.h>
#include <fmt/format.h>
#include <gtest/gtest.h>
#include <sys/mman.h>
#include <unistd.h>

#include <atomic>
#include <numeric>
#include <thread>

#include "base/file.h"
#include "base/mutex.h"
#include "base/run_program.h"
#include "machine/testing/bare_metal.h"
#include "machine/tests/random_program.h"
#include "machine/tests/trial.h"
#include "machine/tests/user_layout.h"

namespace coppice {
namespace {

using namespace user_layout;

template <typename T>
std::string_view RawBytes(std::span<const T> values) {
  return AsText(std::as_bytes(values));
}

std::string MemoryOf(const RandomProgram& program) {
  std::string memory = program.code;
  memory.resize(kConstants);
  return memory.append(RawBytes(std::span(program.constants)));
}

const std::string& Qemu() {
  static const std::string path = [] {
    const std::string folder = RunProgram({COPPICE_FETCH_QEMU}).value();
    return folder.substr(0, folder.find('\n')) + "/qemu-riscv64";
  }();
  return path;
}

std::string RunOnQemu(const RandomProgram& program, bool one_at_a_time) {
  const std::string memory = MemoryOf(program);
  const Elf64_Ehdr header = {.e_ident = {0x7f, 'E', 'L', 'F', ELFCLASS64, ELFDATA2LSB, EV_CURRENT},
                             .e_type = ET_EXEC,
                             .e_machine = EM_RISCV,
                             .e_version = EV_CURRENT,
                             .e_entry = kVirtualBase,
                             .e_phoff = sizeof(Elf64_Ehdr),
                             .e_ehsize = sizeof(Elf64_Ehdr),
                             .e_phentsize = sizeof(Elf64_Phdr),
                             .e_phnum = 1};
  const Elf64_Phdr segment = {.p_type = PT_LOAD,
                              .p_flags = PF_R | PF_W | PF_X,
                              .p_offset = kPageBytes,
                              .p_vaddr = kVirtualBase,
                              .p_filesz = memory.size(),
                              .p_memsz = kEnd};
  std::string elf(RawBytes(std::span(&header, 1)));
  elf.append(RawBytes(std::span(&segment, 1))).resize(kPageBytes);

  const FileDescriptor file(memfd_create("program", MFD_CLOEXEC));
  const std::string path = fmt::format("/proc/{}/fd/{}", getpid(), file.get());
  EXPECT_TRUE(WriteFile(path, elf + memory).ok());
  const auto output =
      one_at_a_time ? RunProgram({Qemu(), "-one-insn-per-tb", path}) : RunProgram({Qemu(), path});
  EXPECT_TRUE(output.ok()) << output.status();
  return output.value_or("");
}

std::string RunOnMachine(Pool& pool, const RandomProgram& program, Manner manner) {
  constexpr uint64_t kOffset = kPhysicalBase - 0x8000'0000;
  MachineState state =
      PowerOn(BareMetalImage(pool, "user_mode"), {.memory_bytes = 256_MiB}).value();
  state.memory.Write(kOffset, AsBytes(MemoryOf(program)));
  Trial trial(std::move(state), manner);
  EXPECT_EQ(trial.RunFor(std::chrono::seconds(1)), Stop::kPoweredOff) << trial.sent().console;
  std::string output(kLog - kScratch + 8 * program.log.size(), 0);
  trial.machine().Clone().memory.Read(kOffset + kScratch,
                                      std::as_writable_bytes(std::span(output)));
  return output;
}

// Names the first instruction whose result differs. It is empty if there is none.
std::string Disagreement(const RandomProgram& program, std::string_view ours,
                         std::string_view qemus) {
  if (ours == qemus) return "";
  if (ours.size() != qemus.size()) return "QEMU did not finish";
  for (size_t i = 0; i < program.log.size(); ++i) {
    uint64_t our_result, their_result;
    std::memcpy(&our_result, &ours[kLog - kScratch + 8 * i], 8);
    std::memcpy(&their_result, &qemus[kLog - kScratch + 8 * i], 8);
    if (our_result == their_result) continue;
    const RandomProgram::Instruction& culprit = program.log[i];
    return fmt::format("{} ({:#x}) at offset {:#x} gave a result or flags of {:#x}, not {:#x}",
                       culprit.encoding->name(), culprit.word, culprit.offset_bytes, our_result,
                       their_result);
  }
  return fmt::format("a store left byte {:#x} of the scratch memory wrong",
                     std::ranges::mismatch(ours, qemus).in1 - ours.begin());
}

TEST(QemuAgreementTest, RandomInstructions) {
  const uint64_t wanted = Rounds(100'000'000);
  Pool pool;
  Mutex mutex;
  std::vector<uint64_t> counts(Encoding::All().size());
  std::atomic<uint64_t> total = 0, next_seed = TestSeed();

  const auto compare = [&] {
    while (total < wanted && !HasFailure()) {
      const uint64_t seed = next_seed++;
      SCOPED_TRACE(fmt::format("COPPICE_SEED={}", seed));
      const RandomProgram program = RandomProgram::Generate(seed);
      const std::string ours = RunOnMachine(pool, program, {});
      std::string expected = RunOnQemu(program, /*one_at_a_time=*/false);
      if (ours != expected) {
        // QEMU's optimizer has bugs of its own across instructions. Without it QEMU is three times
        // slower, so it is asked that way only to settle a dispute.
        fmt::print("seed {} is disputed: {}\n", seed, Disagreement(program, ours, expected));
        expected = RunOnQemu(program, /*one_at_a_time=*/true);
      }
      EXPECT_EQ(Disagreement(program, ours, expected), "");
      const Manner translated = {seed % 2 == 0 ? Manner::kEager : Manner::kCramped};
      EXPECT_EQ(Disagreement(program, RunOnMachine(pool, program, translated), expected), "")
          << translated;
      total += std::reduce(program.counts.begin(), program.counts.end());
      const Lock lock(mutex);
      std::ranges::transform(counts, program.counts, counts.begin(), std::plus());
    }
  };
  std::vector<std::jthread> threads;
  for (unsigned i = 0; i <= std::thread::hardware_concurrency() / 3; ++i)
    threads.emplace_back(compare);
  threads.clear();

  const auto rarest = std::ranges::min_element(counts);
  fmt::print("{} instructions of {} kinds; the rarest, {}, ran {} times\n", total.load(),
             counts.size(), Encoding::All()[rarest - counts.begin()].name(), *rarest);
  EXPECT_GT(*rarest, 0);
}

}  // namespace
}  // namespace coppice
