#include "cluster/parallel_replay.h"

#include <algorithm>
#include <ranges>
#include <tuple>

#include "cluster/member.h"
#include "cluster/switch.h"

namespace coppice {
namespace {

// At most a few milliseconds of a thread's time, after which it may be wanted elsewhere.
constexpr int kStepsPerRun = 8;
constexpr size_t kMaxHeldOutputBytes = 16_MiB;  // For each member.

// Lockstep gathers the outputs of a window that ends at an instant, member by member, and then
// those of each input that enters there.
struct HeldOutput {
  auto order() const { return std::tuple(output.instant_ns(), after_inputs, output.machine()); }

  Output output;
  size_t after_inputs = 0;  // Zero, or one more than the place in the script of the input.
};

bool AreSameFrame(const Frame& a, const Frame& b) {
  return a.sent == b.sent && *a.bytes == *b.bytes;
}

}  // namespace

// One member's way through the script. It takes the steps that Cluster would, if the other members
// had no work but to send the log's frames.
class ParallelReplay::Track {
 public:
  Track(std::span<const std::unique_ptr<Member>> members, int index, GuestTime now,
        GuestDuration window, const Script& script)
      : member_(*members[index]),
        index_(index),
        window_(window),
        seed_(members[0]->machine().state().random_seed()),
        script_(script),
        stand_ins_(members.size()),
        now_(now),
        windows_(script.windows) {
    for (size_t i = 0; i < members.size(); ++i) {
      stand_ins_[i].sent_to = members[i]->port().sent_to;  // A lossy link draws lots by these.
      stand_ins_[i].is_gateway = members[i]->port().is_gateway;
      ports_.push_back(&stand_ins_[i]);
    }
    ports_[index] = &member_.port();
    SkipOthersInputs();
  }

  bool Run(uint64_t page_allowance) {
    const uint64_t pages_before = member_.machine().pages_allocated();
    for (int steps = 0; now_ < script_.end; ++steps) {
      const uint64_t spent = member_.machine().pages_allocated() - pages_before;
      if (steps == kStepsPerRun || spent >= page_allowance) return false;
      if (!is_running_) BeginStep();
      if (is_running_ && !member_.Run(page_allowance - spent)) return false;
      is_running_ = false;
      now_ = step_end_;
      if (on_grid()) CloseWindow();
      ApplyInputs();
    }
    if (index_ == 0 && member_.machine().state().random_seed() != seed_) Fail("changed the seed");
    return true;
  }

  GuestTime now() const { return now_; }
  const absl::Status& status() const { return status_; }
  std::vector<HeldOutput>& outputs() { return outputs_; }

 private:
  GuestTime GridAtOrBefore(GuestTime time) const {
    return time - time.time_since_epoch() % window_;
  }
  bool on_grid() const { return now_ == GridAtOrBefore(now_); }
  const Input* next_input() const {
    return next_input_ < script_.inputs.size() ? script_.inputs[next_input_] : nullptr;
  }

  void BeginStep() {
    step_end_ = script_.end;
    if (!on_grid()) step_end_ = std::min(step_end_, GridAtOrBefore(now_) + window_);
    if (!windows_.empty()) step_end_ = std::min(step_end_, windows_.front().end);
    if (const Input* input = next_input()) {
      step_end_ = std::min(step_end_, GuestTimeFromNs(input->instant_ns()));
    }
    const GuestTime work = member_.NextWork(now_);
    if (work >= step_end_) return;
    const GuestTime grid = GridAtOrBefore(work);
    step_end_ = std::min(step_end_, grid + window_);
    member_.BeginStep(std::max(now_, grid), step_end_);
    is_running_ = true;
  }

  void CloseWindow() {
    sent_.clear();
    member_.TakeSent(index_, sent_);
    GatherOutputs(0);
    logged_.clear();
    if (!windows_.empty() && windows_.front().end == now_) {
      logged_ = windows_.front().frames;
      windows_ = windows_.subspan(1);
    }
    const auto is_own = [this](const Frame& frame) { return frame.source == index_; };
    if (!std::ranges::equal(sent_, logged_ | std::views::filter(is_own), AreSameFrame)) {
      Fail("sent other frames than were recorded");
    }
    if (logged_.empty()) return;
    SwitchFrames(logged_, ports_, seed_);
    for (Port& port : stand_ins_) port.in_flight.clear();
  }

  void ApplyInputs() {
    for (; next_input() != nullptr && next_input()->instant_ns() == ToNs(now_);
         SkipOthersInputs()) {
      const bool is_at_rest = on_grid() || !member_.has_spoken();
      if (!is_at_rest || !member_.Apply(*next_input(), now_).ok()) Fail("refused an input");
      GatherOutputs(++next_input_);
    }
  }

  void SkipOthersInputs() {
    const auto is_own = [this](const Input& input) {
      return !input.has_mark() && std::cmp_equal(input.machine(), index_);
    };
    while (next_input() != nullptr && !is_own(*next_input())) ++next_input_;
  }

  void GatherOutputs(size_t after_inputs) {
    for (Output& output : member_.agent().outputs()) {
      output_bytes_ += sizeof(HeldOutput) + output.data().bytes().size();
      if (output_bytes_ > kMaxHeldOutputBytes) Fail("had too much output to hold");
      if (!status_.ok()) break;
      output.set_instant_ns(ToNs(now_));
      output.set_machine(index_);
      outputs_.push_back({std::move(output), after_inputs});
    }
    member_.agent().outputs().clear();
  }

  // It still runs to the end, so that the members are level again.
  void Fail(std::string_view what) {
    if (!status_.ok()) return;
    status_ = absl::DataLossError(fmt::format("{} {} at {} ns", member_.name(), what, ToNs(now_)));
  }

  Member& member_;
  const int index_;
  const GuestDuration window_;
  const uint64_t seed_;
  const Script& script_;
  std::vector<Port> stand_ins_;  // For the other members' ports.
  std::vector<Port*> ports_;

  GuestTime now_;
  GuestTime step_end_;
  bool is_running_ = false;              // The member has work in the open step.
  std::span<const SentWindow> windows_;  // Those still to come.
  size_t next_input_ = 0;
  std::vector<Frame> sent_, logged_;  // In the last window.
  std::vector<HeldOutput> outputs_;
  size_t output_bytes_ = 0;
  absl::Status status_;
};

bool ParallelReplay::IsLocal(const Input& input) {
  return !input.has_set_links() && !input.has_reseed() && !input.has_reset() &&
         !input.has_shift_clock();
}

ParallelReplay::ParallelReplay(std::span<const std::unique_ptr<Member>> members, GuestTime now,
                               GuestDuration window, Script script)
    : script_(std::move(script)) {
  for (int i = 0; i < std::ssize(members); ++i) {
    tracks_.push_back(std::make_unique<Track>(members, i, now, window, script_));
  }
}

ParallelReplay::~ParallelReplay() = default;

bool ParallelReplay::Run(int member, uint64_t page_allowance) {
  return tracks_[member]->Run(page_allowance);
}

GuestTime ParallelReplay::reached(int member) const { return tracks_[member]->now(); }

absl::Status ParallelReplay::Finish(std::vector<Output>& outputs) {
  std::vector<HeldOutput> held;
  for (const auto& track : tracks_) {
    RETURN_IF_ERROR(track->status());
    std::ranges::move(track->outputs(), std::back_inserter(held));
  }
  std::ranges::stable_sort(held, {}, &HeldOutput::order);
  for (HeldOutput& each : held) outputs.push_back(std::move(each.output));
  return absl::OkStatus();
}

}  // namespace coppice
