#include "etcd_supervisor/etcd_progress.h"

#include <algorithm>
#include <utility>

#include "tree/etcd_quota.h"

namespace coppice::tree {
namespace {

namespace fs = std::filesystem;

fs::file_time_type LastWriteIn(const fs::path& folder) {
  fs::file_time_type last = fs::file_time_type::min();
  std::error_code error, just_removed;
  for (fs::recursive_directory_iterator each(folder, error), end; !error && each != end;
       each.increment(error)) {
    last = std::max(last, each->last_write_time(just_removed));
  }
  return last;
}

}  // namespace

bool EtcdProgress::Sample() {
  const std::optional<pid_t> pid = daemon_.pid();
  if (!pid || daemon_.is_paused()) return false;
  if (has_started_ != pid) {
    if (AnswersPeers(peer_address_, tls_)) has_started_ = pid;
    return true;
  }
  const fs::file_time_type now = LastWriteIn(data_);
  return std::exchange(last_write_, now) != now;
}

}  // namespace coppice::tree
