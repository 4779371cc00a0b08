#include "protocol/identity.h"

#include <charconv>
#include <ranges>

namespace coppice::protocol {
namespace {

constexpr std::string_view kMembers = "coppice.members=";
constexpr std::string_view kIndex = "coppice.index=";
constexpr std::string_view kEpoch = "coppice.epoch=";

// Without these, the kernel zeroes, scans and wakes for things that a machine of ours has no use
// for.
constexpr std::string_view kTuning =
    "quiet init_on_alloc=0 transparent_hugepage=madvise swiotlb=noforce nowatchdog audit=0 "
    "lsm=landlock,yama cryptomgr.notests randomize_kstack_offset=off hardened_usercopy=off "
    "cgroup_disable=pressure ";
// Every page that a fork first writes must be copied. Charging the kernel's own objects to cgroups
// writes to more pages, and so does spreading them over slabs of several pages.
constexpr std::string_view kTuningSinceVersion4 = "cgroup.memory=nokmem slab_max_order=0 ";

std::string_view ValueOf(std::string_view key, std::string_view arguments) {
  const size_t at = arguments.find(key);
  if (at == std::string_view::npos) return {};
  arguments.remove_prefix(at + key.size());
  return arguments.substr(0, arguments.find_first_of(" \n"));
}

bool ParseNumber(std::string_view text, uint64_t& number) {
  return std::from_chars(text.begin(), text.end(), number).ec == std::errc();
}

}  // namespace

std::string MemberAddress(size_t index) { return "172.16.0." + std::to_string(10 + index); }

std::string NamesArgument(const Identity& identity) {
  std::string argument(kMembers);
  for (const std::string& member : identity.members) argument += member + ',';
  argument.back() = ' ';
  return argument;
}

std::string KernelArguments(const Identity& identity, Tuning tuning) {
  std::string arguments(kTuning);
  if (tuning == Tuning::kNewest) arguments += kTuningSinceVersion4;
  if (identity.members.size() <= Identity::kMaxNamesInArguments) {
    arguments += NamesArgument(identity);
  }
  arguments.append(kIndex).append(std::to_string(identity.index)).append(" ");
  return arguments.append(kEpoch).append(std::to_string(identity.epoch_seconds));
}

std::optional<Identity> ParseKernelArguments(std::string_view arguments) {
  Identity identity{.members = {}};
  for (const auto name : std::views::split(ValueOf(kMembers, arguments), ',')) {
    identity.members.emplace_back(name.begin(), name.end());
  }
  if (!ParseNumber(ValueOf(kIndex, arguments), identity.index) ||
      !ParseNumber(ValueOf(kEpoch, arguments), identity.epoch_seconds) ||
      identity.index >= identity.members.size()) {
    return std::nullopt;
  }
  return identity;
}

}  // namespace coppice::protocol
