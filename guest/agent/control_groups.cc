#include "agent/control_groups.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <csignal>
#include <set>

#include "agent/kernel_files.h"

namespace coppice::agent {
namespace {

constexpr size_t kMaxSpareGroups = 8;

// In a rescue boot nothing has mounted the hierarchy, so the agent makes a mount that only it sees.
FileDescriptor OpenHierarchy() {
  FileDescriptor mounted(open("/sys/fs/cgroup", O_PATH | O_CLOEXEC));
  struct statfs system {};
  if (fstatfs(mounted.get(), &system) == 0 && system.f_type == CGROUP2_SUPER_MAGIC) return mounted;
  const FileDescriptor context(fsopen("cgroup2", FSOPEN_CLOEXEC));
  fsconfig(context.get(), FSCONFIG_CMD_CREATE, nullptr, nullptr, 0);
  return FileDescriptor(fsmount(context.get(), FSMOUNT_CLOEXEC, 0));
}

std::string OwnGroup() {
  const std::string lines = '\n' + ReadKernelFile(AT_FDCWD, "/proc/self/cgroup");
  const size_t line = lines.find("\n0::");
  if (line == std::string::npos) return ".";
  const size_t start = line + 4;
  return '.' + lines.substr(start, lines.find('\n', start) - start);
}

// Each is stopped before its children are listed, so that it makes no more.
std::set<pid_t> StopWithDescendants(std::vector<pid_t> waiting) {
  std::set<pid_t> stopped;
  while (!waiting.empty()) {
    const pid_t pid = waiting.back();
    waiting.pop_back();
    if (pid <= 1 || pid == getpid() || !stopped.insert(pid).second) continue;
    kill(pid, SIGSTOP);
    const std::string threads = "/proc/" + std::to_string(pid) + "/task/";
    for (const int thread : NumberedEntries(threads)) {
      const std::string list = threads + std::to_string(thread) + "/children";
      for (const pid_t child : ParseNumbers(ReadKernelFile(AT_FDCWD, list))) {
        waiting.push_back(child);
      }
    }
  }
  return stopped;
}

}  // namespace

ControlGroups::ControlGroups() : root_(OpenHierarchy()), own_path_(OwnGroup()) {}

FileDescriptor ControlGroups::Open(const std::string& path, int flags) const {
  return FileDescriptor(openat(root_.get(), path.c_str(), flags | O_CLOEXEC));
}

FileDescriptor ControlGroups::Assign(uint64_t command, Parent parent) {
  Release(command);
  Group& group = groups_[command];
  group.reusable = parent == Parent::kAgent;
  while (group.reusable && !spare_paths_.empty()) {
    group.path = std::move(spare_paths_.back());
    spare_paths_.pop_back();
    if (FileDescriptor folder = Open(group.path, O_PATH); folder.valid()) return folder;
  }
  RemoveEmptied();
  group.path = Make(parent);
  return Open(group.path, O_PATH);
}

// An agent that ran earlier may have left groups of the same names.
std::string ControlGroups::Make(Parent parent) {
  const std::string prefix = (parent == Parent::kAgent ? own_path_ : ".") + "/coppice-command-";
  for (;;) {
    std::string path = prefix + std::to_string(++groups_made_);
    unlinkat(root_.get(), path.c_str(), AT_REMOVEDIR);
    if (mkdirat(root_.get(), path.c_str(), 0755) == 0 || errno != EEXIST) return path;
  }
}

// Two are tried for each that is made, which keeps up without a search of them all.
void ControlGroups::RemoveEmptied() {
  for (size_t tries = std::min<size_t>(released_.size(), 2); tries > 0; --tries) {
    const uint64_t command = released_.front();
    released_.pop_front();
    if (unlinkat(root_.get(), groups_[command].path.c_str(), AT_REMOVEDIR) != 0 && errno == EBUSY) {
      released_.push_back(command);
    } else {
      groups_.erase(command);
    }
  }
}

void ControlGroups::Release(uint64_t command) {
  const auto found = groups_.find(command);
  if (found == groups_.end()) return;
  Group& group = found->second;
  if (ReadKernelFile(root_.get(), group.path + "/cgroup.events").starts_with("populated 1")) {
    return released_.push_back(command);
  }
  if (group.reusable && spare_paths_.size() < kMaxSpareGroups) {
    spare_paths_.push_back(std::move(group.path));
  } else {
    unlinkat(root_.get(), group.path.c_str(), AT_REMOVEDIR);
  }
  groups_.erase(found);
}

// A process can be moved out of the group, as `systemd-run --scope` and a login session do. It is
// then found through its parent.
void ControlGroups::Kill(uint64_t command, std::optional<pid_t> leader) {
  std::vector<pid_t> known;
  FileDescriptor kill_switch;
  if (leader) kill(-*leader, SIGSTOP);
  if (const auto found = groups_.find(command); found != groups_.end()) {
    Group& group = found->second;
    // Some kernels also kill a process that is later cloned into a group that was killed.
    group.reusable = false;
    known = ParseNumbers(ReadKernelFile(root_.get(), group.path + "/cgroup.procs"));
    kill_switch = Open(group.path + "/cgroup.kill", O_WRONLY);
  }
  if (leader) known.push_back(*leader);
  const std::set<pid_t> all = StopWithDescendants(std::move(known));
  [[maybe_unused]] const ssize_t best_effort = write(kill_switch.get(), "1", 1);
  if (leader) kill(-*leader, SIGKILL);
  for (const pid_t pid : all) kill(pid, SIGKILL);
}

}  // namespace coppice::agent
