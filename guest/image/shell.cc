#include "image/shell.h"

#include "base/file.h"
#include "image/cache.h"
#include "image/kernel.h"
#include "image/packages.h"

namespace coppice::image {
namespace {

namespace fs = std::filesystem;

constexpr char kInitScript[] = R"(#!/bin/busybox sh
/bin/busybox mount -t proc proc /proc
mount -t sysfs sysfs /sys
mount -t devtmpfs devtmpfs /dev
for module in /modules/*; do insmod $module; done
until [ -e /dev/vport*p1 ]; do sleep 0.01; done
exec sh <>$(echo /dev/vport*p1) >&0 2>&0
)";

absl::Status WriteAmd64ShellImage(const fs::path& folder) {
  const fs::path scratch = folder / "scratch";
  ASSIGN_OR_RETURN(const Apt apt, Apt::Open(scratch / "apt", "amd64"));
  ASSIGN_OR_RETURN(const fs::path kernel_deb, apt.DownloadKernel());
  ASSIGN_OR_RETURN(const Kernel kernel, ReadKernel(kernel_deb, scratch, Architecture::kAmd64));
  ASSIGN_OR_RETURN(std::string shell, DownloadShell(apt));

  Files files = {{"/init", {kInitScript, S_IFREG | 0755}},
                 {"/bin/busybox", {std::move(shell), S_IFREG | 0755}}};
  for (const char* path : {"/bin", "/dev", "/modules", "/proc", "/sys"}) {
    files[path] = {.mode = S_IFDIR | 0755};
  }
  for (const auto& [name, file] : kernel.boot_modules) files["/modules" + name] = file;

  RETURN_IF_ERROR(WriteFile(folder / "kernel", kernel.image));
  RETURN_IF_ERROR(WriteFile(folder / "initramfs", WriteCpio(files)));
  std::error_code only_wastes_space;
  fs::remove_all(scratch, only_wastes_space);
  return WriteFile(folder / "disk", "");
}

}  // namespace

absl::StatusOr<std::string> DownloadShell(const Apt& apt) {
  ASSIGN_OR_RETURN(const fs::path deb, apt.DownloadAlone("busybox-static"));
  ASSIGN_OR_RETURN(const Package package, ReadPackage(deb));
  const auto program = package.data.find("/usr/bin/busybox");
  if (program == package.data.end()) return absl::DataLossError(deb.string() + " holds no shell");
  return program->second.content;
}

absl::StatusOr<fs::path> BuildAmd64ShellImage() {
  fs::path folder = CacheFolder() / "shells" / ("amd64-" + KeyOf({kSuite, kInitScript}));
  RETURN_IF_ERROR(BuildOnce(
      folder, [](const std::string&) {}, WriteAmd64ShellImage));
  return folder;
}

}  // namespace coppice::image
