// The Rebind call: amd64 clusters go on with another kind of processor, once theirs has gone.

#include "host/api/api.h"

namespace coppice::api {

absl::StatusOr<v1::RebindReply> Rebind(const TreeParts& host, const v1::RebindRequest& request,
                                       const tree::Attempt& attempt) {
  RETURN_IF_ERROR(host.router.CatchUp());
  ASSIGN_OR_RETURN(const std::vector<tree::ClusterId> ids, WithEtcd([&] {
                     return host.journal.Rebind(request.signature(), request.host(), attempt);
                   }));
  v1::RebindReply reply;
  reply.mutable_clusters()->Assign(ids.begin(), ids.end());
  return reply;
}

}  // namespace coppice::api
