#include "host/blobs/local_replicas.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <ranges>

#include "base/fault_point.h"
#include "host/blobs/environment_cache.h"
#include "host/blobs/holders.h"

namespace coppice {
namespace {

constexpr std::chrono::seconds kListClaimsLimit{2};
constexpr std::chrono::milliseconds kAskAgainAfter{300};
// Long enough for all the hosts of a fleet to start.
constexpr std::chrono::seconds kDeposeAfter{20};
// Both hosts work on each batch of deltas in turn, and a standby grows stale while it is on its
// way.
constexpr size_t kDeltaThreads = 3;

}  // namespace

// Any host may have given a copy to this one's last process. One whose lease has lapsed can still
// record it.
LocalReplicas::LocalReplicas(tree::Journal& journal, Peers& peers, AsyncStore& storage)
    : journal_(journal), peers_(peers), storage_(storage) {
  if (storage_.store().usage().packs == 0) return;
  journal_.Read([&](const tree::Tree& tree) {
    for (const auto& [name, host] : tree.hosts()) {
      if (name != journal_.host().name())
        claimants_[name] = {.epoch = host.epoch(), .unheard = true};
    }
  });
}

LocalReplicas::Claim LocalReplicas::TakeClaim(std::vector<std::string> roots) {
  claims_.insert(roots.begin(), roots.end());
  return {nullptr, [this, roots = std::move(roots)](const void*) {
            for (const std::string& root : roots) claims_.erase(claims_.find(root));
          }};
}

// Of two that claim at once, the one with the later name steps back.
LocalReplicas::Claim LocalReplicas::TakeSoleClaim(const std::string& root,
                                                  const std::function<bool()>& keep_waiting) {
  for (Claim claim;; Sleep(kAskAgainAfter)) {
    if (claims_.count(root) == 0) claim = TakeClaim({root});
    const std::vector<std::string> others = peers_.Others();
    std::set<std::string> rivals;
    InParallel(others.size(), [&](size_t i) {
      const auto reply =
          peers_.Call(others[i], &PeerStub::AsyncListClaims, {}, {.limit = kListClaimsLimit});
      if (reply.ok() && std::ranges::count(reply->roots(), root) > 0) rivals.insert(others[i]);
    });
    if (rivals.empty() || !keep_waiting()) return claim;
    if (*rivals.begin() < journal_.host().name()) claim.reset();
  }
}

// A claim that is missing from the list has ended, so what it was for is in the journal afterwards.
absl::StatusOr<peer::Objects> LocalReplicas::ListClaims() {
  peer::Objects reply;
  reply.mutable_roots()->Add(claims_.begin(), claims_.end());
  RETURN_IF_ERROR(WithEtcd([&] { return journal_.Sync(); }));
  return reply;
}

// The claims come first, so that no object can slip from one list to the other.
absl::StatusOr<std::vector<Hash>> LocalReplicas::Roots(Summary& summary) {
  AskClaimants();
  DeposeSilentClaimants();
  const std::multiset<std::string> own_claims = claims_;
  RETURN_IF_ERROR(WithEtcd([&] {
    RETURN_IF_ERROR(journal_.Sync());
    return journal_.CatchUp();
  }));
  std::erase_if(surplus_, [&, now = journal_.Read(holders::StateOfHosts)](const auto& entry) {
    const auto& [root, counted_in] = entry;
    const std::optional<Hash> hash = HashFromBytes(root);
    return counted_in != now || !hash || !storage_.store().Lists(*hash);
  });
  summary = Summarize();
  summary.unnamed.insert(own_claims.begin(), own_claims.end());
  // An object that is named only during the walk was claimed or held when it began.
  const auto surplus_roots = std::views::keys(surplus_);
  const std::set<std::string> surplus(surplus_roots.begin(), surplus_roots.end());
  return WithEtcd([&]() -> absl::StatusOr<std::vector<Hash>> {
    std::vector<Hash> roots;
    for (const std::string& root : journal_.ListStoreRoots()) {
      if (surplus.contains(root)) continue;
      ASSIGN_OR_RETURN(roots.emplace_back(), ParseHash(root));
    }
    for (const std::string& root : summary.unnamed) {
      ASSIGN_OR_RETURN(roots.emplace_back(), ParseHash(root));
    }
    return roots;
  });
}

std::map<std::string, tree::Host> LocalReplicas::FindClaimants() {
  AskClaimants();
  std::map<std::string, tree::Host> by_root;
  for (const auto& [name, claimant] : claimants_) {
    tree::Host host;
    host.set_name(name);
    host.set_epoch(claimant.epoch);
    for (const std::string& root : claimant.roots) by_root[root] = host;
  }
  for (const std::string& root : claims_) by_root[root] = journal_.host();
  return by_root;
}

bool LocalReplicas::KnowsAllClaims() const {
  return std::ranges::none_of(claimants_, [](const auto& entry) { return entry.second.unheard; });
}

bool LocalReplicas::IsSurplus(const std::string& root) const {
  const auto found = surplus_.find(root);
  return found != surplus_.end() && found->second == journal_.Read(holders::StateOfHosts);
}

LocalReplicas::Summary LocalReplicas::Summarize() {
  Summary summary;
  const std::vector<std::string> gone = journal_.Read([&](const tree::Tree& tree) {
    for (const tree::Standby* standby : tree.StandbysOn(journal_.host().name())) {
      if (BugPlanted("standby.not_kept")) break;
      for (std::string& root : tree::RootsOf(standby->cut()))
        summary.unnamed.insert(std::move(root));
    }
    summary.named = tree.store_roots().size();
    const tree::ChangeLog& released = tree.store_roots().released();
    if (next_release_ < released.first()) ++releases_;  // Some of those that it missed may be here.
    std::vector<std::string> roots;
    for (uint64_t i = std::max(next_release_, released.first()); i < released.end(); ++i) {
      if (!tree.store_roots().contains(released.at(i))) roots.push_back(released.at(i));
    }
    next_release_ = released.end();
    return roots;
  });
  for (const std::string& root : gone) {
    const std::optional<Hash> hash = HashFromBytes(root);
    releases_ += hash && storage_.store().Lists(*hash);
  }
  summary.releases = releases_;
  if (BugPlanted("data.ignore_claims")) return summary;
  for (const auto& [name, claimant] : claimants_) {
    summary.unnamed.insert(claimant.roots.begin(), claimant.roots.end());
  }
  return summary;
}

// One that does not answer keeps its claims until it is deposed, and so can record nothing more.
void LocalReplicas::AskClaimants() {
  std::vector<std::pair<std::string, uint64_t>> asked;
  journal_.Read([&](const tree::Tree& tree) {
    std::erase_if(claimants_, [&](const auto& entry) {
      const auto host = tree.hosts().find(entry.first);
      // One that was known at the start has been removed. Any other may be too new for the mirror.
      if (host == tree.hosts().end()) return entry.second.unheard;
      return host->second.epoch() > entry.second.epoch;
    });
    for (auto& [name, claimant] : claimants_) {
      if (!tree.IsAlive(name)) continue;
      claimant.seen_alive = WallClock::now();
      asked.emplace_back(name, claimant.keeps);
    }
  });
  InParallel(asked.size(), [&](size_t i) {
    const auto& [name, keeps] = asked[i];
    const auto reply =
        peers_.Call(name, &PeerStub::AsyncListClaims, {}, {.limit = kListClaimsLimit});
    const auto claimant = claimants_.find(name);
    if (!reply.ok() || claimant == claimants_.end()) return;
    claimant->second.unheard = false;
    if (claimant->second.keeps == keeps) claimant->second.roots.clear();
    claimant->second.roots.insert(reply->roots().begin(), reply->roots().end());
    if (claimant->second.roots.empty()) claimants_.erase(claimant);
  });
}

// A failover deposes only a host that has clusters. Any other that stays down would keep this one
// from ever collecting what it started with.
void LocalReplicas::DeposeSilentClaimants() {
  std::vector<std::string> silent;
  journal_.Read([&](const tree::Tree& tree) {
    for (const auto& [name, claimant] : claimants_) {
      if (!claimant.unheard || tree.IsAlive(name) || !tree.OwnedBy(name).empty()) continue;
      if (WallClock::now() > claimant.seen_alive + kDeposeAfter) silent.push_back(name);
    }
  });
  for (const std::string& name : silent) {
    WithEtcd([&] { return journal_.Adopt(name, {}); }).IgnoreError();
  }
}

absl::StatusOr<uint64_t> LocalReplicas::Take(const std::string& root, const std::string& from,
                                             const std::function<bool()>& still_wanted,
                                             const Hash& base) {
  surplus_.erase(root);
  return storage_.Pull(root, {from, still_wanted, base, base == kHoleHash ? 1 : kDeltaThreads});
}

absl::StatusOr<peer::Kept> LocalReplicas::Keep(const peer::KeepRequest& request, Call& call) {
  const auto check_is_open = [this] {
    return is_closed_ ? absl::UnavailableError("it is about to exit") : absl::OkStatus();
  };
  RETURN_IF_ERROR(check_is_open());
  // A host that is leaving may hand this one's own claim back.
  if (request.claimant() != journal_.host().name()) {
    Claimant& claimant = claimants_[request.claimant()];
    claimant.epoch = std::max(claimant.epoch, request.claimant_epoch());
    claimant.roots.insert(request.roots().begin(), request.roots().end());
    ++claimant.keeps;
  }

  peer::Kept reply;
  const AsyncStore::Hold hold = request.environment().empty() ? nullptr : storage_.TakeHold();
  if (hold != nullptr) reply.set_fetched_bytes(CopyFromThisMachine(request));
  for (Hash base = ChooseBase(request); const std::string& root : request.roots()) {
    const auto take = [&, similar = std::exchange(base, kHoleHash)] {
      return Take(root, request.from(), call.still_wanted(), similar);
    };
    absl::StatusOr<uint64_t> bytes = take();
    if (absl::IsResourceExhausted(bytes.status())) {
      const AsyncStore::Hold with_room = storage_.TakeHoldToWrite();
      bytes = take();
    }
    RETURN_IF_ERROR(bytes.status());
    reply.set_fetched_bytes(reply.fetched_bytes() + *bytes);
  }
  RETURN_IF_ERROR(check_is_open());  // The last count may have found them still on their way.
  return reply;
}

// That is several times as fast as a fetch. Whatever it fails to bring is fetched afterwards.
uint64_t LocalReplicas::CopyFromThisMachine(const peer::KeepRequest& request) {
  const std::string& key = request.environment();
  if (request.roots().empty() || storage_.Has(request.roots(0))) return 0;
  if (!std::ranges::all_of(key, absl::ascii_isxdigit)) return 0;  // It becomes part of a path.
  const uint64_t before = storage_.store().usage().disk_bytes;
  Blocking([&] { return environment_cache::CopyOut(key, storage_.store()); }).IgnoreError();
  return std::max(before, storage_.store().usage().disk_bytes) - before;
}

Hash LocalReplicas::ChooseBase(const peer::KeepRequest& request) const {
  for (const std::string& base : request.bases()) {
    const std::optional<Hash> hash = HashFromBytes(base);
    // Reading one that is to go would keep it.
    if (hash && !IsSurplus(base) && storage_.store().Contains(*hash)) return *hash;
  }
  return kHoleHash;
}

absl::StatusOr<peer::Copies> LocalReplicas::Find(const peer::Objects& request) {
  std::vector<Hash> hashes;
  for (const std::string& root : request.roots()) {
    // Asking the store about one that is to go would keep it.
    ASSIGN_OR_RETURN(hashes.emplace_back(), IsSurplus(root) ? kHoleHash : ParseHash(root));
  }
  const Hash base = HashFromBytes(request.base()).value_or(kHoleHash);
  return Blocking([&] {
    peer::Copies reply;
    for (const Hash& hash : hashes) {
      absl::Status found = storage_.store().Find(hash);
      if (found.ok() && request.verify()) found = storage_.store().Verify(hash, base);
      reply.add_whole(found.ok());
      reply.add_unreadable(absl::IsUnavailable(found));
    }
    return reply;
  });
}

void LocalReplicas::Drop(const peer::Objects& request) {
  const std::string& counted_in = request.state_of_hosts();
  for (const std::string& root : request.roots()) {
    releases_ += std::exchange(surplus_[root], counted_in) != counted_in;
  }
}

}  // namespace coppice
