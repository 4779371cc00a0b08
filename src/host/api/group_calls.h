#pragma once

#include <span>
#include <string>
#include <vector>

#include "host/api/parts.h"
#include "host/api/request_ids.h"
#include "host/rpc/rpc_server.h"

// What keeps an Exec, an Advance or an Inject truthful when it names several clusters.
//
// A cluster that cannot take the request refuses it only while it has not begun, which is to say
// that no cluster has had it. After that, the others all get it. An owner knows only whether its
// own clusters have, so it refuses its part only if none of them has, and whoever shared out the
// request sends a refused part again, marked `begun`, if another part was taken.
// That a pruned cluster has had it is known from the records of its forks, which keep the effect.
namespace coppice::api {

// Whether the status leaves the outcome open, so that the client will send the request again.
bool IsOutage(const absl::Status& status);

// Whether the status tells a client that nothing has changed. Other errors are outages, or say that
// the request's work was ended early.
bool IsRefusal(const absl::Status& status);

// Turns a refusal that came after some cluster had the request into an outage. Any other status is
// unchanged.
absl::Status LeaveOpen(const absl::Status& status);

// Why the mirror says that the cluster can take no input, wherever it is.
absl::Status CheckUsable(const ClusterParts& host, const tree::ClusterId& id);

// An owner's part of an Advance or an Inject, which give each cluster one input under the request's
// id, and pass over those that are pruned once the request has begun.
class OwnersPart {
 public:
  // Waits until the clusters are open. Those that cannot be opened are no error yet. The request
  // must outlast the part.
  template <typename Request>
  static absl::StatusOr<OwnersPart> Open(const ClusterParts& host, const Request& request,
                                         const Call& call) {
    OwnersPart part(host, request, request.request_id(), request.begun());
    part.named_.assign(request.clusters().begin(), request.clusters().end());
    part.named_.insert(part.named_.end(), request.alongside().begin(), request.alongside().end());
    part.alongside_.assign(request.alongside().begin(), request.alongside().end());
    RETURN_IF_ERROR(part.OpenEach({request.clusters().begin(), request.clusters().end()}, call));
    return part;
  }

  const std::vector<LoadedClusterPtr>& clusters() const { return clusters_; }
  uint64_t digest() const { return digest_; }
  std::string KeyIn(LoadedCluster& cluster) const {
    return KeyOfInput(cluster, request_id_, digest_);
  }

  // Refuses the request if it has not begun, and one of its clusters here or elsewhere cannot take
  // it. The caller must hold the request's turn from now until it has given the inputs.
  absl::Status Admit() const;

  // Confirms what the clusters have done, and gives the answer for all of them. `outcomes` has what
  // became of the request in each of clusters().
  absl::Status Conclude(std::span<const absl::Status> outcomes) const;
  // The answer when the inputs could not be given.
  absl::Status Fail(const absl::Status& why) const;
  // Whether one of the whole request's clusters had it, and was then forked and pruned.
  bool LivesOnInFork() const;

 private:
  OwnersPart(const ClusterParts& host, const google::protobuf::Message& request,
             std::string request_id, bool begun_elsewhere)
      : host_(&host),
        request_(&request),
        request_id_(std::move(request_id)),
        digest_(DigestOf(request)),
        begun_elsewhere_(begun_elsewhere) {}

  absl::Status OpenEach(std::vector<tree::ClusterId> ids, const Call& call);
  bool HasBegunHere() const;

  const ClusterParts* host_;
  const google::protobuf::Message* request_;
  std::string request_id_;
  uint64_t digest_;
  bool begun_elsewhere_;
  std::vector<tree::ClusterId> alongside_;
  std::vector<tree::ClusterId> named_;  // Those, and its own.
  std::vector<LoadedClusterPtr> clusters_;
  std::vector<absl::Status> unopened_;  // Why, for each of the others.
};

// Recorder::Confirm for those of the clusters that have not been pruned, before or meanwhile.
absl::Status ConfirmUnpruned(const ClusterParts& host, std::vector<LoadedClusterPtr> clusters);

// The one answer to a request, from those of its clusters or of its parts. Any that were pruned
// must have been left out.
absl::Status Combine(std::span<const absl::Status> outcomes);

}  // namespace coppice::api
