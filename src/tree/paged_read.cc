#include "tree/paged_read.h"

namespace coppice::tree {

absl::StatusOr<int64_t> ReadInPages(Etcd& etcd, KeyRange range,
                                    absl::FunctionRef<void(std::vector<KeyValue>)> take) {
  range.limit = kRecordsInPage;
  while (true) {
    absl::StatusOr<Etcd::Snapshot> page = etcd.Read(range);
    if (absl::IsOutOfRange(page.status())) return absl::UnavailableError(page.status().message());
    RETURN_IF_ERROR(page.status());
    if (range.revision == 0) range.revision = page->revision;
    const bool is_last = std::ssize(page->records) < range.limit;
    if (!is_last) range.begin = page->records.back().key() + '\0';
    take(std::move(page->records));
    if (is_last) return range.revision;
  }
}

}  // namespace coppice::tree
