// Prints what this build gives on this processor for the file of the newest version's pins. The
// host's signature goes to stderr, and so does any workload that the translator runs otherwise.

#include "amd64_pins/workloads.h"
#include "machine/self_check.h"

int main() {
  using namespace coppice;
  const absl::StatusOr<std::string> signature = CheckAmd64Host();
  fmt::print(stderr, "signature: {}\n", signature.value_or(signature.status().ToString()));

  const auto code_cache = CodeCache::Create({.eager = true});
  pins::Digests digests = pins::RunAmd64Workloads({kNewestMachineVersion});
  bool agrees = true;
  for (const auto& [name, digest] :
       pins::RunAmd64Workloads({kNewestMachineVersion, code_cache.get()})) {
    if (digest == digests.at(name)) continue;
    fmt::print(stderr, "the translator differs in {}\n", name);
    agrees = false;
  }
  digests.merge(pins::RunAmd64Instructions());
  fmt::print("{}", pins::ToText(digests));
  return signature.ok() && agrees ? EXIT_SUCCESS : EXIT_FAILURE;
}
