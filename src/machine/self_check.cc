#include "machine/self_check.h"

#include <absl/strings/escaping.h>
#include <cpuid.h>

#include "base/fault_point.h"
#include "machine/boot.h"
#include "machine/code_cache.h"
#include "machine/machine.h"
#include "machine/x86/check_program.h"
#include "machine/x86/cpu/requirements.h"
#include "pages/hash.h"

namespace coppice {
namespace {

constexpr GuestDuration kLongestCheck = std::chrono::seconds(1);
constexpr size_t kDigestDigits = 12;

std::string HostVendor() {
  if (BugPlanted("amd64.other_vendor")) return "OtherVendor";
  unsigned highest_leaf = 0, name[3] = {};
  __get_cpuid(0, &highest_leaf, &name[0], &name[2], &name[1]);
  return absl::CHexEscape(std::string(AsText(std::as_bytes(std::span(name)))));
}

// The program's results, or nothing if it did not run to its end.
std::string ResultsOf(const MachineState& start, CodeCache* code_cache) {
  Machine machine(start, code_cache);
  if (machine.RunUntil(machine.now() + kLongestCheck) != Stop::kPoweredOff) return "";
  return machine.outbox().console;
}

}  // namespace

absl::StatusOr<std::string> CheckAmd64Host() {
  const std::string_view missing =
      BugPlanted("amd64.lacks_extension") ? "AES-NI" : x86::MissingHostExtension();
  if (!missing.empty()) {
    return absl::FailedPreconditionError(fmt::format(
        "its processor lacks {}. In a virtual machine, pass the host's CPU model through",
        missing));
  }
  Pool pool;
  const Image image = {x86::CheckProgram(pool), PageTree(pool, 0), PageTree(pool, 0),
                       Architecture::kAmd64};
  ASSIGN_OR_RETURN(const MachineState start, PowerOn(image, {.memory_bytes = kMinMemoryBytes}));
  const auto code_cache = CodeCache::Create({.capacity_bytes = 4_MiB, .eager = true});
  const std::string interpreted = ResultsOf(start, nullptr);
  std::string translated = ResultsOf(start, code_cache.get());
  if (BugPlanted("amd64.disagrees")) translated += '!';
  if (interpreted.empty() || translated != interpreted) {
    return absl::FailedPreconditionError(fmt::format(
        "its processor, by {}, does not give the results that the machine defines. Please report "
        "this, with its model",
        HostVendor()));
  }
  return HostVendor() + "/" + ToHex(Sha256(AsBytes(interpreted))).substr(0, kDigestDigits);
}

}  // namespace coppice
