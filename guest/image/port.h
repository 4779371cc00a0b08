#pragma once

#include <string_view>
#include <vector>

#include "base/architecture.h"

namespace coppice::image {

// All that differs between the architectures' images. Debian calls each a port.
struct Port {
  struct Program {
    std::string_view name;
    std::string_view content;
  };

  std::string_view objcopy;        // The host's, for this port's files.
  std::string_view kernel_prefix;  // In the kernel's package. Its version follows.
  bool kernel_is_packed = false;
  std::vector<std::string_view> boot_modules;  // Beyond those of the devices and the file system.
  std::string_view init;
  std::vector<Program> programs;  // They appear in the running system under /run/coppice.
};

const Port& PortOf(Architecture architecture);

}  // namespace coppice::image
