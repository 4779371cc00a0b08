// Moving files and connections between here and machines.

#include <absl/cleanup/cleanup.h>
#include <arpa/inet.h>
#include <fcntl.h>
#include <netinet/tcp.h>
#include <sys/stat.h>

#include <regex>
#include <semaphore>
#include <thread>

#include "base/open_file.h"
#include "base/run_program.h"
#include "cli/command_line.h"
#include "cli/remote_task.h"

namespace coppice::cli {
namespace {

namespace fs = std::filesystem;

// A file with no name. tar reaches it through `path`.
struct ScratchFile {
  FileDescriptor fd{open(fs::temp_directory_path().c_str(), O_TMPFILE | O_RDWR | O_CLOEXEC, 0600)};
  std::string path = fmt::format("/proc/{}/fd/{}", getpid(), fd.get());
};

// Files and folders go as cp -r would copy them: into a folder that exists, or else under the new
// name. Folders travel as tar archives.
class Copier {
 public:
  Copier(const Client& client, v1::Target target) : client_(client), target_(std::move(target)) {}

  absl::Status Upload(const fs::path& from, fs::path to) const {
    struct stat info {};
    if (stat(from.c_str(), &info) != 0) return FileError(errno, "read", from);
    ASSIGN_OR_RETURN(const std::string kind, RemoteKind(to));
    if (kind == "folder" || !to.has_filename()) to /= NameOf(from);
    if (S_ISDIR(info.st_mode)) {
      const ScratchFile archive;
      RETURN_IF_ERROR(RunProgram({"tar", "-cf", archive.path, "-C", from, "."}).status());
      return Run(Script(R"(mkdir -p -- "$0" && tar -xmof - -C "$0")", to), archive.fd.get(),
                 STDERR_FILENO);
    }
    const FileDescriptor file(open(from.c_str(), O_RDONLY | O_CLOEXEC));
    if (!file.valid()) return FileError(errno, "read", from);
    v1::Task task;
    task.mutable_write_file()->set_path(to);
    task.mutable_write_file()->set_mode(info.st_mode & 0777);
    return Run(task, file.get(), STDERR_FILENO);
  }

  absl::Status Download(const fs::path& from, fs::path to) const {
    ASSIGN_OR_RETURN(const std::string kind, RemoteKind(from));
    if (kind.empty()) {
      return absl::NotFoundError(fmt::format("{} has no {}.", target_.machine(), from.string()));
    }
    std::error_code error;
    if (fs::is_directory(to, error) || !to.has_filename()) to /= NameOf(from);
    fs::create_directories(kind == "folder" ? to : to.parent_path(), error);
    if (kind == "folder") {
      const ScratchFile archive;
      RETURN_IF_ERROR(Run(Script(R"(tar -cf - -C "$0" .)", from), -1, archive.fd.get()));
      // A guest is not to be trusted with owners, or with set-id bits.
      return RunProgram({"tar", "-xmof", archive.path, "--no-same-permissions", "-C", to}).status();
    }
    const fs::path draft = fmt::format("{}.{}.partial", to.string(), getpid());
    const absl::Cleanup discard = [&] { unlink(draft.c_str()); };
    const FileDescriptor file(
        open(draft.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, kind == "program" ? 0777 : 0666));
    if (!file.valid()) return FileError(errno, "write", to);
    v1::Task task;
    task.set_read_file(from);
    RETURN_IF_ERROR(Run(task, -1, file.get()));
    return rename(draft.c_str(), to.c_str()) == 0 ? absl::OkStatus()
                                                  : FileError(errno, "write", to);
  }

 private:
  static fs::path NameOf(const fs::path& path) {
    return path.has_filename() ? path.filename() : path.parent_path().filename();
  }

  static v1::Task Script(const char* script, const fs::path& argument) {
    v1::Task task;
    for (const char* word : {"sh", "-c", script, argument.c_str()}) {
      task.mutable_command()->add_argv(word);
    }
    return task;
  }

  // "folder", "program", "file", or empty if there is nothing there.
  absl::StatusOr<std::string> RemoteKind(const fs::path& path) const {
    v1::ExecRequest request;
    *request.add_targets() = target_;
    *request.mutable_task() = Script(R"(if [ -d "$0" ]; then printf folder
                                        elif [ -x "$0" ]; then printf program
                                        elif [ -e "$0" ]; then printf file; fi)",
                                     path);
    ASSIGN_OR_RETURN(const v1::ExecReply reply, client_.Call(&Stub::Exec, request));
    if (reply.results(0).end().has_error()) return ToStatus(reply.results(0).end().error());
    return reply.results(0).stdout();
  }

  absl::Status Run(const v1::Task& task, int input, int output) const {
    ASSIGN_OR_RETURN(const RemoteTask remote, RemoteTask::Start(client_, target_, task));
    ASSIGN_OR_RETURN(const v1::TaskEnd end, remote.Join(input, output, STDERR_FILENO));
    if (!task.has_command() || end.exit_code() == 0) return absl::OkStatus();
    return absl::AbortedError(fmt::format("The copy failed in {}, with exit code {}.",
                                          target_.machine(), end.exit_code()));
  }

  const Client& client_;
  const v1::Target target_;
};

struct Copy {
  void Declare(CLI::App& app) {
    app.add_option("FROM", from, "A path here, or CLUSTER:MACHINE:PATH")->required();
    app.add_option("TO", to, "The other kind")->required();
  }

  absl::Status Run(Invocation& invocation) const {
    const std::regex remote_form("([^/:]+)[:/]([^/:]+):(.+)");
    std::smatch remote;
    const bool upload = !std::regex_match(from, remote_form);
    if (std::regex_match(to, remote_form) != upload) {
      return absl::InvalidArgumentError(
          "Exactly one of the two must be in a machine, written as CLUSTER:MACHINE:PATH.");
    }
    std::regex_match(upload ? to : from, remote, remote_form);
    ASSIGN_OR_RETURN(const Client client, invocation.Connect());
    ASSIGN_OR_RETURN(const v1::Target target, client.Target(remote[1], remote[2]));
    const Copier copier(client, target);
    RETURN_IF_ERROR(upload ? copier.Upload(from, remote.str(3))
                           : copier.Download(remote.str(3), to));
    invocation.Report({{"from", from}, {"to", to}}, "");
    return absl::OkStatus();
  }

  std::string from;
  std::string to;
};

struct Forward {
  static constexpr int kMaxConnections = 256;

  void Declare(CLI::App& app) {
    app.add_option("CLUSTER", cluster)->required();
    app.add_option("MACHINE", machine)->required();
    app.add_option("PORT", port, "The machine's")->required()->check(CLI::Range(1, 65535));
    app.add_option("-p,--local-port", local_port, "On 127.0.0.1 [default: a free one]");
  }

  absl::StatusOr<FileDescriptor> Listen() {
    FileDescriptor listener(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
    sockaddr_in address{AF_INET, htons(local_port), {htonl(INADDR_LOOPBACK)}};
    socklen_t size = sizeof address;
    const int yes = 1;
    setsockopt(listener.get(), SOL_SOCKET, SO_REUSEADDR, &yes, sizeof yes);
    setsockopt(listener.get(), IPPROTO_TCP, TCP_NODELAY, &yes, sizeof yes);
    if (bind(listener.get(), reinterpret_cast<sockaddr*>(&address), size) != 0 ||
        listen(listener.get(), SOMAXCONN) != 0 ||
        getsockname(listener.get(), reinterpret_cast<sockaddr*>(&address), &size) != 0) {
      return absl::ErrnoToStatus(errno, fmt::format("Cannot listen on port {}", local_port));
    }
    local_port = ntohs(address.sin_port);
    return listener;
  }

  absl::Status Carry(const Client& client, const v1::Target& target, int connection) const {
    v1::Task task;
    task.set_connect_port(port);
    ASSIGN_OR_RETURN(const RemoteTask remote, RemoteTask::Start(client, target, task));
    return remote.Join(connection, connection, STDERR_FILENO).status();
  }

  // Runs until it is interrupted.
  absl::Status Run(Invocation& invocation) {
    ASSIGN_OR_RETURN(const Client client, invocation.Connect());
    ASSIGN_OR_RETURN(const v1::Target target, client.Target(cluster, machine));
    ASSIGN_OR_RETURN(const FileDescriptor listener, Listen());
    invocation.Report({{"port", local_port}},
                      fmt::format("127.0.0.1:{} leads to port {} of {}. Ctrl-C stops it.\n",
                                  local_port, port, machine));
    std::counting_semaphore<kMaxConnections> room(kMaxConnections);
    while (true) {
      FileDescriptor connection(accept4(listener.get(), nullptr, nullptr, SOCK_CLOEXEC));
      if (!connection.valid()) continue;
      room.acquire();
      std::thread([&, connection = std::move(connection)] {
        const absl::Status status = Carry(client, target, connection.get());
        if (!status.ok()) Progress("coppice: " + std::string(status.message()));
        room.release();
      }).detach();
    }
  }

  std::string cluster;
  std::string machine;
  uint16_t port = 0;
  uint16_t local_port = 0;
};

}  // namespace

void AddTransferCommands(CommandLine& line) {
  line.Add<Copy>("cp", "Copy a file or a folder in or out");
  line.Add<Forward>("forward", "Open a local TCP port that leads into a machine");
}

}  // namespace coppice::cli
