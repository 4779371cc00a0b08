#include "host/fleet/seating.h"

#include <absl/random/random.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/fault_point.h"
#include "engine/reserved_bytes.h"
#include "host/loop/errors.h"
#include "host/storage/holders.h"
#include "tree/versions.h"

namespace coppice {
namespace {

using namespace std::chrono_literals;

// A host that takes longer is passed over, and is waited for only if nobody else has room.
constexpr auto kPromptly = 50ms;
constexpr auto kPatiently = 3s;
constexpr auto kRememberSilence = 2s;
constexpr auto kSoonestRetry = 1s;
// A report of no room stands for a refusal this long, which is the soonest that a client retries.
constexpr auto kRefusalLasts = kSoonestRetry;
// After this many, hosts take what they are asked to, however busy, so long as the budget allows.
constexpr int kChoosyRounds = 8;

// Hosts that own a child of `id` have opened one of its cuts, and others may have stored one.
void NoteKin(const tree::Tree& tree, const tree::ClusterId& id, Candidate::Kinship kinship,
             std::map<std::string, Candidate::Kinship>& kin) {
  for (const tree::ClusterId& child : tree.Children(id)) {
    const tree::Node* node = tree.Find(child);
    if (!node->pruned()) kin.emplace(node->owner(), kinship);
  }
  for (const std::string& host : holders::Of(tree, id)) kin.emplace(host, kinship);
}

absl::Status CheckNamedHosts(const tree::Tree& tree, const Seating::Wish& wish) {
  const uint32_t version = tree::MachineVersionOf(wish.like);
  for (const std::string& name : wish.hosts) {
    const auto host = tree.hosts().find(name);
    if (host == tree.hosts().end()) {
      return Refuse(v1::Error::NOT_FOUND, "there is no host '{}'. `coppice hosts` lists them",
                    name);
    }
    if (tree::CanRun(host->second, version)) continue;
    return Refuse(v1::Error::INVALID_REQUEST,
                  "the cluster has machine version {}, and host {} runs none later than {}. "
                  "Upgrade that host, or choose another",
                  version, name, tree::NewestMachineVersionOf(host->second));
  }
  return absl::OkStatus();
}

}  // namespace

// The rounds of asking for one wish.
class Seating::Search {
 public:
  Search(Seating& seating, const Wish& wish)
      : seating_(seating),
        wish_(wish),
        each_(wish.expected ? DemandOfNew(wish.like, *wish.expected, wish.paused)
                            : seating.gauge_.DemandOfCopy(wish.like)),
        cut_disk_bytes_(seating.gauge_.CutDiskBytes(wish.like.id())),
        seats_(seating),
        wanted_(wish.count) {}

  absl::StatusOr<Seats> Anywhere() {
    std::vector<Candidate> candidates;
    for (Candidate& candidate : seating_.Survey(wish_, each_)) {
      EstimateRoom(candidate);
      (seating_.WasSlowLately(candidate.name) ? slow_ : candidates).push_back(std::move(candidate));
    }
    Fill(std::move(candidates), BugPlanted("seating.lenient") ? 20 * kPromptly : kPromptly);
    Fill(std::exchange(slow_, {}), kPatiently);
    return Outcome();
  }

  absl::StatusOr<Seats> AsNamed() {
    std::vector<Candidate> candidates;
    std::vector<uint32_t> counts;
    for (size_t i = 0; i < wish_.hosts.size(); ++i) {
      candidates.push_back({wish_.hosts[i]});
      counts.push_back((wish_.count + wish_.hosts.size() - 1 - i) / wish_.hosts.size());
    }
    Ask(std::move(candidates), counts, std::nullopt, kPatiently);
    return Outcome();
  }

 private:
  void Fill(std::vector<Candidate> candidates, WallClock::duration limit) {
    static absl::BitGen& random = *new absl::BitGen;
    for (int round = 0; wanted_ > 0 && !candidates.empty(); ++round) {
      // Roots have nothing to fetch, and orphans need CPUs for their replays more than pages.
      const Packing packing = wish_.like.id().empty() ? Packing::kLevel : Packing::kCompact;
      if (RefuseByReports(candidates)) return;
      const Plan plan = ShareOut(wanted_, each_, candidates, random, packing);
      const bool choosy = plan.within_room && round < kChoosyRounds;
      const auto ceiling = choosy ? std::optional(plan.ceiling) : std::nullopt;
      candidates = Ask(std::move(candidates), plan.counts, ceiling, limit);
    }
  }

  // The clusters that are still wanted, as a host with this headroom would see them.
  Applicants ApplicantsAt(const peer::Headroom& host) const {
    Applicants applicants{.count = wanted_, .each = each_, .need_disk = wish_.need_disk};
    if (wish_.live_cores && !BugPlanted("admission.ignore_cpu")) {
      const int machines = wish_.like.machines_size();
      applicants.claimed_cores =
          std::min(seating_.gauge_.ExpectedCores(*wish_.live_cores, machines),
                   *wish_.live_cores + host.command_cores() * machines);
    }
    return applicants;
  }

  // What is left of a host's headroom beside the room that this search holds there.
  std::optional<peer::Headroom> HeadroomAt(const std::string& name, WallClock::duration age) const {
    std::optional<peer::Headroom> host = seating_.HeadroomOf(name, age);
    for (const Seats::Block& block : seats_.blocks_) {
      if (host && block.host == name) Claim(*host, ApplicantsAt(*host), block.ids.size());
    }
    return host;
  }

  // Even clusters that cannot be refused for lack of disk keep away from a full one if they can.
  void EstimateRoom(Candidate& candidate) const {
    std::optional<peer::Headroom> host = HeadroomAt(candidate.name, Neighbours::kReportLasts);
    candidate.room = UINT32_MAX;
    if (!host) return;
    if (candidate.kinship != Candidate::kCut) {
      host->set_claimed_disk_bytes(host->claimed_disk_bytes() + cut_disk_bytes_);
    }
    Applicants applicants = ApplicantsAt(*host);
    applicants.need_disk = true;
    candidate.room = CountAdmitted(*host, applicants);
  }

  // Asking a full fleet for room would take a round for every few hosts, and would hold what room
  // there is meanwhile. So if the hosts' reports show that their memory would hold the rest and
  // that they would not admit them, this notes their refusals without asking, and returns true.
  bool RefuseByReports(std::vector<Candidate>& candidates) {
    if (!slow_.empty() || !(wish_.live_cores || wish_.need_disk)) return false;
    uint64_t reported_room = 0;
    for (const Candidate& candidate : candidates) {
      if (candidate.room != UINT32_MAX) reported_room += candidate.room;
    }
    // Hosts that have not reported are presumed to have room, until another refuses.
    const bool all_reported = !std::ranges::count(candidates, UINT32_MAX, &Candidate::room);
    if (reported_room >= wanted_ || !(all_reported || any_refused_)) return false;
    if (std::exchange(refreshed_, true) || !seating_.RefreshHeadroom(candidates).ok()) return false;
    for (Candidate& candidate : candidates) EstimateRoom(candidate);

    const uint64_t bytes_each =
        ReservedBytes(wish_.like.machines_size(), wish_.like.memory_bytes(), wish_.paused);
    std::vector<Verdict> verdicts;
    uint64_t admitted = 0;
    uint64_t held_by_memory = 0;
    for (const Candidate& candidate : candidates) {
      const auto host = HeadroomAt(candidate.name, kRefusalLasts + kPromptly);
      if (!host) return false;
      admitted += verdicts.emplace_back(Admit(*host, ApplicantsAt(*host))).count;
      held_by_memory += host->reservable_bytes() / std::max<uint64_t>(bytes_each, 1);
    }
    if (admitted >= wanted_ || held_by_memory < wanted_) return false;
    for (size_t i = 0; i < candidates.size(); ++i) NoteRefusal(candidates[i].name, verdicts[i]);
    unasked_room_ = admitted;
    return true;
  }

  // Returns the candidates that are worth asking again, with what is now known of them.
  std::vector<Candidate> Ask(std::vector<Candidate> candidates, std::span<const uint32_t> counts,
                             std::optional<double> ceiling, WallClock::duration limit) {
    std::vector<Candidate> remaining;
    std::vector<std::pair<Candidate, peer::ReserveRequest>> asked;
    for (size_t i = 0; i < candidates.size(); ++i) {
      if (counts[i] == 0) {
        remaining.push_back(std::move(candidates[i]));
      } else {
        asked.emplace_back(std::move(candidates[i]), RequestFor(counts[i], ceiling));
      }
    }
    std::vector<absl::StatusOr<peer::ReserveReply>> replies(asked.size());
    InParallel(asked.size(), [&](size_t i) {
      replies[i] = seating_.Reserve(asked[i].first.name, asked[i].second, limit);
    });

    for (size_t i = 0; i < asked.size(); ++i) {
      auto& [candidate, request] = asked[i];
      if (!replies[i].ok()) {
        silence_ = replies[i].status();
        slow_.push_back(std::move(candidate));
        continue;
      }
      if (const uint32_t count = replies[i]->count(); count > 0) {
        const auto first = request.clusters().begin();
        seats_.blocks_.push_back({candidate.name, {first, first + count}});
        wanted_ -= count;
        candidate.kinship = Candidate::kCut;
      }
      if (!replies[i]->refusal().empty()) {
        NoteRefusal(candidate.name, VerdictOf(*replies[i]));
        continue;
      }
      candidate.load = replies[i]->load();
      EstimateRoom(candidate);
      remaining.push_back(std::move(candidate));
    }
    return remaining;
  }

  Verdict VerdictOf(const peer::ReserveReply& reply) const {
    // A host of an earlier release does not say what it could take.
    const uint64_t if_empty = reply.has_count_if_empty() ? reply.count_if_empty() : wish_.count;
    return {.count = reply.count(),
            .count_if_empty = static_cast<uint32_t>(std::min<uint64_t>(if_empty, UINT32_MAX)),
            .refusal = reply.refusal(),
            .overloaded = reply.overloaded(),
            .retry_after_seconds = reply.retry_after_seconds()};
  }

  // Of the hosts' reasons, the client is told of an overload if there is one, since that host could
  // have held more.
  void NoteRefusal(const std::string& host, const Verdict& verdict) {
    any_refused_ = true;
    count_if_empty_ += verdict.count_if_empty;
    if (overloaded_ && !verdict.overloaded) return;
    overloaded_ = verdict.overloaded;
    refusal_ = fmt::format("On {}, {}", host, verdict.refusal);
    retry_after_ = std::max<WallClock::duration>(
        kSoonestRetry, std::chrono::round<WallClock::duration>(
                           std::chrono::duration<double>(verdict.retry_after_seconds)));
  }

  // Ids are new each time, so a late answer from a host that was passed over claims none in use.
  peer::ReserveRequest RequestFor(uint32_t count, std::optional<double> ceiling) const {
    peer::ReserveRequest request;
    for (uint32_t i = 0; i < count; ++i) {
      request.add_clusters(wish_.moving ? wish_.like.id() : tree::NewClusterId());
    }
    *request.mutable_each() = each_;
    if (ceiling) request.set_ceiling(*ceiling);
    request.set_machines(wish_.like.machines_size());
    request.set_memory_bytes(wish_.like.memory_bytes());
    request.set_paused(wish_.paused);
    if (wish_.live_cores) request.set_live_cores(*wish_.live_cores);
    request.set_need_disk(wish_.need_disk);
    return request;
  }

  absl::StatusOr<Seats> Outcome() {
    if (wanted_ == 0) return std::move(seats_);
    const std::string found = fmt::format("there is room for only {} of {} clusters",
                                          wish_.count - wanted_ + unasked_room_, wish_.count);
    if (!slow_.empty()) {
      return absl::UnavailableError(fmt::format("{} on the hosts that answer, and {}", found,
                                                std::string(silence_.message())));
    }
    // Named hosts each take a fixed share, so those that refused must take all that is lacking.
    const uint32_t needed = wish_.hosts.empty() ? wish_.count : wanted_;
    return WithRetry(Refuse(overloaded_ ? v1::Error::OVERLOADED : v1::Error::BUDGET_EXCEEDED,
                            "{}. {}", found, refusal_),
                     {.after = retry_after_, .could_fit = count_if_empty_ >= needed});
  }

  Seating& seating_;
  const Wish& wish_;
  const peer::Demand each_;
  const double cut_disk_bytes_;
  Seats seats_;
  uint32_t wanted_;
  std::vector<Candidate> slow_;
  absl::Status silence_;
  bool any_refused_ = false;
  bool refreshed_ = false;
  uint64_t unasked_room_ = 0;  // On hosts that were refused by their reports.
  bool overloaded_ = false;
  uint64_t count_if_empty_ = 0;  // Over the hosts that refused.
  WallClock::duration retry_after_ = kSoonestRetry;
  std::string refusal_ = fmt::format(
      "Every host is drained, or too old for machine version {}: add or upgrade one, or use "
      "`coppice drain --undo`",
      tree::MachineVersionOf(wish_.like));
};

absl::StatusOr<Seating::Seats> Seating::Find(const Wish& wish) {
  RETURN_IF_ERROR(
      journal_.Read([&](const tree::Tree& tree) { return CheckNamedHosts(tree, wish); }));
  Search search(*this, wish);
  return wish.hosts.empty() ? search.Anywhere() : search.AsNamed();
}

std::vector<Candidate> Seating::Survey(const Wish& wish, const peer::Demand& each) const {
  // Clusters that this host has had no report of are taken to be like those that it is placing.
  peer::Demand per_machine;
  Add(per_machine, each, 1.0 / std::max(wish.like.machines_size(), 1));
  const std::string& self = journal_.host().name();
  std::vector<Candidate> candidates;
  journal_.Read([&](const tree::Tree& tree) {
    std::map<std::string, Candidate::Kinship> kin;
    if (!wish.like.id().empty()) kin[self] = Candidate::kCut;
    NoteKin(tree, wish.like.id(), Candidate::kParent, kin);
    NoteKin(tree, wish.like.parent_id(), Candidate::kGrandparent, kin);
    for (const auto& [name, host] : tree.hosts()) {
      if (tree.IsDrained(name) || (name == self ? wish.moving : !tree.IsAlive(name))) continue;
      if (!tree::CanRun(host, tree::MachineVersionOf(wish.like))) continue;
      peer::Load load = name == self ? gauge_.load() : neighbours_.LoadOf(tree, host, per_machine);
      candidates.push_back({name, std::move(load), kin[name]});
    }
  });
  return candidates;
}

std::optional<peer::Headroom> Seating::HeadroomOf(const std::string& host,
                                                  WallClock::duration age) const {
  peer::Headroom headroom;
  if (host == journal_.host().name()) {
    headroom = gauge_.HeadroomWithoutPromises();
  } else {
    const peer::LoadReport* report = neighbours_.ReportOf(host, age);
    if (report == nullptr || !report->has_headroom()) return std::nullopt;
    headroom = report->headroom();
  }
  const int64_t machines =
      journal_.Read([&](const tree::Tree& tree) { return tree.RunningOn(host).machines; });
  if (machines < headroom.machines() && !BugPlanted("admission.trust_old_reports")) return {};
  return headroom;
}

absl::Status Seating::RefreshHeadroom(std::span<const Candidate> hosts) {
  if (router_.HasCompany()) RETURN_IF_ERROR(router_.CatchUp());
  std::vector<std::string> stale;
  for (const Candidate& host : hosts) {
    if (host.name != journal_.host().name() && !HeadroomOf(host.name, kRefusalLasts)) {
      stale.push_back(host.name);
    }
  }
  neighbours_.Ask(stale, kPromptly);
  return absl::OkStatus();
}

uint64_t Seating::EpochOf(const std::string& host) const {
  return journal_.Read([&](const tree::Tree& tree) {
    const auto found = tree.hosts().find(host);
    return found != tree.hosts().end() ? found->second.epoch() : 0;
  });
}

bool Seating::WasSlowLately(const std::string& host) const {
  const auto found = silences_.find(host);
  return found != silences_.end() && WallClock::now() < found->second.at + kRememberSilence &&
         found->second.epoch == EpochOf(host);
}

absl::StatusOr<peer::ReserveReply> Seating::Reserve(const std::string& host,
                                                    const peer::ReserveRequest& request,
                                                    WallClock::duration limit) {
  if (host == journal_.host().name()) return reservations_.Reserve(request);
  const uint64_t epoch = EpochOf(host);
  absl::StatusOr<peer::ReserveReply> reply =
      peers_.Call(host, &PeerStub::AsyncReserve, request, {.limit = limit});
  if (reply.ok()) {
    silences_.erase(host);
    neighbours_.Note(host, reply->report());
  } else {
    silences_[host] = {WallClock::now(), epoch};
    spdlog::info("passed over {}, which had {} ms to reserve: {}", host, limit / 1ms,
                 std::string(reply.status().message()));
    Release(host, request.clusters(0));
  }
  return reply;
}

void Seating::Release(const std::string& host, const tree::ClusterId& first) {
  if (host == journal_.host().name()) return reservations_.Release(first);
  Spawn([this, host, first] {
    peer::ReleaseRequest request;
    request.set_first_cluster(first);
    peers_.Call(host, &PeerStub::AsyncRelease, request, {.limit = kPatiently}).IgnoreError();
  });
}

Seating::Seats::~Seats() {
  for (const Block& block : blocks_) seating_.Release(block.host, block.ids[0]);
}

std::vector<tree::ForkRequest::Member> Seating::Seats::members() const {
  std::vector<tree::ForkRequest::Member> members;
  for (const Block& block : blocks_) {
    for (const tree::ClusterId& id : block.ids) members.push_back({id, block.host});
  }
  return members;
}

std::vector<tree::ClusterId> Seating::Seats::TakeOwn() {
  std::vector<tree::ClusterId> ids;
  for (const Block& block : blocks_) {
    if (block.host != seating_.journal_.host().name()) continue;
    seating_.reservations_.Vacate(block.ids[0]);
    ids.insert(ids.end(), block.ids.begin(), block.ids.end());
  }
  return ids;
}

void Seating::Seats::Keep() { blocks_.clear(); }

}  // namespace coppice
