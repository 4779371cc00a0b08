#include "cli/piped_input.h"

#include <poll.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <optional>
#include <sstream>
#include <string>

namespace coppice::cli {
namespace {

namespace fs = std::filesystem;

// What /proc tells everyone of a process.
struct LocalProcess {
  fs::path folder;
  std::string name;
  pid_t parent_id = 0;
  pid_t session = 0;
  std::pair<uint64_t, pid_t> birth;  // The tick at which it started, and its id.

  static std::optional<LocalProcess> At(const fs::path& folder) {
    std::string line;  // "ID (NAME) STATE PARENT GROUP SESSION ..."
    std::getline(std::ifstream(folder / "stat"), line, '\0');
    const size_t open = line.find('('), close = line.rfind(')');
    if (close == line.npos) return std::nullopt;
    LocalProcess found{folder, line.substr(open + 1, close - open - 1)};
    std::istringstream fields(line.substr(close + 1));
    std::string skipped;
    fields >> skipped >> found.parent_id >> skipped >> found.session;
    for (int field = 7; field < 22; ++field) fields >> skipped;  // As proc(5) numbers them.
    fields >> found.birth.first;
    std::istringstream(line) >> found.birth.second;
    return found;
  }

  std::optional<LocalProcess> Parent() const { return At("/proc/" + std::to_string(parent_id)); }

  bool IsShell() const {
    std::string program;  // A script's name is its own, but this is its interpreter.
    std::getline(std::ifstream(folder / "cmdline"), program, '\0');
    return program.ends_with("sh");
  }

  bool HasElderSibling() const {
    std::error_code error;
    for (fs::directory_iterator next("/proc", error), end; next != end; next.increment(error)) {
      const std::optional<LocalProcess> other = At(*next);
      if (other && other->parent_id == parent_id && other->session == session &&
          other->birth < birth)
        return true;
    }
    return false;
  }
};

// For a process whose ancestors' files are hidden, as under sudo: whether a shell has started it or
// one of those beside an earlier command, as it does a later stage of a pipeline. A new session,
// such as sshd makes, has a new stdin. But su and sudo make one too, and hand theirs down.
bool IsBelowStageOfPipeline(LocalProcess process) {
  while (const std::optional<LocalProcess> parent = process.Parent()) {
    const bool hands_down =
        parent->name == "su" || parent->name == "sudo" || parent->name == "runuser";
    if (parent->session != process.session && !hands_down) return false;
    if (parent->IsShell() && process.HasElderSibling()) return true;
    process = *parent;
  }
  return false;
}

// Whether the process has this descriptor in order to write to it. A runner may only hold it open.
bool PrintsTo(const LocalProcess& process, const std::string& descriptor) {
  if (descriptor == "1" || process.IsShell() || process.name.ends_with("awk")) return true;
  std::ifstream words(process.folder / "cmdline");
  for (std::string word; std::getline(words, word, '\0');) {
    if (word.ends_with("/fd/" + descriptor)) return true;  // As in `tee >(command)`.
  }
  return false;
}

enum class PipeUse { kHidden, kNone, kReads, kPrintsTo, kFeeds };

PipeUse UseOfPipe(const LocalProcess& process, const fs::path& pipe) {
  std::error_code hidden, closed;
  PipeUse use = PipeUse::kNone;
  for (fs::directory_iterator file(process.folder / "fd", hidden), end; file != end;
       file.increment(hidden)) {
    const fs::path target = fs::read_symlink(*file, closed);
    if (closed == std::errc::permission_denied) return PipeUse::kHidden;
    if (target != pipe) continue;
    const fs::perms access = fs::symlink_status(*file, closed).permissions();
    if (closed) continue;
    if ((access & fs::perms::owner_write) != fs::perms::none) {
      if (PrintsTo(process, file->path().filename())) return PipeUse::kPrintsTo;
      use = PipeUse::kFeeds;
    } else if (use == PipeUse::kNone) {
      use = PipeUse::kReads;
    }
  }
  return hidden ? PipeUse::kHidden : use;
}

// Follows stdin up through the processes that have only handed it down. A shell keeps no end of a
// pipeline's pipe. A runner keeps the other end, and sshd or a container's runtime is out of sight.
bool IsEndOfPipeline() {
  std::error_code unknown;
  const fs::path pipe = fs::read_symlink("/proc/self/fd/0", unknown);
  const auto self = LocalProcess::At("/proc/self");
  if (!self || unknown) return false;
  LocalProcess reader = *self;
  while (const std::optional<LocalProcess> parent = reader.Parent()) {
    const PipeUse use = UseOfPipe(*parent, pipe);
    if (use == PipeUse::kHidden) return IsBelowStageOfPipeline(*self);
    if (use != PipeUse::kReads) return use != PipeUse::kFeeds;
    reader = *parent;
  }
  // It was handed into this pid namespace. A container's runtime would have begun a session there.
  return reader.session == 0;
}

}  // namespace

bool HasPipedInput() {
  struct stat input {};
  if (fstat(STDIN_FILENO, &input) != 0) return false;
  if (S_ISCHR(input.st_mode) || S_ISBLK(input.st_mode)) return !isatty(STDIN_FILENO);
  return S_ISREG(input.st_mode) || (S_ISFIFO(input.st_mode) && IsEndOfPipeline()) ||
         HasUnreadInput();
}

bool HasUnreadInput() {
  int waiting = 0;
  return !isatty(STDIN_FILENO) && ioctl(STDIN_FILENO, FIONREAD, &waiting) == 0 && waiting > 0;
}

bool MayGetInput() {
  pollfd input{STDIN_FILENO, POLLIN};  // An end of input is an event too.
  return !isatty(STDIN_FILENO) && poll(&input, 1, /*milliseconds=*/0) == 0;
}

}  // namespace coppice::cli
