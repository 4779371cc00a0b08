// Moving files and folders between here and machines.

#include <fcntl.h>
#include <sys/stat.h>

#include <optional>
#include <thread>

#include "base/file.h"
#include "base/open_file.h"
#include "base/run_program.h"
#include "base/units.h"
#include "cli/command_line.h"
#include "cli/local_files.h"
#include "cli/output.h"
#include "cli/remote_task.h"
#include "cli/signals.h"
#include "cli/unpack.h"

namespace coppice::cli {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kOneInputBytes = 16_MiB;
constexpr uint64_t kMaxComplaintBytes = 16_MiB;
constexpr char kFarFuture[] = "--mtime=@1099511627776";  // As Task.write_folder asks.

// A file with no name. tar reaches it through `path`.
struct ScratchFile {
  FileDescriptor fd{open(fs::temp_directory_path().c_str(), O_TMPFILE | O_RDWR | O_CLOEXEC, 0600)};
  std::string path = fmt::format("/proc/{}/fd/{}", getpid(), fd.get());
};

// Files and folders go as cp -r would copy them: into a folder that exists, or else under the new
// name. Folders travel as tar archives.
class Copier {
 public:
  Copier(const Client& client, v1::Target target, bool stepped)
      : client_(client), target_(std::move(target)), stepped_(stepped) {}

  absl::Status Upload(const fs::path& from, fs::path to) const {
    struct stat info {};
    if (stat(from.c_str(), &info) != 0) return FileError(errno, "read", from);
    ASSIGN_OR_RETURN(const std::string kind, RemoteKind(to));
    if (kind == "folder" || !to.has_filename()) to /= NameOf(from);
    RETURN_IF_ERROR(CheckUtf8(to.string()));
    if (S_ISDIR(info.st_mode)) {
      // Equal folders must be equal inputs, whatever their times, owners and order on the disk.
      const ScratchFile archive;
      const auto packed =
          RunProgram({"tar", "-cf", archive.path, "--format=gnu", "--sort=name", "--owner=0",
                      "--group=0", "--numeric-owner", kFarFuture, "--no-unquote", "-C", from, "."},
                     {.watch = [&](const auto&) { return client_.CheckLimits().ok(); }});
      RETURN_IF_ERROR(client_.CheckLimits());
      RETURN_IF_ERROR(packed.status());
      v1::Task task;
      task.mutable_write_folder()->set_path(to);
      task.mutable_write_folder()->set_mode(info.st_mode & 07777);
      return Send(task, archive.path, archive.fd.get());
    }
    // The wait for a pipe's writer must end at the deadline, as the wait for its data does.
    const FileDescriptor file(open(from.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
    if (!file.valid()) return FileError(errno, "read", from);
    v1::Task task;
    task.mutable_write_file()->set_path(to);
    task.mutable_write_file()->set_mode(info.st_mode & 0777);
    task.mutable_write_file()->set_keep_mode(true);
    return Send(task, from, file.get());
  }

  absl::Status Download(const fs::path& from, fs::path to) const {
    ASSIGN_OR_RETURN(const std::string kind, RemoteKind(from));
    if (kind.empty()) {
      return absl::NotFoundError(fmt::format("{} has no {}.", target_.machine(), from.string()));
    }
    std::error_code error;
    if (fs::is_directory(to, error) || !to.has_filename()) to /= NameOf(from);
    RETURN_IF_ERROR(MakeFolders(to.parent_path()));
    if (kind == "folder") {
      const ScratchFile archive;
      const ScratchFile errors;
      v1::Task pack;
      pack.set_read_folder(from);
      const absl::Status fetched =
          Fetch(pack, archive.fd.get(), errors.fd.get(), DiskReserve(fs::temp_directory_path()));
      if (fs::file_size(errors.path, error) > kMaxComplaintBytes) {
        return absl::AbortedError("Too many files changed as the folder was copied.");
      }
      ASSIGN_OR_RETURN(const std::string complaints, ReadFile(errors.path));
      RETURN_IF_ERROR(WriteAll(kPrintableStderr, complaints));
      RETURN_IF_ERROR(fetched);
      const auto check = [&] { return client_.CheckLimits(); };
      ASSIGN_OR_RETURN(const std::vector<std::string> left_out,
                       Unpack(archive.path, to, check, complaints));
      for (const std::string& name : left_out) {
        Progress(fmt::format(
            "coppice: Left out {:?}: it is not a file, a folder or a link that stays inside.",
            name));
      }
      return absl::OkStatus();
    }
    ASSIGN_OR_RETURN(const FileDescriptor pipe, AwaitReaderIfPipe(to));
    OutputFile file(to);
    RETURN_IF_ERROR(file.Begin(kind == "program" ? 0700 : 0600, IsStream(to)));
    v1::Task task;
    task.set_read_file(from);
    const Client client =
        IsStream(to) ? client_ : client_.Keeping(DiskReserve(fs::absolute(to).parent_path()));
    ASSIGN_OR_RETURN(const v1::TaskEnd end,
                     Transfer(client, task, -1, file.fd(), kPrintableStderr));
    RETURN_IF_ERROR(Check(task, end));
    file.SetModeIfNew(ModeOfCopy(end.exit_code(), kind == "program"));  // The code is the mode.
    return file.Finish();
  }

 private:
  static fs::path NameOf(const fs::path& path) {
    const fs::path name = path.has_filename() ? path.filename() : path.parent_path().filename();
    return name == ".." ? "." : name;
  }

  // While the result is open, the reader sees no end.
  absl::StatusOr<FileDescriptor> AwaitReaderIfPipe(const fs::path& path) const {
    for (std::error_code ignored; fs::is_fifo(path, ignored);) {
      FileDescriptor pipe(open(path.c_str(), O_WRONLY | O_CLOEXEC | O_NONBLOCK));
      if (pipe.valid() || errno != ENXIO) return pipe;
      RETURN_IF_ERROR(client_.CheckLimits());
      std::this_thread::sleep_for(std::chrono::milliseconds(50));
    }
    return FileDescriptor();
  }

  // "folder", "program", "file", or empty if there is nothing there.
  absl::StatusOr<std::string> RemoteKind(const fs::path& path) const {
    RETURN_IF_ERROR(CheckUtf8(path.string()));
    v1::Task task;
    task.set_describe_path(path);
    ASSIGN_OR_RETURN(const v1::ExecReply::Result result, RunWhole(task));
    RETURN_IF_ERROR(Check(task, result.end()));
    return result.stdout();
  }

  // On a stepped cluster a small copy is one input.
  absl::Status Send(const v1::Task& task, const fs::path& file, int input) const {
    std::error_code unknown;
    if (!stepped_ || fs::file_size(file, unknown) > kOneInputBytes) {
      return Stream(client_, task, input, kPrintableStderr);
    }
    ASSIGN_OR_RETURN(const std::string content, ReadFile(file));
    ASSIGN_OR_RETURN(const v1::ExecReply::Result result, RunWhole(task, content));
    return Check(task, result.end());
  }

  // It may run the task twice, and so is not for a file, which could be a pipe.
  absl::Status Fetch(const v1::Task& task, int output, int errors,
                     const DiskReserve& reserve) const {
    if (!stepped_) return Stream(client_.Keeping(reserve), task, -1, output, errors);
    ASSIGN_OR_RETURN(const v1::ExecReply::Result result, RunWhole(task, "", /*quiet=*/true));
    if (result.end().error().reason() == v1::Error::OUTPUT_LIMIT) {
      return Stream(client_.Keeping(reserve), task, -1, output, errors);
    }
    RETURN_IF_ERROR(WriteAll(errors, result.stderr()));
    RETURN_IF_ERROR(Check(task, result.end()));
    RETURN_IF_ERROR(reserve.Check(result.stdout().size()));
    return WriteAll(output, result.stdout());
  }

  absl::StatusOr<v1::ExecReply::Result> RunWhole(const v1::Task& task,
                                                 const std::string& input = "",
                                                 bool quiet = false) const {
    v1::ExecRequest request;
    *request.add_targets() = target_;
    *request.mutable_task() = task;
    request.set_stdin(input);
    ASSIGN_OR_RETURN(const v1::ExecReply reply, client_.Call(&Stub::Exec, request));
    if (!quiet) RETURN_IF_ERROR(WriteAll(kPrintableStderr, reply.results(0).stderr()));
    return reply.results(0);
  }

  absl::StatusOr<v1::TaskEnd> Transfer(const Client& client, const v1::Task& task, int input,
                                       int output, int errors) const {
    ASSIGN_OR_RETURN(RemoteTask remote, RemoteTask::Start(client, target_, task));
    remote.GoInBulk();
    return remote.Join(input, output, errors);
  }

  absl::Status Stream(const Client& client, const v1::Task& task, int input, int output,
                      int errors = kPrintableStderr) const {
    ASSIGN_OR_RETURN(const v1::TaskEnd end, Transfer(client, task, input, output, errors));
    return Check(task, end);
  }

  absl::Status Check(const v1::Task& task, const v1::TaskEnd& end) const {
    if (end.has_error()) return ToStatus(end.error());
    if (task.has_read_file() || end.exit_code() == 0) return absl::OkStatus();
    return absl::AbortedError(fmt::format("The copy failed in {}, with exit code {}.",
                                          target_.machine(), end.exit_code()));
  }

  const Client& client_;
  const v1::Target target_;
  const bool stepped_;
};

// CLUSTER:MACHINE:PATH, or CLUSTER/MACHINE:PATH.
struct RemotePath {
  static std::optional<RemotePath> Parse(const std::string& text) {
    const size_t first = text.find_first_of("/:");
    if (first == 0 || first == text.npos || text.starts_with('.')) return std::nullopt;
    const size_t second = text.find_first_of("/:", first + 1);
    if (second == first + 1 || second >= text.size() - 1 || text[second] != ':') {
      return std::nullopt;
    }
    return RemotePath{text.substr(0, first), text.substr(first + 1, second - first - 1),
                      text.substr(second + 1), text[first] == '/'};
  }

  std::string cluster;
  std::string machine;
  std::string path;
  bool may_be_local = false;  // As logs/08:00.log may.
};

struct Copy {
  void Declare(CLI::App& app) {
    app.add_option("FROM", from, "A path here, or CLUSTER:MACHINE:PATH")->required();
    app.add_option("TO", to, "The other kind")->required();
    AddDeadline(app, deadline);
  }

  absl::Status Run(Invocation& invocation) const {
    std::optional<RemotePath> source = RemotePath::Parse(from), sink = RemotePath::Parse(to);
    if (source && sink) {
      if (source->may_be_local) source.reset();
      if (sink->may_be_local) sink.reset();
    }
    if (source.has_value() == sink.has_value()) {
      return absl::InvalidArgumentError(
          "Exactly one of the two must be in a machine, written as CLUSTER:MACHINE:PATH.");
    }
    const RemotePath& remote = sink ? *sink : *source;
    ASSIGN_OR_RETURN(const Client unlimited, invocation.Connect());
    const Interruption interruption;
    const Client client = unlimited.Within(deadline).Until(interruption.token());
    ASSIGN_OR_RETURN(const v1::Cluster cluster, client.Find(remote.cluster));
    v1::Target target;
    target.set_cluster(cluster.id());
    target.set_machine(remote.machine);
    const Copier copier(client, target, cluster.clock() == v1::CLOCK_STEPPED);
    RETURN_IF_ERROR(sink ? copier.Upload(from, remote.path) : copier.Download(remote.path, to));
    invocation.Report({{"from", from}, {"to", to}}, "");
    return absl::OkStatus();
  }

  std::string from;
  std::string to;
  std::chrono::nanoseconds deadline{};
};

}  // namespace

void AddCopyCommand(CommandLine& line) {
  line.Add<Copy>("cp", "Copy a file or a folder in or out");
}

}  // namespace coppice::cli
