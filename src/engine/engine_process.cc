#include "engine/engine_process.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <csignal>
#include <cstring>
#include <future>

#include "base/fault_point.h"
#include "base/file.h"
#include "base/invariant.h"
#include "base/thread_role.h"
#include "base/watchdog.h"
#include "engine/complaints.h"
#include "engine/wire.h"

namespace coppice {
namespace {

// A dying engine is waited for, so that the next one finds its memory free. But a process that is
// stuck in the kernel, or that a debugger holds, may never be gone.
constexpr std::chrono::seconds kLongestDeath{5};

struct SocketPair {
  FileDescriptor ours;
  FileDescriptor theirs;
};

absl::StatusOr<SocketPair> MakeSocketPair() {
  int ends[2];
  if (::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends) != 0) {
    return absl::ErrnoToStatus(errno, "cannot make a socket for the engine");
  }
  // Above the numbers that the child will know them by, so that placing one cannot close another.
  const FileDescriptor low(ends[1]);
  return SocketPair{
      FileDescriptor(ends[0]),
      FileDescriptor(::fcntl(low.get(), F_DUPFD_CLOEXEC, kFirstBlobSocket + kBlobSockets))};
}

// The daemon's environment may hold credentials, so the engine gets only what tests and the
// guests' profiler set.
std::vector<char*> EngineEnvironment() {
  std::vector<char*> kept;
  for (char** entry = environ; *entry != nullptr; ++entry) {
    if (std::string_view(*entry).starts_with("COPPICE_GUEST_PROFILE=")) kept.push_back(*entry);
    if constexpr (kHasTestHooks) {
      for (const char* name : {"COPPICE_CRASH_AT=", "COPPICE_PLANT=", "ASAN_", "TSAN_", "UBSAN_"}) {
        if (std::string_view(*entry).starts_with(name)) kept.push_back(*entry);
      }
    }
  }
  kept.push_back(nullptr);
  return kept;
}

absl::StatusOr<int> SpawnChild(const EngineProcess::Options& options,
                               std::span<const FileDescriptor> sockets,
                               const FileDescriptor& complaints) {
  std::vector<std::string> words = {options.program,
                                    fmt::format("--budget={}", options.budget_bytes),
                                    fmt::format("--threads={}", options.threads),
                                    fmt::format("--translate={}", options.translate)};
  std::vector<char*> arguments;
  arguments.reserve(words.size() + 1);
  for (std::string& word : words) arguments.push_back(word.data());
  arguments.push_back(nullptr);

  posix_spawn_file_actions_t files;
  ::posix_spawn_file_actions_init(&files);
  ::posix_spawn_file_actions_adddup2(&files, complaints.get(), STDERR_FILENO);
  int number = kRequestSocket;
  for (const FileDescriptor& socket : sockets) {
    ::posix_spawn_file_actions_adddup2(&files, socket.get(), number++);
  }
  ::posix_spawn_file_actions_addclosefrom_np(&files, number);
  ::posix_spawn_file_actions_addopen(&files, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  ::posix_spawn_file_actions_addopen(&files, STDOUT_FILENO, "/dev/null", O_WRONLY, 0);
  pid_t pid = 0;
  const int error = ::posix_spawn(&pid, arguments[0], &files, nullptr, arguments.data(),
                                  EngineEnvironment().data());
  ::posix_spawn_file_actions_destroy(&files);
  if (error != 0) return absl::ErrnoToStatus(error, "cannot start " + words[0]);
  return pid;
}

}  // namespace

absl::StatusOr<std::unique_ptr<EngineProcess>> EngineProcess::Spawn(Options options) {
  INVARIANT(options.store != nullptr);
  if (options.program.empty()) options.program = ProgramFolder() / "coppice-engine";
  ASSIGN_OR_RETURN(SocketPair requests, MakeSocketPair());
  std::unique_ptr<EngineProcess> process(
      new EngineProcess(std::move(options), std::move(requests.ours)));
  std::vector<FileDescriptor> ours;
  std::vector<FileDescriptor> theirs;
  theirs.push_back(std::move(requests.theirs));
  for (int i = 0; i < kBlobSockets; ++i) {
    ASSIGN_OR_RETURN(SocketPair blobs, MakeSocketPair());
    ours.push_back(std::move(blobs.ours));
    theirs.push_back(std::move(blobs.theirs));
  }
  ASSIGN_OR_RETURN(SocketPair complaints, MakeSocketPair());
  process->blob_server_.emplace(std::move(ours), *process->options_.store);

  // The kernel kills the engine when the thread that started it ends, so the receiver starts it.
  std::promise<absl::Status> started;
  std::future<absl::Status> outcome = started.get_future();
  process->receiver_ =
      std::jthread([self = process.get(), started = std::move(started), theirs = std::move(theirs),
                    complaints = std::move(complaints)]() mutable {
        const absl::StatusOr<int> pid = SpawnChild(self->options_, theirs, complaints.theirs);
        theirs.clear();
        complaints.theirs = FileDescriptor();
        self->pid_ = pid.value_or(0);
        started.set_value(pid.status());
        if (pid.ok()) self->Attend(complaints.ours);
      });
  RETURN_IF_ERROR(outcome.get());
  return process;
}

EngineProcess::EngineProcess(Options options, FileDescriptor socket)
    : options_(std::move(options)), channel_(std::move(socket)) {}

EngineProcess::~EngineProcess() {
  Lock lock(mutex_);
  closing_ = true;
  channel_.Shutdown();
}

void EngineProcess::Call(engine::Request request, Done done) {
  absl::Status ended;
  {
    Lock lock(mutex_);
    ended = ended_;
    request.set_id(++last_id_);
    if (ended.ok() && done) {
      open_.emplace(last_id_, Open{Expectation(request), std::exchange(done, nullptr)});
    }
  }
  if (done) return done(ended);
  channel_.Send(request);
}

absl::StatusOr<engine::Reply> EngineProcess::Call(engine::Request request) {
  auto reply = std::make_shared<std::promise<absl::StatusOr<engine::Reply>>>();
  Call(std::move(request),
       [reply](absl::StatusOr<engine::Reply> answer) { reply->set_value(std::move(answer)); });
  return reply->get_future().get();
}

void EngineProcess::Kill(std::string why) {
  Lock lock(mutex_);
  killed_because_ = std::move(why);
  channel_.Shutdown();
}

void EngineProcess::Attend(const FileDescriptor& complaints) {
  uint64_t culprit = 0;
  std::jthread hearing([&] { culprit = HearComplaints(complaints, options_.on_complaint); });
  TakeRole(ThreadRole::kPrompt);
  absl::Status heard;
  while (heard.ok()) heard = ReceiveReport();

  absl::Status ended = Reap();
  ::shutdown(complaints.get(), SHUT_RD);
  hearing.join();
  std::map<uint64_t, Open> unanswered;
  bool asked = false;
  {
    Lock lock(mutex_);
    if (absl::IsDataLoss(heard)) killed_because_ = std::string(heard.message());
    if (!killed_because_.empty()) {
      ended = absl::UnavailableError("the engine was killed, since " + killed_because_);
    }
    ended_ = ended;
    unanswered.swap(open_);
    asked = closing_;
  }
  if (!asked && options_.on_exit) options_.on_exit(ended, culprit);
  for (const auto& [id, open] : unanswered) open.done(ended);
}

absl::Status EngineProcess::ReceiveReport() {
  engine::Report report;
  RETURN_IF_ERROR(channel_.Receive(report));
  if (report.has_event()) {
    if (report.event().has_digest() && !IsWellFormed(report.event().digest())) {
      return absl::DataLossError("it sent a malformed digest");
    }
    if (options_.on_event) options_.on_event(std::move(*report.mutable_event()));
    return absl::OkStatus();
  }
  const absl::Status error = ToStatus(report.reply().error());
  Done done;
  {
    Lock lock(mutex_);
    const auto open = open_.find(report.reply().id());
    if (open == open_.end()) return absl::OkStatus();  // No one waits for it.
    if (error.ok() && !open->second.expectation.IsMetBy(report.reply())) {
      return absl::DataLossError("a reply did not fit its request");
    }
    done = std::move(open_.extract(open).mapped().done);
  }
  error.ok() ? done(std::move(*report.mutable_reply())) : done(error);
  return absl::OkStatus();
}

absl::Status EngineProcess::Reap() {
  ::kill(pid_, SIGKILL);
  std::packaged_task wait([pid = pid_] {
    int status = 0;
    while (::waitpid(pid, &status, 0) < 0 && errno == EINTR) continue;
    return status;
  });
  std::future<int> death = wait.get_future();
  std::thread(std::move(wait)).detach();
  if (death.wait_for(kLongestDeath) != std::future_status::ready) {
    return absl::UnavailableError("the engine stopped, and its process has yet to end");
  }
  const int status = death.get();
  if (WIFEXITED(status) && WEXITSTATUS(status) == kHungExitCode) {
    return absl::UnavailableError(
        fmt::format("a thread of the engine hung for {} s", kHungAfter.count()));
  }
  return absl::UnavailableError(
      WIFSIGNALED(status)
          ? fmt::format("the engine was ended by SIG{}", ::sigabbrev_np(WTERMSIG(status)))
          : fmt::format("the engine exited with status {}", WEXITSTATUS(status)));
}

}  // namespace coppice
