#include "agent/spawn.h"

#include <fcntl.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <csignal>
#include <cstdlib>

#include "agent/paths.h"
#include "agent/vfork.h"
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

void BecomeKillable() {
  [[maybe_unused]] const ssize_t best_effort =
      write(FileDescriptor(open("/proc/self/oom_score_adj", O_WRONLY)).get(), "0", 1);
}

// The child runs in the agent's memory until it execs, which saves copying page tables and then
// faulting pages back in. So it allocates nothing, and reports a failure by writing here.
struct Child {
  const protocol::Command& command;
  char** arguments;
  StandardStreams streams;
  int error = 0;
  bool bad_directory = false;
};

[[noreturn]] void BecomeCommand(void* child) {
  auto& [command, arguments, streams, error, bad_directory] = *static_cast<Child*>(child);
  setsid();
  if (command.terminal.rows > 0) ioctl(streams.input, TIOCSCTTY, 0);
  dup2(streams.input, STDIN_FILENO);
  dup2(streams.output, STDOUT_FILENO);
  dup2(streams.error, STDERR_FILENO);
  BecomeKillable();
  const sigset_t none{};
  sigprocmask(SIG_SETMASK, &none, nullptr);

  const std::string& directory = command.directory;
  bad_directory = (!directory.starts_with('/') && chdir(Home()) != 0) ||
                  (!directory.empty() && chdir(directory.c_str()) != 0);
  if (!bad_directory) execvp(arguments[0], arguments);
  error = errno;
  _exit(127);
}

Spawned Fork(Child child, const FileDescriptor& group) {
  const pid_t pid = VforkInto(group, BecomeCommand, &child);
  if (child.error == 0) return {pid};
  errno = child.error;
  return {-1, child.bad_directory};
}

}  // namespace

Spawned Spawn(uint64_t id, const protocol::Command& command, StandardStreams streams,
              ControlGroups& groups) {
  std::vector<char*> arguments = Pointers(command.arguments);
  std::vector<char*> environment = Environment(command);
  arguments.push_back(nullptr);
  environment.push_back(nullptr);

  // So that execvp searches the command's own PATH.
  char** const own_environment = std::exchange(environ, environment.data());
  const Child child{command, arguments.data(), streams};
  Spawned spawned = Fork(child, groups.Assign(id, ControlGroups::Parent::kAgent));
  if (spawned.pid < 0 && errno == EAGAIN) {
    // A fork bomb has used up the unit's tasks, and this may be the command that ends it.
    spawned = Fork(child, groups.Assign(id, ControlGroups::Parent::kRoot));
  }
  environ = own_environment;
  return spawned;
}

}  // namespace coppice::agent
