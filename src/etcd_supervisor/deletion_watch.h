#pragma once

#include <sys/inotify.h>

#include <filesystem>
#include <map>

#include "base/file_descriptor.h"

namespace coppice::tree {

// Tells whether a file was deleted before or after its writer closed it, however little time came
// between. One serves many files, since a user may have only so many instances of inotify.
class DeletionWatch {
 public:
  // Negative if the kernel allows no more. Such a file is never seen to change.
  int Add(const std::filesystem::path& file);
  // Whether, since the last call, the file's links or attributes changed before a writer closed it.
  bool TakeChange(int file);

 private:
  struct Seen {
    bool is_closed = false;
    bool has_changed = false;
  };

  FileDescriptor events_{inotify_init1(IN_NONBLOCK | IN_CLOEXEC)};
  std::map<int, Seen> files_;
};

}  // namespace coppice::tree
