#include <absl/random/random.h>
#include <fcntl.h>

#include <algorithm>

#include "base/open_file.h"
#include "base/units.h"
#include "objects/bucket.h"

namespace coppice {
namespace {

namespace fs = std::filesystem;

class Folder final : public Bucket {
 public:
  explicit Folder(fs::path root) : root_(std::move(root)) {}

  absl::Status Put(const std::string& key, std::string_view bytes) override {
    const fs::path folder = (root_ / key).parent_path();
    RETURN_IF_ERROR(MakeOne(folder));
    // Another host may be writing the same object.
    const fs::path own =
        root_ / fmt::format("{}.{:016x}", key, absl::Uniform<uint64_t>(absl::BitGen()));
    const auto write = [&]() -> absl::Status {
      ASSIGN_OR_RETURN(const OpenFile file, OpenFile::Open(own, O_WRONLY | O_CREAT | O_EXCL));
      RETURN_IF_ERROR(file.WriteAt(0, AsBytes(bytes)));
      return file.Sync();
    };
    RETURN_IF_ERROR(AsFailure(write()));
    if (rename(own.c_str(), (root_ / key).c_str()) != 0)
      return AsFailure(FileError(errno, "rename", own));
    return AsFailure(SyncFolder(folder));
  }

  absl::Status MakeTopFolder(const std::string& name) override { return MakeOne(root_ / name); }

  absl::StatusOr<std::string> Get(const std::string& key, std::optional<Extent> extent) override {
    const fs::path path = root_ / key;
    if (IsAbsent(path)) return absl::NotFoundError("there is no " + path.string());
    const auto read = [&]() -> absl::StatusOr<std::string> {
      ASSIGN_OR_RETURN(const OpenFile file, OpenFile::Open(path, O_RDONLY));
      ASSIGN_OR_RETURN(const uint64_t file_bytes, file.Size());
      const Extent wanted = extent.value_or(Extent{0, file_bytes});
      const uint64_t offset_bytes = std::min(wanted.offset_bytes, file_bytes);
      std::string bytes(std::min(wanted.size_bytes, file_bytes - offset_bytes), '\0');
      RETURN_IF_ERROR(file.ReadAt(offset_bytes, std::as_writable_bytes(std::span(bytes))));
      return bytes;
    };
    absl::StatusOr<std::string> bytes = read();
    RETURN_IF_ERROR(AsFailure(bytes.status()));
    return bytes;
  }

  absl::StatusOr<std::vector<std::string>> List(const std::string& folder) override {
    std::vector<std::string> keys;
    if (IsAbsent(root_ / folder)) return keys;
    std::error_code error;
    for (fs::directory_iterator each(root_ / folder, error), end; !error && each != end;
         each.increment(error)) {
      keys.push_back(folder + "/" + each->path().filename().string());
    }
    if (error) return AsFailure(FileError(error.value(), "list", root_ / folder));
    return keys;
  }

  absl::Status Delete(const std::string& key) override {
    const fs::path path = root_ / key;
    if (IsAbsent(path)) return absl::OkStatus();
    if (unlink(path.c_str()) != 0) return AsFailure(FileError(errno, "delete", path));
    // Whoever deletes the folder's last object removes the folder, perhaps just now.
    const absl::Status synced = SyncFolder(path.parent_path());
    if (!IsAbsent(path.parent_path())) RETURN_IF_ERROR(AsFailure(synced));
    rmdir(path.parent_path().c_str());
    return absl::OkStatus();
  }

 private:
  static absl::Status MakeOne(const fs::path& folder) {
    std::error_code error;
    fs::create_directory(folder, error);
    if (error) return AsFailure(FileError(error.value(), "make", folder));
    return AsFailure(SyncFolder(folder.parent_path()));
  }

  bool IsAbsent(const fs::path& path) const {
    std::error_code unknown;
    return fs::status(path, unknown).type() == fs::file_type::not_found &&
           fs::is_directory(root_, unknown);
  }

  static absl::Status AsFailure(const absl::Status& status) {
    if (status.ok() || absl::IsResourceExhausted(status) || absl::IsPermissionDenied(status)) {
      return status;
    }
    return absl::UnavailableError(status.message());
  }

  const fs::path root_;
};

}  // namespace

std::unique_ptr<Bucket> FolderBucket(fs::path folder) {
  return std::make_unique<Folder>(std::move(folder));
}

}  // namespace coppice
