#include "host/fleet/router.h"

#include <absl/strings/cord.h>

#include <algorithm>

#include "base/fault_point.h"
#include "tree/versions.h"

namespace coppice {
namespace {

// At one owner. After that the client is told to send the request again.
constexpr int kMaxAttempts = 4;

constexpr char kMovingPayload[] = "coppice.moving";

absl::Status CheckNoneStranded(const tree::Journal& journal, Router::Ids ids) {
  return journal.Read([&](const tree::Tree& tree) {
    for (const tree::ClusterId& id : ids) RETURN_IF_ERROR(tree::CheckNotStranded(tree, id));
    return absl::OkStatus();
  });
}

}  // namespace

absl::Status Moving(const tree::ClusterId& id) {
  absl::Status status = absl::UnavailableError(
      fmt::format("cluster {} is moving between hosts. Send the request again", id));
  if (!BugPlanted("move.tell_the_client")) status.SetPayload(kMovingPayload, {});
  return status;
}

bool IsMoving(const absl::Status& status) { return status.GetPayload(kMovingPayload).has_value(); }

Router::Router(tree::Journal& journal, Peers& peers)
    : journal_(journal), peers_(peers), catching_up_([this] { return journal_.CatchUp(); }) {}

absl::Status Router::CatchUp() {
  if (BugPlanted("router.never_catches_up")) return absl::OkStatus();
  RETURN_IF_ERROR(journal_.Health());
  return catching_up_.Run();
}

absl::Status Router::CatchUpUnlessOwn(Ids ids) {
  return OwnsAll(ids) ? absl::OkStatus() : CatchUp();
}

absl::Status Router::CatchUpToGrant(uint64_t ttl_us) {
  return ttl_us != 0 && HasCompany() ? CatchUp() : absl::OkStatus();
}

absl::StatusOr<std::vector<Router::Share>> Router::Split(Ids ids) const {
  return journal_.Read([&](const tree::Tree& tree) -> absl::StatusOr<std::vector<Share>> {
    std::vector<Share> shares;
    for (int place = 0; const tree::ClusterId& id : ids) {
      ASSIGN_OR_RETURN(const tree::Node* node, tree.FindLive(id));
      auto share = std::ranges::find(shares, node->owner(), &Share::owner);
      if (share == shares.end()) share = shares.insert(share, {node->owner()});
      share->ids.push_back(id);
      share->places.push_back(place++);
    }
    return shares;
  });
}

absl::Status Router::Follow(
    Ids ids, const Call& call, absl::FunctionRef<absl::Status()> here,
    absl::FunctionRef<absl::Status(const std::string&, const Peers::Terms&)> there) {
  const std::string& self = journal_.host().name();
  // The sender may know of a fork or a move that has yet to reach us.
  if (call.forwarded() || !Split(ids).ok()) RETURN_IF_ERROR(CatchUpUnlessOwn(ids));

  for (int attempt = 0; attempt < kMaxAttempts;) {
    const std::vector<int64_t> revisions = Revisions(ids);
    const std::string owner = OwnerOf(ids);
    if (owner.empty() || (owner != self && call.forwarded())) return Moving(ids[0]);
    RETURN_IF_ERROR(CheckNoneStranded(journal_, ids));
    // A prune is for the owner to report, since it may have an answer on its way.
    const auto still_wanted = [&] {
      return !call.abandoned() && (OwnerOf(ids) == owner || !Split(ids).ok());
    };
    absl::Status status = owner == self ? here() : there(owner, {.still_wanted = still_wanted});

    if (status.ok() || absl::IsInvalidArgument(status) || call.abandoned()) return status;
    if (owner != self && !absl::IsUnavailable(status)) return status;
    if (IsMoving(status)) continue;
    RETURN_IF_ERROR(CatchUp());
    if (Revisions(ids) == revisions) return status;
    if (OwnerOf(ids) == owner) ++attempt;
  }
  return absl::UnavailableError(
      fmt::format("cluster {} keeps changing. Send the request again", ids[0]));
}

bool Router::HasCompany() const {
  return journal_.Read([](const tree::Tree& tree) { return tree.hosts().size() > 1; });
}

std::string Router::OwnerOf(Ids ids) const {
  return journal_.Read([&](const tree::Tree& tree) {
    const std::string* owner = nullptr;
    for (const tree::ClusterId& id : ids) {
      const tree::Node* node = tree.Find(id);
      if (node == nullptr || node->pruned()) continue;
      if (owner != nullptr && *owner != node->owner()) return std::string();
      owner = &node->owner();
    }
    return owner != nullptr ? *owner : journal_.host().name();
  });
}

std::vector<int64_t> Router::Revisions(Ids ids) const {
  return journal_.Read([&](const tree::Tree& tree) {
    std::vector<int64_t> revisions;
    for (const tree::ClusterId& id : ids) revisions.push_back(tree.RevisionOfNode(id));
    return revisions;
  });
}

bool Router::OwnsAll(Ids ids) const {
  const absl::StatusOr<std::vector<Share>> shares = Split(ids);
  return shares.ok() && std::ranges::all_of(*shares, [&](const Share& share) {
           return share.owner == journal_.host().name();
         });
}

}  // namespace coppice
