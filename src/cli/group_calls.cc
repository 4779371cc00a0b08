#include "cli/group_calls.h"

namespace coppice::cli {

absl::StatusOr<v1::DigestReply> DigestGroup(const Client& client,
                                            const v1::DigestRequest& request) {
  absl::StatusOr<v1::DigestReply> whole = client.Divisible().Call(&Stub::Digest, request);
  if (!NeedsDividing(whole.status())) return whole;

  const auto& all = request.clusters();
  ASSIGN_OR_RETURN(const auto shares, client.ByOwner({all.begin(), all.end()}));
  std::map<std::string, std::string> by_id;
  for (const auto& [owner, ids] : shares) {
    v1::DigestRequest share = request;
    share.mutable_clusters()->Assign(ids.begin(), ids.end());
    ASSIGN_OR_RETURN(const v1::DigestReply told, client.Via(owner).Call(&Stub::Digest, share));
    for (int i = 0; i < told.digests_size(); ++i) by_id[share.clusters(i)] = told.digests(i);
  }
  v1::DigestReply reply;
  for (const std::string& id : all) reply.add_digests(by_id[id]);
  return reply;
}

absl::StatusOr<v1::UpdateReply> UpdateGroup(const Client& client, v1::UpdateRequest request) {
  absl::StatusOr<v1::UpdateReply> reply = client.Divisible().Call(&Stub::Update, request);
  if (!NeedsDividing(reply.status())) return reply;

  const auto& all = request.clusters();
  ASSIGN_OR_RETURN(const auto shares, client.ByOwner({all.begin(), all.end()}));
  // It must happen to all or none, so every owner prepares before any records it.
  for (const bool prepare_only : {true, false}) {
    request.set_prepare_only(prepare_only);
    for (const auto& [owner, ids] : shares) {
      request.mutable_part()->Assign(ids.begin(), ids.end());
      ASSIGN_OR_RETURN(reply, client.Via(owner).Call(&Stub::Update, request));
    }
  }
  return reply;
}

}  // namespace coppice::cli
