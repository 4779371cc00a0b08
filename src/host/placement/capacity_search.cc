#include "host/placement/capacity_search.h"

#include <absl/strings/cord.h>

#include <algorithm>
#include <cmath>
#include <numeric>

#include "base/fault_point.h"
#include "engine/reserved_bytes.h"
#include "host/placement/load_report.h"
#include "host/rpc/errors.h"

namespace coppice {
namespace {

using namespace std::chrono_literals;

constexpr auto kSoonestRetry = 1s;
// A report of no room stands for a refusal this long.
constexpr auto kRefusalLasts = kSoonestRetry;
// After this many, the group takes whatever room is held, however busy its hosts are.
constexpr int kChoosyRounds = 2;
// After this many without enough room, plans are given up for asking every host.
constexpr int kPlannedRounds = 2;
constexpr size_t kMostHostsInASweep = 32;
// Hosts that have room for this many groups can take one without splitting it much.
constexpr uint64_t kAmpleGroups = 4;
// Spare hosts are asked for this part of what is planned for other hosts than the planner's.
constexpr double kSparePart = 0.5;
constexpr size_t kFewestSpares = 2;

// A host is late after this part of its limit.
constexpr double kLatePart = 0.4;
// Among so many, one is often slow, and the rest show how long an answer should take.
constexpr size_t kFewestInAWideRound = 8;

constexpr char kSilencePayload[] = "coppice.silence";

bool Always() { return true; }

bool IsKnown(const Candidate& candidate) {
  return !candidate.is_guessed || candidate.locality != Candidate::kNone;
}

Verdict VerdictOf(const peer::ReserveReply& reply) {
  return {.count = reply.count(),
          .count_if_empty =
              static_cast<uint32_t>(std::min<uint64_t>(reply.count_if_empty(), UINT32_MAX)),
          .refusal = reply.refusal(),
          .overloaded = reply.overloaded(),
          .retry_after_seconds = reply.retry_after_seconds()};
}

// ShareOut among those of `all` for which `as_candidate` gives one. The counts are for all.
template <typename Offer, typename Function>
Plan ShareAmong(const std::vector<Offer>& all, Function as_candidate, uint32_t count,
                const peer::Demand& each, Packing packing, absl::BitGenRef random) {
  std::vector<Candidate> candidates;
  std::vector<size_t> places;
  for (size_t i = 0; i < all.size(); ++i) {
    if (std::optional<Candidate> candidate = as_candidate(i)) {
      candidates.push_back(*std::move(candidate));
      places.push_back(i);
    }
  }
  Plan plan = ShareOut(count, each, candidates, random, packing);
  std::vector<uint32_t> counts(all.size());
  for (size_t i = 0; i < plan.counts.size(); ++i) counts[places[i]] = plan.counts[i];
  plan.within_room &= std::reduce(counts.begin(), counts.end()) == count;
  plan.counts = std::move(counts);
  return plan;
}

}  // namespace

bool WasForSilence(const absl::Status& outcome) {
  return outcome.GetPayload(kSilencePayload).has_value();
}

// In a wide round it is twice the time in which half of the hosts answered, if that is sooner.
CapacitySearch::Duration CapacitySearch::LateAfter(Duration limit, size_t asked,
                                                   std::span<const Duration> answered_after) {
  const auto latest = std::chrono::round<Duration>(kLatePart * limit);
  if (asked < kFewestInAWideRound || answered_after.size() <= asked / 2) return latest;
  return std::min(latest, 2 * answered_after[asked / 2]);
}

absl::StatusOr<std::vector<CapacitySearch::Block>> CapacitySearch::Anywhere(
    std::vector<Candidate> prompt, std::vector<Candidate> slow) {
  for (Candidate& candidate : prompt) offers_.push_back({std::move(candidate)});
  if (group_.each.has_live_cores() || group_.each.need_disk()) Sample();
  for (Offer& offer : offers_) EstimateRoom(offer, hosts_.ReportOf(offer.name, kReportLasts));
  for (Candidate& candidate : slow) {
    offers_.emplace_back(Offer{std::move(candidate)}).is_silent = true;
  }

  if (const std::optional<Counts> shares = AskQuickly()) return Keep(*shares);
  if (reported_room_) return GiveUp(*reported_room_, group_.count);
  if (CountIfEmpty() >= group_.count || std::ranges::any_of(offers_, &Offer::is_silent)) {
    AskCarefully([](const Offer& offer) { return !offer.is_silent; }, 2 * kPromptly);
  }
  AskCarefully([](const Offer& offer) { return offer.is_silent; }, kPatiently);
  if (CountHeld() < group_.count) return GiveUp(CountHeld(), group_.count);
  return Keep(ChooseAmongHeld(/*desperate=*/true).counts);
}

// Each takes a fixed share, so those that refused must take all that is lacking.
absl::StatusOr<std::vector<CapacitySearch::Block>> CapacitySearch::EvenlyOn(
    std::span<const std::string> hosts) {
  Counts shares;
  for (size_t i = 0; i < hosts.size(); ++i) {
    offers_.push_back({{hosts[i]}});
    shares.push_back((group_.count + hosts.size() - 1 - i) / hosts.size());
  }
  Ask(shares, kPatiently, /*carefully=*/false, Always);
  if (silence_.ok() && CountIfEmpty() >= group_.count - CountHeld()) {
    Ask(shares, kPatiently, /*carefully=*/true, Always);
  }
  if (CountHeld() == group_.count) return Keep(shares);
  return GiveUp(CountHeld(), group_.count - CountHeld());
}

// Hosts that have not reported are drawn by lot before the emptiest are kept. Otherwise all
// planners would choose the same ones, and those would be the hosts that admit nobody.
void CapacitySearch::Sample() {
  if (offers_.size() <= kMostCandidates || BugPlanted("placement.ask_every_host")) return;
  peer::Load empty = offers_[0].load;
  empty.clear_demand();
  const size_t kept = std::max<size_t>(
      kMostCandidates,
      kAmpleGroups * group_.count / std::max(CountWithin(empty, group_.each.each(), 1), 1U));
  const auto strangers = std::ranges::partition(offers_, IsKnown);
  std::ranges::shuffle(strangers, random_);
  offers_.resize(offers_.size() - strangers.size() + std::min(strangers.size(), 2 * kept));
  for (Offer& offer : offers_) {
    if (!offer.is_guessed) EstimateRoom(offer, hosts_.ReportOf(offer.name, kReportLasts));
  }
  std::ranges::sort(offers_, {}, [](const Offer& offer) {
    return std::tuple(offer.room == 0, !IsKnown(offer), Pressure(offer.load));
  });
  offers_.resize(std::min(offers_.size(), kept));
}

// It ends, since a sweep leaves each host that it asks silent, refusing, or holding enough.
std::optional<CapacitySearch::Counts> CapacitySearch::AskQuickly() {
  const Duration limit = BugPlanted("placement.lenient") ? 20 * kPromptly : kPromptly;
  for (int round = 0;; ++round) {
    const bool has_enough = CountHeld() >= group_.count;
    if (!has_enough && RefuseByReports()) return std::nullopt;
    const Plan plan = PlanRound(round);
    if (has_enough) {
      // What is held is good enough if asking others would give no lower ceiling.
      // A search that has waited for a slow host has no time for that.
      const bool desperate = round >= kChoosyRounds || passed_over_ || !plan.within_room;
      Plan choice = ChooseAmongHeld(desperate);
      choice.ceiling = plan.ceiling;
      choice.needs_cold_hosts = plan.needs_cold_hosts;
      if (desperate || (choice.within_room && Fulfils(choice))) return std::move(choice.counts);
    }
    const auto is_fulfilled = [&] { return plan.within_room && Fulfils(plan); };
    if (plan.within_room && (has_enough || round < kPlannedRounds)) {
      Ask(WithSpares(plan), limit, /*carefully=*/false, is_fulfilled);
      if (Fulfils(plan)) return plan.counts;
    } else {
      const Counts counts = Sweep();
      if (std::ranges::all_of(counts, std::logical_not())) return std::nullopt;
      Ask(counts, limit, /*carefully=*/false, is_fulfilled);
    }
  }
}

// A host that is asked again may come to hold less, since a rival can take the room that it gives
// back. So those that granted all they were asked for are then asked for the rest.
void CapacitySearch::AskCarefully(bool (*may_have_more)(const Offer&), Duration limit) {
  while (CountHeld() < group_.count && std::ranges::any_of(offers_, may_have_more) &&
         !BugPlanted("admission.ignore_rivals")) {
    const uint32_t lacking = group_.count - CountHeld();
    Counts counts;
    for (const Offer& offer : offers_) {
      counts.push_back(may_have_more(offer) ? offer.held.size() + lacking : 0);
    }
    Ask(counts, limit, /*carefully=*/true, Always);
    may_have_more = [](const Offer& offer) { return !offer.is_silent && !offer.refusal; };
  }
}

// Of the hosts that have not reported, those that look emptiest are often those that admit nobody,
// such as for a full disk. In a large fleet, finding them out one by one would take many rounds.
Plan CapacitySearch::PlanRound(int round) {
  uint64_t known_room = 0;
  for (const Offer& offer : offers_) {
    if (offer.is_silent || !IsKnown(offer)) continue;
    known_room += std::min(CountWithin(offer.load, group_.each.each(), 1), offer.room);
  }
  const bool only_known = known_room >= (round == 0 ? kAmpleGroups : 1) * group_.count;
  const auto as_candidate = [&](size_t i) -> std::optional<Candidate> {
    if (offers_[i].is_silent || (only_known && !IsKnown(offers_[i]))) return std::nullopt;
    return offers_[i];
  };
  return ShareAmong(offers_, as_candidate, group_.count, group_.each.each(), group_.packing,
                    random_);
}

// Each host that is asked lengthens the round, so there are half as many as the plan has.
std::vector<size_t> CapacitySearch::ChooseSpares(const Plan& plan) {
  std::vector<size_t> spares;
  for (size_t i = 0; i < offers_.size(); ++i) {
    const Offer& offer = offers_[i];
    if (plan.counts[i] > 0 || offer.is_silent || offer.refusal || offer.room == 0) continue;
    if (offer.is_cold && !plan.needs_cold_hosts) continue;
    spares.push_back(i);
  }
  std::ranges::shuffle(spares, random_);
  std::ranges::stable_sort(spares, {}, [&](size_t i) {
    return std::pair(!IsKnown(offers_[i]), Pressure(offers_[i].load));
  });
  const size_t planned = plan.counts.size() - std::ranges::count(plan.counts, 0U);
  spares.resize(std::min(spares.size(), std::max(kFewestSpares, (planned + 1) / 2)));
  return spares;
}

// The planner knows its own host exactly, so that share needs no spare. Spares are other hosts than
// the planned ones, since those may be full or slow.
CapacitySearch::Counts CapacitySearch::WithSpares(const Plan& plan) {
  uint32_t uncertain = 0;
  for (size_t i = 0; i < offers_.size(); ++i) {
    const Offer& offer = offers_[i];
    if (offer.locality != Candidate::kCut && plan.counts[i] > offer.held.size()) {
      uncertain += plan.counts[i] - offer.held.size();
    }
  }
  if (uncertain == 0 || !group_.is_urgent || BugPlanted("placement.no_spares")) return plan.counts;

  const std::vector<size_t> spares = ChooseSpares(plan);
  const auto as_spare = [&](size_t i) -> std::optional<Candidate> {
    if (std::ranges::count(spares, i) == 0) return std::nullopt;
    return offers_[i];
  };
  uint64_t spare_room = 0;
  for (const size_t i : spares) spare_room += offers_[i].room;
  const auto wanted = static_cast<uint32_t>(std::ceil(kSparePart * uncertain));
  const uint32_t on_spares = std::min<uint64_t>(wanted, spare_room);
  Counts counts =
      ShareAmong(offers_, as_spare, on_spares, group_.each.each(), group_.packing, random_).counts;

  // What the spares have no room for, the planned hosts are asked to add.
  const double more = static_cast<double>(wanted - on_spares) / group_.count;
  for (size_t i = 0; i < offers_.size(); ++i) {
    if (plan.counts[i] == 0) continue;
    const auto added = static_cast<uint32_t>(std::ceil(more * plan.counts[i]));
    counts[i] = std::min(plan.counts[i] + (offers_[i].refusal ? 0 : added), group_.count);
  }
  return counts;
}

CapacitySearch::Counts CapacitySearch::Sweep() const {
  std::vector<size_t> open;
  for (size_t i = 0; i < offers_.size(); ++i) {
    if (!offers_[i].is_silent && !offers_[i].refusal) open.push_back(i);
  }
  std::ranges::sort(open, {}, [&](size_t i) {
    return std::tuple(offers_[i].room == 0, !IsKnown(offers_[i]), Pressure(offers_[i].load));
  });
  open.resize(std::min(open.size(), kMostHostsInASweep));
  Counts counts(offers_.size());
  const uint32_t lacking = group_.count - CountHeld();
  for (const size_t i : open) counts[i] = offers_[i].held.size() + lacking;
  return counts;
}

void CapacitySearch::Ask(const Counts& counts, Duration limit, bool carefully,
                         absl::FunctionRef<bool()> is_good) {
  std::vector<Question> questions;
  std::vector<size_t> asked;
  for (size_t i = 0; i < offers_.size(); ++i) {
    Offer& offer = offers_[i];
    if (counts[i] <= offer.held.size()) continue;
    asked.push_back(i);
    peer::ReserveRequest& request = questions.emplace_back(offer.name, group_.each).request;
    // Ids are new each time, so a late answer from a host that was passed over claims none in use.
    for (uint32_t added = 0; added < counts[i]; ++added) request.add_clusters(group_.new_id());
    if (!offer.held.empty()) request.set_replaces(offer.held[0]);
    request.set_carefully(carefully);
    offer.held.clear();
  }
  if (questions.empty()) return;

  std::vector<bool> noted(questions.size());
  const auto note_replies = [&] {
    for (size_t i = 0; i < questions.size(); ++i) {
      if (noted[i] || !questions[i].reply) continue;
      NoteReply(offers_[asked[i]], questions[i]);
      noted[i] = true;
    }
  };
  hosts_.Reserve(questions, limit, [&](bool late) {
    note_replies();
    return CountHeld() >= group_.count && (late || is_good());
  });
  note_replies();
  for (size_t i = 0; i < questions.size(); ++i) offers_[asked[i]].is_silent |= !noted[i];
  passed_over_ = std::ranges::count(noted, false) > 0;
}

void CapacitySearch::NoteReply(Offer& offer, const Question& question) {
  const absl::StatusOr<peer::ReserveReply>& reply = *question.reply;
  offer.is_silent = !reply.ok();
  if (!reply.ok()) {
    silence_ = reply.status();
    return;
  }
  const auto& ids = question.request.clusters();
  offer.held.assign(ids.begin(), ids.begin() + std::min<int64_t>(reply->count(), ids.size()));
  offer.refusal.reset();
  if (std::ssize(offer.held) < ids.size()) offer.refusal = VerdictOf(*reply);
  offer.load = reply->report().load();
  NoteWarmth(offer, reply->report(), group_.base);
  const peer::Headroom& headroom = reply->report().headroom();
  EstimateRoom(offer, Report{headroom, headroom.machines()});
}

bool CapacitySearch::Fulfils(const Plan& plan) const {
  for (size_t i = 0; i < offers_.size(); ++i) {
    const Offer& offer = offers_[i];
    if (plan.counts[i] > 0 && offer.is_cold && !plan.needs_cold_hosts) return false;
    const uint32_t within_ceiling = CountWithin(offer.load, group_.each.each(), plan.ceiling);
    if (plan.counts[i] > std::min<size_t>({offer.held.size(), offer.room, within_ceiling}))
      return false;
  }
  return true;
}

Plan CapacitySearch::ChooseAmongHeld(bool desperate) {
  const auto choose = [&](bool avoids_full_disks) {
    const auto as_candidate = [&](size_t i) -> std::optional<Candidate> {
      const Offer& offer = offers_[i];
      if (offer.held.empty()) return std::nullopt;
      Candidate candidate = offer;
      candidate.room =
          std::min<size_t>(offer.held.size(), avoids_full_disks ? offer.room : UINT32_MAX);
      return candidate;
    };
    return ShareAmong(offers_, as_candidate, group_.count, group_.each.each(), group_.packing,
                      random_);
  };
  Plan plan = choose(/*avoids_full_disks=*/true);
  return plan.within_room || !desperate ? plan : choose(/*avoids_full_disks=*/false);
}

uint32_t CapacitySearch::CountHeld() const {
  uint32_t held = 0;
  for (const Offer& offer : offers_) held += offer.held.size();
  return held;
}

// Asking a full fleet for room would hold what room there is meanwhile, and cost each host a read
// of etcd. So if the hosts' reports show that their memory would hold the group and that they
// would not admit it, this notes their refusals without asking, and returns true.
bool CapacitySearch::RefuseByReports() {
  const peer::ReserveRequest& each = group_.each;
  if (!(each.has_live_cores() || each.need_disk()) || refreshed_) return false;
  uint64_t estimated_room = 0;
  std::vector<std::string> names;
  // Hosts that have not reported are presumed to have room, until another refuses.
  const bool any_refused =
      std::ranges::any_of(offers_, [](auto& offer) { return !!offer.refusal; });
  for (const Offer& offer : offers_) {
    if (offer.is_silent) return false;
    estimated_room += offer.room == UINT32_MAX && any_refused ? 0 : offer.room;
    if (estimated_room >= group_.count) return false;
    names.push_back(offer.name);
  }
  refreshed_ = true;
  if (!hosts_.Refresh(names, kRefusalLasts).ok()) return false;

  const uint64_t bytes_each = ReservedBytes(each.machines(), each.memory_bytes(), each.paused());
  std::vector<Verdict> verdicts;
  uint64_t admitted = 0;
  uint64_t held_by_memory = 0;
  for (Offer& offer : offers_) {
    const std::optional<Report> report = hosts_.ReportOf(offer.name, kRefusalLasts + kPromptly);
    if (!report) continue;
    if (!offer.refusal && offer.held.empty()) EstimateRoom(offer, report);
    const peer::Headroom& host = report->headroom;
    if (report->has_lost_a_cluster() && !BugPlanted("admission.trust_old_reports")) continue;
    Verdict& verdict = verdicts.emplace_back(Admit(host, AdmissionRequestAt(host)));
    admitted += verdict.count;
    held_by_memory += host.reservable_bytes() / std::max<uint64_t>(bytes_each, 1);
    // The host itself has counted its memory too.
    if (offer.refusal) {
      verdict.count_if_empty = std::min(verdict.count_if_empty, offer.refusal->count_if_empty);
    }
  }
  if (verdicts.size() < offers_.size() || admitted >= group_.count) return false;
  if (held_by_memory < group_.count) return false;
  for (size_t i = 0; i < offers_.size(); ++i) offers_[i].refusal = std::move(verdicts[i]);
  reported_room_ = admitted;
  return true;
}

// Even clusters that cannot be refused for lack of disk keep away from a full one if they can.
void CapacitySearch::EstimateRoom(Offer& offer, const std::optional<Report>& report) const {
  if (!report) return;
  AdmissionRequest admission = AdmissionRequestAt(report->headroom);
  admission.need_disk = true;
  peer::Headroom host =
      Extrapolate(report->headroom, report->running_machines, admission, group_.each.machines());
  const double machines_each = std::max(group_.each.machines(), 1U);
  Claim(host, admission, static_cast<double>(report->asked_machines) / machines_each);
  if (offer.locality != Candidate::kCut) {
    host.set_claimed_disk_bytes(host.claimed_disk_bytes() + group_.cut_disk_bytes);
  }
  offer.room = CountAdmitted(host, admission);
  if (offer.refusal) offer.room = std::min<size_t>(offer.room, offer.held.size());
  offer.is_guessed = false;
}

AdmissionRequest CapacitySearch::AdmissionRequestAt(const peer::Headroom& host) const {
  const peer::ReserveRequest& each = group_.each;
  return AdmissionRequestOf(
      each, group_.count,
      std::min(group_.claimed_cores, each.live_cores() + host.command_cores() * each.machines()));
}

uint64_t CapacitySearch::CountIfEmpty() const {
  uint64_t count = 0;
  for (const Offer& offer : offers_) count += offer.refusal ? offer.refusal->count_if_empty : 0;
  return count;
}

// A host gives back the rest of a block by itself, when the first of it arrives.
std::vector<CapacitySearch::Block> CapacitySearch::Keep(const Counts& counts) {
  std::vector<Block> kept;
  for (size_t i = 0; i < offers_.size(); ++i) {
    if (offers_[i].held.empty()) continue;
    Block block{offers_[i].name, std::move(offers_[i].held)};
    if (counts[i] == 0) {
      hosts_.Release(block);
      continue;
    }
    block.ids.resize(counts[i]);
    kept.push_back(std::move(block));
  }
  return kept;
}

absl::Status CapacitySearch::GiveUp(uint32_t found, uint32_t needed) {
  Keep(Counts(offers_.size()));
  const std::string lack =
      fmt::format("there is room for only {} of {} clusters", found, group_.count);
  if (std::ranges::any_of(offers_, &Offer::is_silent)) {
    absl::Status undecided = absl::UnavailableError(
        fmt::format("{} on the hosts that answer, and {}", lack, std::string(silence_.message())));
    undecided.SetPayload(kSilencePayload, {});
    return undecided;
  }
  // The client is told of an overload if there is one, since that host could have held more.
  std::string host;
  Verdict reason;
  for (const Offer& offer : offers_) {
    if (!offer.refusal || (reason.overloaded && !offer.refusal->overloaded)) continue;
    host = offer.name;
    reason = *offer.refusal;
  }
  const auto after =
      std::chrono::round<Duration>(std::chrono::duration<double>(reason.retry_after_seconds));
  const bool could_fit = CountIfEmpty() >= needed;
  const bool needs_absent_host =
      !could_fit && CountIfEmpty() + group_.count_on_absent_hosts >= needed;
  // One host's reason may advise waiting or pruning, since it cannot know what the others hold.
  std::string_view caveat;
  if (needs_absent_host) {
    caveat = ". But so many will fit only if a host that is down comes back: see `coppice hosts`";
  } else if (!could_fit) {
    caveat = ". But so many would not fit even if the hosts were empty, so waiting cannot help";
  }
  return WithRetry(Refuse(reason.overloaded ? v1::Error::OVERLOADED : v1::Error::BUDGET_EXCEEDED,
                          "{}. On {}, {}{}", lack, host, reason.refusal, caveat),
                   {.after = std::max<Duration>(after, kSoonestRetry),
                    .could_fit = could_fit,
                    .needs_absent_host = needs_absent_host});
}

}  // namespace coppice
