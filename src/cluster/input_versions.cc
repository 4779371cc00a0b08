#include "cluster/input_versions.h"

namespace coppice {

MachineVersion FirstVersionWith(const Input& input) {
  if (input.has_outside()) return 7;
  if (input.has_shift_clock() || input.has_set_disk() || input.reset().reimage() ||
      input.crash().destroy())
    return 7;
  // The daemon removes these before an input reaches a cluster of any version.
  if (input.start().attached() || input.start().goes_on_in_forks() ||
      input.start().exposed_port() != 0 || input.start().hold() != Input::Start::NOBODY ||
      input.start().allowed_us() != 0 || input.cancel().has_cancellation() ||
      input.mark().has_cancellation()) {
    return 3;
  }
  if (input.reset().rescue()) return 3;
  return kOldestMachineVersion;
}

}  // namespace coppice
