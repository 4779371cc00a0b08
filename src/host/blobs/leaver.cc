#include "host/blobs/leaver.h"

#include <absl/strings/str_join.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "host/blobs/holders.h"
#include "host/rpc/timings.h"

namespace coppice {
namespace {

using namespace std::chrono_literals;

// So that the loss of one more disk loses nothing. The hosts that stay make the third afterwards.
constexpr size_t kCopiesLeftBehind = 2;
constexpr size_t kCountedAtOnce = 256;
constexpr size_t kCopiedAtOnce = 4;
constexpr auto kLongestDiskCall = 5s;
constexpr auto kRestBetweenCounts = 250ms;

// Alive or not.
std::vector<std::string> ListStayingHosts(const tree::Tree& tree) {
  std::vector<std::string> hosts;
  for (const auto& [name, host] : tree.hosts()) {
    if (holders::Stays(tree, name)) hosts.push_back(name);
  }
  return hosts;
}

size_t CopiesToLeave(const tree::Tree& tree, const std::string& self) {
  const size_t others = std::ranges::count_if(tree.hosts(), [&](const auto& host) {
    return host.first != self && tree.KeepsCopies(host.first);
  });
  return std::clamp<size_t>(others, 1, kCopiesLeftBehind);
}

}  // namespace

absl::Status Leaver::RecordLeaving() {
  return WhileJournalAnswers(journal_,
                             [this] { return WithEtcd([&] { return journal_.RecordLeaving(); }); });
}

void Leaver::CopyAhead() {
  absl::StatusOr<Count> count = CountCopies();
  if (count.ok()) Copy(*count);
}

Leaver::Verdict Leaver::Finish(EtcdPatience& etcd) {
  copies_.Close();
  if (journal_.host().ephemeral()) return {Verdict::Disk::kMayGo};
  bool has_scrubbed = false;
  for (WallClock::time_point hoped_at = WallClock::now();; Sleep(kRestBetweenCounts)) {
    if (!journal_.Health().ok()) {
      const absl::Status answers = etcd.Await();
      if (!answers.ok()) return {.why = std::string(answers.message())};
      hoped_at = WallClock::now();
    }
    absl::StatusOr<Count> count = CountCopies();
    if (count.ok() && count->possible == 0) return {.why = "no other host stays"};
    if (count.ok() && count->shortages.empty() && count->needed == 1 && !has_scrubbed) {
      // A count takes each store's word for what it has, which will not do for a last copy.
      const absl::Status scrubbed = ScrubSoleKeeper();
      has_scrubbed = scrubbed.ok();
      count = has_scrubbed ? CountCopies() : scrubbed;
    }
    if (count.ok() && Copy(*count)) {
      hoped_at = WallClock::now();
      continue;
    }

    const bool is_late = WallClock::now() > hoped_at + timings().copies_await_hosts;
    if (!count.ok()) {
      if (is_late) return {.why = std::string(count.status().message())};
    } else if (is_late || count->shortages.empty() ||
               (count->possible < count->needed &&
                count->shortages.front().holders.size() >= count->possible)) {
      return Judge(*count);
    }
  }
}

absl::Status Leaver::CatchUp() {
  return WhileJournalAnswers(journal_, [this] {
    return WithEtcd([&] {
      RETURN_IF_ERROR(journal_.Sync());
      return journal_.CatchUp();
    });
  });
}

absl::StatusOr<Leaver::Count> Leaver::CountCopies() {
  const std::string& self = journal_.host().name();
  RETURN_IF_ERROR(RecordLeaving());
  std::map<std::string, tree::Host> claimants = copies_.FindClaimants();
  RETURN_IF_ERROR(CatchUp());
  Count count;
  const std::string state = journal_.Read([&](const tree::Tree& tree) {
    count.needed = CopiesToLeave(tree, self);
    count.possible = std::min(count.needed, ListStayingHosts(tree).size());
    std::erase_if(claimants, [&](const auto& it) { return tree.store_roots().contains(it.first); });
    return holders::StateOfHosts(tree);
  });
  if (count.possible == 0) return count;

  std::vector<std::string> roots = replicator_.PossiblyHeldBy(self);
  for (const auto& [root, claimant] : claimants) roots.push_back(root);
  for (size_t first = 0; first < roots.size(); first += kCountedAtOnce) {
    const Hosts keepers = journal_.Read([](const auto& tree) { return holders::Keepers(tree); });
    std::map<std::string, Hosts> suspects;
    for (size_t i = first; i < std::min(first + kCountedAtOnce, roots.size()); ++i) {
      suspects[roots[i]] = keepers;
    }
    std::erase_if(suspects, [](const auto& entry) { return !HashFromBytes(entry.first); });
    for (auto& [root, holders] : replicator_.FindHolders(suspects)) {
      if (holders.size() >= count.needed) continue;
      const auto claimed = claimants.find(root);
      Shortage shortage{root, std::move(holders),
                        claimed != claimants.end() ? claimed->second : journal_.host()};
      if (MayHave(shortage)) count.shortages.push_back(std::move(shortage));
    }
  }
  std::ranges::stable_sort(count.shortages, {},
                           [](const Shortage& it) { return it.holders.size(); });

  // A host that has recorded that it is leaving may have counted before it took these copies.
  RETURN_IF_ERROR(CatchUp());
  if (count.shortages.empty() && journal_.Read(holders::StateOfHosts) != state) {
    return absl::UnavailableError("other hosts came or went while the copies were counted");
  }
  return count;
}

bool Leaver::MayHave(const Shortage& shortage) {
  const Hash hash = HashFromBytes(shortage.root).value_or(kHoleHash);
  // Copies that are each damaged may still add up to one.
  if (shortage.holders.empty() && storage_.store().usage().damaged_blobs > 0 &&
      storage_.store().Lists(hash)) {
    return true;
  }
  const absl::Status here = WhileDiskAnswers(kLongestDiskCall, [this, hash] {
    return Blocking([&] { return storage_.store().Find(hash); });
  });
  return !Presence::After(here).is_absent();
}

bool Leaver::Copy(Count& count) {
  const std::string& self = journal_.host().name();
  const Hosts keepers =
      journal_.Read([&](const tree::Tree& tree) { return holders::ForCopiesOf(tree, self); });
  const size_t copied_before = copied_.size();
  std::set<std::string> silent;
  size_t next = 0;
  InParallel(kCopiedAtOnce, [&](size_t) {
    while (next < count.shortages.size()) {
      const Shortage& shortage = count.shortages[next++];
      const peer::KeepRequest request =
          Replicator::KeepRequestOf(shortage.claimant, {shortage.root}, self);
      size_t copies = shortage.holders.size();
      for (const std::string& host : keepers) {
        if (copies >= count.needed) break;
        if (std::ranges::count(shortage.holders, host) > 0 || silent.contains(host)) continue;
        const absl::Status status = replicator_.AskToKeep(host, request).status();
        if (IsSilence(status)) silent.insert(host);
        if (!status.ok()) {
          refusal_ = WithContext(status, "host " + host);
          continue;
        }
        ++copies;
        copied_.emplace(shortage.root, host);
      }
    }
  });
  if (copied_.size() == copied_before) return false;
  spdlog::info("made {} copies on hosts that stay", copied_.size() - copied_before);
  return true;
}

absl::Status Leaver::ScrubSoleKeeper() {
  peer::KeepRequest request = Replicator::KeepRequestOf(journal_.host(), {}, "");
  request.set_scrub_first(true);
  for (const std::string& host : journal_.Read(ListStayingHosts)) {
    RETURN_IF_ERROR(WithContext(replicator_.AskToKeep(host, request).status(),
                                host + " would have the only copies, and has not read them"));
  }
  return absl::OkStatus();
}

Leaver::Verdict Leaver::Judge(const Count& count) const {
  if (count.shortages.empty()) return {Verdict::Disk::kMayGo};
  const Shortage& worst = count.shortages.front();
  return journal_.Read([&](const tree::Tree& tree) {
    Hosts down = ListStayingHosts(tree);
    std::erase_if(down, [&](const std::string& host) { return tree.IsAlive(host); });
    std::string why =
        fmt::format("{} has {} of {} copies on hosts that stay",
                    holders::Describe(tree, worst.root), worst.holders.size(), count.needed);
    if (!down.empty()) why += fmt::format(". These are down: {}", absl::StrJoin(down, ", "));
    if (!refusal_.ok())
      why += fmt::format(". A copy failed on {}", std::string(refusal_.message()));
    const bool was_refused = worst.holders.empty() && !holders::Keepers(tree).empty();
    return Verdict{was_refused ? Verdict::Disk::kWasRefused : Verdict::Disk::kIsNeeded, why};
  });
}

}  // namespace coppice
