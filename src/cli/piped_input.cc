#include "cli/piped_input.h"

#include <sys/ioctl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <optional>
#include <set>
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

// The ends that it holds, as owner_read and owner_write. Nothing if this user may not see.
std::optional<fs::perms> EndsHeldBy(const fs::path& process, const fs::path& pipe) {
  std::error_code hidden, closed;
  fs::perms ends = fs::perms::none;
  for (fs::directory_iterator file(process / "fd", hidden), end; file != end;
       file.increment(hidden)) {
    if (fs::read_symlink(*file, closed) != pipe) continue;
    const fs::perms access = fs::symlink_status(*file, closed).permissions();
    if (!closed) ends |= access;
  }
  return hidden ? std::nullopt : std::optional(ends);
}

// A shell keeps no end of a pipeline's pipe, and its producer runs beside the consumer.
bool IsEndOfPipeline() {
  std::error_code unknown;
  const fs::path pipe = fs::read_symlink("/proc/self/fd/0", unknown);
  const std::optional<fs::path> parent = ParentOfProcess("/proc/self");
  if (unknown) return false;
  if (parent && EndsHeldBy(*parent, pipe) == fs::perms::none) return true;

  std::set<fs::path> own_line = {"/proc/self", "/proc/thread-self",
                                 "/proc/" + std::to_string(getpid())};
  for (auto each = parent; each && own_line.insert(*each).second;) each = ParentOfProcess(*each);
  return std::ranges::any_of(fs::directory_iterator("/proc", unknown), [&](const fs::path& other) {
    const fs::perms ends = EndsHeldBy(other, pipe).value_or(fs::perms::none);
    return (ends & fs::perms::owner_write) != fs::perms::none && !own_line.contains(other);
  });
}

}  // namespace

bool HasPipedInput() {
  struct stat input {};
  if (fstat(STDIN_FILENO, &input) != 0) return false;
  // Bytes are looked for last, since the producer may write and exit during the search for it.
  return S_ISREG(input.st_mode) || (S_ISFIFO(input.st_mode) && IsEndOfPipeline()) ||
         HasUnreadInput();
}

bool HasUnreadInput() {
  int waiting = 0;
  return !isatty(STDIN_FILENO) && ioctl(STDIN_FILENO, FIONREAD, &waiting) == 0 && waiting > 0;
}

}  // namespace coppice::cli
