#include "host/transfer/patch_stream.h"

#include "pages/patch.h"

namespace coppice {
namespace {

using namespace std::chrono_literals;

// In guest time since the cut. The scout's pages are listed at each of these.
constexpr std::chrono::nanoseconds kScoutStops[] = {10ms, 60ms};
// A scout that has taken this long is no further ahead than the siblings are.
constexpr auto kLongestScoutRun = 500ms;
// The rest is a guess, so it is bounded: 384 MiB of RAM, and a third of a second of a gigabit link.
constexpr uint32_t kMaxChangedPages = 96 * 1024;
constexpr size_t kMaxRestBytes = 32 << 20;
constexpr size_t kPlacesInRestPart = 4096;

void AddScoutCommands(const tree::Position& at, int machines, engine::Replay& replay) {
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

}  // namespace

PatchStream::PatchStream(LoadedCut cut, tree::ClusterId parent, int machines, AwaitBase await_base)
    : cut_(std::move(cut)),
      parent_(std::move(parent)),
      machines_(machines),
      await_base_(std::move(await_base)),
      listed_(machines) {}

peer::HotPlaces PatchStream::Scout(bool urgent, const peer::HotPlaces& guess) {
  auto scout = std::make_shared<LoadedCluster>(cut_.cut->engine(), parent_);
  Spawn([weak = std::weak_ptr(scout)] {
    Sleep(kLongestScoutRun);
    if (const LoadedClusterPtr late = weak.lock())
      late->End(absl::DeadlineExceededError("too slow"));
  });
  tree::Settings paused;
  paused.set_paused(true);
  std::optional<absl::StatusOr<engine::Reply>> ran;
  absl::Status hashed;
  InParallel(2, [&](size_t i) {
    if (i == 0) {
      const absl::Status started = StartAgain(*scout, {cut_.cut, cut_.position}, paused);
      ran = started.ok() ? RunScoutTo(*scout, 0) : started;
      return;
    }
    const auto base = await_base_();
    hashed = base.status();
    base_ = base.value_or(nullptr);
    if (hashed.ok() && !ran && urgent) AddGuess(guess);
  });
  // The scout fails if a machine is off, for one. The rest then begins with the parent's own last
  // pages, which are the next best.
  peer::HotPlaces first;
  if (hashed.ok() && ran->ok()) {
    first = AddScouted(**ran, urgent, {});
    ran = RunScoutTo(*scout, 1);
    if (ran->ok()) AddScouted(**ran, /*urgent=*/false, first);
  }
  scouted_ = true;
  changed_.Notify();
  return first;
}

void PatchStream::AddGuess(const peer::HotPlaces& guess) {
  if (guess.machines_size() != machines_) return;
  std::vector<Places> places;
  for (const peer::HotPlaces::Machine& machine : guess.machines()) {
    if (std::cmp_greater(machine.places_size(), kMaxPlacesInPatch)) return;
    places.emplace_back(machine.places().begin(), machine.places().end());
  }
  for (int i = 0; i < machines_; ++i) listed_[i].insert(places[i].begin(), places[i].end());
  hot_.push_back(Make(places, peer::CutPart::GUESSED, /*urgent=*/true));
  changed_.Notify();
}

peer::HotPlaces PatchStream::AddScouted(engine::Reply& ran, bool urgent,
                                        const peer::HotPlaces& to_tell) {
  peer::HotPlaces touched;
  if (ran.traces_size() != 2 * machines_) return touched;
  for (int machine = 0; machine < machines_; ++machine) touched.add_machines();
  std::vector<Places> places(machines_);
  InParallel(machines_, [&](size_t i) {
    const int machine = static_cast<int>(i);
    engine::Patch request;
    for (const int tree : {2 * machine, 2 * machine + 1}) {
      request.mutable_list_traced()->add_traces()->Swap(ran.mutable_traces(tree));
    }
    engine::Patched listed = Ask(machine, urgent, std::move(request));
    listed.mutable_places()->Truncate(std::min<int>(listed.places_size(), kMaxPlacesInPatch));
    places[i] = Unlisted(machine, listed);
    listed_[i].insert(places[i].begin(), places[i].end());
    touched.mutable_machines(machine)->mutable_places()->Swap(listed.mutable_places());
  });
  const std::shared_ptr<peer::CutPart> part = Make(places, peer::CutPart::HOT, urgent);
  if (to_tell.machines_size() > 0) *part->mutable_hot_places() = to_tell;
  hot_.push_back(part);
  changed_.Notify();
  return touched;
}

absl::StatusOr<engine::Reply> PatchStream::RunScoutTo(LoadedCluster& scout, size_t stop) const {
  engine::Request request;
  engine::Replay& replay = *request.mutable_replay();
  replay.set_cluster(scout.engine_id());
  replay.set_quiet(true);
  replay.set_roughly(true);
  replay.set_trace(true);
  if (stop == 0) AddScoutCommands(cut_.position, machines_, replay);
  replay.mutable_until()->set_instant_ns(cut_.position.instant_ns() + kScoutStops[stop].count());
  replay.mutable_until()->set_input_count(cut_.position.inputs() + machines_);
  return scout.Call(std::move(request));
}

engine::Patched PatchStream::Ask(int machine, bool urgent, engine::Patch request) const {
  request.set_cut(cut_.cut->id());
  request.set_base(base_ == nullptr ? 0 : base_->id());
  request.set_machine(machine);
  request.set_urgent(urgent);
  engine::Request call;
  *call.mutable_patch() = std::move(request);
  absl::StatusOr<engine::Reply> reply = cut_.cut->engine()->Call(std::move(call));
  return reply.ok() ? std::move(*reply->mutable_patched()) : engine::Patched();
}

PatchStream::Places PatchStream::Unlisted(int machine, const engine::Patched& listed) {
  Places places;
  for (const uint64_t place : listed.places()) {
    if (!listed_[machine].contains(place)) places.push_back(place);
  }
  return places;
}

std::shared_ptr<peer::CutPart> PatchStream::Make(const std::vector<Places>& places,
                                                 peer::CutPart::Kind kind, bool urgent) const {
  auto part = std::make_shared<peer::CutPart>();
  part->set_kind(kind);
  for (int machine = 0; machine < machines_; ++machine) part->add_patches();
  InParallel(machines_, [&](size_t i) {
    if (places[i].empty()) return;
    const int machine = static_cast<int>(i);
    engine::Patch request;
    request.mutable_make()->mutable_places()->Add(places[i].begin(), places[i].end());
    // A page of noise costs as much as ten others, and may be on its way on demand already.
    request.mutable_make()->set_only_compressible(kind == peer::CutPart::REST);
    part->mutable_patches(machine)->swap(*Ask(machine, urgent, std::move(request)).mutable_patch());
  });
  return part;
}

// Each slice takes the same share of every machine's list, so it has pages of about one age.
void PatchStream::PlanTheRest() {
  const auto turn = making_.Take("plan");
  if (rest_) return;
  std::vector<Places> places(machines_);
  size_t total = 0;
  if (const auto base = await_base_(); base.ok()) {
    base_ = *base;
    InParallel(machines_, [&](size_t i) {
      engine::Patch request;
      request.set_list_changed_pages(kMaxChangedPages / machines_);
      const int machine = static_cast<int>(i);
      places[i] = Unlisted(machine, Ask(machine, /*urgent=*/false, std::move(request)));
      total += places[i].size();
    });
  }
  const size_t count = (total + kPlacesInRestPart - 1) / kPlacesInRestPart;
  rest_.emplace(count);
  for (size_t i = 0; i < count; ++i) {
    for (const Places& all : places) {
      (*rest_)[i].places.emplace_back(all.data() + all.size() * i / count,
                                      all.data() + all.size() * (i + 1) / count);
    }
  }
  listed_ = {};
}

PatchStream::Part PatchStream::RestAt(size_t index) {
  const auto turn = making_.Take(std::to_string(index));
  Slice& slice = (*rest_)[index];
  if (slice.part == nullptr) slice.part = Make(slice.places, peer::CutPart::REST, /*urgent=*/false);
  return slice.part;
}

void PatchStream::Read(const std::function<bool(const peer::CutPart&)>& take) {
  ++readers_;
  const absl::Cleanup leave = [this] {
    if (--readers_ > 0 || !rest_) return;
    for (Slice& slice : *rest_) slice.part = nullptr;
  };
  for (size_t next = 0;; ++next) {
    changed_.Await([&] { return scouted_ || next < hot_.size(); });
    if (next == hot_.size()) break;
    if (!take(*hot_[next])) return;
  }
  PlanTheRest();
  for (size_t next = 0, bytes = 0; next < rest_->size() && bytes < kMaxRestBytes; ++next) {
    const Part part = RestAt(next);
    bytes += part->ByteSizeLong();
    // The next part is made while this one is on the link.
    bool is_taken = false;
    InParallel(2, [&](size_t i) {
      if (i == 0) is_taken = take(*part);
      if (i == 1 && next + 1 < rest_->size() && bytes < kMaxRestBytes) RestAt(next + 1);
    });
    if (!is_taken) return;
  }
}

}  // namespace coppice
