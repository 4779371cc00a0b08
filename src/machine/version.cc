#include "machine/version.h"

namespace coppice {

absl::Status CheckMachineVersion(MachineVersion version) {
  if (version >= kOldestMachineVersion && version <= kNewestMachineVersion) return absl::OkStatus();
  return absl::InvalidArgumentError(
      fmt::format("it needs machine version {}, and this build of Coppice runs versions {} to {}{}",
                  version, kOldestMachineVersion, kNewestMachineVersion,
                  version > kNewestMachineVersion ? ". Upgrade Coppice to use it" : ""));
}

}  // namespace coppice
