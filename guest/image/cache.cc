#include "image/cache.h"

#include "base/file.h"
#include "base/run_program.h"
#include "pages/hash.h"

namespace coppice::image {

namespace fs = std::filesystem;

std::string KeyOf(std::initializer_list<std::string_view> inputs) {
  std::string hashes;
  for (const std::string_view input : inputs) hashes += HashBytes(Sha256(AsBytes(input)));
  return ToHex(Sha256(AsBytes(hashes))).substr(0, 24);
}

absl::Status BuildOnce(const fs::path& folder, const Progress& progress,
                       const std::function<absl::Status(const fs::path&)>& build) {
  std::error_code error;
  if (fs::exists(folder, error)) return absl::OkStatus();
  const fs::path lock_path = folder.string() + ".lock";
  absl::StatusOr<FileDescriptor> lock = LockFile(lock_path, /*wait=*/false);
  if (absl::IsUnavailable(lock.status())) {
    progress("waiting for another build of the same image");
    lock = LockFile(lock_path);
  }
  if (!lock.ok() || fs::exists(folder, error)) return lock.status();

  const fs::path partial = folder.string() + ".partial";
  fs::remove_all(partial, error);
  fs::create_directory(partial, error);
  absl::Status status = build(partial);
  if (status.ok()) status = RunProgram({"sync", "--file-system", partial}).status();
  if (status.ok() && ::rename(partial.c_str(), folder.c_str()) != 0) {
    status = absl::ErrnoToStatus(errno, "cannot make " + folder.string());
  }
  fs::remove_all(partial, error);
  return status;
}

}  // namespace coppice::image
