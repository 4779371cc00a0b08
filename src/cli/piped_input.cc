#include "cli/piped_input.h"

#include <sys/ioctl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <optional>
#include <string>

namespace coppice::cli {
namespace {

namespace fs = std::filesystem;

// A process is named by its folder in /proc.
std::optional<fs::path> ParentOfProcess(const fs::path& process) {
  std::ifstream status(process / "status");
  for (std::string word; status >> word;) {
    if (word == "PPid:" && status >> word && word != "0") return "/proc/" + word;
  }
  return std::nullopt;
}

enum class PipeUse { kHidden, kNone, kReads, kPrintsTo, kFeeds };

PipeUse UseOfPipe(const fs::path& process, const fs::path& pipe) {
  std::error_code hidden, closed;
  PipeUse use = PipeUse::kNone;
  for (fs::directory_iterator file(process / "fd", hidden), end; file != end;
       file.increment(hidden)) {
    const fs::path target = fs::read_symlink(*file, closed);
    if (closed == std::errc::permission_denied) return PipeUse::kHidden;
    if (target != pipe) continue;
    const fs::perms access = fs::symlink_status(*file, closed).permissions();
    if (closed) continue;
    if ((access & fs::perms::owner_write) != fs::perms::none) {
      return file->path().filename() == "1" ? PipeUse::kPrintsTo : PipeUse::kFeeds;
    }
    use = PipeUse::kReads;
  }
  return hidden ? PipeUse::kHidden : use;
}

// Follows stdin up through the processes that have only handed it down. A shell keeps no end of a
// pipeline's pipe. A runner keeps the other end, and sshd or a container's runtime is out of sight.
bool IsEndOfPipeline() {
  std::error_code unknown;
  const fs::path pipe = fs::read_symlink("/proc/self/fd/0", unknown);
  for (auto above = ParentOfProcess("/proc/self"); above && !unknown;
       above = ParentOfProcess(*above)) {
    const PipeUse use = UseOfPipe(*above, pipe);
    if (use != PipeUse::kReads) return use == PipeUse::kNone || use == PipeUse::kPrintsTo;
  }
  return false;
}

}  // namespace

bool HasPipedInput() {
  struct stat input {};
  if (fstat(STDIN_FILENO, &input) != 0) return false;
  return S_ISREG(input.st_mode) || (S_ISFIFO(input.st_mode) && IsEndOfPipeline()) ||
         HasUnreadInput();
}

bool HasUnreadInput() {
  int waiting = 0;
  return !isatty(STDIN_FILENO) && ioctl(STDIN_FILENO, FIONREAD, &waiting) == 0 && waiting > 0;
}

}  // namespace coppice::cli
