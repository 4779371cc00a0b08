#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "host/api/parts.h"
#include "host/rpc/rpc_server.h"
#include "tree/tree_view.h"

// Tells a retry, which gets the first answer, from a different request under the same id, which is
// refused. Whatever records a request records its digest too. A request that changes the tree is
// recorded in the tree, which every host sees. One that gives inputs is recorded by its clusters
// alone, so its id is first claimed in the tree.
namespace coppice::api {

// An id that was drawn at random cannot collide, and is spared the claim, which costs a write.
using tree::kRandomIdPrefix;

absl::Status CheckRequestId(const std::string& request_id);

// A hash of the request's type and arguments, which is never zero. It leaves out what may differ
// between retries: deadlines, waits, the order of clusters, and, for a request that hosts split
// among themselves, the clusters and their own tasks too. Digests are stored, so if that of a given
// request ever changes, RequestDigests::earlier must list what it was.
uint64_t DigestOf(const google::protobuf::Message& request);

// The digests under which clusters may have had one request, which must outlast this.
class RequestDigests {
 public:
  explicit RequestDigests(const google::protobuf::Message& request)
      : request_(request), common_(DigestOf(request)) {}

  // What a cluster records. It covers that cluster's own task, and no other's.
  uint64_t In(const tree::ClusterId& id) const;
  // What earlier releases recorded instead, in clusters and in claims.
  const std::vector<uint64_t>& earlier();
  bool IsEarlier(uint64_t digest);

 private:
  const google::protobuf::Message& request_;
  uint64_t common_;
  std::optional<std::vector<uint64_t>> earlier_;
};

// The key under which a cluster's log has, or is to have, an advance, a fault or a signal.
std::string KeyOfInput(LoadedCluster& cluster, const std::string& request_id, uint64_t digest);

// What an earlier request with this id recorded in the tree. An error if that was a different one,
// or if its record may have been deleted.
absl::StatusOr<std::optional<tree::Group>> FindEarlier(const tree::TreeView& journal,
                                                       const tree::Attempt& attempt,
                                                       const std::string& request_id,
                                                       tree::Group::Kind kind, uint64_t digest);

// The host that a client calls does this, before the request goes to any owner.
absl::Status ClaimRequestId(const TreeParts& host, const v1::ExecRequest& request);
absl::Status ClaimRequestId(const TreeParts& host, const v1::StartRequest& request);
absl::Status ClaimRequestId(const TreeParts& host, const v1::SendRequest& request);
absl::Status ClaimRequestId(const TreeParts& host, const v1::AdvanceRequest& request);
absl::Status ClaimRequestId(const TreeParts& host, const v1::InjectRequest& request);

// A pause ends an advance that began before it, even in a cluster that the advance has yet to
// reach. So an advance on several hosts has a claim whatever its id, which says how often each
// member had been paused when it began. This adds the counts that the request lacks: from that
// claim, or else as they are now.
v1::AdvanceRequest WithPauseCounts(const tree::TreeView& journal, v1::AdvanceRequest request);
// For one that every cluster has refused, so that no pause before its repeat ends that. It waits.
absl::Status ForgetPauseCounts(const TreeParts& host, const v1::AdvanceRequest& request);

// What a cluster has had goes when it is pruned, but its forks keep the effects. So the record of a
// fork has these marks of its parent's requests: see tree::Group::parent_requests.
std::vector<uint64_t> MarkRecentRequests(LoadedCluster& parent);
// Whether those records show that one of these clusters had the request, and has been pruned since.
bool PrunedClusterHad(const tree::TreeView& journal, std::span<const tree::ClusterId> ids,
                      const google::protobuf::Message& request, const std::string& request_id);

// Tells apart uploaded folders that have the same name: by the names and sizes of their files, and
// the contents of the small ones, which include environment.toml and an export's clocks. It does
// not depend on the order of the files, nor on how they are cut into chunks.
class FolderDigest {
 public:
  void Add(const v1::FileChunk& chunk);
  uint64_t Finish();

 private:
  std::string file_;  // The current file's path and size. Empty between files.
  std::string contents_;
  uint64_t sum_ = 0;
};

// Covers what FolderDigest leaves out: every byte of every file, and whether it can be run. It does
// not depend on order or chunks either, nor on whether zeros are sent or left as holes.
class ContentsDigest {
 public:
  void Add(const v1::FileChunk& chunk);
  uint64_t Finish();

 private:
  void EndBlock();

  std::string path_;
  uint64_t path_hash_ = 0;
  uint64_t block_offset_ = 0;
  std::string block_;  // The current block of the current file. Empty between blocks.
  uint64_t sum_ = 0;
};

}  // namespace coppice::api
