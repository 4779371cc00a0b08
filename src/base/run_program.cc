#include "base/run_program.h"

#include <absl/strings/ascii.h>
#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <algorithm>
#include <cstring>

#include "base/file.h"

namespace coppice {
namespace {

constexpr size_t kQuotedBytes = 2000;
constexpr int kWatchEveryMs = 100;

absl::StatusOr<std::string> ContentOf(const FileDescriptor& file) {
  return ReadFile(fmt::format("/proc/self/fd/{}", file.get()));
}

std::vector<char*> Pointers(const std::vector<std::string>& strings) {
  std::vector<char*> pointers;
  pointers.reserve(strings.size() + 1);
  for (const std::string& string : strings) pointers.push_back(const_cast<char*>(string.c_str()));
  pointers.push_back(nullptr);
  return pointers;
}

std::vector<std::string> WithOwnEnvironment(std::vector<std::string> variables) {
  for (char** own = environ; *own != nullptr; ++own) {
    const std::string_view name(*own, std::strcspn(*own, "=") + 1);
    const auto sets_it = [&](const std::string& variable) { return variable.starts_with(name); };
    if (std::ranges::none_of(variables, sets_it)) variables.emplace_back(*own);
  }
  return variables;
}

// Returns once the program has ended or been killed.
void Watch(pid_t pid, const FileDescriptor& errors, const ProgramSetting& setting) {
  const FileDescriptor process(static_cast<int>(::syscall(SYS_pidfd_open, pid, 0)));
  pollfd ended{.fd = process.get(), .events = POLLIN};
  size_t seen = 0;
  for (bool runs = process.valid(); runs;) {
    runs = ::poll(&ended, 1, kWatchEveryMs) <= 0;
    const std::string text = ContentOf(errors).value_or("");
    std::vector<std::string> lines;
    for (size_t end = 0; (end = text.find('\n', seen)) != std::string::npos; seen = end + 1) {
      lines.push_back(text.substr(seen, end - seen));
    }
    if (!setting.watch(lines)) ::kill(pid, setting.stop_signal);
  }
}

}  // namespace

absl::StatusOr<std::string> RunProgram(const std::vector<std::string>& arguments,
                                       const ProgramSetting& setting) {
  // Unlike pipes, files need no reader while the program runs.
  const FileDescriptor output(::memfd_create("output", MFD_CLOEXEC));
  const FileDescriptor errors(::memfd_create("errors", MFD_CLOEXEC));
  if (!output.valid() || !errors.valid()) return absl::ErrnoToStatus(errno, "memfd_create");
  posix_spawn_file_actions_t files;
  ::posix_spawn_file_actions_init(&files);
  ::posix_spawn_file_actions_adddup2(&files, (setting.merge_output ? errors : output).get(),
                                     STDOUT_FILENO);
  ::posix_spawn_file_actions_adddup2(&files, errors.get(), STDERR_FILENO);
  ::posix_spawn_file_actions_addopen(&files, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  // Libraries open sockets without O_CLOEXEC, and the program may outlive this process.
  ::posix_spawn_file_actions_addclosefrom_np(&files, STDERR_FILENO + 1);
  if (!setting.directory.empty()) {
    ::posix_spawn_file_actions_addchdir_np(&files, setting.directory.c_str());
  }
  const std::vector<std::string> environment = WithOwnEnvironment(setting.environment);
  pid_t pid = 0;
  const int error = ::posix_spawnp(&pid, arguments[0].c_str(), &files, nullptr,
                                   Pointers(arguments).data(), Pointers(environment).data());
  ::posix_spawn_file_actions_destroy(&files);
  if (error != 0) return absl::ErrnoToStatus(error, "cannot run " + arguments[0]);

  if (setting.watch) Watch(pid, errors, setting);
  int status = -1;
  TEMP_FAILURE_RETRY(::waitpid(pid, &status, 0));
  if (status == 0) return ContentOf(output);
  if (WIFSIGNALED(status) && WTERMSIG(status) == SIGKILL) {
    return absl::UnavailableError(fmt::format("{} was killed", arguments[0]));
  }
  std::string complaint = ContentOf(errors).value_or("");
  if (complaint.size() > kQuotedBytes) complaint.erase(0, complaint.size() - kQuotedBytes);
  absl::StripAsciiWhitespace(&complaint);
  return absl::FailedPreconditionError(fmt::format("{} failed:\n{}", arguments[0], complaint));
}

}  // namespace coppice
