// The first process of every boot, and the only program that the initramfs runs. It does in a few
// million instructions what initramfs-tools and a network service would, then becomes
// systemd. If the host asks for it, or the disk will not do, it starts the agent alone instead.

#include <fcntl.h>
#include <sys/ioctl.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <cstdlib>
#include <cstring>
#include <filesystem>
#include <vector>

#include "init/identity.h"
#include "init/rescue.h"
#include "init/system.h"
#include "protocol/gateway.h"
#include "protocol/processor.h"
#include "protocol/wall_clock.h"

namespace coppice::init {
namespace {

namespace fs = std::filesystem;
using protocol::BootMode;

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

bool HasMountPoints() {
  return std::ranges::all_of(std::array{"dev", "proc", "run", "sys"}, [](const std::string& name) {
    const std::string path = "/root/" + name;
    mkdir(path.c_str(), 0755);
    struct stat found {};
    return lstat(path.c_str(), &found) == 0 && S_ISDIR(found.st_mode);
  });
}

// Mounts the disk at /root, or returns why it cannot be the root.
std::optional<std::string> MountDisk(BootMode mode) {
  if (mode == BootMode::kDiskless) return "the machine did not come up with /dev/vda mounted";
  mkdir("/root", 0755);
  // Inode tables that were never written read as zeros already. A superblock can ask for a panic at
  // the first error.
  std::string options = "discard,noinit_itable";
  if (mode == BootMode::kRescue) options += ",errors=remount-ro";
  if (mount(kDisk, "/root", "ext4", MS_NOATIME, options.c_str()) != 0) {
    return std::string("/dev/vda cannot be mounted: ") + strerror(errno);
  }
  if (HasMountPoints()) return std::nullopt;
  umount("/root");
  return "one of /dev, /proc, /run and /sys is not a folder on /dev/vda";
}

// The agent lives in memory, read-only, where neither `rm -rf` nor a full disk can reach it. This
// also keeps it out of the disk, which therefore outlives new versions of it.
void InstallAgent() {
  Mount("tmpfs", "/root/run", "tmpfs", MS_NOSUID | MS_NODEV, "mode=0755,size=20%");
  Mount("coppice", "/root/run/coppice", "tmpfs", 0, "mode=0755");
  fs::copy("/coppice", "/root/run/coppice");
  fs::create_symlink(protocol::kAgentProgram, std::string("/root") + protocol::kFileTool);
  Mount("coppice", "/root/run/coppice", nullptr, MS_REMOUNT | MS_RDONLY);

  const fs::path generator = std::string("/root") + protocol::kClockGenerator;
  fs::create_directories(generator.parent_path());
  fs::create_symlink(protocol::kAgentProgram, generator);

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

// A machine that was off, or has been reimaged, has missed that step of the set-up. It comes before
// systemd, so that no service reads the old store of certificates.
void TrustGatewayOnce() {
  if (access(protocol::kHasTrustedFile, F_OK) == 0) return;
  waitpid(Start({"/run/coppice/sh", "sh", "-c", protocol::kTrustAtBootCommand}), nullptr, 0);
}

// Returns, with the reason, only if the disk's init cannot be started.
std::string RunInitFromDisk() {
  // The kernel passes arguments that it does not know as the environment.
  const char* next = getenv("coppice_init");
  if (next == nullptr) next = "/sbin/init";
  const pid_t standby = Start({protocol::kAgentProgram, protocol::kAgentProgram, "--standby"});
  execl(next, next, nullptr);
  const std::string why = std::string(next) + " cannot be run: " + strerror(errno);
  kill(standby, SIGKILL);
  return why;
}

void Boot() {
  Mount("devtmpfs", "/dev", "devtmpfs", MS_NOSUID);
  Mount("proc", "/proc", "proc", MS_NOSUID | MS_NODEV | MS_NOEXEC);
  Mount("sysfs", "/sys", "sysfs", MS_NOSUID | MS_NODEV | MS_NOEXEC);
  const protocol::Identity identity = ReadIdentity();
  const std::string& name = identity.members[identity.index];
  SetClock(identity);

  LoadModules();
  // The balloon's driver has just set this to 2 MiB blocks, which leaves most freed pages
  // unreported.
  WriteFile("/sys/module/page_reporting/parameters/page_reporting_order", "2");
  // Nor are freed pages reported while they are on a per-CPU list, so keep those lists short.
  WriteFile("/proc/sys/vm/percpu_pagelist_high_fraction", "100000");
  // The disk serves each request at once, so there is never a queue to sort.
  WriteFile("/sys/block/vda/queue/scheduler", "none");
  SetAddress(identity);

  const auto [mode, clock_shift_ns, has_gateway] = ReadBootOrders();
  protocol::WallClock wall_clock;
  wall_clock.ShiftTo(clock_shift_ns);
  wall_clock.Note();
  // Otherwise the kernel itself would run the disk's modprobe.
  if (mode != BootMode::kNormal) WriteFile("/proc/sys/kernel/modprobe", "\n");
  const std::optional<std::string> why_diskless = MountDisk(mode);
  if (why_diskless) {
    Mount("rescue", "/root", "tmpfs", 0, "mode=0755");
  } else if (mode == BootMode::kNormal) {
    GrowToFillDisk();
  }
  InstallAgent();
  SwitchRoot();
  if constexpr (protocol::kIsAmd64) {
    waitpid(Start({protocol::kForeignProgram, protocol::kForeignProgram}), nullptr, 0);
  }

  if (why_diskless) {
    FurnishEmptyRoot();
    RunAgentAlone(name, *why_diskless + ", so the root is in memory");
  } else if (mode == BootMode::kNormal) {
    SetNames(identity);
    if (has_gateway) TrustGatewayOnce();
    RunAgentAlone(name, RunInitFromDisk());
  } else {
    RunAgentAlone(name, "it was asked for, or the normal boot did not bring the agent up");
  }
}

}  // namespace
}  // namespace coppice::init

int main() { coppice::init::Boot(); }
