#include "machine/testing/bare_metal.h"

#include <fstream>
#include <iterator>

#include "base/invariant.h"

namespace coppice {

std::string BareMetalPath(std::string_view file) {
  return std::string(COPPICE_BARE_METAL_DIR "/").append(file);
}

Image BareMetalImage(Pool& pool, std::string_view name) {
  std::ifstream file(BareMetalPath(name) + ".bin", std::ios::binary);
  INVARIANT(file.is_open());
  const std::string kernel(std::istreambuf_iterator<char>(file), {});
  return {.kernel = TreeOf(pool, kernel), .initramfs = TreeOf(pool, ""), .disk = TreeOf(pool, "")};
}

MachineState PowerOnBareMetal(Pool& pool, std::string_view name, std::string_view arguments) {
  const MachineConfig config = {.memory_bytes = 64_MiB,
                                .disk_bytes = 16_MiB,
                                .mac = {2, 0, 0, 0, 0, 1},
                                .kernel_arguments = std::string(arguments)};
  return PowerOn(BareMetalImage(pool, name), config).value();
}

PageTree TreeOf(Pool& pool, std::string_view bytes) {
  PageTree tree(pool, PagesFor(bytes.size()));
  tree.Write(0, AsBytes(bytes));
  return tree;
}

}  // namespace coppice
