#include "etcd_supervisor/etcd_program.h"

#include <fmt/format.h>

#include <cstdlib>

#include "base/fault_point.h"
#include "base/file.h"
#include "base/run_program.h"
#include "tree/etcd_version.h"

namespace coppice::tree {

namespace fs = std::filesystem;

fs::path EtcdProgram() {
  const char* chosen = kHasTestHooks ? std::getenv("COPPICE_ETCD") : nullptr;
  return chosen != nullptr ? chosen : ProgramFolder().parent_path() / "libexec/etcd/etcd";
}

bool RunsEarlierEtcd(pid_t process) {
  constexpr std::string_view kHeading = "etcd Version: ";
  const fs::path program = fmt::format("/proc/{}/exe", process);
  if (std::error_code unknown; fs::equivalent(program, EtcdProgram(), unknown)) return false;
  const std::string output = RunProgram({program, "--version"}).value_or("");
  return output.starts_with(kHeading) && IsEarlierEtcd(output.substr(kHeading.size()));
}

}  // namespace coppice::tree
