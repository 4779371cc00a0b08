#include "cli/built_environment.h"

#include "base/open_file.h"
#include "base/private_folder.h"
#include "cli/command_line.h"
#include "cli/local_files.h"
#include "cli/signals.h"
#include "environment/environment_file.h"
#include "images/built_folder.h"

namespace coppice::cli {
namespace {

namespace fs = std::filesystem;

struct BuildCommand {
  void Declare(CLI::App& app) {
    app.add_option("FOLDER", folder, "A folder with environment.toml")->required();
    app.add_option("OUTPUT", output, "A new folder, which `create` takes with no tool or registry")
        ->required();
    app.add_option("--arch", arch, "amd64 or riscv64 [default: the environment's own]")
        ->envname("COPPICE_ARCH");
  }

  absl::Status Run(Invocation& invocation) const {
    const fs::path target = (fs::absolute(output) / "").lexically_normal().parent_path();
    if (std::error_code error; fs::exists(target, error) && !fs::is_empty(target, error)) {
      return absl::InvalidArgumentError(
          fmt::format("{} is not an empty folder. Remove it, or choose another.", output.string()));
    }
    const Interruption interruption;
    BuiltEnvironment built(target);
    RETURN_IF_ERROR(built.Build(
        folder.filename() == kEnvironmentFile ? fs::absolute(folder).parent_path() : folder, arch,
        {Progress, interruption.token()}));
    RETURN_IF_ERROR(SyncTree(built.path()));
    if (::rename(built.path().c_str(), target.c_str()) != 0)
      return FileError(errno, "make", target);
    RETURN_IF_ERROR(SyncPath(target.parent_path()));
    invocation.Report({{"path", target.string()}},
                      fmt::format("Wrote {0}. Run `coppice create {0}`.\n", output.string()));
    return absl::OkStatus();
  }

  fs::path folder;
  fs::path output;
  std::string arch;
};

}  // namespace

BuiltEnvironment::BuiltEnvironment(const fs::path& neighbour) : path_(DraftPath(neighbour)) {}

BuiltEnvironment::~BuiltEnvironment() {
  std::error_code only_wastes_space;
  fs::remove_all(path_, only_wastes_space);
}

absl::Status BuiltEnvironment::Build(const fs::path& environment_folder, const std::string& arch,
                                     const images::Waiter& waiter) {
  std::optional<Architecture> architecture;
  if (!arch.empty()) {
    ASSIGN_OR_RETURN(architecture, ParseArchitecture(arch));
  }
  RETURN_IF_ERROR(MakeFolders(path_.parent_path()));
  RETURN_IF_ERROR(MakePrivateFolder(path_));
  return images::WriteBuiltFolder(environment_folder, architecture, path_, waiter);
}

void AddBuildCommand(CommandLine& line) {
  line.Add<BuildCommand>("build", "Build and pull an environment's images, to create it elsewhere");
}

}  // namespace coppice::cli
