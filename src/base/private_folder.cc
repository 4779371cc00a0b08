#include "base/private_folder.h"

#include "base/open_file.h"

namespace coppice {

absl::Status MakePrivateFolder(const std::filesystem::path& folder) {
  std::error_code error;
  std::filesystem::create_directories(folder, error);
  if (error) return FileError(error.value(), "make", folder);
  std::filesystem::permissions(folder, std::filesystem::perms::owner_all, error);
  return error ? FileError(error.value(), "keep other users out of", folder) : absl::OkStatus();
}

}  // namespace coppice
