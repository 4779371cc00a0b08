#include "host/rpc/router.h"

#include <absl/strings/cord.h>

#include <algorithm>

#include "base/fault_point.h"
#include "host/rpc/errors.h"
#include "tree/keys.h"
#include "tree/processors.h"

namespace coppice {
namespace {

// At one owner. After that the client is told to send the request again.
constexpr int kMaxAttempts = 4;
constexpr std::chrono::milliseconds kClientRetriesWithin{500};
constexpr std::chrono::seconds kOutOfReachAfter{5};

constexpr char kMovingPayload[] = "coppice.moving";

const tree::Node* FindUnpruned(const tree::Tree& tree, const tree::ClusterId& id) {
  const tree::Node* node = tree.Find(id);
  return node == nullptr || node->pruned() ? nullptr : node;
}

const tree::Node* FirstUnpruned(const tree::Tree& tree, Router::Ids ids) {
  for (const tree::ClusterId& id : ids) {
    if (const tree::Node* node = FindUnpruned(tree, id)) return node;
  }
  return nullptr;
}

std::vector<Router::Share> ShareByOwner(const tree::Tree& tree, Router::Ids ids) {
  const tree::Node* first = FirstUnpruned(tree, ids);
  const std::string first_owner = first != nullptr ? first->owner() : "";
  std::vector<Router::Share> shares;
  for (int place = 0; const tree::ClusterId& id : ids) {
    const tree::Node* node = FindUnpruned(tree, id);
    const std::string& owner = node != nullptr ? node->owner() : first_owner;
    auto share = std::ranges::find(shares, owner, &Router::Share::owner);
    if (share == shares.end()) share = shares.insert(share, {owner});
    share->ids.push_back(id);
    share->places.push_back(place++);
  }
  return shares;
}

}  // namespace

absl::Status Moving(const tree::ClusterId& id) {
  absl::Status status = absl::UnavailableError(
      fmt::format("cluster {} is moving between hosts. Send the request again", id));
  if (!BugPlanted("move.tell_the_client")) status.SetPayload(kMovingPayload, {});
  return status;
}

bool IsMoving(const absl::Status& status) { return status.GetPayload(kMovingPayload).has_value(); }

Router::Router(tree::Membership& journal, Peers& peers)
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
  return ttl_us != 0 ? CatchUp() : absl::OkStatus();
}

absl::StatusOr<std::vector<Router::Share>> Router::Split(Ids ids) const {
  return journal_.Read([&](const tree::Tree& tree) -> absl::StatusOr<std::vector<Share>> {
    for (const tree::ClusterId& id : ids) RETURN_IF_ERROR(tree.FindLive(id).status());
    return ShareByOwner(tree, ids);
  });
}

std::vector<Router::Share> Router::SplitWithMissing(Ids ids) const {
  return journal_.Read([&](const tree::Tree& tree) { return ShareByOwner(tree, ids); });
}

absl::Status Router::Follow(
    Ids ids, const Call& call, absl::FunctionRef<absl::Status()> here,
    absl::FunctionRef<absl::Status(const std::string&, const Peers::Terms&)> there) {
  const std::string& self = journal_.host().name();
  // The sender may know of a fork or a move that has yet to reach us.
  if (call.forwarded() || !Split(ids).ok()) RETURN_IF_ERROR(CatchUpUnlessOwn(ids));

  for (int attempt = 0; attempt < kMaxAttempts;) {
    const std::vector<uint64_t> epochs = Epochs(ids);
    const size_t paused = CountPaused(ids);
    const std::string owner = OwnerOf(ids);
    if (owner.empty() || (owner != self && call.forwarded())) return Moving(ids[0]);
    if (!call.attempt().request_id.empty()) RETURN_IF_ERROR(journal_.CheckAttempt(call.attempt()));
    last_awaited_[owner] = WallClock::now();
    // A prune is for the owner to report, since it may have an answer on its way.
    const auto still_wanted = [&] {
      last_awaited_[owner] = WallClock::now();
      const auto all_pruned = [&](const tree::Tree& tree) { return !FirstUnpruned(tree, ids); };
      return !call.abandoned() && (OwnerOf(ids) == owner || journal_.Read(all_pruned));
    };
    absl::Status status =
        owner == self ? here()
                      : there(owner, {.still_wanted = still_wanted, .attempt = &call.attempt()});

    if (!IsSilence(status)) silences_.erase(owner);
    if (status.ok() || absl::IsInvalidArgument(status) || call.abandoned()) return status;
    if (owner != self && !absl::IsUnavailable(status)) return status;
    if (IsMoving(status)) continue;
    RETURN_IF_ERROR(CatchUp());
    // A resumption that another host has recorded may have been news to the mirror.
    const bool was_resumed =
        ToError(status).reason() == v1::Error::PAUSED && CountPaused(ids) < paused;
    if (Epochs(ids) == epochs && OwnerOf(ids) == owner && !was_resumed) {
      const std::string stranded = journal_.Read([&](const tree::Tree& tree) {
        const tree::Node* node = FirstUnpruned(tree, ids);
        return node == nullptr || owner == self ? "" : tree::ExplainIfStranded(tree, *node);
      });
      if (!stranded.empty()) return absl::UnavailableError(stranded);
      return IsSilence(status) && OutlivesItsSilence(owner) ? AsOutOfReach(status) : status;
    }
    if (OwnerOf(ids) == owner) ++attempt;
  }
  return absl::UnavailableError(
      fmt::format("cluster {} keeps changing. Send the request again", ids[0]));
}

bool Router::OutlivesItsSilence(const std::string& host) {
  const int64_t lease = journal_.Read([&](const tree::Tree& tree) {
    return tree.RevisionOf(tree::keys::Of(tree::keys::kAlive, host));
  });
  Silence& silence = silences_[host];
  if (silence.lease_revision != lease) silence = {lease, WallClock::now()};
  if (lease == 0 || WallClock::now() <= silence.since + kOutOfReachAfter) return false;
  const auto renewed = WithEtcd([&] { return journal_.HasRenewedWithin(host, kOutOfReachAfter); });
  return renewed.value_or(false);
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

std::vector<uint64_t> Router::Epochs(Ids ids) const {
  return journal_.Read([&](const tree::Tree& tree) {
    std::vector<uint64_t> epochs;
    for (const tree::ClusterId& id : ids) {
      const tree::Node* node = FindUnpruned(tree, id);
      epochs.push_back(node != nullptr ? node->epoch() : UINT64_MAX);
    }
    return epochs;
  });
}

size_t Router::CountPaused(Ids ids) const {
  return journal_.Read([&](const tree::Tree& tree) {
    return std::ranges::count_if(ids, [&](const tree::ClusterId& id) {
      const tree::Node* node = FindUnpruned(tree, id);
      return node != nullptr && node->settings().paused();
    });
  });
}

bool Router::IsWaitingFor(const std::string& host) const {
  const auto found = last_awaited_.find(host);
  return found != last_awaited_.end() && WallClock::now() < found->second + kClientRetriesWithin;
}

bool Router::OwnsAll(Ids ids) const {
  const absl::StatusOr<std::vector<Share>> shares = Split(ids);
  return shares.ok() && std::ranges::all_of(*shares, [&](const Share& share) {
           return share.owner == journal_.host().name();
         });
}

}  // namespace coppice
