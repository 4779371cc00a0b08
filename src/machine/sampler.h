#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <filesystem>

#include "base/status.h"
#include "machine/state.h"

namespace coppice {

// Samples where Linux guests spend their instructions, and the host's time. It only reads a
// machine's state, so no guest can tell. bench/guest_profile.py turns it on and reads the result.
struct Sample {
  // Why the kernel is running. A system call is kSystemCall plus its number.
  enum Reason : uint8_t { kThread, kFault, kInterrupt, kSoftInterrupt, kSystemCall };

  std::array<char, 16> task;  // The name of the running thread.
  uint64_t pc;
  // In the kernel, a Reason. In a program, a hash of the page of code, which tells its file.
  uint64_t detail;
  // These two count from the machine's previous sample.
  uint32_t host_ticks;  // Of the time-stamp counter.
  uint16_t pages_copied;
  uint16_t machine;  // The last byte of its MAC address.
};

// The layout of a file that the engine and the reader both map. It starts as zeros.
struct Profile {
  static constexpr uint64_t kRingSamples = 1 << 22;

  // The reader sets these three. The offsets are those of the guest's kernel.
  std::atomic<uint64_t> period_cycles;        // Zero pauses the sampling.
  std::atomic<uint64_t> current_task_offset;  // On amd64, in a CPU's own data.
  std::atomic<uint64_t> name_offset;          // In a task. If zero, the sampler finds it.

  std::atomic<uint64_t> cycles_run;  // By all machines, sampled or not. Idling is left out.
  std::atomic<uint64_t> sample_count;
  std::array<Sample, kRingSamples> ring;
};

// Maps the file for the rest of the process's life, and makes it if need be.
absl::StatusOr<Profile*> MapProfile(const std::filesystem::path& file);

// One machine's part in the profile.
class Sampler {
 public:
  // REQUIRES: no machine is running. Null turns sampling off.
  static void Use(Profile* profile) { profile_ = profile; }
  static bool IsOn() { return profile_ != nullptr; }

  // Call these around a run of the CPU, under a Pool::Access. The first says how long it may be.
  uint64_t BeginRun(const MachineState& state, uint64_t wanted_cycles);
  void EndRun(const MachineState& state, uint64_t cycles);

 private:
  static inline Profile* profile_ = nullptr;

  uint64_t cycles_since_sample_ = 0;
  uint64_t ticks_ = 0;
  uint64_t pages_ = 0;
};

}  // namespace coppice
