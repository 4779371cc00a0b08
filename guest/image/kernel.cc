#include "image/kernel.h"

#include <absl/strings/str_split.h>

#include <regex>
#include <set>

#include "base/file.h"
#include "base/run_program.h"
#include "image/packages.h"

namespace coppice::image {
namespace {

namespace fs = std::filesystem;

const std::string kImagePrefix = "/boot/vmlinux-";

// Drivers for hardware that we don't have are most of the package.
bool IsUseful(const std::string& path) {
  static const std::regex kKept(
      "^/boot/config-|/modules\\.[a-z.]+$|"
      "/kernel/(arch|block|crypto|fs|lib|mm|net)/|"
      "/kernel/drivers/(block|dax|md|virtio|char/hw_random/virtio)|"
      "/kernel/drivers/net/([^/]+\\.ko|bonding/|ipvlan/|vxlan/|wireguard/)");
  return std::regex_search(path, kKept);
}

absl::Status AddIndexes(const fs::path& scratch, const std::string& version, Files& modules) {
  for (const auto& [path, file] : modules) {
    RETURN_IF_ERROR(WriteFile(scratch.string() + path, file.content));
  }
  RETURN_IF_ERROR(RunProgram({"/sbin/depmod", "--basedir", scratch / "usr", version}).status());
  const fs::path folder = "usr/lib/modules/" + version;
  std::error_code reported_by_modprobe;
  for (const auto& index : fs::directory_iterator(scratch / folder, reported_by_modprobe)) {
    if (!index.is_regular_file()) continue;
    ASSIGN_OR_RETURN(modules["/" / folder / index.path().filename()].content, ReadFile(index));
  }
  return absl::OkStatus();
}

// Decompressing a module, hashing it for its signature and indexing its symbols and types would
// take the guest far longer than loading it.
absl::StatusOr<std::string> Stripped(fs::path module) {
  RETURN_IF_ERROR(RunProgram({"xz", "--decompress", module}).status());
  module.replace_extension();
  RETURN_IF_ERROR(RunProgram({"riscv64-linux-gnu-objcopy", "--strip-unneeded",
                              "--remove-section=.BTF*", module})
                      .status());
  return ReadFile(module);
}

absl::StatusOr<Files> BootModules(const fs::path& scratch, const std::string& version) {
  ASSIGN_OR_RETURN(
      const std::string steps,
      RunProgram({"/sbin/modprobe", "--config=/dev/null", "--dirname", scratch / "usr",
                  "--set-version", version, "--show-depends", "--all", "virtio_mmio", "virtio-rng",
                  "virtio_blk", "virtio_net", "virtio_balloon", "ext4"}));
  Files modules;
  std::set<fs::path> seen;
  for (auto step : absl::StrSplit(steps, '\n')) {
    if (!absl::ConsumePrefix(&step, "insmod ")) continue;
    const fs::path path = std::string(step.substr(0, step.rfind(".xz") + 3));
    if (!seen.insert(path).second) continue;
    const std::string name = fmt::format("/{:02}-{}", seen.size(), path.stem().string());
    ASSIGN_OR_RETURN(modules[name].content, Stripped(path));
  }
  return modules;
}

}  // namespace

absl::StatusOr<Kernel> ReadKernel(const fs::path& deb, const fs::path& scratch) {
  ASSIGN_OR_RETURN(Package package, ReadPackage(deb));
  Kernel kernel;
  std::string version;
  for (auto& [path, file] : package.data) {
    if (path.starts_with(kImagePrefix)) {
      version = path.substr(kImagePrefix.size());
      kernel.image = std::move(file.content);
    } else if (S_ISREG(file.mode) && IsUseful(path)) {
      kernel.modules[path] = std::move(file);
    }
  }
  if (version.empty()) return absl::DataLossError(deb.string() + " holds no kernel");
  RETURN_IF_ERROR(AddIndexes(scratch, version, kernel.modules));
  ASSIGN_OR_RETURN(kernel.boot_modules, BootModules(scratch, version));
  return kernel;
}

}  // namespace coppice::image
