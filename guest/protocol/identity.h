#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace coppice::protocol {

// What tells the members of a cluster apart. It travels in kernel arguments and is applied at every
// boot, so that all of them can start from one disk.
struct Identity {
  // Sixteen such names still fit in the kernel's 1,024 bytes of arguments.
  static constexpr size_t kMaxNameBytes = 40;

  std::vector<std::string> members = {"m0"};  // Host names: letters, digits and hyphens.
  size_t index = 0;                           // Which of them this machine is.
  // CLOCK_REALTIME at guest time zero: 2030-01-01. It must be later than any package's release,
  // because systemd moves a clock that is earlier than its own.
  uint64_t epoch_seconds = 1'893'456'000;

  bool operator==(const Identity&) const = default;
};

// The IPv4 address of a member's eth0, in a /24 that neither Docker nor Swarm picks by default.
std::string MemberAddress(size_t index);

// A machine version fixes the kernel arguments of its clusters, so earlier forms are kept.
enum class Tuning { kBeforeVersion4, kNewest };

// All that an image needs to boot with.
std::string KernelArguments(const Identity& identity, Tuning tuning = Tuning::kNewest);
// Null if the arguments hold no identity.
std::optional<Identity> ParseKernelArguments(std::string_view arguments);

}  // namespace coppice::protocol
