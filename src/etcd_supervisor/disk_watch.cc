#include "etcd_supervisor/disk_watch.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include "base/fault_point.h"
#include "base/file_descriptor.h"
#include "tree/etcd.h"
#include "tree/periodic.h"

namespace coppice::tree {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr auto kLookEvery = 500ms;
constexpr auto kSlowWrite = 200ms;
constexpr int kSlowWritesInARow = 3;
// If all the disks are slow, the lead goes round, but no faster than this.
constexpr auto kBetweenHandovers = 20s;

bool IsSlow(const std::filesystem::path& dir) {
  const Clock::time_point began = Clock::now();
  const FileDescriptor file(::open(dir.c_str(), O_TMPFILE | O_WRONLY | O_CLOEXEC, 0600));
  if (BugPlanted("etcd.slow_disk")) std::this_thread::sleep_for(2 * kSlowWrite);
  if (::write(file.get(), "", 1) != 1 || ::fdatasync(file.get()) != 0) return false;
  return Clock::now() - began > kSlowWrite;
}

}  // namespace

std::jthread WatchDisk(const std::string& address, const std::filesystem::path& dir,
                       const Credentials& credentials) {
  const auto member = std::make_shared<Etcd>(std::vector{address}, credentials);
  return Periodically(kLookEvery, [=, slow = 0, next = Clock::time_point()]() mutable {
    slow = IsSlow(dir) ? slow + 1 : 0;
    if (slow < kSlowWritesInARow || Clock::now() < next) return;
    if (!member->GiveUpLead().value_or(false)) return;
    spdlog::warn("The disk of {} is slow, so it has asked another member to lead.", address);
    next = Clock::now() + kBetweenHandovers;
  });
}

}  // namespace coppice::tree
