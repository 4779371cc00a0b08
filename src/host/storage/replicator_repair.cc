// Looking after copies: each object that the journal names is in the care of one host, which counts
// them, has missing ones made, and has surplus ones dropped.

#include <absl/strings/escaping.h>
#include <absl/strings/str_join.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/fault_point.h"
#include "host/storage/holders.h"
#include "host/storage/replicator.h"

namespace coppice {
namespace {

using namespace std::chrono_literals;

// Only damage that nobody has run into goes unannounced.
constexpr auto kSurveyEvery = 60s;
constexpr auto kRetryAfter = 3s;
constexpr std::chrono::seconds kDropLimit{2};

// It changes when a host comes, goes, is drained, or starts again, perhaps with another disk.
std::string StateOfHosts(const tree::Tree& tree) {
  std::string state = std::to_string(holders::Wanted(tree));
  for (const std::string& name : holders::From(tree, "")) {
    state += fmt::format(" {}:{}", name, tree.hosts().at(name).epoch());
  }
  return state;
}

std::string NameOf(const std::string& root) {
  return "stored object " + absl::BytesToHexString(root.substr(0, 8));
}

}  // namespace

absl::Status Replicator::RepairIfDue() {
  if (WallClock::now() < next_survey_ && journal_.Read(StateOfHosts) == surveyed_hosts_) return {};
  const bool alone = journal_.Read([](const tree::Tree& tree) { return tree.hosts().size() == 1; });
  if (alone || BugPlanted("data.no_repair")) return absl::OkStatus();
  const Survey survey = Repair();
  return survey.problems.empty() ? absl::OkStatus() : absl::UnavailableError(survey.problems[0]);
}

Replicator::Survey Replicator::Repair() {
  const auto turn = turns_.Take("repair");
  next_survey_ = WallClock::now() + kSurveyEvery;
  const std::vector<std::string> roots = journal_.Read([&](const tree::Tree& tree) {
    surveyed_hosts_ = StateOfHosts(tree);
    return holders::InCareOf(tree, journal_.host().name());
  });
  std::erase_if(seen_on_,
                [&](const auto& seen) { return !std::ranges::binary_search(roots, seen.first); });
  last_survey_ = LookAfter(roots);
  if (last_survey_.short_of_copies > 0) next_survey_ = WallClock::now() + kRetryAfter;
  return last_survey_;
}

absl::Status Replicator::Evacuate() {
  const auto turn = turns_.Take("repair");
  std::vector<std::string> held;
  for (const std::string& root :
       journal_.Read([](const tree::Tree& tree) { return tree.ListStoreRoots(); })) {
    if (storage_.Has(root)) held.push_back(root);
  }
  const Survey survey = LookAfter(held);
  if (survey.problems.empty()) return absl::OkStatus();
  return absl::UnavailableError("this host's disk is still needed, since " + survey.problems[0]);
}

Replicator::Survey Replicator::LookAfter(const std::vector<std::string>& roots) {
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
    const auto counts = [&](const std::string& host) { return !tree.IsDrained(host); };
    std::erase_if(suspects, [&, wanted = holders::Wanted(tree)](const auto& entry) {
      return std::cmp_greater_equal(std::ranges::count_if(found[entry.first], counts), wanted);
    });
  });
  for (auto& [root, hosts] : suspects) hosts = alive;
  for (auto& [root, hosts] : FindHolders(suspects)) found[root] = std::move(hosts);

  // The most endangered go first, one at a time, which leaves most of each link to forks.
  std::vector<std::pair<std::string, Hosts>> in_order(found.begin(), found.end());
  std::ranges::stable_sort(in_order, {}, [](const auto& entry) { return entry.second.size(); });
  Survey survey{.objects = in_order.size()};
  const auto [racks, racks_wanted] = journal_.Read([](const tree::Tree& tree) {
    const Racks all(tree);
    return std::pair(all, std::min(holders::Wanted(tree), all.Count(holders::From(tree, ""))));
  });
  for (auto& [root, hosts] : in_order) {
    Mend(root, hosts, survey);
    if (racks.Count(hosts) < racks_wanted) SpreadOverRacks(root, hosts, racks, survey);
    seen_on_[root].insert(hosts.begin(), hosts.end());
    Trim(root, hosts, racks);
  }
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

// A drained host may be copied from, but its own copy does not count.
void Replicator::Mend(const std::string& root, Hosts& holders, Survey& survey) {
  const std::string from = holders.empty() ? "" : holders.front();
  const auto [wanted, candidates] = journal_.Read([&](const tree::Tree& tree) {
    std::erase_if(holders, [&](const std::string& host) { return tree.IsDrained(host); });
    return std::pair(holders::Wanted(tree), holders::ForCopiesOf(tree, journal_.host().name()));
  });
  const auto is_named = [&] {
    return journal_.Read([&](const tree::Tree& tree) { return tree.store_roots().contains(root); });
  };
  if (holders.size() >= wanted || !is_named()) return;

  Spread spread{.hosts = holders};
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
  if (holders.size() >= wanted || !is_named()) return;
  ++survey.short_of_copies;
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
void Replicator::Trim(const std::string& root, Hosts& holders, const Racks& racks) {
  const size_t wanted = journal_.Read(holders::Wanted);
  const bool is_environment = journal_.Read([&](const tree::Tree& tree) {
    return std::ranges::any_of(tree.environments(), [&](const auto& entry) {
      return entry.second.checkpoint().manifest() == root;
    });
  });
  if (holders.size() <= wanted || is_environment) return;
  holders::Rank(root, holders);
  peer::Objects request;
  request.add_roots(root);
  for (const std::string& host : racks.Surplus(holders, wanted)) {
    if (host == journal_.host().name()) {
      copies_.Drop(request);
    } else {
      peers_.Call(host, &PeerStub::AsyncDropCopies, request, {.limit = kDropLimit}).IgnoreError();
    }
  }
}

}  // namespace coppice
