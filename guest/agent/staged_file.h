#pragma once

#include <sys/stat.h>

#include <filesystem>
#include <optional>

#include "agent/poller.h"

namespace coppice::agent {

// A file's new content. It has no name until it is whole, so one that is given up or doesn't fit
// leaves nothing behind. A regular file that it replaces passes on its owner and extended
// attributes. A file that is mounted must keep its inode, so the content is copied into that.
class StagedFile {
 public:
  enum class Durability { kSynced, kWholeOrAbsent };  // After a crash.
  static constexpr auto kRetryAfter = std::chrono::milliseconds(1);

  // `mode` is as in protocol::FileTarget. On failure file() is invalid, with errno.
  StagedFile(std::filesystem::path path, uint32_t mode);

  const FileDescriptor& file() const { return file_; }

  // Puts what was written to file() at the path. False, with errno, if it has not. EAGAIN means
  // that a mounted file has readers: call again after kRetryAfter.
  bool Publish(Durability durability);

 private:
  bool Overwrite(Durability durability);
  bool Replace(Durability durability) const;
  void CopyAttributes() const;

  const std::filesystem::path path_;
  std::optional<struct stat> old_;  // Of the regular file that is there.
  mode_t mode_;
  bool mounted_ = false;
  std::optional<Clock::time_point> wait_for_readers_until_;
  FileDescriptor file_;
};

}  // namespace coppice::agent
