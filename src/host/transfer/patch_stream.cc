#include "host/transfer/patch_stream.h"

#include "base/fault_point.h"
#include "host/rpc/log.h"
#include "host/transfer/scout.h"
#include "host/transfer/shortcut_limit.h"
#include "pages/patch.h"

namespace coppice {
namespace {

using namespace std::chrono_literals;

// In guest time.
constexpr auto kLongestScoutCommand = 10ms;
constexpr auto kCommandStage = 700us;
constexpr auto kFirstIdleStage = 55ms;
constexpr auto kLongestIdleStage = 200ms;
// A live sibling's timers need thousands of pages in the time that the rest takes to arrive.
constexpr auto kScoutIdlesFor = 800ms;
// In wall time. A scout that has taken this long is no further ahead than the siblings are.
constexpr auto kLongestScoutLife = 500ms;
// Likewise. No stage of idling begins later.
constexpr auto kLongestDelayOfRest = 100ms;
// The rest is a guess, so it is bounded: 384 MiB of RAM, and a third of a second of a gigabit link.
constexpr uint32_t kMaxChangedPages = 96 * 1024;
constexpr size_t kMaxRestBytes = 38 << 20;
// One thread makes parts at a third of a gigabit link's speed. More would answer faults later.
constexpr size_t kPartsMadeAhead = 3;

}  // namespace

PatchStream::PatchStream(LoadedCut cut, tree::ClusterId parent, int machines,
                         std::shared_ptr<ScoutedPlaces::ByMachine> last_scouted)
    : cut_(std::move(cut)),
      parent_(std::move(parent)),
      machines_(machines),
      last_scouted_(std::move(last_scouted)),
      listed_(machines),
      scouted_(machines) {}

void PatchStream::NoteHashed(bool is_hashed, std::shared_ptr<const CutHandle> base) {
  is_hashed_ = is_hashed;
  base_ = std::move(base);
  times_.End("hash");
  hashed_.Notify();
}

bool PatchStream::AwaitHashed() {
  hashed_.Await([this] { return is_hashed_.has_value(); });
  return *is_hashed_;
}

// The scout fails if a machine is off, for one. The rest then begins with the parent's own last
// pages, which are the next best.
void PatchStream::RunScout(bool urgent) {
  const absl::Cleanup close = [this] { hot_.Close(); };
  Scout scout(cut_, machines_, parent_, ShortcutLimit(kLongestScoutLife));
  std::chrono::nanoseconds stage_ends = kCommandStage;
  const auto continue_command = [&]() -> std::optional<Traced> {
    const std::chrono::nanoseconds now = scout.guest_time();
    if (now < stage_ends || now >= kLongestScoutCommand) return std::nullopt;
    stage_ends = now + kCommandStage;
    return scout.ContinueCommand(kCommandStage);
  };
  Traced first;
  bool is_ready = false;
  InParallel(2, [&](size_t i) {
    // Most clients' commands are strings, which need a shell.
    if (i == 0) first = scout.RunCommand({"sh", "-c", "/bin/echo"}, kCommandStage);
    if (i == 1) is_ready = AddLastScouted(urgent);
  });
  if (is_ready) hot_.Append(EmptyPart(peer::CutPart::READY));
  times_.End("first_stage");
  if (!AddStages(std::move(first), continue_command, urgent)) return;
  times_.End("scout");
  LogSteps(spdlog::level::debug, "Offer", parent_, times_);
  if (!is_ready) hot_.Append(EmptyPart(peer::CutPart::READY));
  *last_scouted_ = std::exchange(scouted_, ScoutedPlaces::ByMachine(machines_));

  const WallClock::time_point rest_is_due = WallClock::now() + kLongestDelayOfRest;
  const auto idle = [&]() -> std::optional<Traced> {
    if (scout.guest_time() >= kScoutIdlesFor || WallClock::now() >= rest_is_due)
      return std::nullopt;
    return scout.RunFor(std::min<std::chrono::nanoseconds>(scout.guest_time(), kLongestIdleStage));
  };
  AddStages(scout.RunFor(kFirstIdleStage), idle, /*urgent=*/false);
}

// Each stage's pages are on their way while the scout runs the next.
bool PatchStream::AddStages(Traced first, absl::FunctionRef<std::optional<Traced>()> run_next,
                            bool urgent) {
  bool is_added = true;
  for (std::optional<Traced> next = std::move(first); next && is_added;) {
    Traced traced = std::exchange(*next, Traced());
    InParallel(2, [&](size_t i) {
      if (i == 0) next = run_next();
      if (i == 1) is_added = AddScouted(std::move(traced), urgent);
    });
  }
  return is_added;
}

bool PatchStream::AddScouted(Traced ran, bool urgent) {
  if (!ran.ok() || ran->traces_size() != 2 * machines_ || !AwaitHashed()) return false;
  InParallel(machines_, [&](size_t i) {
    const int machine = static_cast<int>(i);
    engine::Patch request;
    for (const int tree : {2 * machine, 2 * machine + 1}) {
      request.mutable_list_traced()->add_traces()->Swap(ran->mutable_traces(tree));
    }
    const engine::Patched touched = Ask(machine, urgent, std::move(request));
    scouted_[machine].insert(scouted_[machine].end(), touched.places().begin(),
                             touched.places().end());
    AddHot(machine, {touched.places().begin(), touched.places().end()}, urgent);
  });
  return true;
}

bool PatchStream::AddLastScouted(bool urgent) {
  if (!AwaitHashed() || BugPlanted("data.no_last_scout")) return false;
  const ScoutedPlaces::ByMachine last = *last_scouted_;  // Another cut's scout may replace them.
  if (std::ssize(last) != machines_) return false;
  InParallel(machines_, [&](size_t i) { AddHot(static_cast<int>(i), last[i], urgent); });
  times_.End("last_scouted");
  return true;
}

void PatchStream::AddHot(int machine, const Places& places, bool urgent) {
  Places unlisted;
  for (const uint64_t place : places) {
    if (unlisted.size() == kMaxPlacesInPatch) break;
    if (listed_[machine].insert(place).second) unlisted.push_back(place);
  }
  if (!unlisted.empty()) hot_.Append(Make(machine, unlisted, peer::CutPart::HOT, urgent));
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

peer::CutPart PatchStream::Make(int machine, const Places& places, peer::CutPart::Kind kind,
                                bool urgent) const {
  engine::Patch request;
  request.mutable_make()->mutable_places()->Add(places.begin(), places.end());
  // A page of noise costs as much as ten others, and may be on its way on demand already.
  request.mutable_make()->set_little_noise(kind == peer::CutPart::REST);
  peer::CutPart part = EmptyPart(kind);
  part.set_machine(machine);
  part.mutable_patch()->swap(*Ask(machine, urgent, std::move(request)).mutable_patch());
  return part;
}

void PatchStream::PlanTheRest() {
  const auto turn = making_.Take("plan");
  if (queue_) return;
  std::vector<engine::Patched> changed(machines_);
  InParallel(AwaitHashed() ? machines_ : 0, [&](size_t machine) {
    engine::Patch request;
    // A machine that siblings wait for may take twice its share.
    request.set_list_changed_pages(std::min(kMaxChangedPages, 2 * kMaxChangedPages / machines_));
    changed[machine] = Ask(static_cast<int>(machine), /*urgent=*/false, std::move(request));
  });
  queue_ = Blocking(
      [&, sent = std::move(listed_)]() mutable { return PatchQueue(changed, std::move(sent)); });
}

PartLog::Part PatchStream::RestAt(size_t index) {
  if (index >= rest_.size()) {
    const bool is_full = rest_.size() == kMaxChangedPages / PatchQueue::kPlacesInSlice;
    std::optional<PatchQueue::Slice> slice = is_full || !queue_ ? std::nullopt : queue_->Pop();
    if (!slice) return nullptr;
    rest_.push_back({*std::move(slice)});
  }
  const auto turn = making_.Take(std::to_string(index));
  auto& [slice, part] = rest_[index];
  if (part == nullptr) {
    part = std::make_shared<const peer::CutPart>(
        Make(slice.machine, slice.places, peer::CutPart::REST, /*urgent=*/false));
  }
  return part;
}

void PatchStream::NoteFault(const Hash& hash) {
  if (queue_ && readers_ > 0) queue_->NoteFault(HashPrefix(hash));
}

void PatchStream::Read(const TakePart& take) {
  ++readers_;
  const absl::Cleanup leave = [this] {
    if (--readers_ > 0) return;
    for (Popped& popped : rest_) popped.part = nullptr;
  };
  for (size_t next = 0; const PartLog::Part part = hot_.Await(next); ++next) {
    if (!take(*part)) return;
  }
  PlanTheRest();
  ReadTheRest(take);
}

void PatchStream::ReadTheRest(const TakePart& take) {
  size_t taken = 0;
  size_t begun = 0;
  bool is_over = false;
  Condition moved_on;
  const auto make_ahead = [&] {
    do {
      moved_on.Await([&] { return is_over || begun <= taken + kPartsMadeAhead; });
    } while (!is_over && RestAt(begun++) != nullptr);
  };
  InParallel(1 + kPartsMadeAhead, [&](size_t fiber) {
    if (fiber > 0) return make_ahead();
    for (size_t bytes = 0; !is_over; moved_on.Notify()) {
      const PartLog::Part part = RestAt(taken);
      is_over = part == nullptr || !take(*part) || (bytes += part->ByteSizeLong()) >= kMaxRestBytes;
      ++taken;
    }
  });
}

}  // namespace coppice
