#pragma once

#include <map>
#include <string>
#include <utility>
#include <vector>

#include "cluster/agent_channel.h"
#include "cluster/cut.h"
#include "machine/machine.h"

namespace coppice {

// One machine of a running cluster, with its queues to the world. It touches no other member.
//
// The rule for what the guest is given, and when: at every grid instant, it is offered the agent's
// bytes and the frames that have arrived; and at the instant when a frame arrives, the frames
// again. Offers that are sure to fail are skipped, and an idle machine's clock is left behind until
// someone needs it, so that an idle member costs nothing. Neither can be seen.
class Member {
 public:
  Member(const Cut::Member& state, GuestDuration link_latency, CodeCache* code_cache,
         std::shared_ptr<const KernelCode> inherited = nullptr);

  void BehaveAs(MachineVersion version) { machine_.BehaveAs(version); }

  // The first instant at which it has anything to do, given that it has done all before `now`.
  GuestTime NextWork(GuestTime now) const;

  // A window, or a part of one.
  void BeginStep(GuestTime start, GuestTime end);
  // False if it broke off before the step's end.
  bool Run(uint64_t page_allowance);
  // The open step may be made to end at any instant from this one to its present end.
  GuestTime EarliestStepEnd() const;
  void EndStepAt(GuestTime end) { step_end_ = end; }
  bool finished_step() const { return reached_ == step_end_; }
  // Whether it holds something that is not in a cut, and that must wait for the window's end.
  bool has_spoken() { return agent_bytes_ != 0 || !agent_.outputs().empty(); }

  // These are for between steps.
  absl::Status Apply(const Input& input, GuestTime now);
  void Reseed(uint64_t seed, GuestTime now);
  absl::Status CheckClockShift(GuestDuration by) const;
  void ShiftClock(GuestDuration by);  // Requires that CheckClockShift allows it.
  // Cuts its power, and makes its disk a copy of `first_disk`, followed by zeros.
  void RestoreDisk(const PageTree& first_disk, GuestTime now);
  void Stall(GuestDuration duration, GuestTime now);
  Cut::Member Clone(GuestTime now);
  MachineState CloneMachine() { return machine_.Clone(); }
  uint64_t Fingerprint(GuestTime now, uint64_t seed);
  // Moves out the frames of the last window, which came from member `index`.
  void TakeSent(int index, std::vector<Frame>& frames);

  // Copies of the frames that pass the machine's interface. No guest can tell.
  struct Tap {
    bool sent = false;
    bool received = false;
    std::vector<Frame> frames;  // Each `sent` is the instant at which it passed.
  };
  Tap& tap() { return tap_; }

  const std::string& name() const { return name_; }
  bool is_destroyed() const { return is_destroyed_; }
  Machine& machine() { return machine_; }
  Port& port() { return port_; }
  // By source, since the last call. See Output.Miscounted.
  std::map<int, uint64_t> TakeMiscounted() { return std::exchange(miscounted_from_, {}); }
  AgentChannel& agent() { return agent_; }
  const ConsoleLog& console() const { return console_; }

 private:
  bool OnGrid(GuestTime time) const { return ToNs(time) % link_latency_.count() == 0; }
  GuestTime FirstArrivalFrom(GuestTime time) const;
  void CatchUp(GuestTime now);
  void OfferFrames();
  void OfferAgentBytes();
  void EmptyOutbox();
  void ReceiveAgentBytes(std::string_view bytes);
  void NotePower(Stop stop);
  absl::Status SetDisk(const Input::SetDisk& request, GuestTime now);

  bool has_monitor() const { return machine_.behaviour() >= 3; }
  AgentMonitor::Clock MonitorClock(GuestTime now) const;
  GuestTime WindowEnd() const;
  GuestTime NextCheck() const;
  void CheckAgent();
  void PowerCycle(protocol::BootMode mode, GuestTime now);
  bool FallsBack(Stop stop);

  std::string name_;
  GuestDuration link_latency_;
  Machine machine_;
  Port port_;
  std::map<int, uint64_t> miscounted_from_;
  AgentChannel agent_;
  ConsoleLog console_;
  bool is_destroyed_;
  Tap tap_;

  GuestTime step_end_;
  GuestTime reached_;  // The last instant of offers in this step, or its end.
  bool offered_ = false;
  // In this window.
  size_t sent_bytes_;
  size_t agent_bytes_ = 0;

  // Nothing has happened since the guest last refused what is waiting for it.
  bool stalled_ = false;
};

}  // namespace coppice
