#include "host/api/create_forwarding.h"

#include "cluster/cut.h"
#include "environment/environment.h"

namespace coppice::api {
namespace {

bool MayBeAmd64(const v1::CreateRequest& request) {
  const auto is_amd64 = [](const absl::StatusOr<Architecture>& architecture) {
    return architecture.ok() && *architecture == Architecture::kAmd64;
  };
  if (request.has_export_folder()) return true;
  if (!request.arch().empty()) return is_amd64(ParseArchitecture(request.arch()));
  if (!request.has_bundled()) return request.has_environment_folder();
  return is_amd64(Blocking([&]() -> absl::StatusOr<Architecture> {
    ASSIGN_OR_RETURN(const std::filesystem::path folder, FindBundledEnvironment(request.bundled()));
    ASSIGN_OR_RETURN(const Environment environment, ReadEnvironment(folder));
    return ArchitectureOf(environment.config);
  }));
}

}  // namespace

std::string HostToCreateFor(const CreateParts& host, const v1::CreateRequest& request,
                            const Call& call) {
  if (!host.journal.host().amd64_signature().empty() || call.forwarded() || !MayBeAmd64(request))
    return "";
  const std::vector<std::string> others = host.peers.Others();
  const std::set<std::string> suspects = host.peers.Suspects();
  return host.journal.Read([&](const tree::Tree& tree) {
    std::string last_resort;
    for (const std::string& name : others) {
      const auto found = tree.hosts().find(name);
      if (found == tree.hosts().end() || found->second.amd64_signature().empty()) continue;
      if (!tree.IsDrained(name) && !suspects.contains(name)) return name;
      last_resort = name;
    }
    return last_resort;
  });
}

absl::Status ForwardCreate(const CreateParts& host, const std::string& other,
                           const v1::CreateRequest& request, const NextPiece& next_piece,
                           const Writer<v1::CreateReply>& write, const Call& call) {
  const bool has_folder = request.has_environment_folder() || request.has_export_folder();
  bool has_begun = false;
  const auto next = [&](v1::CreateRequest& message) -> absl::StatusOr<bool> {
    if (std::exchange(has_begun, true)) return has_folder ? next_piece(message) : false;
    message = request;
    return true;
  };
  return host.peers.Converse(
      other, &ApiStub::AsyncCreate,
      {.lane = Peers::Lane::kBulk, .still_wanted = call.still_wanted(), .attempt = &call.attempt()},
      next, write);
}

}  // namespace coppice::api
