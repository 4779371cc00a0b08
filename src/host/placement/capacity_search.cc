#include "host/placement/capacity_search.h"

#include <absl/strings/cord.h>

#include <algorithm>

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
// After this many, hosts take what they are asked to, however busy, so long as they admit it.
constexpr int kChoosyRounds = 8;
// Hosts that have room for this many groups can take one without splitting it much.
constexpr uint64_t kAmpleGroups = 4;

constexpr char kSilencePayload[] = "coppice.silence";

bool IsKnown(const Candidate& candidate) {
  return !candidate.is_guessed || candidate.kinship != Candidate::kNone;
}

Verdict VerdictOf(const peer::ReserveReply& reply) {
  return {.count = reply.count(),
          .count_if_empty =
              static_cast<uint32_t>(std::min<uint64_t>(reply.count_if_empty(), UINT32_MAX)),
          .refusal = reply.refusal(),
          .overloaded = reply.overloaded(),
          .retry_after_seconds = reply.retry_after_seconds()};
}

}  // namespace

bool WasForSilence(const absl::Status& outcome) {
  return outcome.GetPayload(kSilencePayload).has_value();
}

absl::Status CapacitySearch::Anywhere(std::vector<Candidate> prompt, std::vector<Candidate> slow) {
  slow_ = std::move(slow);
  if (group_.each.has_live_cores() || group_.each.need_disk()) Sample(prompt);
  Fill(std::move(prompt), BugPlanted("seating.lenient") ? 20 * kPromptly : kPromptly);
  Fill(std::exchange(slow_, {}), kPatiently);
  return Outcome(group_.count);
}

// Each takes a fixed share, so those that refused must take all that is lacking.
absl::Status CapacitySearch::EvenlyOn(std::span<const std::string> hosts) {
  std::vector<Candidate> candidates;
  std::vector<uint32_t> counts;
  for (size_t i = 0; i < hosts.size(); ++i) {
    candidates.push_back({hosts[i]});
    counts.push_back((group_.count + hosts.size() - 1 - i) / hosts.size());
  }
  Ask(std::move(candidates), counts, std::nullopt, kPatiently);
  return Outcome(wanted_);
}

// Hosts that have not reported are drawn by lot before the emptiest are kept. Otherwise all
// planners would choose the same ones, and those would be the hosts that admit nobody.
void CapacitySearch::Sample(std::vector<Candidate>& candidates) {
  if (candidates.size() <= kMostCandidates || BugPlanted("seating.ask_every_host")) return;
  peer::Load empty = candidates[0].load;
  empty.clear_demand();
  const size_t kept = std::max<size_t>(
      kMostCandidates,
      kAmpleGroups * wanted_ / std::max(GroupReservation(empty, group_.each.each(), 1), 1U));
  const auto strangers = std::ranges::partition(candidates, IsKnown);
  std::ranges::shuffle(strangers, random_);
  candidates.resize(candidates.size() - strangers.size() + std::min(strangers.size(), 2 * kept));
  for (Candidate& candidate : candidates) {
    if (!candidate.is_guessed) EstimateRoom(candidate);
  }
  std::ranges::sort(candidates, {}, [](const Candidate& candidate) {
    return std::tuple(candidate.room == 0, !IsKnown(candidate), Pressure(candidate.load));
  });
  candidates.resize(std::min(candidates.size(), kept));
}

void CapacitySearch::Fill(std::vector<Candidate> candidates, Duration limit) {
  for (Candidate& candidate : candidates) {
    if (!candidate.is_guessed) EstimateRoom(candidate);
  }
  for (int round = 0; wanted_ > 0 && !candidates.empty(); ++round) {
    if (RefuseByReports(candidates)) return;
    Plan plan = ShareOut(wanted_, group_.each.each(), Shortlist(candidates, round), random_,
                         group_.packing);
    plan.counts.resize(candidates.size());
    const bool choosy = plan.within_room && round < kChoosyRounds;
    const auto ceiling = choosy ? std::optional(plan.ceiling) : std::nullopt;
    candidates = Ask(std::move(candidates), plan.counts, ceiling, limit);
  }
}

// Of the hosts that have not reported, those that look emptiest are often those that admit nobody,
// such as for a full disk. In a large fleet, finding them out one by one would take many rounds.
std::span<const Candidate> CapacitySearch::Shortlist(std::vector<Candidate>& candidates,
                                                     int round) const {
  const auto strangers = std::ranges::partition(candidates, IsKnown);
  const std::span known(candidates.begin(), strangers.begin());
  uint64_t seats = 0;
  for (const Candidate& host : known) {
    seats += std::min(GroupReservation(host.load, group_.each.each(), 1), host.room);
  }
  return seats >= (round == 0 ? kAmpleGroups : 1) * wanted_ ? known : std::span(candidates);
}

std::vector<Candidate> CapacitySearch::Ask(std::vector<Candidate> candidates,
                                           std::span<const uint32_t> counts,
                                           std::optional<double> ceiling, Duration limit) {
  std::vector<Candidate> remaining;
  std::vector<Candidate> asked;
  std::vector<Question> questions;
  for (size_t i = 0; i < candidates.size(); ++i) {
    if (counts[i] > 0) {
      peer::ReserveRequest& request =
          questions.emplace_back(candidates[i].name, group_.each).request;
      // Ids are new each time, so a late answer from a host that was passed over claims none in
      // use.
      for (uint32_t added = 0; added < counts[i]; ++added) request.add_clusters(group_.new_id());
      if (ceiling) request.set_ceiling(*ceiling);
    }
    (counts[i] > 0 ? asked : remaining).push_back(std::move(candidates[i]));
  }
  hosts_.Reserve(questions, limit);

  for (size_t i = 0; i < asked.size(); ++i) {
    const auto& [host, request, reply] = questions[i];
    if (!reply.ok()) {
      silence_ = reply.status();
      slow_.push_back(std::move(asked[i]));
      continue;
    }
    if (const uint32_t count = reply->count(); count > 0) {
      const auto first = request.clusters().begin();
      blocks_.push_back({host, {first, first + count}});
      wanted_ -= count;
      asked[i].kinship = Candidate::kCut;
    }
    if (!reply->refusal().empty()) {
      NoteRefusal(host, VerdictOf(*reply));
      continue;
    }
    asked[i].load = reply->load();
    asked[i].is_guessed = false;
    EstimateRoom(asked[i]);
    remaining.push_back(std::move(asked[i]));
  }
  return remaining;
}

// Asking a full fleet for room would take a round for every few hosts, and would hold what room
// there is meanwhile. So if the hosts' reports show that their memory would hold the rest and that
// they would not admit them, this notes their refusals without asking, and returns true.
bool CapacitySearch::RefuseByReports(std::vector<Candidate>& candidates) {
  const peer::ReserveRequest& each = group_.each;
  if (!slow_.empty() || !(each.has_live_cores() || each.need_disk())) return false;
  uint64_t reported_room = 0;
  bool all_reported = true;
  for (const Candidate& candidate : candidates) {
    all_reported &= candidate.room != UINT32_MAX;
    reported_room += candidate.room != UINT32_MAX ? candidate.room : 0;
  }
  // Hosts that have not reported are presumed to have room, until another refuses.
  if (reported_room >= wanted_ || (!all_reported && refusing_host_.empty())) return false;
  if (std::exchange(refreshed_, true) || !hosts_.Refresh(candidates, kRefusalLasts).ok()) {
    return false;
  }
  for (Candidate& candidate : candidates) EstimateRoom(candidate);

  const uint64_t bytes_each = ReservedBytes(each.machines(), each.memory_bytes(), each.paused());
  std::vector<Verdict> verdicts;
  uint64_t admitted = 0;
  uint64_t held_by_memory = 0;
  for (const Candidate& candidate : candidates) {
    const auto host = HeadroomAt(candidate.name, kRefusalLasts + kPromptly);
    if (!host) return false;
    admitted += verdicts.emplace_back(Admit(*host, ApplicantsAt(*host))).count;
    if (admitted >= wanted_) return false;
    held_by_memory += host->reservable_bytes() / std::max<uint64_t>(bytes_each, 1);
  }
  if (held_by_memory < wanted_) return false;
  for (size_t i = 0; i < candidates.size(); ++i) {
    NoteRefusal(candidates[i].name, std::move(verdicts[i]));
  }
  unasked_room_ = admitted;
  return true;
}

// Even clusters that cannot be refused for lack of disk keep away from a full one if they can.
void CapacitySearch::EstimateRoom(Candidate& candidate) {
  std::optional<peer::Headroom> host = HeadroomAt(candidate.name, kReportLasts);
  candidate.room = UINT32_MAX;
  if (!host) return;
  candidate.is_guessed = false;
  if (candidate.kinship != Candidate::kCut) {
    host->set_claimed_disk_bytes(host->claimed_disk_bytes() + group_.cut_disk_bytes);
  }
  AdmissionRequest applicants = ApplicantsAt(*host);
  applicants.need_disk = true;
  candidate.room = CountAdmitted(*host, applicants);
}

std::optional<peer::Headroom> CapacitySearch::HeadroomAt(const std::string& name, Duration age) {
  const peer::Headroom* reported = hosts_.HeadroomOf(name, age);
  if (reported == nullptr) return std::nullopt;
  peer::Headroom host = *reported;
  for (const Block& block : blocks_) {
    if (block.host == name) Claim(host, ApplicantsAt(host), static_cast<double>(block.ids.size()));
  }
  return host;
}

AdmissionRequest CapacitySearch::ApplicantsAt(const peer::Headroom& host) const {
  const peer::ReserveRequest& each = group_.each;
  return ApplicantsOf(
      each, wanted_,
      std::min(group_.claimed_cores, each.live_cores() + host.command_cores() * each.machines()));
}

// Of the hosts' reasons, the client is told of an overload if there is one, since that host could
// have held more.
void CapacitySearch::NoteRefusal(const std::string& host, Verdict verdict) {
  count_if_empty_ += verdict.count_if_empty;
  if (refusal_.overloaded && !verdict.overloaded) return;
  refusing_host_ = host;
  refusal_ = std::move(verdict);
}

absl::Status CapacitySearch::Outcome(uint32_t needed) const {
  if (wanted_ == 0) return absl::OkStatus();
  const std::string found = fmt::format("there is room for only {} of {} clusters",
                                        group_.count - wanted_ + unasked_room_, group_.count);
  if (!slow_.empty()) {
    absl::Status undecided = absl::UnavailableError(
        fmt::format("{} on the hosts that answer, and {}", found, std::string(silence_.message())));
    undecided.SetPayload(kSilencePayload, {});
    return undecided;
  }
  const auto after =
      std::chrono::round<Duration>(std::chrono::duration<double>(refusal_.retry_after_seconds));
  const bool could_fit = count_if_empty_ >= needed;
  const bool needs_absent_host =
      !could_fit && count_if_empty_ + group_.count_on_absent_hosts >= needed;
  // One host's reason may advise waiting or pruning, since it cannot know what the others hold.
  std::string_view caveat;
  if (needs_absent_host) {
    caveat = ". But so many will fit only if a host that is down comes back: see `coppice hosts`";
  } else if (!could_fit) {
    caveat = ". But so many would not fit even if the hosts were empty, so waiting cannot help";
  }
  return WithRetry(Refuse(refusal_.overloaded ? v1::Error::OVERLOADED : v1::Error::BUDGET_EXCEEDED,
                          "{}. On {}, {}{}", found, refusing_host_, refusal_.refusal, caveat),
                   {.after = std::max<Duration>(after, kSoonestRetry),
                    .could_fit = could_fit,
                    .needs_absent_host = needs_absent_host});
}

}  // namespace coppice
