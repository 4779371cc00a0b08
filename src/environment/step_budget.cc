#include "environment/step_budget.h"

namespace coppice {

absl::Status StepBudget::Charge(const Environment::Step& step, uint64_t other_bytes) {
  constexpr uint64_t kMaxBytes = 128_MiB;
  // A path holds each of its parts as a path too.
  const uint64_t source_bytes =
      2 * step.source.native().size() +
      sizeof(step.source) * std::distance(step.source.begin(), step.source.end());
  used_bytes_ += sizeof(step) + step.description.size() + step.origin.size() + step.command.size() +
                 step.target.size() + std::span(step.machines).size_bytes() +
                 std::span(step.left_out).size_bytes() + source_bytes + other_bytes;
  if (used_bytes_ <= kMaxBytes) return absl::OkStatus();
  return absl::InvalidArgumentError(fmt::format(
      "the entries up to here have so many files, images and commands that listing them "
      "takes over {} MiB. Use fewer entries, and `pack` for a folder of many files",
      kMaxBytes / 1_MiB));
}

}  // namespace coppice
