#include "etcd_supervisor/member_marks.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <sstream>

#include "base/file.h"
#include "base/open_file.h"

namespace coppice::tree {
namespace {

namespace fs = std::filesystem;

constexpr char kFleetMark[] = "fleet-mark";
constexpr char kDataBirth[] = "data-birth";
constexpr char kRemovedVoters[] = "removed-voters";

// Each file is of one short length, so a power cut leaves it old, new or blank.
absl::Status Overwrite(const fs::path& path, std::string_view text) {
  std::error_code ignored;
  fs::create_directories(path.parent_path(), ignored);  // If it fails, so does the next step.
  ASSIGN_OR_RETURN(const OpenFile file, OpenFile::Open(path, O_WRONLY | O_CREAT));
  RETURN_IF_ERROR(file.WriteAt(0, std::as_bytes(std::span(text))));
  RETURN_IF_ERROR(file.Sync());
  return SyncFolder(path.parent_path());
}

// The inode's number stands in for a time that the file system does not keep.
absl::StatusOr<std::string> BirthOf(const fs::path& folder) {
  struct statx about {};
  if (statx(AT_FDCWD, folder.c_str(), 0, STATX_BTIME | STATX_INO, &about) != 0) {
    return FileError(errno, "read", folder);
  }
  if ((about.stx_mask & STATX_BTIME) == 0) return fmt::format("{:030}\n", about.stx_ino);
  return fmt::format("{:020}.{:09}\n", about.stx_btime.tv_sec, about.stx_btime.tv_nsec);
}

}  // namespace

absl::StatusOr<FleetMark> ReadFleetMark(const fs::path& dir) {
  const absl::StatusOr<std::string> text = ReadFile(dir / kFleetMark);
  if (!absl::IsNotFound(text.status())) RETURN_IF_ERROR(text.status());
  FleetMark mark;
  std::istringstream words(text.value_or(""));
  words >> mark.token >> mark.is_on_every_disk;
  return words ? mark : FleetMark();
}

absl::Status WriteFleetMark(const fs::path& dir, FleetMark mark) {
  return Overwrite(dir / kFleetMark,
                   fmt::format("{:020} {:d}\n", mark.token, mark.is_on_every_disk));
}

absl::Status NoteDataIsCurrent(const fs::path& data) {
  ASSIGN_OR_RETURN(const std::string birth, BirthOf(data));
  const fs::path note = data.parent_path() / kDataBirth;
  return ReadFile(note).value_or("") == birth ? absl::OkStatus() : Overwrite(note, birth);
}

bool IsRestoredCopy(const fs::path& data) {
  const std::string noted = ReadFile(data.parent_path() / kDataBirth).value_or("");
  return noted.ends_with('\n') && BirthOf(data).value_or(noted) != noted;
}

absl::Status NoteRemoval(const fs::path& dir, uint64_t remover, uint64_t removed) {
  const absl::StatusOr<std::string> read = ReadFile(dir / kRemovedVoters);
  if (!absl::IsNotFound(read.status())) RETURN_IF_ERROR(read.status());
  const std::string notes = read.value_or("");
  const auto line_of = [](uint64_t id) { return fmt::format("{:016x}\n", id); };
  if (notes.find(line_of(remover)) != std::string::npos) {
    return absl::FailedPreconditionError(
        "the other voter has gone on without this one, and may have confirmed writes since");
  }
  if (notes.find(line_of(removed)) != std::string::npos) return absl::OkStatus();
  return WriteFileAtomically(dir / kRemovedVoters, notes + line_of(removed));
}

}  // namespace coppice::tree
