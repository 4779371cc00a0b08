#include <absl/strings/str_split.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <fstream>

#include "base/architecture.h"
#include "base/cpus.h"
#include "base/file.h"
#include "base/size.h"
#include "base/units.h"
#include "cli/doctor.h"
#include "cli/local_fleet.h"
#include "etcd_supervisor/etcd_program.h"
#include "machine/self_check.h"

namespace coppice::cli {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kSmallestUsefulBudget = 2_GiB;
constexpr uint64_t kRoomToBuildAnImage = 5_GiB;
constexpr rlim_t kFewestOpenFiles = 4096;

std::string KernelSetting(const char* path) {
  std::string line;
  std::ifstream file(path);
  std::getline(file, line);
  return line;
}

bool IsProgram(const fs::path& path) { return access(path.c_str(), X_OK) == 0; }

bool IsOnPath(const std::string& name) {
  const char* path = std::getenv("PATH");
  const std::vector<std::string> folders = absl::StrSplit(path == nullptr ? "" : path, ':');
  return std::ranges::any_of(folders, [&](const fs::path& in) { return IsProgram(in / name); });
}

void ExamineHardware(Findings& findings) {
  if (__builtin_cpu_supports("avx2") && __builtin_cpu_supports("bmi2") &&
      __builtin_cpu_supports("fma")) {
    findings.Ok("cpu", Count(UsableCpus(), "usable CPU") + ", with AVX2, BMI2 and FMA");
  } else {
    findings.Warning("cpu", "Without AVX2, BMI2 and FMA, guests are interpreted, and very slow",
                     "Use a newer CPU. In a virtual machine, pass the host's CPU model through.");
  }
  if (const absl::StatusOr<std::string> signature = CheckAmd64Host(); signature.ok()) {
    findings.Ok("amd64", "This machine runs amd64 clusters, with the signature " + *signature);
  } else {
    findings.Warning("amd64",
                     "No amd64 cluster can run here: " + std::string(signature.status().message()),
                     "Use riscv64 on this machine.");
  }
  const std::string budget = "A host's default budget here is " + FormatSize(DefaultBudget());
  if (DefaultBudget() >= kSmallestUsefulBudget) return findings.Ok("memory", budget);
  findings.Warning("memory", budget, "A swarm will spill to disk. Use a machine with more.");
}

void ExamineKernel(Findings& findings) {
  if (prctl(PR_GET_SECCOMP) < 0) {
    findings.Problem("kernel", "It has no seccomp, so the engine cannot be confined",
                     "Boot a kernel with CONFIG_SECCOMP_FILTER, such as Debian's.");
  }
  if (KernelSetting("/proc/sys/vm/overcommit_memory") == "2") {
    findings.Warning("kernel", "It counts addresses that the engine reserves as memory in use",
                     "Run `sysctl vm.overcommit_memory=0`. The budget is what bounds a host.");
  }
  if (KernelSetting("/sys/kernel/mm/transparent_hugepage/enabled").ends_with("[never]")) {
    findings.Warning("kernel", "Huge pages are off, which slows guests",
                     "Write madvise to /sys/kernel/mm/transparent_hugepage/enabled.");
  }
  findings.OtherwiseOk("kernel", "It can confine the engine, and lend it addresses");

  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  const std::string files = fmt::format("A process may have {} files open", limit.rlim_cur);
  if (limit.rlim_cur >= kFewestOpenFiles) return findings.Ok("open-files", files);
  findings.Warning("open-files", files + ", and a host needs one for each connection",
                   "For a large fleet, run `ulimit -n 65536` first. The systemd units do.");
}

void ExaminePrograms(Findings& findings) {
  for (const std::filesystem::path& program :
       {ProgramFolder() / "coppice-engine", ProgramFolder() / "coppice-image",
        tree::EtcdProgram()}) {
    if (IsProgram(program)) continue;
    findings.Problem("programs", program.string() + " is missing",
                     "Run `make`, or unpack the whole package. Link to `coppice`; don't copy it.");
  }
  findings.OtherwiseOk("programs", "The engine, the image builder and etcd are here");

  if (IsOnPath("mmdebstrap") && IsOnPath("riscv64-linux-gnu-objcopy")) {
    return findings.Ok("images", "The tools that build an environment's image are here");
  }
  findings.Warning("images", "Without the image tools, only booted environments can be created",
                   "Run scripts/install-packages, or copy what `coppice cached` names elsewhere.");
}

void ExamineCache(Findings& findings) {
  std::error_code ignored;
  fs::path folder = fs::absolute(CacheFolder());
  while (!fs::exists(folder, ignored) && folder.has_relative_path()) folder = folder.parent_path();
  const uint64_t free_bytes = fs::space(folder, ignored).available;
  const std::string room =
      fmt::format("{} has {} free", CacheFolder().string(), FormatSize(free_bytes));
  if (!fs::is_directory(folder, ignored) || access(folder.c_str(), W_OK) != 0) {
    findings.Problem("cache", CacheFolder().string() + " cannot be written",
                     "Set COPPICE_CACHE to a folder of this user's.");
  } else if (free_bytes < kRoomToBuildAnImage) {
    findings.Warning("cache", room, "Make room for new environments, or set COPPICE_CACHE.");
  } else {
    findings.Ok("cache", room);
  }
}

}  // namespace

void ExamineMachine(Findings& findings) {
  ExamineHardware(findings);
  ExamineKernel(findings);
  ExaminePrograms(findings);
  ExamineCache(findings);
}

}  // namespace coppice::cli
