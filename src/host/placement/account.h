#pragma once

// What one cluster costs its host in CPU, memory, disk and network, and what a fork of it is
// expected to cost. Nothing here waits or reads a clock.

#include <deque>
#include <optional>

#include "coppice/peer.pb.h"
#include "coppice/v1/coppice.pb.h"
#include "host/placement/cpu_account.h"

namespace coppice {

class Account {
 public:
  // The engine's and the daemon's meters for the cluster, at one moment. All but the first six
  // start again from zero when the cluster is recovered.
  struct Meters {
    uint64_t instant_ns = 0;
    uint64_t resident_bytes = 0;
    uint64_t compressed_bytes = 0;  // A part of those.
    uint64_t spilled_bytes = 0;
    bool lagging = false;           // For want of CPU.
    double chance_of_more_use = 1;  // As in engine/recency.h.
    uint64_t work_ns = 0;
    uint64_t spun_ns = 0;
    uint64_t queued_ns = 0;
    uint64_t command_windows = 0;
    uint64_t stored_pages = 0;        // That it wrote, and a checkpoint or spill put in the store.
    uint64_t stored_page_bytes = 0;   // What those took there.
    uint64_t stored_input_bytes = 0;  // Inputs that were too large for the journal.
    uint64_t peer_sent_bytes = 0;
    uint64_t client_received_bytes = 0;
    uint64_t client_sent_bytes = 0;
  };

  enum class State {
    kStopped,  // Paused, or stopped by its idle limit.
    kUnused,
    kInUse,
  };

  // `expected` is what the cluster was expected to come to when it was forked.
  Account(uint32_t machines, bool live, State state, CpuAccount cpu, peer::Demand expected)
      : machines_(machines),
        live_(live),
        state_(state),
        cpu_(cpu),
        expected_(std::move(expected)) {}

  // Takes the meters as they are `wall_seconds` after the last call. Returns what the CPU did in
  // between, unless that is unknown.
  std::optional<CpuAccount::Interval> Update(const Meters& now, double wall_seconds);
  void set_cpu(const CpuAccount& cpu) { cpu_ = cpu; }
  void set_state(State state) { state_ = state; }
  // The instants of the first and the last of the cluster's own checkpoints that the journal names.
  void NoteCheckpoints(uint64_t first_ns, uint64_t last_ns);
  void AddFetched(uint64_t bytes) { peer_fetched_bytes_ += bytes; }

  uint32_t machines() const { return machines_; }
  bool live() const { return live_; }
  bool in_use() const { return state_ == State::kInUse; }
  double seconds_in_use() const { return seconds_in_use_; }
  // Whether it has been in use too briefly to show what it costs.
  bool is_new() const;
  const CpuAccount& cpu() const { return cpu_; }
  // What a live cluster needs for wall pace, or what a stepped one has lately wanted.
  double cores() const { return live_ ? cpu_.cores_at_wall_pace() : cpu_.stepped_cores(); }
  // What admission sets aside for it. A live cluster's cost fades slowly, so it is discounted once
  // its rollout seems to be over. A stepped one's falls by itself.
  double claimed_cores() const;
  // What it counts as in its user's quota: its claim, or what it uses if that is more.
  double ChargedCores() const;
  // About what the store holds for it: its pages, their earlier versions in checkpoints that are
  // still named, and its large inputs. The store shares equal pages, so it may free less.
  double disk_bytes() const;
  // Its mean CPU while in use, and the memory and disk that it holds. That mean leaves out the time
  // that a live cluster fell behind by, and a stepped one's waits for a thread.
  peer::Demand Attained() const;
  // A fork that ends very soon counts as if it had idled for this much longer. Its first command is
  // a burst that a host absorbs, and no rate that later forks would keep up.
  double UnlivedSeconds() const;
  // What a live fork's own commands have cost, on average, beside the cores that it inherited.
  double AddedCores(double inherited_cores) const;
  // What it is still expected to add to its memory and disk. Only a cluster in use grows.
  peer::Demand Growth() const;
  // For placement: the threads that it would occupy if it could, its RAM, and its Growth.
  peer::Demand Demand() const;
  // For rebalancing: the CPU that it needs now, the RAM that would hold it unspilled, and what it
  // has still to write. Only a cluster in use needs anything.
  peer::Demand Need() const;
  // What a fork of it is expected to come to. `earlier_forks` is what others of its family did,
  // and `lifetime_seconds` is for how long they were in use.
  peer::Demand ExpectedOfChild(const std::optional<peer::Demand>& earlier_forks,
                               std::optional<double> lifetime_seconds = std::nullopt) const;
  // What a live fork of it will need, if its family's commands usually add `command_cores`.
  double CoresOfLiveChild(double command_cores) const;
  // Whether that goes by work of its own, such as a crash loop, and not by its family.
  bool IsUnlikeItsFamily(double command_cores) const;

  v1::Account Describe() const;

 private:
  struct Checkpoint {
    uint64_t instant_ns = 0;
    uint64_t written_bytes = 0;  // Once it was recorded.
  };

  double footprint_bytes() const { return last_.resident_bytes + last_.spilled_bytes; }
  uint64_t written_bytes() const { return last_.stored_page_bytes + last_.stored_input_bytes; }
  double stored_ratio() const;

  uint32_t machines_;
  bool live_;
  State state_;
  CpuAccount cpu_;
  peer::Demand expected_;

  bool measured_ = false;
  Meters last_;
  double largest_footprint_bytes_ = 0;  // A footprint shrinks when its pages are compressed.
  double seconds_in_use_ = 0;
  double cpu_seconds_in_use_ = 0;
  double measured_seconds_in_use_ = 0;  // What Attained divides those by.
  // Of its footprint, over guest time between commands. Growth counts only if both show it.
  RecentRate brief_growth_{3};
  RecentRate lasting_growth_{20};
  RecentRate disk_writes_{20};
  std::deque<Checkpoint> checkpoints_;
  uint64_t peer_fetched_bytes_ = 0;
};

}  // namespace coppice
