// A replay takes the same path as the first run did: each input is applied when the clock reaches
// it. Where it has the recorded frames, it takes a shorter one (cluster/parallel_replay.h).

#include <ranges>

#include "base/cause.h"
#include "base/fault_point.h"
#include "cluster/input_versions.h"
#include "engine/cluster_driver.h"

namespace coppice {
namespace {

// A tap hands over what it has at the first chance after either, so that a capture streams, and
// stops when its client has gone.
constexpr size_t kMaxTappedBytes = 4_MiB;
constexpr WallDuration kLongestTap = std::chrono::seconds(1);

// Changes one byte that Linux never reads, so that no register shows it: a reserved byte in the
// header of the kernel in memory, or the padding at the end of the disk.
void PlantWrongByte(std::shared_ptr<const HeldCut>& origin) {
  const bool in_memory = BugPlanted("replay.wrong_memory_byte");
  if (!origin || !(in_memory || BugPlanted("replay.wrong_disk_byte"))) return;
  auto wrong = std::make_shared<HeldCut>(*origin);
  wrong->inheritance = {};
  MachineState& machine = wrong->cut.members.back().machine;
  PageTree& tree = in_memory ? machine.memory : machine.disk;
  tree.Write(in_memory ? 2_MiB + 40 : tree.size_bytes() - 1, AsBytes("!"));
  origin = std::move(wrong);
}

void AddTraces(std::span<const PageTree* const> trees, engine::Reply& reply) {
  for (const PageTree* tree : trees) {
    engine::Trace& trace = *reply.add_traces();
    for (const PageIndex page : tree->TakeTrace()) trace.add_pages(static_cast<uint64_t>(page));
  }
}

}  // namespace

void ClusterDriver::Replay(engine::Replay replay, Responder responder) {
  PlantWrongByte(origin_);
  const bool is_first_part = !std::exchange(has_replayed_, true);
  if (is_first_part && !cluster_) is_draft_ = replay.as_draft();
  if (replay.trace() && is_first_part) {
    cluster().DropCaches();  // A trace shows only the pages that no TLB has.
    for (const PageTree* tree : trees()) tree->TakeTrace();
  }
  replay_.emplace(Replaying{std::move(replay), std::move(responder)});
  if (!replay_->request.has_tap()) ParseFrames();
  StopPacing();
  ContinueReplay();
}

// A malformed chunk only leaves a gap.
void ClusterDriver::ParseFrames() {
  std::map<GuestTime, GuestTime>& recorded = replay_->recorded;
  for (engine::RecordedFrames& frames : *replay_->request.mutable_frames()) {
    if (frames.from_ns() >= frames.to_ns() || frames.to_ns() > ToNs(cluster().end_of_time()))
      continue;
    const FrameRecorder::Chunk chunk{GuestTimeFromNs(frames.from_ns()),
                                     GuestTimeFromNs(frames.to_ns()),
                                     std::move(*frames.mutable_log())};
    if (!recorded.empty() && chunk.from < recorded.rbegin()->first) continue;
    if (!ParseFrameLog(chunk, window(), cluster().size(), replay_->windows)) continue;
    const auto earlier = recorded.extract(chunk.from);
    recorded[chunk.to] = earlier.empty() ? chunk.from : earlier.mapped();
  }
}

std::span<const int> ClusterDriver::BeginParallelReplay() {
  if (!replay_ || replay_->recorded.empty()) return {};
  const GuestTime now = cluster().now();
  const auto stretch = replay_->recorded.upper_bound(now);
  if (stretch == replay_->recorded.end() || stretch->second > now) return {};

  const engine::Replay& request = replay_->request;
  uint64_t end_ns = std::min(ToNs(stretch->first), request.until().instant_ns());
  // It ends at an input that is not local, or that ApplyRecordedInputs would refuse.
  ParallelReplay::Script script;
  uint64_t last_ns = ToNs(now);
  for (const Input& input : request.inputs() | std::views::drop(replay_->next_input)) {
    const bool fits = ParallelReplay::IsLocal(input) && input.instant_ns() >= last_ns &&
                      input.sequence() == gauges_.input_count + script.inputs.size() &&
                      std::cmp_less(input.machine(), cluster().size()) &&
                      FirstVersionWith(input) <= cluster().version();
    if (!fits) end_ns = std::min(end_ns, input.instant_ns());
    if (input.instant_ns() >= end_ns) break;
    last_ns = input.instant_ns();
    script.inputs.push_back(&input);
  }
  if (end_ns <= ToNs(now)) return {};
  std::erase_if(script.inputs, [&](const Input* input) { return input->instant_ns() >= end_ns; });
  script.end = GuestTimeFromNs(end_ns);
  const std::vector<SentWindow>& windows = replay_->windows;
  script.windows = {std::ranges::upper_bound(windows, now, {}, &SentWindow::end),
                    std::ranges::upper_bound(windows, script.end, {}, &SentWindow::end)};
  replay_->next_input += static_cast<int>(script.inputs.size());
  gauges_.input_count += script.inputs.size();
  replay_->reply.set_parallel_ns(replay_->reply.parallel_ns() + end_ns - ToNs(now));
  return cluster().BeginParallelReplay(std::move(script));
}

void ClusterDriver::ContinueReplay() {
  absl::Status status = cluster().replay_status();
  if (status.ok()) status = ApplyRecordedInputs();
  Report({});
  ReadGauges();
  if (replay_->request.has_tap()) GatherTapped();

  engine::Position& until = *replay_->request.mutable_until();
  if (replay_->request.roughly() && ToNs(gauges_.now) == until.instant_ns() && !at_rest()) {
    until.set_instant_ns(ToNs(RoundedUp(gauges_.now)));
  }
  if (replay_->request.until_commands_end() && at_rest() && CountAwaitedCommands() == 0) {
    until.set_instant_ns(ToNs(gauges_.now));
  }
  if (cluster().is_held() && ToNs(gauges_.now) < until.instant_ns()) {
    if (replay_->request.until_commands_end() || replay_->request.roughly()) {
      until.set_instant_ns(ToNs(gauges_.now));
    } else {
      status.Update(absl::UnknownError(fmt::format(
          "at {} ns it waits for an answer that the history lacks", ToNs(gauges_.now))));
    }
  }
  const bool arrived = ToNs(gauges_.now) >= until.instant_ns();
  const bool tap_is_full =
      replay_->request.has_tap() && at_rest() &&
      (replay_->tapped_bytes >= kMaxTappedBytes || WallClock::now() > replay_->began + kLongestTap);
  if (status.ok() && !arrived && !tap_is_full) return;
  if (status.ok() && arrived) status = CheckReplayed();
  cluster().StopTapping();
  if (status.ok()) {
    *replay_->reply.mutable_position() = position();
    if (replay_->request.trace()) {
      // A gateway's trees come last. Few first commands need them.
      AddTraces(std::span<const PageTree* const>(trees()).first(2 * cluster().machine_count()),
                replay_->reply);
    }
    replay_->responder.Send(std::move(replay_->reply));
  } else {
    replay_->responder.Send(ReplayDiverged(std::string(status.message())));
  }
  replay_.reset();
}

void ClusterDriver::GatherTapped() {
  for (const Frame& frame : cluster().TakeTapped()) {
    engine::TappedFrame& tapped = *replay_->reply.add_tapped();
    tapped.set_instant_ns(ToNs(frame.sent));
    tapped.set_bytes(*frame.bytes);
    replay_->tapped_bytes += sizeof(tapped) + frame.bytes->size();
  }
  const engine::Tap& tap = replay_->request.tap();
  cluster().Tap(tap.has_machine() ? std::optional<int>(tap.machine()) : std::nullopt);
}

absl::Status ClusterDriver::ApplyRecordedInputs() {
  const engine::Replay& request = replay_->request;
  const uint64_t now_ns = ToNs(cluster().now());
  const auto reachable = [&](uint64_t instant_ns) {
    return instant_ns >= now_ns && instant_ns <= ToNs(cluster().end_of_time());
  };
  if (!reachable(request.until().instant_ns())) {
    return absl::UnknownError(
        fmt::format("it cannot get from {} ns to {} ns", now_ns, request.until().instant_ns()));
  }
  for (; replay_->next_input < request.inputs_size(); ++replay_->next_input) {
    const Input& input = request.inputs(replay_->next_input);
    if (!reachable(input.instant_ns()) || input.sequence() != gauges_.input_count) {
      return absl::UnknownError(fmt::format("input {} at {} ns cannot follow {} inputs and {} ns",
                                            input.sequence(), input.instant_ns(),
                                            gauges_.input_count, now_ns));
    }
    if (input.instant_ns() > now_ns) break;
    RETURN_IF_ERROR(WithContext(cluster().Apply(input),
                                fmt::format("input {} is refused this time", input.sequence())));
    ++gauges_.input_count;
  }
  return absl::OkStatus();
}

absl::Status ClusterDriver::CheckReplayed() {
  const engine::Position& expected = replay_->request.until();
  const engine::Position reached = position();
  if (at_rest() && reached.input_count() == expected.input_count() &&
      (expected.fingerprint() == 0 || reached.fingerprint() == expected.fingerprint())) {
    return absl::OkStatus();
  }
  return absl::UnknownError(fmt::format(
      "at {} ns it has had {} inputs and has the fingerprint {:016x}, not {} and {:016x}",
      reached.instant_ns(), reached.input_count(), reached.fingerprint(), expected.input_count(),
      expected.fingerprint()));
}

ClusterDriver::Plan ClusterDriver::PlanReplay() const {
  if (BugPlanted("replay.stall")) return {};
  const engine::Replay& request = replay_->request;
  uint64_t next_ns = request.until().instant_ns();
  if (replay_->next_input < request.inputs_size()) {
    next_ns = std::min(next_ns, request.inputs(replay_->next_input).instant_ns());
  }
  // Even in the background: a client may begin to wait for it, and only the next request says so.
  return {.run_until = GuestTimeFromNs(next_ns), .urgency = Urgency::kCommand};
}

}  // namespace coppice
