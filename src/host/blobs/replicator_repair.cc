// Looking after copies: each object that the journal names is in the care of one host, which counts
// them, has missing ones made, and has surplus ones dropped.

#include <absl/strings/escaping.h>
#include <absl/strings/str_join.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/fault_point.h"
#include "host/blobs/holders.h"
#include "host/blobs/replicator.h"

namespace coppice {
namespace {

using namespace std::chrono_literals;

// Only damage that nobody has run into goes unannounced.
constexpr auto kSurveyEvery = 60s;
constexpr auto kRetryAfter = 3s;
constexpr std::chrono::seconds kDropLimit{2};
// A host may have very many objects in its care, so other fibers run after each batch of them.
constexpr size_t kObjectsAtOnce = 256;
constexpr auto kBreather = 200us;

std::string NameOf(const std::string& root) {
  return "stored object " + absl::BytesToHexString(root.substr(0, 8));
}

bool IsAlone(const tree::Tree& tree) { return tree.hosts().size() == 1; }

}  // namespace

bool Replicator::IsNamed(const std::string& root) const {
  return journal_.Read([&](const tree::Tree& tree) { return tree.store_roots().contains(root); });
}

bool Replicator::IsCountStale() const {
  return surveyed_spreads_ != doubtful_spreads_ ||
         surveyed_hosts_ != journal_.Read(holders::StateOfHosts);
}

Replicator::Tally Replicator::tally() const {
  if (journal_.Read(IsAlone)) return {};
  if (!IsCountStale()) return {objects_in_care_, short_of_copies_.size()};
  const size_t objects = holders::InCareOf(journal_).size();
  return {objects, std::max(objects, short_of_copies_.size()), objects};
}

bool Replicator::HasUnheldObject() const {
  return std::ranges::any_of(short_of_copies_, [&](const auto& entry) {
    return entry.second == 0 && IsNamed(entry.first);
  });
}

absl::Status Replicator::RepairIfDue() {
  if (WallClock::now() < next_survey_ && !IsCountStale()) return absl::OkStatus();
  if (journal_.Read(IsAlone) || BugPlanted("data.no_repair")) return absl::OkStatus();
  const Survey survey = Repair();
  return survey.problems.empty() ? absl::OkStatus() : absl::UnavailableError(survey.problems[0]);
}

Replicator::Survey Replicator::Repair() {
  const auto turn = turns_.Take("repair");
  const uint64_t spreads = doubtful_spreads_;
  // An input's claim ends once it is appended, which is before the mirror has it.
  if (spreads != surveyed_spreads_) {
    const absl::Status synced = WithEtcd([&] {
      RETURN_IF_ERROR(journal_.Sync());
      return journal_.CatchUp();
    });
    if (!synced.ok()) return {.problems = {std::string(synced.message())}};
  }
  next_survey_ = WallClock::now() + kSurveyEvery;
  const std::string state = journal_.Read(holders::StateOfHosts);
  std::vector<std::string> roots = holders::InCareOf(journal_);
  ForgetHintsBut(roots);
  // If its cluster has moved, the next host may not count an object's copies for a minute.
  std::erase_if(short_of_copies_, [&](const auto& entry) { return !IsNamed(entry.first); });
  const ptrdiff_t in_care = std::ssize(roots);
  for (const auto& [root, copies] : short_of_copies_) {
    if (!std::binary_search(roots.begin(), roots.begin() + in_care, root)) roots.push_back(root);
  }

  Counted found = CountCopies(roots);
  objects_in_care_ = roots.size();
  surveyed_hosts_ = state;
  surveyed_spreads_ = spreads;
  return LookAfter(std::move(found), state);
}

void Replicator::ForgetHintsBut(const std::vector<std::string>& sorted_roots) {
  // Other fibers only add to the map.
  size_t looked_at = 0;
  for (auto hint = seen_on_.begin(); hint != seen_on_.end();) {
    hint = std::ranges::binary_search(sorted_roots, hint->first) ? std::next(hint)
                                                                 : seen_on_.erase(hint);
    if (++looked_at % kObjectsAtOnce == 0) Sleep(kBreather);
  }
}

// What a store fails to read it may not even list, and a host that is down cannot be asked.
std::vector<std::string> Replicator::PossiblyHeldBy(const std::string& host) {
  const Store::Usage usage = storage_.store().usage();
  const bool knows = host == journal_.host().name() && !storage_.store().found_packs_pinned() &&
                     usage.packs_in_doubt + usage.damaged_packs == 0;
  return WithEtcd([&] {
    std::vector<std::string> held = journal_.ListStoreRoots();
    std::erase_if(held, [&](const std::string& root) {
      const std::optional<Hash> hash = HashFromBytes(root);
      return knows && !(hash && storage_.store().Lists(*hash));
    });
    return held;
  });
}

absl::Status Replicator::Evacuate(const std::string& host, Shortfall accepted) {
  const auto turn = turns_.Take("repair");
  std::vector<std::string> roots;
  // A copy proves nothing if its host has been drained too, has been told to leave, or has started
  // again, since it was seen.
  for (std::string state;;) {
    RETURN_IF_ERROR(WithEtcd([&] { return journal_.CatchUp(); }));
    const std::string now = journal_.Read(holders::StateOfHosts);
    if (std::exchange(state, now) == now) break;
    roots = PossiblyHeldBy(host);
    LookAfter(CountCopies(roots), state);
  }

  return journal_.Read([&](const tree::Tree& tree) {
    // Hosts that are lost together are drained one by one, so none can wait for the others.
    const bool needs_all = host == journal_.host().name() || accepted == Shortfall::kNone;
    const size_t possible = needs_all ? holders::kCopies : holders::Keepers(tree).size();
    const size_t needed = std::max<size_t>(std::min(holders::Wanted(tree), possible), 1);
    // A fleet with no cluster needs no environment either.
    if (tree.Owners().empty() && holders::Wanted(tree) == 0) return absl::OkStatus();
    for (const std::string& root : roots) {
      const auto found = short_of_copies_.find(root);
      if (found == short_of_copies_.end() || !tree.store_roots().contains(root)) continue;
      const size_t copies = found->second;
      if (copies >= needed || (copies == 0 && accepted == Shortfall::kLoss)) continue;
      return absl::UnavailableError(fmt::format(
          "the disk of {} is still needed, since {} has {} of {} copies on other hosts. {}", host,
          holders::Describe(tree, root), copies, needed,
          copies > 0
              ? "Start the hosts that are down, and see that their disks have room"
              : "Bring back the hosts and disks that had it, or give it up with --accept-loss"));
    }
    return absl::OkStatus();
  });
}

std::vector<std::string> Replicator::FindUnheld(const std::vector<std::string>& roots) {
  std::vector<std::string> all_unheld;
  for (size_t first = 0; first < roots.size(); first += kObjectsAtOnce) {
    const std::span batch =
        std::span(roots).subspan(first, std::min(kObjectsAtOnce, roots.size() - first));
    std::vector<std::string> unheld(batch.begin(), batch.end());
    for (const Hosts& hosts : {Hosts{journal_.host().name()}, peers_.Others()}) {
      std::map<std::string, Hosts> suspects;
      for (const std::string& root : unheld) suspects[root] = hosts;
      std::map<std::string, Hosts> found = FindHolders(suspects);
      std::erase_if(unheld, [&](const std::string& root) { return !found[root].empty(); });
    }
    std::ranges::move(unheld, std::back_inserter(all_unheld));
  }
  return all_unheld;
}

Replicator::Counted Replicator::CountCopies(std::span<const std::string> roots) {
  Counted counted;
  while (!roots.empty()) {
    const size_t count = std::min(kObjectsAtOnce, roots.size());
    for (auto& [root, hosts] : CountSomeCopies(roots.first(count))) {
      counted[hosts.size()].emplace_back(root, std::move(hosts));
    }
    roots = roots.subspan(count);
  }
  return counted;
}

std::map<std::string, Replicator::Hosts> Replicator::CountSomeCopies(
    std::span<const std::string> roots) {
  std::map<std::string, Hosts> suspects;
  for (const std::string& root : roots) suspects[root];
  Hosts alive = peers_.Others();
  alive.push_back(journal_.host().name());

  // Those that had a copy are asked first, and everyone only if that is not enough.
  for (auto& [root, hosts] : suspects) {
    std::ranges::copy_if(
        alive, std::back_inserter(hosts),
        [&seen = seen_on_[root]](const auto& host) { return seen.contains(host); });
  }
  std::map<std::string, Hosts> found = FindHolders(suspects);
  journal_.Read([&](const tree::Tree& tree) {
    std::erase_if(suspects,
                  [&, wanted = std::max<size_t>(holders::Wanted(tree), 1)](const auto& entry) {
                    return holders::CountStaying(tree, found[entry.first]) >= wanted;
                  });
  });
  for (auto& [root, hosts] : suspects) hosts = alive;
  for (auto& [root, hosts] : FindHolders(suspects)) found[root] = std::move(hosts);

  journal_.Read([&](const tree::Tree& tree) {
    const size_t wanted = std::max<size_t>(holders::Wanted(tree), 1);
    for (const auto& [root, hosts] : found) {
      short_of_copies_.erase(root);
      if (holders::CountStaying(tree, hosts) < wanted)
        short_of_copies_[root] = holders::CountStaying(tree, hosts);
    }
  });
  return found;
}

Replicator::Survey Replicator::LookAfter(Counted found, const std::string& counted_in) {
  Survey survey;
  const auto [racks, racks_wanted] = journal_.Read([](const tree::Tree& tree) {
    const Racks all(tree);
    return std::pair(all, std::min(holders::Wanted(tree), all.Count(holders::Keepers(tree))));
  });
  // The most endangered go first, one at a time, which leaves most of each link to forks.
  for (auto& [copies, objects] : found) {
    for (; !objects.empty(); objects.pop_front()) {
      auto& [root, hosts] = objects.front();
      Mend(root, hosts, survey);
      if (racks.Count(hosts) < racks_wanted) SpreadOverRacks(root, hosts, racks, survey);
      seen_on_[root].insert(hosts.begin(), hosts.end());
      Trim(root, hosts, racks, counted_in);
      if (objects.size() % kObjectsAtOnce == 0) Sleep(kBreather);
    }
  }
  if (!short_of_copies_.empty()) next_survey_ = WallClock::now() + kRetryAfter;
  return survey;
}

std::map<std::string, Replicator::Hosts> Replicator::FindHolders(
    const std::map<std::string, Hosts>& suspects) {
  std::map<std::string, Hosts> found;
  std::map<std::string, peer::Objects> questions;
  for (const auto& [root, hosts] : suspects) {
    found[root];
    for (const std::string& host : hosts) questions[host].add_roots(root);
  }
  auto next = questions.begin();
  InParallel(questions.size(), [&](size_t) {
    const auto& [host, objects] = *next++;
    const std::vector<std::string> roots(objects.roots().begin(), objects.roots().end());
    std::vector<bool> whole(roots.size());
    if (host != journal_.host().name()) {
      whole = storage_.HasOn(host, roots).value_or(whole);
    } else if (const absl::StatusOr<peer::Copies> own = copies_.Find(objects); own.ok()) {
      whole.assign(own->whole().begin(), own->whole().end());
    }
    for (size_t i = 0; i < roots.size(); ++i) {
      if (whole[i]) found[roots[i]].push_back(host);
    }
  });
  return found;
}

void Replicator::Mend(const std::string& root, Hosts& holders, Survey& survey) {
  const std::string from = holders.empty() ? "" : holders.front();
  const auto [wanted, candidates] = journal_.Read([&](const tree::Tree& tree) {
    // A host that does not stay may be copied from, but its own copy does not count.
    std::erase_if(holders, [&](const std::string& host) { return !holders::Stays(tree, host); });
    return std::pair(holders::Wanted(tree), holders::ForCopiesOf(tree, journal_.host().name()));
  });
  const auto is_settled = [&] {
    const bool named = IsNamed(root);
    if (!named || holders.size() >= std::max<size_t>(wanted, 1)) {
      short_of_copies_.erase(root);
    } else {
      short_of_copies_[root] = holders.size();
    }
    return !named || holders.size() >= wanted;
  };
  if (is_settled()) return;

  Spread spread{.hosts = holders};
  // The journal may have gone back to before its cluster went cold.
  if (from.empty()) storage_.SearchArchives(root).status().IgnoreError();
  // If nobody has it whole, one host is enough to find out whether the pieces add up.
  absl::Status refused = from.empty() ? copies_.Take(root, "").status() : absl::OkStatus();
  if (refused.ok()) refused = AddCopies({root}, from, candidates, spread);
  if (spread.hosts.size() > holders.size()) {
    const std::span added = std::span(spread.hosts).subspan(holders.size());
    spdlog::info("{}", survey.repaired.emplace_back(
                           fmt::format("{} had {} of {} copies, and was copied to {}", NameOf(root),
                                       holders.size(), wanted, absl::StrJoin(added, " and "))));
  }
  holders = spread.hosts;
  if (is_settled()) return;
  survey.problems.push_back(
      fmt::format("{} has {} of {} copies: {}", NameOf(root), holders.size(), wanted,
                  refused.ok() ? "too few hosts are alive" : std::string(refused.message())));
}

// A rack that takes no copy is no problem to report, since the object has all its copies.
void Replicator::SpreadOverRacks(const std::string& root, Hosts& holders, const Racks& racks,
                                 Survey& survey) {
  const auto [wanted, candidates] = journal_.Read([&](const tree::Tree& tree) {
    return std::pair(holders::Wanted(tree), holders::ForCopiesOf(tree, journal_.host().name()));
  });
  if (holders.size() < wanted) return;
  for (const std::string& host : candidates) {
    if (racks.Count(holders) >= wanted) return;
    if (racks.Shares(host, holders) || !CopyTo(host, {root}, holders.front()).ok()) continue;
    holders.push_back(host);
    spdlog::info("{}", survey.repaired.emplace_back(fmt::format(
                           "{} was in too few racks, and was copied to {}", NameOf(root), host)));
  }
}

// Two hosts may both think that an object is in their care, and each may know of other copies. But
// they rank hosts alike, so neither can drop one of the best-ranked copies that exist.
void Replicator::Trim(const std::string& root, Hosts holders, const Racks& racks,
                      const std::string& counted_in) {
  if (holders.size() <= holders::kCopies) return;
  const bool is_environment = journal_.Read([&](const tree::Tree& tree) {
    return std::ranges::any_of(tree.environments(), [&](const auto& entry) {
      return entry.second.checkpoint().manifest() == root;
    });
  });
  if (is_environment) return;
  // The count is as old as all the copying that came before this object.
  holders = FindHolders({{root, holders}})[root];
  if (journal_.Read(holders::StateOfHosts) != counted_in) return;
  holders::Rank(root, holders);
  peer::Objects request;
  request.add_roots(root);
  request.set_state_of_hosts(counted_in);
  for (const std::string& host : racks.Surplus(holders, holders::kCopies)) {
    if (host == journal_.host().name()) {
      copies_.Drop(request);
    } else {
      peers_.Call(host, &PeerStub::AsyncDropCopies, request, {.limit = kDropLimit}).IgnoreError();
    }
  }
}

}  // namespace coppice
