#include "etcd_supervisor/deletion_watch.h"

#include <unistd.h>

#include <utility>

namespace coppice::tree {

int DeletionWatch::Add(const std::filesystem::path& file) {
  return inotify_add_watch(events_.get(), file.c_str(), IN_ATTRIB | IN_CLOSE_WRITE);
}

bool DeletionWatch::TakeChange(int file) {
  // Events of a file, unlike a folder's, have no name after them.
  for (inotify_event event{}; read(events_.get(), &event, sizeof event) > 0;) {
    Seen& seen = files_[event.wd];
    seen.has_changed |= (event.mask & IN_ATTRIB) != 0 && !seen.is_closed;
    seen.is_closed |= (event.mask & IN_CLOSE_WRITE) != 0;
    if ((event.mask & IN_IGNORED) != 0) files_.erase(event.wd);
  }
  return std::exchange(files_[file].has_changed, false);
}

}  // namespace coppice::tree
