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
  // Sixteen such names still fit in the kernel's 1,024 bytes of arguments. The names of a larger
  // cluster are in the initramfs instead, in this file.
  static constexpr size_t kMaxNameBytes = 40;
  static constexpr size_t kMaxNamesInArguments = 16;
  static constexpr char kNamesFile[] = "/coppice-members";
  // 2030-01-01, which is the only date of machine versions 2 to 5.
  static constexpr uint64_t kDefaultEpochSeconds = 1'893'456'000;

  std::vector<std::string> members = {"m0"};      // Host names: letters, digits and hyphens.
  size_t index = 0;                               // Which of them this machine is.
  uint64_t epoch_seconds = kDefaultEpochSeconds;  // CLOCK_REALTIME at guest time zero.

  bool operator==(const Identity&) const = default;
};

// The IPv4 address of a member's eth0, in a /24 that neither Docker nor Swarm picks by default.
std::string MemberAddress(size_t index);

// A machine version fixes the kernel arguments of its clusters, so earlier forms are kept.
enum class Tuning { kBeforeVersion4, kNewest };

// All that an image needs to boot with, but for the names of a large cluster.
std::string KernelArguments(const Identity& identity, Tuning tuning = Tuning::kNewest);
// The argument that names the members. It is also what kNamesFile holds.
std::string NamesArgument(const Identity& identity);
// Null if the arguments hold no identity.
std::optional<Identity> ParseKernelArguments(std::string_view arguments);

}  // namespace coppice::protocol
