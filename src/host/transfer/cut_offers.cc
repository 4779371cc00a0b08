#include "host/transfer/cut_offers.h"

#include <absl/cleanup/cleanup.h>

#include "base/fault_point.h"

namespace coppice {
namespace {

// A receiver whose stream ends has this long to open another.
constexpr std::chrono::seconds kOfferLasts{8};
// As long as a host keeps room for siblings that the journal has yet to give it.
constexpr std::chrono::seconds kForkExpiry{5};
constexpr std::chrono::milliseconds kCheckLeaseEvery{250};

absl::Status NotOnOffer() { return absl::NotFoundError("that cut is not on offer"); }

}  // namespace

CutOffers::OfferedPtr CutOffers::Find(const tree::Life& life, const LoadedCut& cut) {
  OfferedPtr& offered = offers_[{life.id, tree::KeyOf(cut.position)}];
  const Incarnation incarnation = surroundings_.IncarnationOf(life);
  if (offered == nullptr || offered->source->IsLost() || offered->incarnation != incarnation ||
      !IsAt(cut, offered->position)) {
    if (offered != nullptr) {
      offered->is_withdrawn = true;
      offered->changed.Notify();
    }
    offered = std::make_shared<Offered>(life, cut.position, incarnation,
                                        surroundings_.SourceOf(life.id, cut));
  }
  offered->lapses = clock_.Now() + kOfferLasts;
  if (cut.taken.has_position()) {
    offered->max_replay_cost_ns = std::min(offered->max_replay_cost_ns, cut.taken.replay_cost_ns());
  }
  return offered;
}

std::vector<absl::StatusOr<peer::Prepared>> CutOffers::Prepare(const tree::Life& life,
                                                               const LoadedCut& cut,
                                                               std::span<const std::string> hosts,
                                                               const Terms& terms) {
  return PrepareTree(*Find(life, cut), hosts, terms);
}

std::vector<absl::StatusOr<peer::Prepared>> CutOffers::PrepareTree(
    const Offered& offered, std::span<const std::string> hosts, const Terms& terms) {
  std::vector<absl::StatusOr<peer::Prepared>> replies(hosts.size());
  InParallel(hosts.size(), [&](size_t i) {
    peer::PrepareRequest request;
    request.set_cluster(offered.life.id);
    *request.mutable_position() = offered.position;
    request.set_level(terms.level);
    request.set_urgent(terms.urgent);
    request.set_expiry_ms(terms.expiry / std::chrono::milliseconds(1));
    request.set_max_replay_cost_ns(offered.max_replay_cost_ns);
    if (i >= kRelayFanout) request.set_relay(hosts[i / kRelayFanout - 1]);
    for (size_t above = i; above >= kRelayFanout; above = above / kRelayFanout - 1) {
      request.set_relays_above(request.relays_above() + 1);
    }
    replies[i] = surroundings_.Prepare(hosts[i], request, terms.limit, terms.still_wanted);
  });
  return replies;
}

void CutOffers::PrepareGroup(const tree::Life& life, const LoadedCut& cut, const GroupHosts& hosts,
                             bool to_be_checkpointed) {
  const OfferedPtr offered = Find(life, cut);
  if (to_be_checkpointed) offered->max_replay_cost_ns = 0;
  // A host that misses this asks for the cut when the journal gives it the siblings.
  const auto start = [&](std::vector<std::string> tree) {
    Spawn([this, offered, tree = std::move(tree)] {
      PrepareTree(*offered, tree, {.urgent = true, .expiry = kForkExpiry, .limit = kForkExpiry});
    });
  };
  if (!hosts.lacking.empty()) {
    StartDescribing(offered, /*urgent=*/true);
    StartScouting(offered, /*urgent=*/true);
    start(hosts.lacking);
  }
  for (const std::string& host : hosts.holding) start({host});
}

void CutOffers::StartDescribing(const OfferedPtr& offered, bool urgent) {
  if (std::exchange(offered->is_described, true)) return;
  Spawn([this, offered, urgent] {
    offered->description = offered->source->Describe(urgent);
    offered->lapses = clock_.Now() + kOfferLasts;
    offered->changed.Notify();
  });
}

void CutOffers::StartScouting(const OfferedPtr& offered, bool urgent) {
  if (std::exchange(offered->is_scouted, true)) return;
  Spawn([offered, urgent] { offered->source->Scout(urgent); });
}

absl::Status CutOffers::Stream(const peer::StreamCutRequest& request, const TakePart& send,
                               const StillWanted& still_wanted) {
  const auto found = offers_.find({request.cluster(), tree::KeyOf(request.position())});
  if (found == offers_.end() || BugPlanted("data.never_lend")) return NotOnOffer();
  const OfferedPtr offered = found->second;
  ++offered->streams;
  const absl::Cleanup closed = [&] {
    --offered->streams;
    offered->lapses = clock_.Now() + kOfferLasts;
  };
  if (request.wanted() != peer::StreamCutRequest::NOTHING) return SendParts(offered, request, send);
  const auto is_withdrawn = [&] { return offered->is_withdrawn; };
  while (still_wanted() && !clock_.AwaitFor(offered->changed, kCheckLeaseEvery, is_withdrawn)) {
    continue;
  }
  return NotOnOffer();
}

absl::Status CutOffers::SendParts(const OfferedPtr& offered, const peer::StreamCutRequest& request,
                                  const TakePart& send) {
  const bool wants_pages = request.wanted() == peer::StreamCutRequest::PAGES;
  StartDescribing(offered, request.urgent());
  if (wants_pages) StartScouting(offered, request.urgent());
  offered->changed.Await([&] { return offered->description.has_value(); });
  RETURN_IF_ERROR(offered->description->status());
  if (offered->incarnation != surroundings_.IncarnationOf(offered->life)) return NotOnOffer();

  uint64_t index = 0;
  const auto send_if_new = [&](const peer::CutPart& part) {
    return index++ < request.first_part() || send(part);
  };
  peer::CutPart first;
  peer::CutDescription& description = *first.mutable_description() = **offered->description;
  description.set_incarnation(offered->incarnation);
  description.set_replay_cost_ns(
      std::min(description.replay_cost_ns(), offered->max_replay_cost_ns));
  if (send_if_new(first) && wants_pages) offered->source->ReadPatches(send_if_new);
  send(EmptyPart(peer::CutPart::END));
  return absl::OkStatus();
}

void CutOffers::NoteFault(const Hash& hash) {
  for (const auto& [name, offered] : offers_) offered->source->NoteFault(hash);
}

void CutOffers::Sweep() {
  std::erase_if(offers_, [&](const auto& entry) {
    Offered& offered = *entry.second;
    const bool is_busy = offered.streams > 0 || (offered.is_described && !offered.description);
    offered.is_withdrawn = surroundings_.IncarnationOf(offered.life).empty() ||
                           (!is_busy && offered.lapses < clock_.Now());
    if (offered.is_withdrawn) offered.changed.Notify();
    return offered.is_withdrawn;
  });
}

}  // namespace coppice
