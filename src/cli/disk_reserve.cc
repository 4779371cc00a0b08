#include "cli/disk_reserve.h"

#include <sys/statvfs.h>

#include "base/units.h"
#include "cli/client.h"

namespace coppice::cli {
namespace {

constexpr uint64_t kReservedBytes = 1_GiB;
constexpr uint64_t kReservedInodes = 100'000;

// All zeros if the file system states no size.
struct statvfs FileSystemOf(const std::filesystem::path& place) {
  struct statvfs found {};
  statvfs(place.c_str(), &found);
  return found;
}

}  // namespace

DiskReserve::DiskReserve(const std::filesystem::path& place) : place_(place) {
  const struct statvfs disk = FileSystemOf(place);
  bytes_ = std::min<uint64_t>(kReservedBytes, disk.f_bavail * disk.f_frsize / 2);
  inodes_ = std::min<uint64_t>(kReservedInodes, disk.f_favail / 2);
}

absl::Status DiskReserve::Check(uint64_t more_bytes) const {
  const struct statvfs disk = FileSystemOf(place_);
  const bool has_room =
      disk.f_bavail * disk.f_frsize >= bytes_ + more_bytes && disk.f_favail >= inodes_;
  if (has_room || disk.f_blocks == 0) return absl::OkStatus();
  v1::Error error;
  error.set_reason(v1::Error::OUTPUT_LIMIT);
  error.set_message(
      fmt::format("The copy was stopped, since it would fill the disk of {}. See whether its "
                  "source is endless, or make room there.",
                  place_.string()));
  return ToStatus(error);
}

}  // namespace coppice::cli
