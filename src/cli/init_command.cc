// Starting an environment of one's own (docs/your-own-environment.md).

#include "base/file.h"
#include "base/open_file.h"
#include "cli/command_line.h"
#include "cli/local_files.h"
#include "environment/environment.h"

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

# The entries are done in this order: files, images, setup, ready. Each takes `on`, a machine or a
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

struct Init {
  void Declare(CLI::App& app) {
    app.add_option("FOLDER", folder, "Made if need be [default: this one]");
    app.add_option("--from", model, "Copy this environment instead, such as swarm")
        ->type_name("ENVIRONMENT");
  }

  absl::Status Run(Invocation& invocation) const {
    const fs::path file = (folder / "environment.toml").lexically_normal();
    std::error_code error;
    if (fs::exists(file, error)) {
      return absl::FailedPreconditionError(
          fmt::format("There is a {} already. Edit it, or name another folder.", file.string()));
    }
    if (model.empty()) {
      RETURN_IF_ERROR(MakeFolders(folder));
      RETURN_IF_ERROR(WriteFileAtomically(fs::absolute(file), kTemplate));
    } else {
      ASSIGN_OR_RETURN(const fs::path source, FindEnvironment(model));
      RETURN_IF_ERROR(MakeFolders(folder));
      fs::copy(source, folder, fs::copy_options::recursive, error);
      if (error) return FileError(error.value(), "copy " + model + " into", folder);
      for (const fs::directory_entry& each : fs::directory_iterator(source, error)) {
        const fs::path copy = folder / each.path().filename();
        RETURN_IF_ERROR(each.is_directory(error) ? SyncTree(copy) : SyncPath(copy));
      }
      RETURN_IF_ERROR(SyncPath(folder));
    }
    invocation.Report({{"path", fs::absolute(file).string()}},
                      fmt::format("Wrote {}. Edit it, and then run `coppice create {}`.\n",
                                  file.string(), folder.string()));
    return absl::OkStatus();
  }

  fs::path folder = ".";
  std::string model;
};

}  // namespace

void AddInitCommand(CommandLine& line) {
  line.Add<Init>("init", "Write an environment.toml, to make an environment of your own");
}

}  // namespace coppice::cli
