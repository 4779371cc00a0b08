#include "machine/testing/bare_metal.h"

#include "base/file.h"

namespace coppice {

std::string BareMetalPath(std::string_view file) {
  return std::string(COPPICE_BARE_METAL_DIR "/").append(file);
}

Image BareMetalImage(Pool& pool, std::string_view name) {
  const std::string kernel = ReadFile(BareMetalPath(name) + ".bin").value();
  return {.kernel = TreeOfBytes(pool, kernel),
          .initramfs = TreeOfBytes(pool, ""),
          .disk = TreeOfBytes(pool, "")};
}

MachineState PowerOnBareMetal(Pool& pool, std::string_view name, std::string_view arguments) {
  const MachineConfig config = {.memory_bytes = 64_MiB,
                                .disk_bytes = 16_MiB,
                                .mac = {2, 0, 0, 0, 0, 1},
                                .kernel_arguments = std::string(arguments)};
  return PowerOn(BareMetalImage(pool, name), config).value();
}

}  // namespace coppice
