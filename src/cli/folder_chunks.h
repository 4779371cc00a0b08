#pragma once

// Folders as streams of chunks, which is how they travel to and from hosts. Holes stay holes.

#include <absl/functional/function_ref.h>

#include <filesystem>
#include <optional>

#include "base/open_file.h"
#include "base/status.h"
#include "coppice/v1/coppice.pb.h"

namespace coppice::cli {

// Stops early, with no error, if `send` returns false.
absl::Status ReadFolder(const std::filesystem::path& folder,
                        absl::FunctionRef<bool(const v1::FileChunk&)> send);

// Writes plain files into a folder that is new or empty. They appear only at Finish, and are on the
// disk when that returns. They have the guests' secrets, so only their owner may read them.
class FolderWriter {
 public:
  explicit FolderWriter(const std::filesystem::path& folder);
  ~FolderWriter();

  absl::Status Begin();
  absl::Status Write(const v1::FileChunk& chunk);
  absl::Status Finish();

 private:
  std::filesystem::path folder_;
  std::filesystem::path draft_;
  FileDescriptor lock_;  // On the draft, which the next writer removes if nobody has that.
  std::string open_path_;
  std::optional<OpenFile> open_file_;
};

}  // namespace coppice::cli
