#include "host/transfer/forecast.h"

namespace coppice {
namespace {

using namespace std::chrono_literals;

// In guest time since the cut. The scout's pages are listed at each of these.
constexpr std::chrono::nanoseconds kStops[] = {10ms, 60ms, 300ms};
// A scout that has taken this long is no further ahead than the siblings are.
constexpr auto kLongestRun = 500ms;
constexpr uint32_t kMaxBlobsInList = 16384;
constexpr uint32_t kMaxRecentBlobs = 49152;
constexpr auto kRecently = 60s;

void AddCommands(const tree::Position& at, int machines, engine::Replay& replay) {
  for (int machine = 0; machine < machines; ++machine) {
    Input& input = *replay.add_inputs();
    input.set_sequence(at.inputs() + machine);
    input.set_instant_ns(at.instant_ns());
    input.set_machine(machine);
    for (const char* word : {"sh", "-c", "/bin/echo"}) {
      input.mutable_start()->mutable_run()->add_arguments(word);
    }
  }
}

std::string List(const LoadedCut& cut, engine::ListHot list) {
  engine::Request request;
  list.set_cut(cut.cut->id());
  *request.mutable_list_hot() = std::move(list);
  const absl::StatusOr<engine::Reply> reply = cut.cut->engine()->Call(std::move(request));
  return reply.ok() ? reply->hot().hashes() : "";
}

}  // namespace

std::string ListHot(const LoadedCut& cut, uint32_t max_blobs, WallClock::duration period) {
  engine::ListHot list;
  list.set_max_blobs(max_blobs);
  list.set_period_ns(period / 1ns);
  return List(cut, std::move(list));
}

void Forecast::Run(const std::function<bool()>& await_shared) {
  auto scout = std::make_shared<LoadedCluster>(cut_.cut->engine(), parent_);
  Spawn([weak = std::weak_ptr(scout)] {
    Sleep(kLongestRun);
    if (const LoadedClusterPtr late = weak.lock())
      late->End(absl::DeadlineExceededError("too slow"));
  });
  tree::Settings paused;
  paused.set_paused(true);
  absl::Status status = StartAgain(*scout, {cut_.cut, cut_.position}, paused);
  for (const std::chrono::nanoseconds stop : kStops) {
    engine::ListHot list;
    list.set_max_blobs(kMaxBlobsInList);
    if (status.ok()) status = RunTo(*scout, stop, list);
    if (!status.ok() || !await_shared()) break;
    AddList(List(cut_, std::move(list)));
  }
  scout.reset();
  // The scout fails if a machine is off, for one. The parent's own last pages are the next best.
  if (lists_.empty() && await_shared()) AddList(ListHot(cut_, kMaxBlobsInList, 1s));
  listed_ = {};
  ended_ = true;
  changed_.Notify();
}

absl::Status Forecast::RunTo(LoadedCluster& scout, std::chrono::nanoseconds stop,
                             engine::ListHot& list) const {
  engine::Request request;
  engine::Replay& replay = *request.mutable_replay();
  replay.set_cluster(scout.engine_id());
  replay.set_quiet(true);
  replay.set_roughly(true);
  replay.set_trace(true);
  if (stop == kStops[0]) AddCommands(cut_.position, machines_, replay);
  replay.mutable_until()->set_instant_ns(cut_.position.instant_ns() + stop.count());
  replay.mutable_until()->set_input_count(cut_.position.inputs() + machines_);
  ASSIGN_OR_RETURN(engine::Reply reply, scout.Call(std::move(request)));
  list.mutable_traces()->Swap(reply.mutable_traces());
  return absl::OkStatus();
}

void Forecast::AddList(const std::string& hashes) {
  std::vector<Hash> added = HashesFromBytes(hashes);
  std::erase_if(added, [&](const Hash& hash) { return !listed_.insert(hash).second; });
  lists_.emplace_back(HashesBytes(added));
  changed_.Notify();
}

void Forecast::Follow(const std::function<bool(const std::string&)>& take) {
  for (size_t next = 0;; ++next) {
    changed_.Await([&] { return ended_ || next < lists_.size(); });
    if (next == lists_.size() || !take(lists_[next])) return;
  }
}

const std::string& Forecast::RecentlyUsed() {
  changed_.Await([&] { return ended_; });
  const auto turn = turns_.Take("list");
  if (!recently_used_) recently_used_ = ListHot(cut_, kMaxRecentBlobs, kRecently);
  return *recently_used_;
}

}  // namespace coppice
