#pragma once

#include "tree/etcd.h"

namespace coppice::tree {

inline constexpr int64_t kRecordsInPage = 10'000;  // At most.

// Reads a range as Etcd::Read does, but a page at a time, so that neither etcd nor the caller holds
// all of it and no call outlasts its timeout. `take` gets each page, in order of key. All are of
// one revision, which it returns. That is kept from being compacted meanwhile (history_hold.h).
absl::StatusOr<int64_t> ReadInPages(Etcd& etcd, KeyRange range,
                                    absl::FunctionRef<void(std::vector<KeyValue>)> take);

}  // namespace coppice::tree
