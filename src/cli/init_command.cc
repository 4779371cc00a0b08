// Starting an environment of one's own (docs/your-own-environment.md).

#include <fmt/ranges.h>

#include "base/file.h"
#include "base/open_file.h"
#include "cli/command_line.h"
#include "cli/local_files.h"
#include "convert/project.h"
#include "environment/environment.h"
#include "environment/environment_file.h"

namespace coppice::cli {
namespace {

namespace fs = std::filesystem;

constexpr char kTemplate[] =
    R"toml(# How to make a ready cluster. Try it with `coppice create ./THIS_FOLDER`.
#
# It is booted and set up once; later creates start from the result at once. Each entry below is
# cached too, so after an edit only that entry and those after it are run again.
# Every key is optional, and lines that are commented out show what else there is.

# The machines' processor: "amd64" or "riscv64". Without this line it is riscv64.
arch = "amd64"

# A count, which names them m0, m1, ..., or a list of names. They reach each other by name.
machines = ["server", "client"]

# Of each machine. Only what a guest uses costs anything.
memory = "1GiB"
#disk = "16GiB"

# Debian 13 packages. Machines have no route out, so `apt install` will not work inside:
# list all that you need here. Changing anything above the entries starts again from the boot.
packages = ["busybox", "curl"]

# Decides all that is random in the guests, such as the keys that they make.
#seed = 0

# The entries are done in this order: images, files, setup, ready. Each takes `on`, a machine or a
# list of them (all, by default), and `timeout`, in guest seconds (600).

# Copies a file, or all the files below a folder. `from` is relative to this folder.
#[[files]]
#from = "site"
#to = "/srv/site"
#on = "server"

# Installs Docker, and loads container images from `docker save` or an OCI archive. They must be for
# the machines' processor:
#   docker pull --platform linux/amd64 alpine && docker save alpine -o alpine.tar
#[[images]]
#from = "alpine.tar"

# Runs as root, in `sh -e`. What it leaves in the background lives on.
[[setup]]
name = "start a web server"
on = "server"
run = """
  mkdir -p /srv/site
  echo "Hello from $(hostname)" >/srv/site/index.html
  busybox httpd -p 80 -h /srv/site
"""

# Is tried every half second until it succeeds. The cluster is saved once all of these have.
[[ready]]
name = "the client reaches it"
on = "client"
run = "curl -fsS http://server/"
)toml";

absl::Status CopyEnvironment(const fs::path& source, const fs::path& folder) {
  RETURN_IF_ERROR(MakeFolders(folder));
  std::error_code error;
  fs::copy(source, folder, fs::copy_options::recursive, error);
  if (error) return FileError(error.value(), "copy " + source.string() + " into", folder);
  for (const fs::directory_entry& each : fs::directory_iterator(source, error)) {
    const fs::path copy = folder / each.path().filename();
    RETURN_IF_ERROR(each.is_directory(error) ? SyncTree(copy) : SyncPath(copy));
  }
  return SyncPath(folder);
}

absl::Status WriteFiles(const std::map<std::string, std::string>& files, const fs::path& folder) {
  RETURN_IF_ERROR(MakeFolders(folder));
  for (const auto& [name, content] : files) {
    const mode_t mode = name == kEnvironmentFile ? 0644 : 0600;  // The others may hold secrets.
    RETURN_IF_ERROR(WriteFileAtomically(fs::absolute(folder / name), content, mode));
  }
  return absl::OkStatus();
}

struct Init {
  void Declare(CLI::App& app) {
    app.add_option("FOLDER", folder, "Made if need be [default: this one]");
    app.add_option("--from", model,
                   "A Compose file, a Helm chart or Kubernetes manifests to run; or an environment "
                   "to copy, such as swarm")
        ->type_name("SOURCE");
    app.add_option("-f,--values", overrides,
                   "A chart's values, or a further Compose file. May be repeated")
        ->check(CLI::ExistingFile)
        ->allow_extra_args(false)
        ->needs("--from");
    app.add_option("-n,--namespace", kubernetes_namespace,
                   "For a chart, or for manifests that name none [default: default]")
        ->needs("--from");
    // It is hidden, since it is for the adapter for Harbor.
    app.add_option("--project-directory", compose_folder)->check(CLI::ExistingDirectory)->group("");
    app.add_flag("--force", force,
                 "Replace what was written from a Compose file, a chart or manifests");
  }

  // Returns what could not be carried over.
  absl::StatusOr<std::vector<std::string>> Write(const fs::path& file) const {
    std::error_code error;
    const absl::StatusOr<fs::path> environment = FindEnvironment(model);
    const bool is_copy = !model.empty() && overrides.empty() && kubernetes_namespace.empty() &&
                         environment.ok() && !fs::equivalent(*environment, folder, error);
    if (fs::exists(file, error) && (!force || model.empty() || is_copy)) {
      return absl::FailedPreconditionError(
          fmt::format("There is a {} already. Edit it, or name another folder.{}", file.string(),
                      model.empty() || is_copy ? "" : " --force replaces it."));
    }
    if (model.empty() || is_copy) {
      RETURN_IF_ERROR(is_copy ? CopyEnvironment(*environment, folder)
                              : WriteFiles({{kEnvironmentFile, kTemplate}}, folder));
      return std::vector<std::string>();
    }
    if (!fs::exists(model, error)) {
      return absl::NotFoundError(
          fmt::format("There is no file or folder {}, and the bundled environments are {}.", model,
                      fmt::join(BundledEnvironments(), ", ")));
    }
    ASSIGN_OR_RETURN(const convert::Draft draft,
                     convert::Convert({model, overrides, compose_folder, kubernetes_namespace},
                                      folder, {Progress}));
    RETURN_IF_ERROR(WriteFiles(draft.Files(), folder));
    return draft.notes();
  }

  absl::Status Run(Invocation& invocation) const {
    const fs::path file = (folder / kEnvironmentFile).lexically_normal();
    ASSIGN_OR_RETURN(const std::vector<std::string> notes, Write(file));
    std::string text = notes.empty() ? "" : "Not carried over:\n";
    for (const std::string& note : notes) text += fmt::format("  {}\n", note);
    invocation.Report({{"path", fs::absolute(file).string()}, {"not_carried_over", notes}},
                      fmt::format("{}Wrote {}. Edit it, and then run `coppice create {}`.\n", text,
                                  file.string(), folder.string()));
    return absl::OkStatus();
  }

  fs::path folder = ".";
  std::string model;
  std::vector<fs::path> overrides;
  std::optional<std::string> compose_folder;
  std::string kubernetes_namespace;
  // Gain: a project that has changed is converted again, in place. Off because that overwrites the
  // user's edits to the files written before. Turn it on once those are saved elsewhere
  // (journal/your-own-project.md).
  bool force = false;
};

}  // namespace

void AddInitCommand(CommandLine& line) {
  line.Add<Init>("init", "Write an environment.toml, to make an environment of your own");
}

}  // namespace coppice::cli
