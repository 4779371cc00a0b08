#include "tree/paged_read.h"

#include <algorithm>

#include "base/units.h"
#include "tree/history_hold.h"

namespace coppice::tree {
namespace {

// The first pages are small, so that the history is held before it can be compacted.
constexpr int64_t kRecordsInFirstPage = 1000;
constexpr int64_t kFewestRecordsInPage = 16;
constexpr int64_t kBytesInPage = 32_MiB;

// etcd limits a read only by count, and a record may have anything from 100 bytes to 300 kB.
int64_t SizeNextPage(const std::vector<KeyValue>& page) {
  int64_t bytes = 1;
  for (const KeyValue& record : page)
    bytes += std::ssize(record.key()) + std::ssize(record.value());
  const int64_t fitting = kBytesInPage * std::ssize(page) / bytes;
  return std::clamp(std::min(fitting, 2 * std::ssize(page)), kFewestRecordsInPage, kRecordsInPage);
}

}  // namespace

absl::StatusOr<int64_t> ReadInPages(Etcd& etcd, KeyRange range,
                                    absl::FunctionRef<void(std::vector<KeyValue>)> take) {
  HistoryHold hold(etcd);
  range.limit = kRecordsInFirstPage;
  for (bool has_just_read = false;;) {
    hold.Keep(range.revision);
    absl::StatusOr<Etcd::Snapshot> page = etcd.Read(range);
    if (absl::IsOutOfRange(page.status())) return absl::UnavailableError(page.status().message());
    // Its records may be much larger than those of the last page.
    if (std::exchange(has_just_read, page.ok()) && absl::IsUnavailable(page.status())) {
      range.limit = kFewestRecordsInPage;
      continue;
    }
    RETURN_IF_ERROR(page.status());
    if (range.revision == 0) range.revision = page->revision;
    const bool is_last = std::ssize(page->records) < range.limit;
    if (!is_last) {
      range.begin = page->records.back().key() + '\0';
      range.limit = SizeNextPage(page->records);
    }
    take(std::move(page->records));
    if (is_last) return range.revision;
  }
}

}  // namespace coppice::tree
