#include "cluster/input_versions.h"

namespace coppice {

MachineVersion FirstVersionWith([[maybe_unused]] const Input& input) {
  return kOldestMachineVersion;
}

}  // namespace coppice
