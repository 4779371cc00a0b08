#include "etcd_supervisor/file_keeper.h"

#include <spdlog/spdlog.h>

#include <thread>

namespace coppice::tree {

void KeepEtcdFiles(std::span<const LocalEtcd> members, const std::function<bool()>& exists,
                   const std::function<absl::StatusOr<FileDescriptor>()>& try_lock) {
  constexpr std::chrono::milliseconds kLookEvery{100};
  DeletionWatch deletions;
  std::vector<EtcdFiles> held;
  for (const LocalEtcd& member : members) held.push_back(member.files());
  for (absl::Status last;; std::this_thread::sleep_for(kLookEvery)) {
    bool is_needed = false;
    for (size_t i = 0; i < members.size(); ++i) {
      held[i].Hold(&deletions);
      const bool are_orphaned = held[i].AreOrphaned();
      if (are_orphaned && !exists()) continue;
      is_needed |= held[i].HoldsAny() || members[i].daemon().pid().has_value();
      if (!are_orphaned) continue;
      const absl::StatusOr<FileDescriptor> lock = try_lock();
      if (!lock.ok()) continue;
      const absl::Status status = members[i].RescueFiles(held[i]);
      if (status.ok()) {
        spdlog::warn("{} was deleted, and has been put back. Run `coppice up`.",
                     members[i].dir().string());
      } else if (status.code() != last.code()) {
        spdlog::error("{}", std::string(status.message()));
      }
      last = status;
    }
    if (!is_needed) return;
  }
}

}  // namespace coppice::tree
