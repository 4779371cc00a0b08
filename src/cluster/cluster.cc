#include "cluster/cluster.h"

#include <algorithm>
#include <numeric>

#include "base/invariant.h"
#include "cluster/gateway.h"
#include "cluster/input_versions.h"
#include "cluster/member.h"
#include "cluster/switch.h"

namespace coppice {

Cluster::Cluster(const Cut& cut, CodeCache* code_cache, const Inheritance& inherited)
    : now_(cut.instant),
      window_(cut.window),
      end_of_time_(cut.members.front().machine.end_of_time()),
      epoch_seconds_(cut.epoch_seconds),
      first_disk_(cut.first_disk) {
  members_.reserve(cut.members.size());
  for (const Cut::Member& member : cut.members) {
    members_.push_back(
        std::make_unique<Member>(member, window_, code_cache, inherited[members_.size()]));
    ports_.push_back(&members_.back()->port());
    if (cut.has_gateway()) members_.back()->agent().TrustGateway();
  }
}

Cluster::Cluster(Cluster&&) noexcept = default;
Cluster& Cluster::operator=(Cluster&&) noexcept = default;
Cluster::~Cluster() = default;

void Cluster::BehaveAs(MachineVersion version) {
  for (const auto& member : members_) member->BehaveAs(version);
}

void Cluster::Stall(GuestDuration duration) {
  INVARIANT(at_rest());
  for (const auto& member : members_) member->Stall(duration, now_);
}

GuestTime Cluster::GridInstantAtOrBefore(GuestTime time) const {
  time = std::min(time, end_of_time_);
  return time - time.time_since_epoch() % window_;
}

GuestTime Cluster::NextWork() const {
  // A window that has been begun must be closed.
  GuestTime next =
      on_grid() ? GuestTime::max() : GridInstantAtOrBefore(now_) + window_ - GuestDuration(1);
  for (const auto& member : members_) next = std::min(next, member->NextWork(now_));
  return next;
}

GuestTime Cluster::HeldAt() const {
  return has_gateway() ? gateway_channel::HeldAt(agent(size() - 1)) : GuestTime::max();
}

GuestTime Cluster::next_activity() const {
  const GuestTime work = NextWork();
  const GuestTime end =
      std::min(HeldAt(), work < end_of_time_ - window_ ? GridInstantAtOrBefore(work) + window_
                                                       : GuestTime::max());
  return scheduled_.empty() ? end : std::min(end, GuestTimeFromNs(scheduled_.front().instant_ns()));
}

std::span<const int> Cluster::BeginWindow(GuestTime limit) {
  return BeginStep(GridInstantAtOrBefore(limit), window_);
}

std::span<const int> Cluster::BeginStep(GuestTime limit, GuestDuration longest,
                                        GuestDuration longest_shared) {
  INVARIANT(!in_window_);
  in_window_ = true;
  busy_.clear();
  if (!scheduled_.empty())
    limit = std::min(limit, GuestTimeFromNs(scheduled_.front().instant_ns()));
  limit = std::clamp(std::min(limit, HeldAt()), now_, end_of_time_);

  const GuestTime work = NextWork();
  if (work >= limit) {
    window_end_ = limit;
    return busy_;
  }
  const GuestTime grid = GridInstantAtOrBefore(work);
  const GuestTime start = std::max(now_, grid);
  std::array<GuestTime, kMaxMembers> next_work;
  GuestTime first = GuestTime::max(), second = GuestTime::max();
  for (int i = 0; i < size(); ++i) {
    next_work[i] = members_[i]->NextWork(now_);
    second = std::min(second, std::max(first, next_work[i]));
    first = std::min(first, next_work[i]);
  }
  window_end_ = std::min({grid + window_, work + longest, limit});
  window_end_ = std::min(window_end_, std::max(second, work + longest_shared));
  for (int i = 0; i < size(); ++i) {
    if (next_work[i] >= window_end_) continue;
    members_[i]->BeginStep(start, window_end_);
    busy_.push_back(i);
  }
  return busy_;
}

void Cluster::ShortenStep() {
  INVARIANT(in_window_ && !parallel_);
  if (busy_.empty()) return;
  window_end_ = now_;
  for (const int i : busy_) window_end_ = std::max(window_end_, members_[i]->EarliestStepEnd());
  for (const int i : busy_) members_[i]->EndStepAt(window_end_);
}

std::span<const int> Cluster::BeginParallelReplay(ParallelReplay::Script script) {
  INVARIANT(!in_window_ && scheduled_.empty() && script.end > now_ && script.end <= end_of_time_);
  in_window_ = true;
  window_end_ = script.end;
  parallel_ = std::make_unique<ParallelReplay>(members_, now_, window_, std::move(script));
  busy_.resize(members_.size());
  std::iota(busy_.begin(), busy_.end(), 0);
  return busy_;
}

bool Cluster::RunMember(int member, uint64_t page_allowance) {
  if (parallel_) return parallel_->Run(member, page_allowance);
  return members_[member]->Run(page_allowance);
}

void Cluster::EndWindow() {
  INVARIANT(in_window_);
  in_window_ = false;
  now_ = window_end_;
  if (parallel_) return replay_status_.Update(std::exchange(parallel_, nullptr)->Finish(outputs_));

  for (const int i : busy_) INVARIANT(members_[i]->finished_step());
  if (on_grid()) CloseWindow();
  ApplyScheduled();
}

bool Cluster::at_rest() const {
  return !in_window_ && (on_grid() || std::ranges::none_of(
                                          members_, [](auto& each) { return each->has_spoken(); }));
}

void Cluster::CloseWindow() {
  std::vector<Frame> frames;
  size_t output_bytes = 0;
  for (int i = 0; i < size(); ++i) {
    members_[i]->TakeSent(i, frames);
    for (const Output& output : members_[i]->agent().outputs()) {
      output_bytes += output.data().bytes().size();
    }
    GatherOutputs(i);
  }
  if (recorder_ != nullptr && (!frames.empty() || output_bytes > 0)) {
    recorder_->Add(now_, frames, output_bytes);
  }
  // A reseed changes this seed, and no guest's drawing on it does.
  if (!frames.empty()) SwitchFrames(frames, ports_, machine(0).state().random_seed());
}

void Cluster::RunWindow(GuestTime limit) {
  for (const int member : BeginWindow(limit)) RunMember(member);
  EndWindow();
}

void Cluster::RunUntil(GuestTime limit) {
  while (now_ < GridInstantAtOrBefore(limit) && !is_held()) RunWindow(limit);
}

void Cluster::RunWhileAwaited(GuestTime limit) {
  while (awaited_commands() > 0 && now_ < GridInstantAtOrBefore(limit) && !is_held()) {
    if (limit == GuestTime::max() && next_activity() == GuestTime::max()) return;
    RunWindow(limit);
  }
}

absl::Status Cluster::CheckAtRest() const {
  INVARIANT(!in_window_);
  if (at_rest()) return absl::OkStatus();
  return absl::FailedPreconditionError(fmt::format("the cluster cannot stop at {} ns", ToNs(now_)));
}

absl::Status Cluster::Apply(const Input& input) {
  RETURN_IF_ERROR(CheckAtRest());
  if (const MachineVersion needed = FirstVersionWith(input); needed > version()) {
    return absl::InvalidArgumentError(
        fmt::format("this request needs machine version {}, and the cluster has {}, as do its "
                    "forks. Create a new cluster for it",
                    needed, version()));
  }
  if (input.has_mark()) return absl::OkStatus();
  if (input.has_set_links())
    return SetLinks(input.set_links(), std::span(ports_).first(machine_count()));
  if (input.has_outside() && !has_gateway()) {
    return absl::InvalidArgumentError(
        "the cluster has no way out. Add an [outside] table to its environment, and create it "
        "again");
  }
  if (input.has_reseed()) {
    for (int i = 0; i < machine_count(); ++i) {
      members_[i]->Reseed(DeriveSeed(input.reseed().seed(), i), now_);
    }
    return absl::OkStatus();
  }
  const GuestDuration shift(input.shift_clock().by_ns());
  if (input.shift_clock().of_all())
    return ShiftClocks(std::span(members_).first(machine_count()), shift);
  if (input.machine() >= members_.size()) {
    return absl::InvalidArgumentError(
        fmt::format("there is no machine {}: the cluster has {}", input.machine(), size()));
  }
  const int member = static_cast<int>(input.machine());
  if (input.has_shift_clock()) return ShiftClocks(std::span(members_).subspan(member, 1), shift);
  if (input.has_reset()) RETURN_IF_ERROR(PrepareReset(*members_[member], input.reset()));
  RETURN_IF_ERROR(members_[member]->Apply(input, now_));
  GatherOutputs(member);
  return absl::OkStatus();
}

absl::Status Cluster::ShiftClocks(std::span<const std::unique_ptr<Member>> members,
                                  GuestDuration by) {
  for (const auto& member : members) RETURN_IF_ERROR(member->CheckClockShift(by));
  for (const auto& member : members) member->ShiftClock(by);
  return absl::OkStatus();
}

absl::Status Cluster::PrepareReset(Member& member, const Input::Reset& reset) {
  if (member.is_destroyed()) {
    return absl::InvalidArgumentError(
        fmt::format("{} has been destroyed, and cannot be booted again", member.name()));
  }
  if (!reset.reimage()) return absl::OkStatus();
  const MachineState& state = member.machine().state();
  const PageTree disk = first_disk_.value_or(PageTree(state.disk.pool(), 0));
  if (disk.size_bytes() > state.disk_capacity_bytes()) {
    return absl::InvalidArgumentError(
        fmt::format("the cluster's first disk does not fit in {}", member.name()));
  }
  member.RestoreDisk(disk, now_);
  return absl::OkStatus();
}

absl::Status Cluster::Schedule(Input input) {
  INVARIANT(!in_window_);
  const uint64_t earliest_ns = scheduled_.empty() ? ToNs(now_) : scheduled_.back().instant_ns();
  const uint64_t instant_ns = input.instant_ns();
  if (instant_ns < earliest_ns || instant_ns > ToNs(end_of_time_)) {
    return absl::DataLossError(fmt::format("input {} is stamped {} ns, which is before {} ns",
                                           input.sequence(), instant_ns, earliest_ns));
  }
  scheduled_.push_back(std::move(input));
  ApplyScheduled();
  return replay_status_;
}

void Cluster::ApplyScheduled() {
  for (; !scheduled_.empty() && scheduled_.front().instant_ns() == ToNs(now_);
       scheduled_.pop_front()) {
    const absl::Status status = Apply(scheduled_.front());
    if (status.ok()) continue;
    replay_status_.Update(absl::DataLossError(
        fmt::format("the replay has diverged: input {} was accepted the first time, but now: {}",
                    scheduled_.front().sequence(), std::string(status.message()))));
  }
}

void Cluster::GatherOutputs(int member) {
  std::vector<Output>& outputs = members_[member]->agent().outputs();
  for (Output& output : outputs) {
    output.set_instant_ns(ToNs(now_));
    output.set_machine(member);
    outputs_.push_back(std::move(output));
  }
  outputs.clear();
}

std::vector<Output> Cluster::TakeOutputs() {
  for (int i = 0; i < size() && version() < 5; ++i) {
    for (const auto& [source, frames] : members_[i]->TakeMiscounted()) {
      Output& output = outputs_.emplace_back();
      output.set_instant_ns(ToNs(now_));
      output.set_machine(i);
      output.mutable_miscounted()->set_source(source);
      output.mutable_miscounted()->set_frames(frames);
    }
  }
  return std::exchange(outputs_, {});
}

void Cluster::Tap(std::optional<int> member) {
  for (int i = 0; i < size(); ++i) {
    members_[i]->tap() = {.sent = member.value_or(i) == i, .received = member == i};
  }
}

void Cluster::StopTapping() {
  for (const auto& member : members_) member->tap() = {};
}

std::vector<Frame> Cluster::TakeTapped() {
  std::vector<Frame> frames;
  for (const auto& member : members_) {
    std::ranges::move(std::exchange(member->tap().frames, {}), std::back_inserter(frames));
  }
  std::ranges::stable_sort(frames, {}, &Frame::sent);
  return frames;
}

absl::StatusOr<Cut> Cluster::TakeCut() {
  RETURN_IF_ERROR(CheckAtRest());
  Cut cut{.instant = now_,
          .window = window_,
          .epoch_seconds = epoch_seconds_,
          .first_disk = first_disk_};
  cut.members.reserve(members_.size());
  for (const auto& member : members_) cut.members.push_back(member->Clone(now_));
  RETURN_IF_ERROR(CheckConsistent(cut));
  return cut;
}

Cluster::Inheritance Cluster::ListInheritance() {
  Inheritance inheritance;
  for (int i = 0; i < size(); ++i) inheritance[i] = members_[i]->machine().ListKernelCode();
  return inheritance;
}

std::vector<PageTree> Cluster::ClonePages() {
  std::vector<PageTree> trees;
  for (const auto& member : members_) {
    MachineState state = member->CloneMachine();
    trees.push_back(std::move(state.memory));
    trees.push_back(std::move(state.disk));
  }
  if (first_disk_) trees.push_back(*first_disk_);
  return trees;
}

PendingDigest Cluster::BeginDigest() {
  INVARIANT(!in_window_);
  PendingDigest digest;
  for (const auto& member : members_) {
    const MachineState& state = member->machine().state();
    PendingDigest::IsHashed(state) ? digest.Add(state) : digest.Add(member->CloneMachine());
  }
  return digest;
}

MachineState Cluster::CloneMachine(int member) {
  INVARIANT(!in_window_);
  return members_[member]->Clone(now_).machine;
}

uint64_t Cluster::Fingerprint() {
  INVARIANT(!in_window_);
  uint64_t hash = ToNs(now_);
  for (const auto& member : members_) hash = member->Fingerprint(now_, hash);
  return hash;
}

int Cluster::awaited_commands(const std::array<uint64_t, kMaxMembers>& inherited) const {
  int count = 0;
  for (int i = 0; i < size(); ++i) count += members_[i]->agent().awaited_commands(inherited[i]);
  return count;
}

const saved::CommandProgress* Cluster::FindCommand(uint32_t member, uint64_t command) const {
  if (member >= members_.size()) return nullptr;
  const auto& commands = members_[member]->agent().state().commands;
  const auto found = commands.find(command);
  return found == commands.end() ? nullptr : &found->second.progress;
}

bool Cluster::has_commands() const {
  return std::ranges::any_of(
      members_, [](const auto& member) { return !member->agent().state().commands.empty(); });
}

const std::string& Cluster::name(int member) const { return members_[member]->name(); }
std::string_view Cluster::console(int member) const { return members_[member]->console().text(); }
uint64_t Cluster::console_offset(int member) const { return members_[member]->console().offset(); }
const AgentState& Cluster::agent(int member) const { return members_[member]->agent().state(); }
const Machine& Cluster::machine(int member) const { return members_[member]->machine(); }

uint64_t Cluster::pages_allocated() const {
  uint64_t pages = 0;
  for (const auto& member : members_) pages += member->machine().pages_allocated();
  return pages;
}

uint64_t Cluster::cache_bytes() const {
  uint64_t bytes = 0;
  for (const auto& member : members_) {
    bytes += member->machine().cache_bytes() + member->agent().memory_bytes() +
             BytesOf(member->port().in_flight) + member->console().text().size();
  }
  return bytes;
}

void Cluster::DropCaches() {
  for (const auto& member : members_) member->machine().DropCaches();
}

}  // namespace coppice
