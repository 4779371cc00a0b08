#include "machine/devices/data_disks.h"

#include <absl/strings/ascii.h>

#include <cstring>
#include <utility>

#include "machine/devices/limits.h"
#include "pages/page.h"

namespace coppice {

bool DiskFault::IsPossible() const {
  return std::max(failed_reads_ppm, failed_writes_ppm) <= kAllFail &&
         std::cmp_less_equal(delay_ns, kMaxDelay.count());
}

bool DataDisk::IsName(std::string_view name) {
  const auto is_allowed = [](char c) { return absl::ascii_isalnum(c) || c == '-' || c == '_'; };
  return !name.empty() && name.size() <= kMaxNameBytes && std::ranges::all_of(name, is_allowed) &&
         name != "coppice";
}

std::string_view DataDisk::name() const {
  return {padded_name.data(), strnlen(padded_name.data(), padded_name.size())};
}

std::optional<uint64_t> DataDisk::room_pages() const {
  return room_pages_plus_one != 0 ? std::optional(room_pages_plus_one - 1) : std::nullopt;
}

// Room for the whole disk can never run out, so more than that need not be counted.
void DataDisk::set_room_pages(std::optional<uint64_t> pages) {
  static_assert(kMaxDiskBytes / kPageBytes < UINT32_MAX);
  room_pages_plus_one = pages ? std::min(*pages, capacity_bytes / kPageBytes) + 1 : 0;
}

DataDisk* DataDisks::Find(std::string_view name) {
  const auto found = std::ranges::find(all, name, &DataDisk::name);
  return found == all.end() ? nullptr : &*found;
}

uint64_t DataDisks::capacity_bytes() const {
  uint64_t bytes = 0;
  for (const DataDisk& disk : all) bytes += disk.capacity_bytes;
  return bytes;
}

void DataDisks::Reset() {
  for (DataDisk& disk : all) {
    disk.virtio = {};
    disk.due_cycles = kNever;
    disk.due_requests = 0;
  }
}

std::string_view DataDisks::bytes() const {
  return {reinterpret_cast<const char*>(all.data()), all.size() * sizeof(DataDisk)};
}

bool DataDisks::Load(std::string_view bytes) {
  const size_t count = bytes.size() / sizeof(DataDisk);
  if (count == 0 || count > kMax || bytes.size() % sizeof(DataDisk) != 0) return false;
  all.resize(count);
  bytes.copy(reinterpret_cast<char*>(all.data()), bytes.size());
  return std::ranges::all_of(all, [](const DataDisk& disk) {
    return DataDisk::IsName(disk.name()) && disk.capacity_bytes % kPageBytes == 0 &&
           disk.capacity_bytes <= kMaxDiskBytes && disk.fault.IsPossible() &&
           disk.due_cycles <= kNever;
  });
}

}  // namespace coppice
