#include "cluster/initramfs.h"

#include <sys/stat.h>

namespace coppice {

// It becomes a cpio archive of its own, in the "newc" format. Linux unpacks one after another.
void AddToInitramfs(std::string_view path, std::string_view content, uint32_t permissions,
                    Image& image) {
  std::string archive =
      fmt::format("070701{0:08x}{1:08x}{0:016x}{2:08x}{0:08x}{3:08x}{0:032x}{4:08x}{0:08x}{5}", 0,
                  S_IFREG | permissions, 1, content.size(), path.size() + 1, path);
  archive.resize((archive.size() + 4) / 4 * 4);  // The path ends with one to four zeros.
  archive += content;
  const uint64_t end = image.initramfs.size_bytes();
  image.initramfs.Grow(image.initramfs.page_count() + PagesFor(archive.size()));
  image.initramfs.Write(end, AsBytes(archive));
}

}  // namespace coppice
