#include "host/api/create_forwarding.h"

#include <algorithm>

#include "cluster/cut.h"
#include "environment/environment.h"
#include "host/placement/group_placer.h"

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
  if (call.forwarded() || request.has_saved()) return "";  // A saved one has its blobs here.
  const bool has_signature = !host.journal.host().amd64_signature().empty();
  const bool is_full = Blocking([&] { return host.storage.store().IsFull(); });
  if (has_signature && !is_full) return "";
  const bool may_be_amd64 = MayBeAmd64(request);
  std::vector<std::string> others = host.peers.Others();
  const std::set<std::string> suspects = host.peers.Suspects();
  if (is_full) {  // Those whose own disks are full are among the busy.
    const std::set<std::string> busy = host.placer.BusyHosts();
    std::ranges::stable_partition(others, [&](const auto& name) { return !busy.contains(name); });
  }
  return host.journal.Read([&](const tree::Tree& tree) -> std::string {
    const auto lacks_signature = [&](const std::string& name) {
      const auto found = tree.hosts().find(name);
      return found == tree.hosts().end() || found->second.amd64_signature().empty();
    };
    const bool only_others_can =
        may_be_amd64 && !has_signature && !std::ranges::all_of(others, lacks_signature);
    if (!only_others_can && !is_full) return "";
    if (only_others_can || (may_be_amd64 && has_signature)) std::erase_if(others, lacks_signature);
    for (const std::string& name : others) {
      if (!tree.IsDrained(name) && !suspects.contains(name)) return name;
    }
    return only_others_can ? others.back() : "";
  });
}

absl::Status ForwardCreate(const CreateParts& host, const std::string& other,
                           const v1::CreateRequest& request, const NextPiece& next_piece,
                           const Writer<v1::CreateReply>& write, const Call& call,
                           const std::function<bool()>& still_wanted) {
  const bool has_folder = request.has_environment_folder() || request.has_export_folder();
  bool has_begun = false;
  const auto next = [&](v1::CreateRequest& message) -> absl::StatusOr<bool> {
    if (std::exchange(has_begun, true)) return has_folder ? next_piece(message) : false;
    message = request;
    return true;
  };
  return host.peers.Converse(
      other, &ApiStub::AsyncCreate,
      {.lane = Peers::Lane::kBulk, .still_wanted = still_wanted, .attempt = &call.attempt()}, next,
      write);
}

}  // namespace coppice::api
