#include "host/api/outside_state.h"

#include "base/size.h"
#include "host/rpc/errors.h"
#include "store/checkpoints.h"

namespace coppice::api {

absl::Status CheckMayHold(const ClusterParts& host, uint64_t bytes) {
  const uint64_t limit_bytes = host.journal.host().budget_bytes() / 4;
  if (bytes <= limit_bytes) return absl::OkStatus();
  return Refuse(v1::Error::BUDGET_EXCEEDED,
                "importing it takes {} of memory, and an import may have {}, a quarter of the "
                "host's budget. A whole export seldom needs as much",
                FormatSize(bytes), FormatSize(limit_bytes));
}

absl::StatusOr<uint64_t> CheckMayOpen(const ClusterParts& host,
                                      std::span<const std::string> roots) {
  uint64_t total_bytes = 0;
  for (const std::string& root : roots) {
    ASSIGN_OR_RETURN(const Hash hash, ParseHash(root));
    ASSIGN_OR_RETURN(const uint64_t bytes,
                     Blocking([&] { return BytesHeldToOpen(host.storage.fleet(), hash); }));
    total_bytes += bytes;
  }
  RETURN_IF_ERROR(CheckMayHold(host, total_bytes));
  return total_bytes;
}

}  // namespace coppice::api
