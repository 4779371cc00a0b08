#pragma once

// Small programs in place of Linux, which boot in microseconds. See coppice_bare_metal in
// CMakeLists.txt for how to build one, and runtime/runtime.h for how to write one.

#include <string>
#include <string_view>

#include "machine/boot.h"

namespace coppice {

// The path of a file that coppice_bare_metal made, such as "NAME.bin".
std::string BareMetalPath(std::string_view file);

// The program `name` as the kernel, with no initramfs and an empty disk.
Image BareMetalImage(Pool& pool, std::string_view name);

// A machine about to run `name`, with 64 MiB of memory and 16 MiB of disk. The program reads
// `arguments`, such as "case=paging seed=7", with bare::Argument.
MachineState PowerOnBareMetal(Pool& pool, std::string_view name, std::string_view arguments = "");

}  // namespace coppice
