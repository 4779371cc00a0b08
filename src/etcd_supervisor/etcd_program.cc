#include "etcd_supervisor/etcd_program.h"

#include <filesystem>

#include "base/run_program.h"
#include "tree/etcd_version.h"

namespace coppice::tree {

namespace fs = std::filesystem;

std::string EtcdProgram() {
  const fs::path bundled = fs::read_symlink("/proc/self/exe").replace_filename("etcd");
  std::error_code ignored;
  return fs::exists(bundled, ignored) ? bundled : "etcd";
}

absl::Status CheckEtcdProgram() {
  constexpr std::string_view kHeading = "etcd Version: ";
  const std::string program = EtcdProgram();
  const std::string output = RunProgram({program, "--version"}).value_or("");
  const size_t heading = output.find(kHeading);
  if (heading == std::string::npos) return absl::OkStatus();
  const size_t begin = heading + kHeading.size();
  return CheckEtcdVersion(output.substr(begin, output.find('\n', begin) - begin),
                          program == "etcd" ? "The etcd on PATH" : program);
}

}  // namespace coppice::tree
