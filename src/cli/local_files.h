#pragma once

// Writes the user's own files so that they appear whole, and outlast a power cut.

#include <sys/types.h>

#include <filesystem>

#include "base/file_descriptor.h"
#include "base/status.h"

namespace coppice::cli {

// A name beside `path` that no other run has had, even one that was killed.
std::filesystem::path DraftPath(const std::filesystem::path& path);
// Makes a file's content durable, or a folder's list of names.
absl::Status SyncPath(const std::filesystem::path& path);
// The same for a folder and all that is in it.
absl::Status SyncTree(const std::filesystem::path& folder);
// Makes a folder and its missing parents, durably.
absl::Status MakeFolders(const std::filesystem::path& folder);
// Whether it is a pipe, a device, or a name for an open descriptor, such as /dev/stdout.
bool IsStream(const std::filesystem::path& path);

// The mode, before the umask, for a copy of a guest's file or folder. Its owner may always use it,
// and the group and others only if they may read the source.
mode_t ModeOfCopy(mode_t source, bool is_executable);

// A draft, which is removed unless it is published in the place of `path`. A file that is replaced
// keeps its owner and its permissions, except that a program is made executable.
class OutputFile {
 public:
  explicit OutputFile(const std::filesystem::path& path) : path_(std::filesystem::absolute(path)) {}
  OutputFile(const OutputFile&) = delete;
  OutputFile& operator=(const OutputFile&) = delete;
  ~OutputFile();

  // With `in_place`, which is for a stream, there is no draft.
  absl::Status Begin(mode_t mode, bool in_place = false);
  // In place of the mode given to Begin, for one that is known only at the end.
  void SetModeIfNew(mode_t mode);
  int fd() const { return file_.get(); }
  // The new name is durable once its folder has been synced.
  absl::Status Publish();
  // Publishes it, and syncs its folder.
  absl::Status Finish();

 private:
  std::filesystem::path path_;
  std::filesystem::path draft_;
  FileDescriptor file_;
  bool is_new_ = false;
};

}  // namespace coppice::cli
