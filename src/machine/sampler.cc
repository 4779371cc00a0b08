#include "machine/sampler.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>
#include <x86intrin.h>

#include <algorithm>
#include <bit>

#include "base/file_descriptor.h"
#include "machine/riscv/layout.h"

namespace coppice {
namespace {

constexpr uint64_t kKernelStackBytes = 16_KiB;
constexpr uint64_t kMaxSystemCall = 1000;

constexpr bool IsKernel(uint64_t address) { return address >> 63; }

// These read one word. Whatever is not mapped to RAM reads as zero.

uint64_t WordInRam(const PageTree& ram, uint64_t offset) {
  uint64_t word = 0;
  if (offset <= ram.size_bytes() - sizeof word)
    ram.Read(offset, std::as_writable_bytes(std::span(&word, 1)));
  return word;
}

uint64_t WordAt(const PageTree& ram, const riscv::Registers& registers, uint64_t address) {
  constexpr uint64_t kValid = 1, kLeaf = 14;
  uint64_t target = (registers.hart.satp << 20 >> 8) - riscv::kRamBase;
  for (int shift = 30; shift >= 12; shift -= 9) {
    const uint64_t entry = WordInRam(ram, target + (address >> shift) % 512 * 8);
    if (!(entry & kValid)) break;
    target = (entry >> 10 << 12) - riscv::kRamBase;
    if (entry & kLeaf) return WordInRam(ram, target + address % (uint64_t{1} << shift));
  }
  return 0;
}

uint64_t WordAt(const PageTree& ram, const x86::Registers& registers, uint64_t address) {
  constexpr uint64_t kPresent = 1, kHuge = 128, kFrame = 0xf'ffff'ffff'f000;
  uint64_t target = registers.system.cr3 & kFrame;
  for (int shift = 39;; shift -= 9) {
    const uint64_t entry = WordInRam(ram, target + (address >> shift) % 512 * 8);
    if (!(entry & kPresent)) return 0;
    target = entry & kFrame;
    if (shift == 12 || (entry & kHuge))
      return WordInRam(ram, (target >> shift << shift) + address % (uint64_t{1} << shift));
  }
}

// What Linux is running.
struct Running {
  uint64_t pc;
  uint64_t task;    // The address of its task_struct.
  uint64_t reason;  // If the pc is in the kernel.
};

// A trap saves 36 words at the top of the kernel's stack.
Running RunningOn(const riscv::Registers& registers, const Profile&, auto word_at) {
  constexpr uint64_t kSavedWords = 36, kSavedA7 = 17, kSavedCause = 34, kUserCall = 8;
  const riscv::HartState& hart = registers.hart;
  const uint64_t saved = (hart.x[2] | (kKernelStackBytes - 1)) + 1 - 8 * kSavedWords;
  const uint64_t cause = word_at(saved + 8 * kSavedCause);
  uint64_t reason = cause == 0 ? Sample::kThread : Sample::kFault;
  if (cause >> 63) reason = Sample::kInterrupt;
  if (cause == kUserCall)
    reason = Sample::kSystemCall + word_at(saved + 8 * kSavedA7) % kMaxSystemCall;
  return {hart.pc, hart.sscratch != 0 ? hart.sscratch : hart.x[4], reason};
}

// The count of nested interrupts follows the current task, and a task's fifth word is its stack.
Running RunningOn(const x86::Registers& registers, const Profile& profile, auto word_at) {
  constexpr uint64_t kSavedCallFromTop = 48, kSavedCsFromTop = 32;
  constexpr uint64_t kInInterrupt = 0xf'0000, kInSoftInterrupt = 0x100;
  const x86::CpuState& cpu = registers.cpu;
  const uint64_t current = (IsKernel(cpu.gs_base) ? cpu.gs_base : registers.system.kernel_gs_base) +
                           profile.current_task_offset;
  const uint64_t task = word_at(current), nesting = word_at(current + 8);
  const uint64_t top = word_at(task + 32) + kKernelStackBytes;
  const uint64_t call = word_at(top - kSavedCallFromTop);
  uint64_t reason = call < kMaxSystemCall ? Sample::kSystemCall + call : uint64_t{Sample::kFault};
  if (word_at(top - kSavedCsFromTop) % 4 != 3) reason = Sample::kThread;
  if (nesting & kInSoftInterrupt) reason = Sample::kSoftInterrupt;
  if (nesting & kInInterrupt) reason = Sample::kInterrupt;
  return {cpu.rip, task, reason};
}

Sample SampleOf(const PageTree& ram, const auto& registers, Profile& profile) {
  const auto word_at = [&](uint64_t address) { return WordAt(ram, registers, address); };
  const Running running = RunningOn(registers, profile, word_at);
  Sample sample = {.pc = running.pc, .machine = registers.mac[5]};

  // The idle task's name is known, which shows where every task keeps its own.
  constexpr uint64_t kIdleName = 0x2f72'6570'7061'7773;  // "swapper/"
  for (uint64_t offset = 0; profile.name_offset == 0 && offset < kPageBytes; offset += 8) {
    if (word_at(running.task + offset) == kIdleName) profile.name_offset = offset;
  }
  if (const uint64_t offset = profile.name_offset) {
    sample.task = std::bit_cast<decltype(sample.task)>(
        std::array{word_at(running.task + offset), word_at(running.task + offset + 8)});
  }

  if (IsKernel(running.pc)) {
    sample.detail = running.reason;
  } else {
    for (uint64_t offset = 0; offset < kPageBytes; offset += 512)
      sample.detail = 31 * sample.detail + word_at((running.pc & -kPageBytes) + offset);
  }
  return sample;
}

}  // namespace

absl::StatusOr<Profile*> MapProfile(const std::filesystem::path& file) {
  const FileDescriptor opened(::open(file.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  void* start = MAP_FAILED;
  if (opened.get() >= 0 && ::ftruncate(opened.get(), sizeof(Profile)) == 0)
    start = ::mmap(nullptr, sizeof(Profile), PROT_READ | PROT_WRITE, MAP_SHARED, opened.get(), 0);
  if (start == MAP_FAILED)
    return absl::ErrnoToStatus(errno, "cannot map the guests' profile " + file.string());
  return static_cast<Profile*>(start);
}

uint64_t Sampler::BeginRun(const MachineState& state, uint64_t wanted_cycles) {
  ticks_ -= __rdtsc();
  pages_ -= state.memory.pages_allocated();
  const uint64_t period = profile_->period_cycles;
  return period > cycles_since_sample_ ? std::min(wanted_cycles, period - cycles_since_sample_)
                                       : wanted_cycles;
}

void Sampler::EndRun(const MachineState& state, uint64_t cycles) {
  ticks_ += __rdtsc();
  pages_ += state.memory.pages_allocated();
  cycles_since_sample_ += cycles;
  profile_->cycles_run += cycles;
  const uint64_t period = profile_->period_cycles;
  if (cycles_since_sample_ < period) return;
  if (period != 0) {
    Sample sample = std::visit(
        [&](const auto& it) { return SampleOf(state.memory, it, *profile_); }, state.registers);
    sample.host_ticks = std::min<uint64_t>(ticks_, UINT32_MAX);
    sample.pages_copied = std::min<uint64_t>(pages_, UINT16_MAX);
    profile_->ring[profile_->sample_count++ % Profile::kRingSamples] = sample;
  }
  *this = {};
}

}  // namespace coppice
