#pragma once

#include <sys/stat.h>

#include <map>
#include <string>
#include <string_view>

#include "base/status.h"

namespace coppice::image {

struct File {
  std::string content;  // Of a symbolic link: its target. Of a hard link: the other path.
  mode_t mode = S_IFREG | 0644;
  uint32_t owner = 0;
  uint32_t group = 0;
  int64_t modified_seconds = 0;
  bool hard_link = false;
};

// A guest's files by absolute path, so that a folder comes before what is in it. They never touch
// the host's file system, which is why it takes no privilege to give them any owner or mode.
using Files = std::map<std::string, File>;

absl::StatusOr<Files> ReadTar(std::string_view tar);

// In the format of an initramfs. Requires that every folder is listed.
std::string WriteCpio(const Files& files);

}  // namespace coppice::image
