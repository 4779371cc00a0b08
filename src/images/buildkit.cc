#include "images/buildkit.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_join.h>
#include <fcntl.h>
#include <sys/file.h>

#include <deque>
#include <thread>

#include "base/file.h"
#include "base/open_file.h"
#include "base/private_folder.h"
#include "base/units.h"
#include "pages/hash.h"

namespace coppice::images {
namespace {

namespace fs = std::filesystem;

constexpr std::chrono::milliseconds kLookEvery{20};
constexpr std::chrono::seconds kLongestExit{5};
constexpr int kKeptLayersMegabytes = 16000;
constexpr size_t kQuotedLines = 40;
constexpr char kNeedlessWarning[] = "failed check for fsverity support";
// A socket's path has at most 107 bytes, so it is named from the current folder.
constexpr char kAddress[] = "--addr=unix:///proc/self/cwd/socket";

// Runs the daemon in the background, holding `running`, until nobody holds `users`. It then
// holds that too, so that no new user meets a daemon that is exiting.
constexpr char kKeeper[] = R"sh(exec 8>running 9>users
flock --nonblock 8 || exit 0
printf %s "$0" >surroundings
echo started
exec >log 2>&1
{
  short=$(mktemp -d /tmp/coppice-XXXXXX) || exit
  TMPDIR=$short XDG_RUNTIME_DIR=$short "$@" --otel-socket-path=$short/traces 8>&- 9>&- &
  daemon=$!
  { flock 9 && kill $daemon; } 8>&- &
  wait $daemon
  rm -rf $short
  flock --unlock 8
  kill $!
} &
)sh";

// A user who deletes the cache cannot delete those files of its layers that other users own.
constexpr char kClearRemains[] = R"(test -e root/cache.db || rm -rf root; exec "$0" "$@")";

// Runs a command in a new user namespace with the same ids as root's. rootlesskit is not for root.
// The highest ids are left out, since runc takes a namespace that has them all for the machine's.
constexpr char kInUserNamespace[] = R"sh({
  while test /proc/$$/ns/user -ef /proc/self/ns/user; do sleep 0.01; done
  for map in uid_map gid_map; do
    awk '{print $1, $1, ($3 < 1e9 ? $3 : 1e9)}' /proc/self/$map >/proc/$$/$map || kill $$
  done
} &
exec unshare --user --mount sh -c \
  'until grep -q . /proc/self/gid_map; do sleep 0.01; done; exec "$0" "$@"' "$0" "$@"
)sh";

fs::path BuildKitProgram(const char* name) {
  return ProgramFolder().parent_path() / "libexec/buildkit" / name;
}

// What a daemon takes from its client's variables, besides PATH. They decide how an ADD fetches.
std::vector<std::string> InheritedVariables() {
  std::vector<const char*> names = {"HOME", "SSL_CERT_DIR", "SSL_CERT_FILE"};
  names.insert(names.end(), kProxyVariables.begin(), kProxyVariables.end());
  std::vector<std::string> variables;
  for (const char* name : names) {
    if (const char* value = std::getenv(name))
      variables.push_back(fmt::format("{}={}", name, value));
  }
  return variables;
}

// Clients share a daemon only if this hash shows that they would start the same one.
std::string Surroundings() {
  std::vector<std::string> parts = InheritedVariables();
  for (const char* link : {"/proc/self/ns/mnt", "/proc/self/ns/net"})
    parts.push_back(fs::read_symlink(link));
  return ToHex(Sha256(AsBytes(absl::StrJoin(parts, "\n"))));
}

// It is kUnavailable while the daemon exits.
absl::StatusOr<FileDescriptor> JoinUsers(const fs::path& folder) {
  FileDescriptor file(::open((folder / "users").c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  if (file.valid() && ::flock(file.get(), LOCK_SH | LOCK_NB) == 0) return file;
  return FileError(errno, "lock", folder / "users");
}

bool IsHeld(const fs::path& lock) {
  return absl::IsUnavailable(LockFile(lock, /*wait=*/false).status());
}

// Root in a container may lack the namespaces or the cgroups, and then needs a user namespace.
bool CanRunContainersAsRoot() {
  return ::geteuid() == 0 && AskTool({"unshare", "--mount", "true"}, {}).ok() &&
         (::access("/sys/fs/cgroup/cgroup.procs", W_OK) == 0 ||
          ::access("/sys/fs/cgroup/devices/cgroup.procs", W_OK) == 0);
}

// The daemon has mounts of its own, so that none outlives it.
absl::StatusOr<std::vector<std::string>> DaemonCommand(const fs::path& folder) {
  RETURN_IF_ERROR(AskTool({"runc", "--version"}, {}).status());
  std::vector<std::string> command = {"sh",
                                      "-c",
                                      kClearRemains,
                                      BuildKitProgram("buildkitd"),
                                      kAddress,
                                      "--config=/dev/null",
                                      "--root=" + (folder / "root").string(),
                                      "--containerd-worker=false",
                                      "--oci-worker-net=host",
                                      "--oci-worker-gc=false",

                                      "--allow-insecure-entitlement=network.host"};
  if (CanRunContainersAsRoot()) {
    command.insert(command.begin(), {"unshare", "--mount", "--propagation=slave"});
    return command;
  }
  if (::geteuid() == 0) {
    command.insert(command.begin(), {"sh", "-c", kInUserNamespace});
  } else {
    RETURN_IF_ERROR(AskTool({"rootlesskit", "--version"}, {}).status());
    command.insert(command.begin(), "rootlesskit");
  }
  command.emplace_back("--oci-worker-rootless");
  if (!AskTool({"unshare", "--map-root-user", "--pid", "--fork", "--mount-proc", "true"}, {}).ok())
    command.emplace_back("--oci-worker-no-process-sandbox");
  return command;
}

// Returns false if another client was quicker.
absl::StatusOr<bool> StartDaemon(const fs::path& folder) {
  ASSIGN_OR_RETURN(std::vector<std::string> command, DaemonCommand(folder));
  command.insert(command.begin(), {"setsid", "sh", "-c", kKeeper, Surroundings()});
  std::vector<std::string> variables = InheritedVariables();
  if (const char* path = std::getenv("PATH")) variables.push_back(fmt::format("PATH={}", path));
  command.insert(command.begin(), variables.begin(), variables.end());
  command.insert(command.begin(), {"env", "-i"});
  ASSIGN_OR_RETURN(const std::string said, AskTool(command, {}, folder));
  return !said.empty();
}

// Returns once a daemon answers, which then runs until the result is dropped.
absl::StatusOr<FileDescriptor> UseAnyDaemon(const fs::path& folder, const Waiter& waiter) {
  const fs::path client = BuildKitProgram("buildctl");
  RETURN_IF_ERROR(MakePrivateFolder(folder));
  absl::StatusOr<FileDescriptor> use;
  while (absl::IsUnavailable((use = JoinUsers(folder)).status())) {
    if (waiter.stop.stop_requested()) return absl::CancelledError("Interrupted.");
    std::this_thread::sleep_for(kLookEvery);
  }
  RETURN_IF_ERROR(use.status());
  for (bool started = false;
       !AskTool({client, kAddress, "debug", "info"}, {.stop = waiter.stop}, folder).ok();
       std::this_thread::sleep_for(kLookEvery)) {
    if (waiter.stop.stop_requested()) return absl::CancelledError("Interrupted.");
    if (IsHeld(folder / "running")) continue;
    if (started) {
      ASSIGN_OR_RETURN(std::string log, ReadFile(folder / "log"));
      absl::StripAsciiWhitespace(&log);
      return absl::FailedPreconditionError("BuildKit did not start:\n" + log);
    }
    ASSIGN_OR_RETURN(started, StartDaemon(folder));
  }
  return use;
}

}  // namespace

absl::StatusOr<std::unique_ptr<BuildKit>> BuildKit::Use(const Waiter& waiter) {
  const fs::path client = BuildKitProgram("buildctl");
  if (!fs::exists(client)) {
    return absl::NotFoundError(fmt::format(
        "this needs {}, which comes with Coppice. Run `make product`, or unpack the whole package",
        client.string()));
  }
  const fs::path folder = CacheFolder() / "layers";
  for (bool has_waited = false;; has_waited = true) {
    ASSIGN_OR_RETURN(FileDescriptor use, UseAnyDaemon(folder, waiter));
    ASSIGN_OR_RETURN(const std::string surroundings, ReadFile(folder / "surroundings"));
    if (surroundings == Surroundings())
      return std::unique_ptr<BuildKit>(new BuildKit(folder, std::move(use)));
    if (!has_waited) waiter.progress("wait for a build that has another network, home or proxy");
    use = FileDescriptor();
    while (IsHeld(folder / "running") &&
           ReadFile(folder / "surroundings").value_or("") == surroundings) {
      if (waiter.stop.stop_requested()) return absl::CancelledError("Interrupted.");
      std::this_thread::sleep_for(kLookEvery);
    }
  }
}

BuildKit::~BuildKit() {
  // The daemon's own collector would first run after a minute, which most builds do not last.
  AskTool({BuildKitProgram("buildctl"), kAddress, "prune", "--all",
           fmt::format("--keep-storage={}", kKeptLayersMegabytes)},
          {}, folder_)
      .IgnoreError();
  use_ = FileDescriptor();
  const auto has_users = [&] { return IsHeld(folder_ / "users") && JoinUsers(folder_).ok(); };
  const auto deadline = std::chrono::steady_clock::now() + kLongestExit;
  while (IsHeld(folder_ / "running") && !has_users() && std::chrono::steady_clock::now() < deadline)
    std::this_thread::sleep_for(kLookEvery);
}

absl::Status BuildKit::Build(const std::vector<std::string>& options, const fs::path& folder,
                             const Waiter& waiter) const {
  if (!fs::is_symlink(folder / "socket")) fs::create_symlink(folder_ / "socket", folder / "socket");
  // A killed client's build must end, or else the daemon would wait for it before it exits.
  std::vector<std::string> command = {"setpriv", "--pdeathsig=TERM", BuildKitProgram("buildctl"),
                                      kAddress, "build"};
  command.insert(command.end(), options.begin(), options.end());
  std::deque<std::string> last_lines;
  const auto read = [&](const std::string& line) {
    if (absl::StrContains(line, kNeedlessWarning)) return;
    waiter.progress(line);
    last_lines.push_back(line);
    if (last_lines.size() > kQuotedLines) last_lines.pop_front();
  };
  absl::Status status = RunTool(command, {read, waiter.stop}, folder);
  if (!absl::IsFailedPrecondition(status)) return status;
  return absl::FailedPreconditionError("the build failed:\n" + absl::StrJoin(last_lines, "\n"));
}

}  // namespace coppice::images
