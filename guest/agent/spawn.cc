#include "agent/spawn.h"

#include <fcntl.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <csignal>
#include <cstdlib>

#include "agent/paths.h"
#include "base/file_descriptor.h"
#include "protocol/boot.h"

namespace coppice::agent {
namespace {

// The rescue shell comes first in a rescue boot, and last if the disk has no shell to offer.
std::vector<std::string> DefaultEnvironment() {
  const std::string own = protocol::kOwnFolder;
  std::string path = "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin";
  std::vector<std::string> variables = {"HOME=/root", "USER=root", "LOGNAME=root"};
  if (const char* why = getenv(protocol::kRescueVariable)) {
    path = own + ':' + path;
    variables.push_back(std::string(protocol::kRescueVariable) + '=' + why);
  } else if (access("/bin/sh", X_OK) != 0) {
    path += ':' + own;
  }
  variables.insert(variables.begin(), "PATH=" + path);
  return variables;
}

const std::vector<std::string> kDefaultEnvironment = DefaultEnvironment();

std::vector<char*> Pointers(const std::vector<std::string>& strings) {
  std::vector<char*> pointers;
  for (const std::string& string : strings) pointers.push_back(const_cast<char*>(string.c_str()));
  return pointers;
}

std::vector<char*> Environment(const protocol::Command& command) {
  std::vector<char*> variables = Pointers(command.environment);
  const auto add_unless_set = [&](std::string_view variable) {
    const std::string_view name = variable.substr(0, variable.find('=') + 1);
    const auto sets_it = [&](const std::string& given) { return given.starts_with(name); };
    if (std::ranges::none_of(command.environment, sets_it)) {
      variables.push_back(const_cast<char*>(variable.data()));
    }
  };
  std::ranges::for_each(kDefaultEnvironment, add_unless_set);
  if (command.terminal.rows > 0) add_unless_set("TERM=xterm");
  return variables;
}

// For these files of the kernel's, "0" means no adjustment, or the calling process.
void WriteZero(const char* path) {
  [[maybe_unused]] const ssize_t best_effort =
      write(FileDescriptor(open(path, O_WRONLY)).get(), "0", 1);
}

// The child runs in the agent's memory until it execs, which saves copying page tables and then
// faulting pages back in. So it allocates nothing, and reports a failure by writing to `Failure`.
struct Failure {
  volatile int error = 0;
  volatile bool bad_directory = false;
};

void BecomeCommand(const protocol::Command& command, char** arguments, StandardStreams streams,
                   Failure& failure) {
  setsid();
  if (command.terminal.rows > 0) ioctl(streams.input, TIOCSCTTY, 0);
  dup2(streams.input, STDIN_FILENO);
  dup2(streams.output, STDOUT_FILENO);
  dup2(streams.error, STDERR_FILENO);
  WriteZero("/proc/self/oom_score_adj");
  const sigset_t none{};
  sigprocmask(SIG_SETMASK, &none, nullptr);

  const std::string& directory = command.directory;
  failure.bad_directory = (!directory.starts_with('/') && chdir(Home()) != 0) ||
                          (!directory.empty() && chdir(directory.c_str()) != 0);
  if (!failure.bad_directory) execvp(arguments[0], arguments);
  failure.error = errno;
}

[[gnu::noinline]] Spawned Fork(const protocol::Command& command, char** arguments,
                               StandardStreams streams) {
  Failure failure;
  const pid_t pid = vfork();
  if (pid == 0) {
    BecomeCommand(command, arguments, streams, failure);
    _exit(127);
  }
  if (failure.error == 0) return {pid};
  errno = failure.error;
  return {-1, failure.bad_directory};
}

}  // namespace

Spawned Spawn(const protocol::Command& command, StandardStreams streams) {
  std::vector<char*> arguments = Pointers(command.arguments);
  std::vector<char*> environment = Environment(command);
  arguments.push_back(nullptr);
  environment.push_back(nullptr);

  // So that execvp searches the command's own PATH.
  char** const own_environment = std::exchange(environ, environment.data());
  Spawned spawned = Fork(command, arguments.data(), streams);
  if (spawned.pid < 0 && errno == EAGAIN) {
    // A fork bomb has used up the unit's tasks, and this may be the command that ends it.
    WriteZero("/sys/fs/cgroup/cgroup.procs");
    spawned = Fork(command, arguments.data(), streams);
    const int error = errno;
    WriteZero("/sys/fs/cgroup/system.slice/coppice-agent.service/cgroup.procs");
    errno = error;
  }
  environ = own_environment;
  return spawned;
}

}  // namespace coppice::agent
