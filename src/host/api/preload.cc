#include "host/api/api.h"
#include "host/fleet/preload_sender.h"
#include "host/rpc/errors.h"

namespace coppice::api {

absl::StatusOr<v1::PreloadReply> Preload(const ForkParts& host, const v1::PreloadRequest& request,
                                         Call& call) {
  if (request.count() < 1 || request.count() > tree::kMaxGroupSize) {
    return Refuse(v1::Error::INVALID_REQUEST,
                  "cannot preload for {} copies: one fork makes from 1 to {}", request.count(),
                  tree::kMaxGroupSize);
  }
  // Only a cluster that is in the engine is sent, and the fork will need it there too.
  RETURN_IF_ERROR(host.cluster_table.Get(request.cluster(), call.still_wanted()).status());
  host.preload_sender.NoteLikely(request.cluster(), request.count());
  return v1::PreloadReply();
}

}  // namespace coppice::api
