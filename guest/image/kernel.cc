#include "image/kernel.h"

#include <absl/strings/str_split.h>
#include <archive.h>
#include <asm/bootparam.h>

#include <cstring>
#include <regex>
#include <set>

#include "base/file.h"
#include "base/run_program.h"
#include "image/packages.h"
#include "image/port.h"

namespace coppice::image {
namespace {

namespace fs = std::filesystem;

// The ELF file inside a bzImage. The host unpacks it far faster than the guest would.
absl::StatusOr<std::string> UnpackBzImage(std::string_view image) {
  constexpr size_t kHeaderOffset = offsetof(boot_params, hdr), kSectorBytes = 512;
  absl::Status damaged = absl::DataLossError("the kernel is not a bzImage that can be unpacked");
  setup_header header = {};
  if (image.size() < kHeaderOffset + sizeof header) return damaged;
  std::memcpy(&header, &image[kHeaderOffset], sizeof header);
  const size_t start = (header.setup_sects + 1) * kSectorBytes + header.payload_offset;
  uint32_t unpacked_bytes = 0;  // It ends the payload.
  if (header.payload_length < sizeof unpacked_bytes ||
      start + header.payload_length > image.size()) {
    return damaged;
  }
  const size_t packed_bytes = header.payload_length - sizeof unpacked_bytes;
  std::memcpy(&unpacked_bytes, &image[start + packed_bytes], sizeof unpacked_bytes);

  const std::unique_ptr<archive, int (*)(archive*)> reader(archive_read_new(), archive_read_free);
  archive_read_support_filter_all(reader.get());
  archive_read_support_format_raw(reader.get());
  archive_entry* entry = nullptr;
  std::string elf(unpacked_bytes, '\0');
  if (archive_read_open_memory(reader.get(), &image[start], packed_bytes) != ARCHIVE_OK ||
      archive_read_next_header(reader.get(), &entry) != ARCHIVE_OK ||
      archive_read_data(reader.get(), elf.data(), elf.size()) != std::ssize(elf)) {
    return damaged;
  }
  return elf;
}

// Drivers for hardware that we don't have are most of the package. Those that need no hardware are
// kept, such as the clients and servers of storage on the network.
bool IsUseful(const std::string& path) {
  static const std::regex kKept(
      "^/boot/config-|/modules\\.[a-z.]+$|"
      "/kernel/(arch|block|crypto|fs|lib|mm|net)/|"
      "/kernel/drivers/(block|cdrom|dax|md|nvme|target|uio/uio\\.|vhost|virtio)|"
      "/kernel/drivers/(char/hw_random/virtio|input/(evdev|misc/uinput)|watchdog/(soft|watch)dog)|"
      "/kernel/drivers/infiniband/(core|sw/rxe)/|"
      "/kernel/drivers/scsi/((lib)?iscsi|scsi_|sd_mod|sg\\.|sr_mod|device_handler/)|"
      "/kernel/drivers/net/([^/]+\\.ko|can/(dev/|vcan|vxcan))|"
      "/kernel/drivers/net/(bonding|ipvlan|ppp|slip|team|vxlan|wireguard)/");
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
absl::StatusOr<std::string> Stripped(fs::path module, const Port& port) {
  RETURN_IF_ERROR(RunProgram({"xz", "--decompress", module}).status());
  module.replace_extension();
  RETURN_IF_ERROR(
      RunProgram({std::string(port.objcopy), "--strip-unneeded", "--remove-section=.BTF*", module})
          .status());
  return ReadFile(module);
}

absl::StatusOr<Files> BootModules(const fs::path& scratch, const std::string& version,
                                  const Port& port) {
  std::vector<std::string> modprobe = {
      "/sbin/modprobe", "--config=/dev/null", "--dirname",      scratch / "usr", "--set-version",
      version,          "--show-depends",     "--all",          "virtio_mmio",   "virtio-rng",
      "virtio_blk",     "virtio_net",         "virtio_balloon", "ext4"};
  modprobe.insert(modprobe.end(), port.boot_modules.begin(), port.boot_modules.end());
  ASSIGN_OR_RETURN(const std::string steps, RunProgram(modprobe));
  Files modules;
  std::set<fs::path> seen;
  for (auto step : absl::StrSplit(steps, '\n')) {
    if (!absl::ConsumePrefix(&step, "insmod ")) continue;
    const fs::path path = std::string(step.substr(0, step.rfind(".xz") + 3));
    if (!seen.insert(path).second) continue;
    const std::string name = fmt::format("/{:02}-{}", seen.size(), path.stem().string());
    ASSIGN_OR_RETURN(modules[name].content, Stripped(path, port));
  }
  return modules;
}

}  // namespace

absl::StatusOr<Kernel> ReadKernel(const fs::path& deb, const fs::path& scratch,
                                  Architecture architecture) {
  const Port& port = PortOf(architecture);
  ASSIGN_OR_RETURN(Package package, ReadPackage(deb));
  Kernel kernel;
  std::string version;
  for (auto& [path, file] : package.data) {
    if (path.starts_with(port.kernel_prefix)) {
      version = path.substr(port.kernel_prefix.size());
      kernel.image = std::move(file.content);
    } else if (S_ISREG(file.mode) && IsUseful(path)) {
      kernel.modules[path] = std::move(file);
    }
  }
  if (version.empty()) return absl::DataLossError(deb.string() + " holds no kernel");
  if (port.kernel_is_packed) {
    ASSIGN_OR_RETURN(kernel.image, UnpackBzImage(kernel.image));
  }
  RETURN_IF_ERROR(AddIndexes(scratch, version, kernel.modules));
  ASSIGN_OR_RETURN(kernel.boot_modules, BootModules(scratch, version, port));
  return kernel;
}

}  // namespace coppice::image
