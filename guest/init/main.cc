// The first process of every boot, and the only program that the initramfs runs. It does in a few
// million instructions what initramfs-tools, udev and a network service would, then becomes
// systemd.

#include <fcntl.h>
#include <sys/ioctl.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>
#include <filesystem>
#include <vector>

#include "init/identity.h"
#include "init/system.h"

namespace coppice::init {
namespace {

namespace fs = std::filesystem;

constexpr char kDisk[] = "/dev/vda";
constexpr unsigned long kResizeExt4 = _IOW('f', 16, uint64_t);  // EXT4_IOC_RESIZE_FS

void Mount(const char* source, const char* target, const char* type, unsigned long flags = 0,
           const char* options = nullptr) {
  mkdir(target, 0755);
  Require(mount(source, target, type, flags, options), target);
}

// Their names sort in the order of their dependencies.
void LoadModules() {
  std::vector<fs::path> modules(fs::directory_iterator("/modules"), {});
  std::ranges::sort(modules);
  for (const fs::path& module : modules) {
    const FileDescriptor file(open(module.c_str(), O_RDONLY));
    Require(syscall(SYS_finit_module, file.get(), "", 0), module.c_str());
  }
}

// An image's file system is only as large as its packages need, whatever disk it is given.
void GrowToFillDisk() {
  uint64_t disk_bytes = 0;
  Require(ioctl(FileDescriptor(open(kDisk, O_RDONLY)).get(), BLKGETSIZE64, &disk_bytes), kDisk);
  uint64_t blocks = disk_bytes / 4096;
  Expect(ioctl(FileDescriptor(open("/root", O_RDONLY)).get(), kResizeExt4, &blocks),
         "growing the file system");
}

// The agent lives in memory, read-only, where neither `rm -rf` nor a full disk can reach it. This
// also keeps it out of the disk, which therefore outlives new versions of it.
void InstallAgent() {
  Mount("tmpfs", "/root/run", "tmpfs", MS_NOSUID | MS_NODEV, "mode=0755,size=20%");
  Mount("coppice", "/root/run/coppice", "tmpfs", 0, "mode=0755");
  fs::copy("/coppice", "/root/run/coppice");
  Mount("coppice", "/root/run/coppice", nullptr, MS_REMOUNT | MS_RDONLY);

  const fs::path units = "/root/run/systemd/system";
  fs::create_directories(units / "sysinit.target.wants");
  for (const fs::path unit : {"coppice-agent.service", "coppice-spare.service"}) {
    fs::create_symlink("/run/coppice" / unit, units / unit);
    fs::create_symlink(".." / unit, units / "sysinit.target.wants" / unit);
  }
}

void SwitchRoot() {
  for (const char* path : {"/init", "/coppice", "/modules"}) fs::remove_all(path);
  for (const std::string path : {"/dev", "/proc", "/sys"}) {
    Mount(path.c_str(), ("/root" + path).c_str(), nullptr, MS_MOVE);
  }
  Require(chdir("/root"), "chdir");
  Mount(".", "/", nullptr, MS_MOVE);
  Require(chroot("."), "chroot");
}

void Boot() {
  Mount("devtmpfs", "/dev", "devtmpfs", MS_NOSUID);
  Mount("proc", "/proc", "proc", MS_NOSUID | MS_NODEV | MS_NOEXEC);
  Mount("sysfs", "/sys", "sysfs", MS_NOSUID | MS_NODEV | MS_NOEXEC);
  const auto identity =
      protocol::ParseKernelArguments(ReadFile("/proc/cmdline")).value_or(protocol::Identity());
  SetClock(identity);

  LoadModules();
  // The balloon's driver has just set this to 2 MiB blocks, which leaves most freed pages
  // unreported.
  WriteFile("/sys/module/page_reporting/parameters/page_reporting_order", "2");
  SetAddress(identity);

  // Inode tables that were never written read as zeros already.
  Mount(kDisk, "/root", "ext4", MS_NOATIME, "discard,noinit_itable");
  GrowToFillDisk();
  InstallAgent();
  SwitchRoot();
  SetNames(identity);

  // The kernel passes arguments that it does not know as the environment.
  const char* next = getenv("coppice_init");
  if (next == nullptr) next = "/sbin/init";
  Require(execl(next, next, nullptr), next);
}

}  // namespace
}  // namespace coppice::init

int main() { coppice::init::Boot(); }
