#include "tree/daemon.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <netdb.h>
#include <sys/file.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <fstream>
#include <random>
#include <thread>

#include "base/file.h"
#include "base/file_descriptor.h"
#include "base/thread_role.h"
#include "base/units.h"

namespace coppice {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr uint64_t kMaxLogBytes = 16_MiB;

// Empty if there is no such file. A shortage of descriptors is waited out, or it would make a
// running process look as if it had gone.
std::string FirstLine(const fs::path& path) {
  std::ifstream file(path);
  while (!file.is_open() && (errno == EMFILE || errno == ENFILE || errno == ENOMEM)) {
    std::this_thread::sleep_for(10ms);
    file.open(path);
  }
  std::string line;
  std::getline(file, line);
  return line;
}

// The fields of /proc/PID/stat that follow the name. None if there is no such process.
std::vector<std::string> StatOf(pid_t pid) {
  const std::string stat = FirstLine(fmt::format("/proc/{}/stat", pid));
  const size_t name_end = stat.rfind(')');
  if (name_end == std::string::npos) return {};
  return absl::StrSplit(stat.substr(name_end + 2), ' ');
}

// Whether the process has been killed, or its first thread has begun to exit.
bool IsEnding(pid_t pid) {
  constexpr size_t kFlags = 6;
  constexpr uint64_t kExiting = 4;  // The kernel's PF_EXITING, which a zombie keeps.
  const std::vector<std::string> fields = StatOf(pid);
  if (fields.size() > kFlags && (std::stoull(fields[kFlags]) & kExiting) != 0) return true;

  constexpr std::string_view kPending = "ShdPnd:";
  std::ifstream status(fmt::format("/proc/{}/status", pid));
  for (std::string line; std::getline(status, line);) {
    if (!line.starts_with(kPending)) continue;
    return (std::strtoull(line.c_str() + kPending.size(), nullptr, 16) >> (SIGKILL - 1) & 1) != 0;
  }
  return false;
}

// What tells this process from every other that has had or will have its pid. Empty once it has
// exited, which for a zombie is when its last thread has, and its files and ports are free.
std::string Identify(pid_t pid) {
  const std::vector<std::string> fields = StatOf(pid);
  constexpr size_t kState = 0, kThreads = 17, kStartTime = 19;
  if (fields.size() <= kStartTime || (fields[kState] == "Z" && fields[kThreads] == "1")) return "";
  return fmt::format("{} {} {}", pid, fields[kStartTime],
                     FirstLine("/proc/sys/kernel/random/boot_id"));
}

using Resolved = std::unique_ptr<addrinfo, decltype(&freeaddrinfo)>;

absl::StatusOr<Resolved> Resolve(const std::string& address) {
  const size_t colon = address.rfind(':');
  const addrinfo hints{.ai_flags = AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  if (colon == std::string::npos || getaddrinfo(address.substr(0, colon).c_str(),
                                                address.c_str() + colon + 1, &hints, &found) != 0) {
    return absl::InvalidArgumentError(fmt::format("'{}' is not an ADDRESS:PORT.", address));
  }
  return Resolved(found, freeaddrinfo);
}

// As execve takes it.
std::vector<char*> SelectEnvironment(const std::vector<std::string_view>& names) {
  std::vector<char*> selected;
  for (char** each = environ; *each != nullptr; ++each) {
    const std::string_view variable = *each;
    if (names.empty() || std::ranges::count(names, variable.substr(0, variable.find('='))) > 0) {
      selected.push_back(*each);
    }
  }
  selected.push_back(nullptr);
  return selected;
}

}  // namespace

absl::Status Daemon::Start(const std::vector<std::string>& command, Lifetime lifetime,
                           Priority priority, const std::vector<std::string_view>& inherited) {
  std::error_code ignored;
  fs::create_directories(log_file_.parent_path(), ignored);
  if (fs::exists(log_file_, ignored) && fs::file_size(log_file_, ignored) > kMaxLogBytes) {
    fs::rename(log_file_, log_file_.string() + ".old", ignored);
  }
  const FileDescriptor log(
      open(log_file_.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600));
  if (!log.valid()) return absl::ErrnoToStatus(errno, log_file_.string());
  log_start_ = lseek(log.get(), 0, SEEK_END);
  const FileDescriptor nothing(open("/dev/null", O_RDONLY | O_CLOEXEC));
  std::vector<char*> argv;
  argv.reserve(command.size() + 1);
  for (const std::string& word : command) argv.push_back(const_cast<char*>(word.c_str()));
  argv.push_back(nullptr);
  const std::vector<char*> environment = SelectEnvironment(inherited);
  const std::string not_found = fmt::format("Cannot run {}. Is it installed?\n", command[0]);

  // The child waits for its pid to be on record, so that no crash of ours can leave a stray.
  int ends[2];
  if (pipe2(ends, O_CLOEXEC) != 0) return absl::ErrnoToStatus(errno, "pipe");
  const FileDescriptor await_record(ends[0]);
  const FileDescriptor recorded(ends[1]);
  const pid_t child = fork();
  if (child < 0) return absl::ErrnoToStatus(errno, "fork");
  if (child == 0) {
    setsid();
    if (priority == Priority::kPrompt) MakeSessionPrompt();
    if (lifetime == Lifetime::kDiesWithThisThread) prctl(PR_SET_PDEATHSIG, SIGKILL);
    close(recorded.get());
    char go = 0;
    if (read(await_record.get(), &go, 1) != 1) _exit(1);
    sigset_t none;
    sigemptyset(&none);
    sigprocmask(SIG_SETMASK, &none, nullptr);
    dup2(nothing.get(), STDIN_FILENO);
    dup2(log.get(), STDOUT_FILENO);
    dup2(log.get(), STDERR_FILENO);
    close_range(STDERR_FILENO + 1, ~0U, 0);
    execvpe(argv[0], argv.data(), environment.data());
    _exit(write(STDERR_FILENO, not_found.data(), not_found.size()) > 0 ? 127 : 126);
  }
  RETURN_IF_ERROR(Record(child));
  if (write(recorded.get(), "y", 1) != 1) return absl::ErrnoToStatus(errno, "pipe");
  return absl::OkStatus();
}

absl::Status Daemon::Record(pid_t pid) const {
  std::error_code ignored;
  return WriteFileAtomically(
      pid_file_, fmt::format("{}\n{}\n", Identify(pid), fs::absolute(pid_file_, ignored).string()));
}

absl::Status Daemon::Rediscover(const std::vector<std::string>& words) const {
  if (pid()) return absl::OkStatus();
  std::error_code error;
  for (fs::directory_iterator each("/proc", error), end; !error && each != end;
       each.increment(error)) {
    const pid_t other = std::atoi(each->path().filename().c_str());
    if (other <= 0 || kill(other, 0) != 0) continue;
    const std::vector<std::string> command =
        absl::StrSplit(FirstLine(each->path() / "cmdline"), '\0');
    const auto is_in_command = [&](const std::string& it) {
      return std::ranges::count(command, it) > 0;
    };
    if (std::ranges::all_of(words, is_in_command)) return Record(other);
  }
  return absl::OkStatus();
}

absl::Status Daemon::AwaitServing(const std::function<bool()>& serves,
                                  std::chrono::seconds timeout) const {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  for (; !serves(); std::this_thread::sleep_for(10ms)) {
    const bool running = pid().has_value();
    if (running && std::chrono::steady_clock::now() < deadline) continue;
    return absl::FailedPreconditionError(fmt::format(
        "{} {}. The end of {}:\n{}", name_,
        running ? fmt::format("did not answer within {} s", timeout.count()) : "stopped",
        log_file_.string(), LogTail(5)));
  }
  return absl::OkStatus();
}

std::string Daemon::LogTail(int lines) const {
  const std::string log = ReadFile(log_file_).value_or("");
  size_t start = log.size();
  for (; lines > 0 && start > log_start_; --lines) {
    start = start < 2 ? 0 : log.rfind('\n', start - 2) + 1;
  }
  return log.substr(start);
}

std::optional<pid_t> Daemon::pid() const {
  const std::string recorded = FirstLine(pid_file_);
  const pid_t pid = std::atoi(recorded.c_str());
  if (pid <= 0 || Identify(pid) != recorded || FindOriginal()) return std::nullopt;
  return pid;
}

// A file that was moved is no longer where it was written.
std::optional<fs::path> Daemon::FindOriginal() const {
  const std::vector<std::string> lines = absl::StrSplit(ReadFile(pid_file_).value_or(""), '\n');
  if (lines.size() < 2 || Identify(std::atoi(lines[0].c_str())) != lines[0]) return std::nullopt;
  fs::path original = lines[1];
  std::error_code unknown;
  const bool is_same = fs::equivalent(original.parent_path(),
                                      fs::absolute(pid_file_, unknown).parent_path(), unknown);
  if (is_same || unknown || FirstLine(original) != lines[0]) return std::nullopt;
  return original;
}

std::optional<fs::path> Daemon::FindFormerPlace() const {
  const std::vector<std::string> lines = absl::StrSplit(ReadFile(pid_file_).value_or(""), '\n');
  if (lines.size() < 2 || lines[1].empty() || !pid()) return std::nullopt;
  std::error_code unknown;
  if (fs::exists(fs::path(lines[1]).parent_path(), unknown) || unknown) return std::nullopt;
  return lines[1];
}

bool Daemon::is_paused() const {
  return FirstLine(fmt::format("/proc/{}/stat", pid().value_or(0))).find(") T ") !=
         std::string::npos;
}

void Daemon::Signal(int signal) const {
  if (const auto running = pid()) kill(*running, signal);
}

void Daemon::AwaitExitIfKilled() const {
  const auto deadline = std::chrono::steady_clock::now() + 60s;
  const std::optional<pid_t> was = pid();
  if (!was) return;
  while (pid() && IsEnding(*was) && std::chrono::steady_clock::now() < deadline) {
    std::this_thread::sleep_for(5ms);
  }
  if (!pid()) waitpid(*was, nullptr, WNOHANG);  // In case it is our own child.
}

bool Daemon::AwaitExit(std::chrono::milliseconds timeout) const {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  const std::optional<pid_t> was = pid();
  for (; pid(); std::this_thread::sleep_for(5ms)) {
    if (std::chrono::steady_clock::now() > deadline) return false;
  }
  if (was) waitpid(*was, nullptr, WNOHANG);  // In case it is our own child.
  return true;
}

void Daemon::Kill() const {
  Signal(SIGKILL);
  AwaitExit(60s);
}

absl::StatusOr<std::string> FreeLoopbackAddress() {
  constexpr uint32_t kFirstPort = 10'000, kRun = 3, kRuns = (32'768 - kFirstPort) / kRun;
  // Not in $TMPDIR, since processes that disagree about that still share ports.
  const fs::path path = fmt::format("/tmp/coppice-ports-of-{}", getuid());
  const FileDescriptor file(open(path.c_str(), O_RDWR | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0600));
  uint32_t turn = 0;
  if (TEMP_FAILURE_RETRY(flock(file.get(), LOCK_EX)) != 0 ||
      pread(file.get(), &turn, sizeof turn, 0) != sizeof turn) {
    turn = std::random_device()();  // Away from other users, and from before the last reboot.
  }
  absl::Status status;
  for (int attempt = 0; attempt < 100; ++attempt) {
    const uint32_t port = kFirstPort + kRun * (turn++ % kRuns);
    std::ignore = pwrite(file.get(), &turn, sizeof turn, 0);
    std::string address = fmt::format("127.0.0.1:{}", port);
    status = CheckAddressIsFree(address);
    for (const int above : {1, 2}) status.Update(CheckAddressIsFree(PortsAbove(address, above)));
    if (status.ok()) return address;
  }
  return WithContext(status, "Found no free port");
}

absl::Status CheckAddressIsFree(const std::string& address) {
  ASSIGN_OR_RETURN(const Resolved found, Resolve(address));
  const FileDescriptor probe(socket(found->ai_family, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const int yes = 1;
  setsockopt(probe.get(), SOL_SOCKET, SO_REUSEADDR, &yes, sizeof yes);
  if (bind(probe.get(), found->ai_addr, found->ai_addrlen) == 0) return absl::OkStatus();
  if (errno != EADDRINUSE) return absl::ErrnoToStatus(errno, "Cannot listen on " + address);
  return absl::FailedPreconditionError(
      fmt::format("The port of {} is in use. `ss -ltnp sport = :{}` shows by what.", address,
                  address.substr(address.rfind(':') + 1)));
}

std::string PortsAbove(const std::string& address, int count) {
  const size_t port = address.rfind(':') + 1;
  return address.substr(0, port) + std::to_string(std::atoi(address.c_str() + port) + count);
}

}  // namespace coppice
