#include "etcd_supervisor/etcd_snapshot.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>

#include "base/file.h"
#include "base/open_file.h"
#include "base/units.h"

namespace coppice::tree {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kPartBytes = 1_MiB;
// The database begins with two pages, which commits write in turn. Each has its commit's number.
const uint64_t kHeadBytes = 2 * sysconf(_SC_PAGESIZE);

fs::path FileOf(const fs::path& folder, EtcdLogEnd last) {
  return folder / "snap" / fmt::format("{:016x}-{:016x}.snap", last.term, last.index);
}

// A database that came with a snapshot has this name until etcd takes it into use.
fs::path DatabaseOf(const fs::path& folder, EtcdLogEnd last) {
  return folder / "snap" / fmt::format("{:016x}.snap.db", last.index);
}

absl::StatusOr<EtcdLogEnd> FindLatestSnapshot(const fs::path& folder) {
  EtcdLogEnd latest;
  std::error_code error;
  for (fs::directory_iterator each(folder / "snap", error), end; !error && each != end;
       each.increment(error)) {
    if (each->path().extension() != ".snap") continue;
    const std::string name = each->path().filename();
    char* rest = nullptr;
    const uint64_t term = std::strtoull(name.c_str(), &rest, 16);
    if (*rest == '-') latest = std::max(latest, {term, std::strtoull(rest + 1, nullptr, 16)});
  }
  if (error) return FileError(error.value(), "list", folder / "snap");
  if (latest.index == 0) return absl::FailedPreconditionError("it has no snapshot");
  return latest;
}

absl::StatusOr<std::string> ReadUpTo(const OpenFile& file, uint64_t offset_bytes,
                                     uint64_t most_bytes) {
  ASSIGN_OR_RETURN(const uint64_t size_bytes, file.Size());
  std::string bytes(std::min(most_bytes, size_bytes - std::min(size_bytes, offset_bytes)), '\0');
  RETURN_IF_ERROR(file.ReadAt(offset_bytes, std::as_writable_bytes(std::span(bytes))));
  return bytes;
}

}  // namespace

// etcd commits its database before it saves a snapshot's file, so the database is never behind.
// The head is read last, so that it shows any commit that was made while the rest was read.
absl::StatusOr<EtcdSnapshotPart> ReadEtcdSnapshotPart(const fs::path& folder,
                                                      uint64_t offset_bytes) {
  EtcdSnapshotPart part;
  ASSIGN_OR_RETURN(part.last, FindLatestSnapshot(folder));
  ASSIGN_OR_RETURN(part.file, ReadFile(FileOf(folder, part.last)));
  std::error_code absent;
  const fs::path received = DatabaseOf(folder, part.last);
  ASSIGN_OR_RETURN(
      const OpenFile database,
      OpenFile::Open(fs::exists(received, absent) ? received : folder / "snap/db", O_RDONLY));
  ASSIGN_OR_RETURN(part.bytes, ReadUpTo(database, offset_bytes, kPartBytes));
  ASSIGN_OR_RETURN(part.head, ReadUpTo(database, 0, kHeadBytes));
  return part;
}

absl::StatusOr<EtcdLogEnd> FetchEtcdSnapshot(const fs::path& folder,
                                             const FetchSnapshotPart& fetch) {
  ASSIGN_OR_RETURN(const EtcdSnapshotPart first, fetch(UINT64_MAX / 2));  // Only for its head.
  std::error_code error;
  fs::create_directories(folder / "snap", error);
  ASSIGN_OR_RETURN(const OpenFile database,
                   OpenFile::Open(folder / "snap/db", O_WRONLY | O_CREAT | O_TRUNC));
  for (uint64_t offset_bytes = 0;;) {
    ASSIGN_OR_RETURN(const EtcdSnapshotPart part, fetch(offset_bytes));
    if (part.last != first.last || part.head != first.head) {
      return absl::AbortedError("it changed while it was being copied");
    }
    if (part.bytes.empty()) break;
    RETURN_IF_ERROR(database.WriteAt(offset_bytes, std::as_bytes(std::span(part.bytes))));
    offset_bytes += part.bytes.size();
  }
  RETURN_IF_ERROR(database.Sync());
  RETURN_IF_ERROR(WriteFileAtomically(FileOf(folder, first.last), first.file, 0600));
  return first.last;
}

}  // namespace coppice::tree
