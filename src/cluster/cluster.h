#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "base/status.h"
#include "base/units.h"
#include "cluster/cut.h"
#include "cluster/messages.pb.h"
#include "cluster/parallel_replay.h"
#include "cluster/pending_digest.h"
#include "cluster/shape.h"
#include "machine/machine.h"

namespace coppice {

class Member;

// Machines, their network and one clock, running: a deterministic function of a cut and of the
// inputs since. It has no thread, wall clock or file. Its owner moves time, a window at a time:
//
//   for (int member : cluster.BeginWindow(limit)) cluster.RunMember(member);
//   cluster.EndWindow();
//
// Windows lie on a fixed grid and are as long as the link latency, so within one the members are
// independent. RunMember may be called for different members at once; all else is for one thread at
// a time, and between windows unless it says otherwise.
class Cluster {
 public:
  // By member. It must have been listed just when `cut` was taken.
  using Inheritance = std::array<std::shared_ptr<const KernelCode>, kMaxMembers>;
  explicit Cluster(const Cut& cut, CodeCache* code_cache = nullptr,
                   const Inheritance& inherited = {});
  Cluster(Cluster&&) noexcept;
  Cluster& operator=(Cluster&&) noexcept;
  ~Cluster();

  void BehaveAs(MachineVersion version);  // See Machine.
  void Stall(GuestDuration duration);     // Of every member. Requires a cluster that is at rest.

  // Skips idle windows, and opens the first that is not. Returns the members that have work in it.
  // If there is none before `limit` (rounded down to the grid), it returns none, and EndWindow
  // moves the clock to `limit`.
  std::span<const int> BeginWindow(GuestTime limit);
  // The same for a part of a window: it ends at `limit` exactly, or after `longest` of work. How
  // windows are divided changes nothing, so one that is slow to run need not keep a cut or an input
  // waiting. A step in which several members have work takes no more than `longest_shared` either.
  std::span<const int> BeginStep(GuestTime limit, GuestDuration longest,
                                 GuestDuration longest_shared = kMaxWindow);
  // Brings the open step's end forward to just after the member that has run furthest. No member
  // may be running. Each that has yet to finish must still be run.
  void ShortenStep();
  // The same for a whole stretch of recorded history, which counts as one window. RunMember then
  // also breaks off every few windows. If replay_status() is not OK after it, drop the cluster.
  std::span<const int> BeginParallelReplay(ParallelReplay::Script script);
  // False if it broke off, having allocated `page_allowance` pages. Call it again to carry on.
  bool RunMember(int member, uint64_t page_allowance = Machine::kNoPageLimit);
  // Requires that RunMember has returned true for each. Switches the frames and gathers outputs.
  void EndWindow();

  // Whether it can be cut, or take an input. On the grid it always can, and between the steps of a
  // window it can unless that window has outputs, which leave only at its end.
  bool at_rest() const;

  // Whole windows on the calling thread, until `limit` (rounded down to the grid) or a hold.
  void RunUntil(GuestTime limit);
  // The same, but it stops at the instant when no command is awaited.
  void RunWhileAwaited(GuestTime limit = GuestTime::max());

  // The input enters at now(), which the caller stamps on it before logging it. One that is refused
  // changes nothing, and must not be logged.
  absl::Status Apply(const Input& input);
  // For replay: each logged input enters when the clock reaches its stamp. Give them in order.
  absl::Status Schedule(Input input);
  // Not OK once a scheduled input has been refused, which shows that the replay has diverged.
  const absl::Status& replay_status() const { return replay_status_; }

  std::vector<Output> TakeOutputs();
  bool has_outputs() const { return !outputs_.empty(); }

  // The recorder, if not null, must outlast its use here.
  void RecordFramesIn(FrameRecorder* recorder) { recorder_ = recorder; }
  // Keeps copies of the frames that `member` sends and receives, or else of those that each sends.
  void Tap(std::optional<int> member);
  void StopTapping();
  std::vector<Frame> TakeTapped();  // In order of time.

  // The cluster's future is unchanged. Scheduled inputs that have not entered are not in the cut.
  absl::StatusOr<Cut> TakeCut();
  // Caches that make the first work of a fork of this instant cheaper.
  Inheritance ListInheritance();
  // The members' memories and disks, and then the first disk, for spilling. It may be called
  // within a window, too.
  std::vector<PageTree> ClonePages();
  // What a cut would give, without cloning the machines that have written nothing since they were
  // last hashed. Between steps only.
  PendingDigest BeginDigest();
  // One machine as it is at now(). Between steps only.
  MachineState CloneMachine(int member);
  // A hash of the registers, clocks and counters, in some microseconds, to check a replay with.
  uint64_t Fingerprint();

  // These may be called within a window, too.
  MachineVersion version() const { return machine(0).version(); }
  GuestTime now() const { return now_; }
  GuestTime end_of_time() const { return end_of_time_; }
  GuestDuration window() const { return window_; }
  const std::optional<PageTree>& first_disk() const { return first_disk_; }
  bool in_window() const { return in_window_; }
  const ParallelReplay* parallel_replay() const { return parallel_.get(); }  // If one is open.
  int size() const { return static_cast<int>(members_.size()); }
  // A gateway is the last member. It is not one of the machines that users see.
  bool has_gateway() const { return ports_.back()->is_gateway; }
  int machine_count() const { return size() - (has_gateway() ? 1 : 0); }

  // Whether its clock cannot move until the gateway's requests are answered. See gateway.h.
  bool is_held() const { return HeldAt() == now_; }

  // The end of the first window with work in it, if no input comes; else GuestTime::max().
  GuestTime next_activity() const;
  // Running commands that are not `background`. A stepped cluster moves while there are any.
  // Each member's that are numbered up to `inherited` are left out.
  int awaited_commands(const std::array<uint64_t, kMaxMembers>& inherited = {}) const;
  // Null unless that member is running that command.
  const saved::CommandProgress* FindCommand(uint32_t member, uint64_t command) const;
  bool has_commands() const;  // Of either kind.

  const std::string& name(int member) const;
  std::string_view console(int member) const;
  uint64_t console_offset(int member) const;
  const Machine& machine(int member) const;
  const AgentState& agent(int member) const;
  const Port& port(int member) const { return *ports_[member]; }

  // Host-side figures, summed over the members. cache_bytes is all that they hold outside the pool.
  uint64_t pages_allocated() const;
  uint64_t cache_bytes() const;
  void DropCaches();

 private:
  GuestTime GridInstantAtOrBefore(GuestTime time) const;
  bool on_grid() const { return now_ == GridInstantAtOrBefore(now_); }
  absl::Status CheckAtRest() const;
  void CloseWindow();
  GuestTime NextWork() const;
  GuestTime HeldAt() const;
  void RunWindow(GuestTime limit);
  void ApplyScheduled();
  void GatherOutputs(int member);
  absl::Status ShiftClocks(std::span<const std::unique_ptr<Member>> members, GuestDuration by);
  absl::Status PrepareReset(Member& member, const Input::Reset& reset);

  GuestTime now_;
  GuestDuration window_;
  GuestTime end_of_time_;
  uint64_t epoch_seconds_;
  std::optional<PageTree> first_disk_;
  std::vector<std::unique_ptr<Member>> members_;
  std::vector<Port*> ports_;  // Theirs.

  bool in_window_ = false;
  GuestTime window_end_;
  std::vector<int> busy_;
  std::unique_ptr<ParallelReplay> parallel_;
  FrameRecorder* recorder_ = nullptr;

  std::deque<Input> scheduled_;
  absl::Status replay_status_;
  std::vector<Output> outputs_;
};

}  // namespace coppice
