// Making copies. Looking after them is in replicator_repair.cc.

#include "host/blobs/replicator.h"

#include <algorithm>
#include <functional>

#include "base/fault_point.h"
#include "host/blobs/holders.h"
#include "host/rpc/timings.h"

namespace coppice {
namespace {

using namespace std::chrono_literals;

// A copy is slow if it takes longer than these allow.
constexpr auto kPromptCopy = 500ms;
constexpr double kPromptBytesPerSecond = 1e6;
// A host that is out of reach (see Timings::copies_out_of_reach) is tried again now and then.
constexpr auto kTryAgainEvery = 20s;
constexpr auto kSilenceForgottenAfter = 60s;

// The hosts that may take a copy now.
size_t CountTakers(const tree::Tree& tree) {
  return holders::Keepers(tree).size() + holders::LeavingKeepers(tree).size();
}

// Any other failure than a full disk may pass, and so is the one to report.
void NoteRefusal(absl::Status& refused, const absl::Status& another) {
  if (!another.ok() && (refused.ok() || absl::IsResourceExhausted(refused))) refused = another;
}

}  // namespace

size_t Replicator::CopiesNeeded(Need need) const {
  if (need == Need::kAnyCopy) return 1;
  return journal_.Read([&](const tree::Tree& tree) {
    const size_t wanted = std::max<size_t>(holders::Wanted(tree), journal_.host().ephemeral());
    if (need == Need::kAllCopies && !BugPlanted("data.checkpoint_on_few")) return wanted;
    // A host that answers is only slow, which is no reason to make do. Nor is any host whose lease
    // holds a reason to make do with one disk.
    const size_t in_reach = std::ranges::count_if(
        holders::Keepers(tree), [&](const std::string& host) { return !IsOutOfReach(host); });
    const size_t counted = std::max(in_reach, std::min<size_t>(CountTakers(tree), 2));
    return std::clamp(counted, (wanted + 1) / 2, wanted);
  });
}

bool Replicator::IsOutOfReach(const std::string& host) const {
  const auto found = silences_.find(host);
  if (found == silences_.end()) return false;
  const auto [first, last] = found->second;
  return last - first >= timings().copies_out_of_reach && WallClock::now() - last < kTryAgainEvery;
}

void Replicator::NoteOutcome(const std::string& host, const absl::Status& outcome) {
  const bool is_alive = journal_.Read([&](const tree::Tree& tree) { return tree.IsAlive(host); });
  if (!IsSilence(outcome) || !is_alive) {
    silences_.erase(host);
    return;
  }
  const WallClock::time_point now = WallClock::now();
  Silence& silence = silences_.try_emplace(host, now, now).first->second;
  if (now - silence.last > kSilenceForgottenAfter) silence.first = now;
  silence.last = now;
}

absl::Status Replicator::CheckHosts(Need need) const {
  const size_t alive = journal_.Read(CountTakers);
  // Only this host could be missing from a fleet of one, and it is evidently here.
  const size_t at_least = journal_.host().ephemeral() ? 0 : 1;
  if (std::max(alive, at_least) >= CopiesNeeded(need)) return absl::OkStatus();
  return absl::UnavailableError(fmt::format(
      "{} copies are needed, and only {} of the hosts are alive{}. Start the others, add a host, "
      "or "
      "drain one that is gone for good",
      CopiesNeeded(need), alive, journal_.host().ephemeral() ? " and not ephemeral" : ""));
}

absl::StatusOr<Replicator::Spread> Replicator::Replicate(const std::vector<std::string>& roots,
                                                         Need need, const Hosts& preferred,
                                                         std::vector<std::string> bases,
                                                         std::string environment) {
  RETURN_IF_ERROR(CheckHosts(need));
  // A survey sees only what the journal names, so one that comes before the claim ends misses
  // these.
  const auto made_do = std::make_shared<bool>(false);
  const auto end_claim = [this, made_do, claim = copies_.TakeClaim(roots),
                          began_in = journal_.Read(holders::StateOfHosts)](const void*) {
    if (*made_do || journal_.Read(holders::StateOfHosts) != began_in) ++doubtful_spreads_;
  };
  Spread spread{.claim = LocalReplicas::Claim(nullptr, end_claim),
                .bases = std::move(bases),
                .environment = std::move(environment)};
  for (const std::string& root : roots) RETURN_IF_ERROR(copies_.Take(root, "").status());
  if (BugPlanted("data.one_copy")) return spread;

  const absl::Status refused = AddFirstCopies(roots, need, preferred, spread);
  if (spread.hosts.size() < CopiesNeeded(need)) {
    const std::string why =
        fmt::format("only {} of {} copies could be made: {}", spread.hosts.size(),
                    CopiesNeeded(need), std::string(refused.message()));
    return absl::IsResourceExhausted(refused) ? absl::ResourceExhaustedError(why)
                                              : absl::UnavailableError(why);
  }
  *made_do = journal_.Read([&](const tree::Tree& tree) {
    return holders::CountStaying(tree, spread.hosts) < holders::Wanted(tree);
  });
  for (const std::string& root : roots) {
    seen_on_[root].insert(spread.hosts.begin(), spread.hosts.end());
  }
  return spread;
}

absl::Status Replicator::AddFirstCopies(const std::vector<std::string>& roots, Need need,
                                        const Hosts& preferred, Spread& spread) {
  const std::string& self = journal_.host().name();
  Hosts staying;
  Hosts leaving;
  bool keeps_copies = false;
  bool is_leaving = false;
  journal_.Read([&](const tree::Tree& tree) {
    staying = holders::ForCopiesOf(tree, self);
    leaving = holders::LeavingKeepers(tree, self);
    keeps_copies = tree.KeepsCopies(self) && !copies_.is_closed();
    is_leaving = tree.IsLeaving(self);
  });
  // Each try at such a host may take seconds.
  const auto is_out_of_reach = std::bind_front(&Replicator::IsOutOfReach, this);
  const size_t in_reach = std::ranges::count_if(staying, std::not_fn(is_out_of_reach)) +
                          std::ranges::count_if(leaving, std::not_fn(is_out_of_reach));
  const bool needs_only_those = need == Need::kMostCopies && in_reach >= CopiesNeeded(need);
  const auto copy_to = [&](Hosts candidates) {
    std::erase(candidates, self);
    if (needs_only_those) std::erase_if(candidates, is_out_of_reach);
    std::ranges::stable_sort(candidates, {}, [&](const std::string& host) {
      return std::ranges::find(preferred, host) - preferred.begin();
    });
    return AddCopies(roots, self, std::move(candidates), spread);
  };

  if (keeps_copies && !is_leaving) spread.hosts.push_back(self);
  absl::Status refused = copy_to(std::move(staying));
  if (spread.hosts.size() >= journal_.Read(holders::Wanted)) return refused;
  if (keeps_copies && is_leaving) spread.hosts.push_back(self);
  NoteRefusal(refused, copy_to(std::move(leaving)));
  return refused;
}

absl::StatusOr<Replicator::Spread> Replicator::CopyOnce(const std::vector<std::string>& roots,
                                                        const std::string& host,
                                                        WallClock::duration limit,
                                                        const std::vector<std::string>& bases) {
  Spread spread{.claim = copies_.TakeClaim(roots), .hosts = {host}};
  ASSIGN_OR_RETURN(spread.sent_bytes, CopyTo(host, roots, journal_.host().name(), bases, limit));
  return spread;
}

absl::Status Replicator::AddCopies(const std::vector<std::string>& roots, const std::string& from,
                                   Hosts candidates, Spread& spread) {
  std::erase_if(candidates,
                [&](const std::string& host) { return std::ranges::count(spread.hosts, host); });
  const auto is_prompt = [&](const std::string& host) {
    return peers_.health().Of(host) == PeerHealth::State::kGood;
  };
  std::ranges::stable_partition(candidates, is_prompt);
  const size_t wanted = journal_.Read(holders::Wanted);
  absl::Status refused;
  const Racks racks = journal_.Read([](const tree::Tree& tree) { return Racks(tree); });
  Hosts chosen = spread.hosts;  // And those that are being sent a copy.
  InParallel(wanted - std::min(wanted, spread.hosts.size()), [&](size_t) {
    while (!candidates.empty()) {
      // A client may be waiting, so a slow host is no better for being in another rack.
      auto next = std::ranges::find_if(candidates, [&](const std::string& host) {
        return is_prompt(host) && !racks.Shares(host, chosen);
      });
      if (next == candidates.end()) next = candidates.begin();
      const std::string host = chosen.emplace_back(*next);
      candidates.erase(next);
      const absl::StatusOr<uint64_t> bytes =
          CopyTo(host, roots, from, spread.bases, {}, spread.environment);
      if (!bytes.ok()) {
        NoteRefusal(refused, WithContext(bytes.status(), "host " + host));
        std::erase(chosen, host);
        continue;
      }
      spread.hosts.push_back(host);
      spread.sent_bytes += *bytes;
      return;
    }
  });
  return refused;
}

absl::StatusOr<uint64_t> Replicator::CopyTo(const std::string& host,
                                            const std::vector<std::string>& roots,
                                            const std::string& from,
                                            const std::vector<std::string>& bases,
                                            WallClock::duration limit,
                                            const std::string& environment) {
  if (host == journal_.host().name()) {
    for (const std::string& root : roots) RETURN_IF_ERROR(copies_.Take(root, from).status());
    return 0;
  }
  peer::KeepRequest request = KeepRequestOf(journal_.host(), roots, from);
  request.mutable_bases()->Add(bases.begin(), bases.end());
  request.set_environment(environment);
  return AskToKeep(host, request, limit);
}

peer::KeepRequest Replicator::KeepRequestOf(const tree::Host& claimant,
                                            const std::vector<std::string>& roots,
                                            const std::string& from) {
  peer::KeepRequest request;
  request.mutable_roots()->Add(roots.begin(), roots.end());
  request.set_from(from);
  request.set_claimant(claimant.name());
  request.set_claimant_epoch(claimant.epoch());
  return request;
}

// There is no telling how long a copy should take. A host that hangs fails the connection's pings.
absl::StatusOr<uint64_t> Replicator::AskToKeep(const std::string& host,
                                               const peer::KeepRequest& request,
                                               WallClock::duration limit) {
  const auto alive = [&] {
    return journal_.Read([&](const tree::Tree& tree) { return tree.IsAlive(host); });
  };
  const WallClock::time_point began = WallClock::now();
  absl::StatusOr<peer::Kept> reply =
      peers_.Call(host, &PeerStub::AsyncKeep, request, {.limit = limit, .still_wanted = alive});
  // One that is given a limit may miss it merely by being slow.
  if (reply.ok() || limit == WallClock::duration()) NoteOutcome(host, reply.status());
  ASSIGN_OR_RETURN(const peer::Kept kept, std::move(reply));
  const auto allowed = kPromptCopy + 1s * (kept.fetched_bytes() / kPromptBytesPerSecond);
  if (WallClock::now() - began > allowed && !BugPlanted("data.lenient")) {
    peers_.health().NoteSlow(host);
  }
  return kept.fetched_bytes();
}

}  // namespace coppice
