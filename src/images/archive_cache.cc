#include "images/archive_cache.h"

#include <algorithm>

#include "base/file.h"
#include "base/open_file.h"
#include "base/private_folder.h"
#include "base/run_program.h"
#include "base/units.h"
#include "pages/hash.h"

namespace coppice::images {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kMaxCachedBytes = 8_GiB;
constexpr std::chrono::days kLongestBuild{1};
constexpr char kDraftName[] = "image.tar";

fs::path LockOf(fs::path archive) { return archive.replace_extension(".lock"); }

void MakeRoom(const fs::path& cache) {
  std::vector<std::tuple<fs::file_time_type, uint64_t, fs::path>> archives;
  std::error_code gone;
  for (const fs::directory_entry& file : fs::directory_iterator(cache, gone)) {
    if (file.is_directory(gone) &&
        file.last_write_time(gone) < fs::file_time_type::clock::now() - kLongestBuild && !gone) {
      fs::remove_all(file, gone);  // The draft of a client that was killed.
    }
    if (file.path().extension() != ".tar") continue;
    const uint64_t size_bytes = file.file_size(gone);
    if (!gone) archives.emplace_back(file.last_write_time(gone), size_bytes, file.path());
  }
  std::ranges::sort(archives, std::greater());
  uint64_t total_bytes = 0;
  for (const auto& [used, size_bytes, path] : archives) {
    total_bytes += size_bytes;
    if (total_bytes <= kMaxCachedBytes) continue;
    if (const auto lock = LockFile(LockOf(path), /*wait=*/false); lock.ok()) fs::remove(path, gone);
  }
}

absl::Status WriteWhole(const fs::path& archive,
                        absl::FunctionRef<absl::Status(const fs::path&)> write) {
  const fs::path folder = fs::path(archive).replace_extension(".partial");
  std::error_code error;
  fs::remove_all(folder, error);
  if (fs::create_directory(folder, error); error) return FileError(error.value(), "make", folder);
  absl::Status status = write(folder);
  if (status.ok()) status = RunProgram({"sync", folder / kDraftName}).status();
  if (status.ok() && ::rename((folder / kDraftName).c_str(), archive.c_str()) != 0) {
    status = FileError(errno, "make", archive);
  }
  fs::remove_all(folder, error);
  return status;
}

}  // namespace

std::string ArchiveTransport(const std::string& name) {
  return fmt::format("docker-archive:{}:{}", kDraftName, name);
}

absl::Status PlaceArchive(const std::string& identity, const fs::path& target,
                          absl::FunctionRef<absl::Status(const fs::path&)> write) {
  const fs::path cache = CacheFolder() / "archives";
  const fs::path archive = cache / (ToHex(Sha256(AsBytes(identity))) + ".tar");
  RETURN_IF_ERROR(MakePrivateFolder(cache));
  ASSIGN_OR_RETURN(const FileDescriptor lock, LockFile(LockOf(archive)));
  std::error_code error;
  if (!fs::exists(archive, error)) {
    MakeRoom(cache);
    RETURN_IF_ERROR(WriteWhole(archive, write));
  }
  fs::last_write_time(archive, fs::file_time_type::clock::now(), error);
  fs::remove(target, error);  // Two entries may have one image.
  // The target may be on another file system.
  if (fs::create_hard_link(archive, target, error); error) fs::copy_file(archive, target, error);
  return error ? FileError(error.value(), "make", target) : absl::OkStatus();
}

}  // namespace coppice::images
