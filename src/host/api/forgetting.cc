// Listing the environments that the fleet keeps, and forgetting environments and hosts.

#include <algorithm>

#include "environment/environment.h"
#include "host/api/api.h"
#include "host/api/named_environments.h"
#include "host/api/request_ids.h"
#include "tree/processors.h"
#include "tree/versions.h"

namespace coppice::api {

absl::StatusOr<v1::EnvironmentsReply> ListEnvironments(const TreeParts& host,
                                                       const v1::EnvironmentsRequest& request) {
  RETURN_IF_ERROR(host.router.CatchUp());
  const std::vector<std::string> bundled = Blocking([] { return BundledEnvironments(); });
  v1::EnvironmentsReply reply;
  host.journal.Read([&](const tree::Tree& tree) {
    for (const auto& [key, record] : tree.environments()) {
      const bool is_bundled = std::ranges::count(bundled, record.name()) != 0;
      const bool is_everybodys = is_bundled && record.user().empty();
      if (request.has_user() && record.user() != request.user() && !is_everybodys) continue;
      v1::Environment& environment = *reply.add_environments();
      environment.set_user(record.user());
      environment.set_name(record.name());
      environment.set_version(VersionOf(record));
      environment.set_bundled(is_bundled);
      *environment.mutable_machines() = record.machines();
      environment.set_machine_version(tree::MachineVersionOf(record.checkpoint()));
      environment.set_arch(std::string(NameOf(tree::ArchitectureOf(record.checkpoint()))));
      environment.set_cluster_count(tree.UseOf(record.name()).clusters);
    }
  });
  std::ranges::sort(*reply.mutable_environments(), {}, [](const v1::Environment& it) {
    return std::tuple(it.name(), it.arch(), it.machine_version());
  });
  return reply;
}

absl::StatusOr<v1::RemoveReply> RemoveEnvironment(const TreeParts& host,
                                                  const v1::RemoveEnvironmentRequest& request,
                                                  const tree::Attempt& attempt) {
  RETURN_IF_ERROR(CheckRequestId(request.request_id()));
  RETURN_IF_ERROR(host.router.CatchUp());
  RETURN_IF_ERROR(WithEtcd([&] {
    return host.journal.RemoveEnvironment(request.name(), request.request_id(), DigestOf(request),
                                          attempt);
  }));
  return v1::RemoveReply();
}

absl::StatusOr<v1::RemoveReply> RemoveHost(const DrainParts& host,
                                           const v1::RemoveHostRequest& request,
                                           const tree::Attempt& attempt) {
  RETURN_IF_ERROR(CheckRequestId(request.request_id()));
  RETURN_IF_ERROR(host.router.CatchUp());
  // If this fails, the journal refuses the removal, and says what to do.
  VerifyEarlierDrain(host, request.name(), Replicator::Shortfall::kHostsDown).IgnoreError();
  RETURN_IF_ERROR(WithEtcd([&] {
    return host.journal.RemoveHost(request.name(), request.request_id(), DigestOf(request),
                                   attempt);
  }));
  return v1::RemoveReply();
}

}  // namespace coppice::api
