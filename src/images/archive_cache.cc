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
constexpr char kDraftName[] = "image";

fs::path LockOf(fs::path archive) { return archive.replace_extension(".lock"); }

uint64_t SizeInBytes(const fs::directory_entry& entry, std::error_code& error) {
  if (!entry.is_directory(error)) return entry.file_size(error);
  uint64_t total_bytes = 0;
  for (const fs::directory_entry& file : fs::directory_iterator(entry, error)) {
    if (!error) total_bytes += file.file_size(error);
  }
  return total_bytes;
}

void MakeRoom(const fs::path& cache, const std::string& extension) {
  std::vector<std::tuple<fs::file_time_type, uint64_t, fs::path>> archives;
  std::error_code gone;
  for (const fs::directory_entry& file : fs::directory_iterator(cache, gone)) {
    if (file.path().extension() == ".partial" &&
        file.last_write_time(gone) < fs::file_time_type::clock::now() - kLongestBuild && !gone) {
      fs::remove_all(file, gone);  // The draft of a client that was killed.
    }
    if (file.path().extension() != extension) continue;
    const uint64_t size_bytes = SizeInBytes(file, gone);
    if (!gone) archives.emplace_back(file.last_write_time(gone), size_bytes, file.path());
  }
  std::ranges::sort(archives, std::greater());
  uint64_t total_bytes = 0;
  for (const auto& [used, size_bytes, path] : archives) {
    total_bytes += size_bytes;
    if (total_bytes <= kMaxCachedBytes) continue;
    const absl::StatusOr<FileDescriptor> lock = LockFile(LockOf(path), /*wait=*/false);
    if (!lock.ok()) continue;
    // Half of a folder must not pass for the whole.
    const fs::path dropped = fs::path(path).replace_extension(".partial");
    fs::remove_all(dropped, gone);
    fs::rename(path, dropped, gone);
    fs::remove_all(dropped, gone);
  }
}

absl::Status WriteWhole(const fs::path& archive,
                        absl::FunctionRef<absl::Status(const fs::path&)> write) {
  const fs::path folder = fs::path(archive).replace_extension(".partial");
  std::error_code error;
  fs::remove_all(folder, error);
  if (fs::create_directory(folder, error); error) return FileError(error.value(), "make", folder);
  absl::Status status = write(folder);
  if (status.ok())
    status = RunProgram({"find", folder / kDraftName, "-exec", "sync", "{}", "+"}).status();
  if (status.ok() && ::rename((folder / kDraftName).c_str(), archive.c_str()) != 0) {
    status = FileError(errno, "make", archive);
  }
  fs::remove_all(folder, error);
  return status;
}

absl::Status Place(const fs::path& cache, const std::string& extension, const std::string& identity,
                   const fs::path& target, absl::FunctionRef<absl::Status(const fs::path&)> write) {
  const fs::path archive = cache / (ToHex(Sha256(AsBytes(identity))) + extension);
  RETURN_IF_ERROR(MakePrivateFolder(cache));
  ASSIGN_OR_RETURN(const FileDescriptor lock, LockFile(LockOf(archive)));
  std::error_code error;
  if (!fs::exists(archive, error)) {
    MakeRoom(cache, extension);
    RETURN_IF_ERROR(WriteWhole(archive, write));
  }
  fs::last_write_time(archive, fs::file_time_type::clock::now(), error);
  // The target may be on another file system.
  for (const fs::copy_options how : {fs::copy_options::create_hard_links, fs::copy_options::none}) {
    fs::remove_all(target, error);  // Two entries may have one image.
    fs::copy(archive, target, how | fs::copy_options::recursive, error);
    if (!error) return absl::OkStatus();
  }
  return FileError(error.value(), "make", target);
}

}  // namespace

std::string ArchiveTransport(const std::string& name) {
  return fmt::format("docker-archive:{}:{}", kDraftName, name);
}

absl::Status PlaceArchive(const std::string& identity, const fs::path& target,
                          absl::FunctionRef<absl::Status(const fs::path&)> write) {
  return Place(CacheFolder() / "archives", ".tar", identity, target, write);
}

std::string BaseTransport() { return fmt::format("dir:{}", kDraftName); }

absl::Status PlaceBase(const std::string& identity, const fs::path& target,
                       absl::FunctionRef<absl::Status(const fs::path&)> write) {
  return Place(CacheFolder() / "bases", ".image", identity, target, write);
}

}  // namespace coppice::images
