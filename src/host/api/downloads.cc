// What clusters may download.

#include "host/api/api.h"
#include "host/api/request_ids.h"
#include "host/outside/reach.h"
#include "host/rpc/errors.h"
#include "http/host_patterns.h"

namespace coppice::api {
namespace {

// Nothing if the cluster has no gateway.
absl::StatusOr<std::optional<OutsideRules>> ReadRules(LoadedCluster& cluster) {
  engine::Request read;
  read.mutable_read_links()->set_cluster(cluster.engine_id());
  ASSIGN_OR_RETURN(const engine::Reply reply, cluster.Call(std::move(read)));
  if (!reply.links().has_outside()) return std::nullopt;
  return reply.links().outside();
}

// A request for a host that cannot be reached is a failure, which an agent must not be able to
// cause. So such rules are refused before it acts.
absl::Status CheckRules(const Reach& reach, const OutsideRules& rules) {
  if (rules.agent_acts() && !rules.offline()) return reach.CheckCovers(rules.allow());
  return reach.Expand(rules.allow()).status();
}

absl::StatusOr<v1::AllowReply> GiveToGateway(const ClusterParts& host,
                                             const LoadedClusterPtr& cluster,
                                             const std::string& request_id, Input input,
                                             const Call& call) {
  ASSIGN_OR_RETURN(const tree::Node node, host.journal.Get(cluster->id()));
  input.set_machine(node.machines_size());
  ASSIGN_OR_RETURN(
      const std::vector<absl::Status> taken,
      host.recorder.Give({{cluster, TaskLog::InputKey(request_id), input}}, &call.attempt()));
  RETURN_IF_ERROR(taken[0]);
  RETURN_IF_ERROR(host.recorder.Confirm(cluster));
  return v1::AllowReply();
}

}  // namespace

absl::StatusOr<v1::AllowReply> Allow(const ClusterParts& host, const v1::AllowRequest& request,
                                     const Call& call) {
  RETURN_IF_ERROR(CheckRequestId(request.request_id()));
  ASSIGN_OR_RETURN(const std::vector<std::string> names,
                   ParseHostPatterns(std::vector(request.names().begin(), request.names().end())));
  const auto turn = host.requests.Take(request.request_id());
  ASSIGN_OR_RETURN(const LoadedClusterPtr cluster,
                   host.cluster_table.Get(request.cluster(), call.still_wanted()));
  ASSIGN_OR_RETURN(std::optional<OutsideRules> rules, ReadRules(*cluster));
  if (rules) {
    rules->mutable_allow()->Assign(names.begin(), names.end());
    RETURN_IF_ERROR(CheckRules(host.reach, *rules));
  }
  Input input;
  input.mutable_outside()->mutable_allow()->mutable_names()->Assign(names.begin(), names.end());
  return GiveToGateway(host, cluster, request.request_id(), std::move(input), call);
}

absl::StatusOr<v1::AllowReply> SetAgentActs(const ClusterParts& host,
                                            const v1::SetAgentActsRequest& request,
                                            const Call& call) {
  RETURN_IF_ERROR(CheckRequestId(request.request_id()));
  const auto turn = host.requests.Take(request.request_id());
  ASSIGN_OR_RETURN(const LoadedClusterPtr cluster,
                   host.cluster_table.Get(request.cluster(), call.still_wanted()));
  ASSIGN_OR_RETURN(std::optional<OutsideRules> rules, ReadRules(*cluster));
  if (!rules) return v1::AllowReply();
  const bool is_so = rules->agent_acts() == request.acts();
  rules->set_agent_acts(request.acts());
  RETURN_IF_ERROR(CheckRules(host.reach, *rules));
  if (is_so) {
    RETURN_IF_ERROR(host.recorder.Confirm(cluster));
    return v1::AllowReply();
  }
  Input input;
  input.mutable_outside()->set_agent_acts(request.acts());
  return GiveToGateway(host, cluster, request.request_id(), std::move(input), call);
}

}  // namespace coppice::api
