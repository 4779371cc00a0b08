#include "host/transfer/remote_cut.h"

#include <ranges>

#include "machine/version.h"
#include "tree/versions.h"

namespace coppice {
namespace {

using namespace std::chrono_literals;

constexpr size_t kFetchers = 4;
constexpr size_t kFetchersOfTheRest = 8;  // Enough to fill a link, while others hash and write.
// A first command's pages are few, and a round trip between two busy hosts can take 30 ms.
constexpr size_t kFirstCommandFetchers = 12;
constexpr size_t kPartBytes = 8192 * sizeof(Hash);  // Of a long list.
constexpr auto kLongestForecast = 3s;

// Their hashes are computed, so a wrong one is merely a blob that nothing names.
std::vector<FramedBlob> LooseBlobs(peer::Loan& loan) {
  std::vector<FramedBlob> blobs;
  for (std::string& frame : *loan.mutable_frames()) {
    std::optional<std::string> blob = BlobOfFrame(frame);
    if (!blob || !ReferencesOf(*blob).ok()) continue;
    const Hash hash = HashOfBlob(*blob);
    blobs.push_back({hash, *std::move(blob), std::move(frame)});
  }
  return blobs;
}

void CountAsFetched(const google::protobuf::MessageLite& message, Traffic& traffic) {
  traffic.fetched_bytes += message.ByteSizeLong();
  traffic.inherited_bytes += message.ByteSizeLong();
}

}  // namespace

absl::StatusOr<std::shared_ptr<RemoteCut>> RemoteCut::Open(
    const std::shared_ptr<EngineLink>& engine, Peers& peers, AsyncStore& storage,
    const std::string& lender, const tree::ClusterId& id, const tree::Position& position) {
  peer::CutName name;
  name.set_cluster(id);
  name.set_instant_ns(position.instant_ns());
  name.set_inputs(position.inputs());
  // Hashing takes as long as it takes, and a lender that hangs fails the connection's pings.
  ASSIGN_OR_RETURN(peer::Loan terms, peers.Call(lender, &PeerStub::AsyncBorrow, name, {}));
  RETURN_IF_ERROR(CheckMachineVersion(tree::MachineVersionOf(terms)));
  const AsyncStore::Hold hold = storage.TakeHold();
  FleetStore& fleet = storage.fleet();
  CountAsFetched(terms, fleet.traffic());
  // The lender may itself be borrowing some of it.
  for (const std::string& host : terms.sources() | std::views::reverse) {
    fleet.sources().Suggest(host);
  }
  fleet.sources().Suggest(lender);
  fleet.Accept(Blocking([&] {
    std::vector<FramedBlob> blobs = LooseBlobs(terms);
    fleet.sources().NoteSender(blobs, lender);
    return blobs;
  }));

  ASSIGN_OR_RETURN(const TaskLog::Snapshot tasks,
                   TaskLog::Snapshot::Parse(std::move(*terms.mutable_tasks())));
  ASSIGN_OR_RETURN(LoadedCut cut, LoadWaypoint(engine, terms.manifest(), position.inputs(),
                                               tasks.Inherited(), terms.replay_cost_ns(), id));
  if (!IsAt(cut, position))
    return absl::DataLossError("it is not the cut that the journal records");
  terms.clear_frames();
  terms.clear_tasks();
  return std::make_shared<RemoteCut>(peers, storage, lender, std::move(name), std::move(terms),
                                     std::move(cut));
}

RemoteCut::RemoteCut(Peers& peers, AsyncStore& storage, std::string lender, peer::CutName name,
                     peer::Loan terms, LoadedCut cut)
    : peers_(peers),
      storage_(storage),
      lender_(std::move(lender)),
      name_(std::move(name)),
      terms_(std::move(terms)),
      cut_(std::move(cut)) {}

// The engine goes down the trees a level at a time. Meanwhile the daemon asks for all levels at
// once, so the engine finds most of what it wants already here.
uint64_t RemoteCut::FetchForFirstCommand(const std::function<void()>& can_start) {
  uint64_t bytes = 0;
  std::string listed;
  const auto fetch = [&](const std::string& hashes) {
    listed += hashes;
    InParallel(2, [&](size_t i) {
      if (i == 0) bytes += FetchListed(hashes, kFirstCommandFetchers);
      if (i == 1) WarmUrgently(listed);
    });
    can_start();
  };
  peer::ForecastRequest request;
  request.set_period(peer::ForecastRequest::FIRST_COMMAND);
  Forecast(request, [&](const peer::Blobs& blobs) { fetch(blobs.hashes()); });
  return bytes;
}

uint64_t RemoteCut::FetchRecentlyUsed(const std::function<bool()>& still_wanted) {
  const std::string listed = ListRecentlyUsed();
  uint64_t bytes = 0;
  // Each part is fetched while the one before it is brought into RAM.
  for (size_t fetched = 0, warmed = 0; warmed < listed.size() && still_wanted();) {
    const std::string_view part = std::string_view(listed).substr(fetched, kPartBytes);
    InParallel(2, [&](size_t i) {
      if (i == 0) bytes += FetchListed(part, kFetchers);
      if (i == 1 && fetched > 0) Warm(cut_, engine::Warm::LISTED, listed.substr(0, fetched));
    });
    warmed = fetched;
    fetched += part.size();
  }
  return bytes;
}

absl::StatusOr<uint64_t> RemoteCut::FetchTheRest(const std::function<bool()>& still_wanted) {
  Pulling how{.from = lender_, .still_wanted = still_wanted, .threads = kFetchersOfTheRest};
  for (const std::string& base : terms_.bases()) {
    const std::optional<Hash> hash = HashFromBytes(base);
    if (!hash || base == manifest() || !storage_.store().Contains(*hash)) continue;
    how.base = *hash;
    break;
  }
  return storage_.Pull(manifest(), std::move(how));
}

absl::Status RemoteCut::Renew() const {
  return peers_.Call(lender_, &PeerStub::AsyncRenew, name_, {.limit = kRenewEvery}).status();
}

std::string RemoteCut::ListRecentlyUsed() const {
  peer::ForecastRequest request;
  request.set_period(peer::ForecastRequest::ROLLOUT);
  request.set_short_hashes(true);
  peer::Blobs listed;
  Forecast(request, [&](const peer::Blobs& blobs) { listed = blobs; });
  if (listed.short_hashes().empty()) return listed.hashes();  // The lender may be an older one.

  std::vector<Hash> hashes(listed.short_hashes().size() / sizeof(ShortHash), kHoleHash);
  request.set_short_hashes(false);
  Blocking([&] {
    for (size_t i = 0; i < hashes.size(); ++i) {
      ShortHash brief{};
      std::memcpy(&brief, &listed.short_hashes()[i * sizeof(brief)], sizeof(brief));
      hashes[i] = storage_.store().Lengthen(brief).value_or(kHoleHash);
      if (hashes[i] == kHoleHash) request.add_places(i);
    }
    return true;
  });
  const auto fill_in = [&](const peer::Blobs& blobs) {
    const std::vector<Hash> whole = HashesFromBytes(blobs.hashes());
    if (std::ssize(whole) != request.places_size()) return;
    for (int i = 0; const Hash& hash : whole) hashes[request.places(i++)] = hash;
  };
  if (!request.places().empty()) Forecast(request, fill_in);
  std::erase(hashes, kHoleHash);
  return std::string(HashesBytes(hashes));
}

void RemoteCut::Forecast(peer::ForecastRequest request,
                         const std::function<void(const peer::Blobs&)>& take) const {
  *request.mutable_cut() = name_;
  peers_
      .Stream(lender_, &PeerStub::AsyncForecast, request,
              {.limit = kLongestForecast, .lane = Peers::Lane::kBulk},
              [&](const peer::Blobs& blobs) {
                CountAsFetched(blobs, storage_.fleet().traffic());
                take(blobs);
                return true;
              })
      .IgnoreError();
}

uint64_t RemoteCut::FetchListed(std::string_view hashes, size_t fetchers) {
  const AsyncStore::Hold hold = storage_.TakeHold();
  FleetStore& fleet = storage_.fleet();
  const std::vector<Hash> lacking = Blocking([&] {
    std::vector<Hash> listed = HashesFromBytes(hashes);
    std::erase_if(listed, [&](const Hash& hash) { return fleet.Contains(hash); });
    return listed;
  });
  uint64_t bytes = 0;
  std::span rest(lacking);
  InParallel(fetchers, [&](size_t) {
    while (!rest.empty()) {
      const std::span batch = rest.first(std::min(rest.size(), FleetStore::kMaxBlobsPerFetch));
      rest = rest.subspan(batch.size());
      bytes += Blocking([&] { return fleet.Prefetch(batch, lender_).bytes; });
    }
  });
  return bytes;
}

void RemoteCut::WarmUrgently(const std::string& listed) const {
  InParallel(cut_.machines, [&](size_t machine) {
    engine::Request request;
    engine::Warm& warm = *request.mutable_warm();
    warm.set_cut(cut_.cut->id());
    warm.set_part(engine::Warm::LISTED);
    warm.set_listed(listed);
    warm.set_urgent_machine(machine);
    cut_.cut->engine()->Call(std::move(request)).IgnoreError();
  });
}

}  // namespace coppice
