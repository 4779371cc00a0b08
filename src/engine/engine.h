#pragma once

#include <absl/container/flat_hash_set.h>

#include "engine/budget.h"
#include "engine/channel.h"
#include "engine/cluster_task.h"
#include "engine/digest_task.h"
#include "engine/held_cut.h"
#include "engine/meter.h"
#include "engine/page_prefetcher.h"
#include "engine/reclaimer.h"
#include "engine/roster.h"
#include "engine/scheduler.h"
#include "pages/pager.h"

namespace coppice {

// All of a host's clusters and cuts, and the answers to the requests of proto/coppice/engine.proto.
//
// The thread that reads requests does nothing that takes long. What needs a cluster goes to its
// ClusterTask as a visit, and what walks a cut's pages goes to a WorkQueue.
//
// It is never destroyed: the process ends instead, which frees a pool much faster.
class Engine {
 public:
  struct Options {
    uint64_t budget_bytes;
    int threads;
    CodeCache* code_cache;
  };

  Engine(Options options, Channel& channel, BlobStore& store, ResidentMemory resident);
  ~Engine() = delete;

  // Returns when the channel closes.
  void Serve();

 private:
  using Reply = absl::StatusOr<engine::Reply>;
  using Tasks = std::vector<std::shared_ptr<ClusterTask>>;
  using Ids = google::protobuf::RepeatedField<uint64_t>;

  absl::Status Dispatch(engine::Request& request, Responder& responder);
  // Has `queue` send the reply that `job` makes. `subject` answers for a crash or a hang in it.
  template <typename Job>
  absl::Status Later(WorkQueue& queue, uint64_t subject, Responder& responder, Job job);

  // In engine_clusters.cc. Those that take a responder have moved it away if they return OK.
  absl::Status TakeCut(engine::TakeCut request, Responder& responder);
  Reply CutAndStart(const engine::TakeCut& request, ClusterTask& parent, ClusterDriver& driver,
                    Budget::Reservations reservations, WallTime asked);
  Reply SetAside(const engine::Reserve& request);
  Reply Start(const engine::Start& request);
  absl::StatusOr<Budget::Reservations> Reserve(const engine::Start& request, Budget::Need need);
  void StartSiblings(const engine::Start& request, const std::shared_ptr<const HeldCut>& cut,
                     Budget::Reservations reservations);
  absl::Status Control(const engine::Control& request, Responder& responder);
  void Submit(engine::Submit request);
  void Drop(const engine::Drop& request);
  Reply TakeFrames(const engine::TakeFrames& request);
  Reply Weigh(uint64_t cluster);
  absl::Status Visit(uint64_t cluster, Responder& responder,
                     absl::AnyInvocable<void(ClusterDriver&, Responder)> visit);
  absl::StatusOr<Tasks> FindAll(const Ids& clusters) const;

  // In engine_cuts.cc. These run on a WorkQueue.
  Reply Boot(const engine::Boot& request);
  Reply AddGateway(const HeldCut& from, const engine::AddGateway& request);
  Reply Load(const engine::Load& request);
  Reply KeepCut(uint64_t id, Cut cut, uint64_t input_count, ReplayCost cost = {});
  Reply Warm(const HeldCut& held, const engine::Warm& request);
  void ReadAhead(std::vector<HeldNode>&& nodes);
  uint64_t LimitForGuesses() const;
  Reply Save(const HeldCut& held);
  Reply Spill(const HeldCut& held);
  Reply Share(const HeldCut& held, const engine::Share& request);
  absl::StatusOr<StateFiles> MakeDiff(const HeldCut& held, const engine::Share::Diff& request);
  Reply Peek(const engine::Peek& request);
  static Reply Digest(const HeldCut& held);
  static Reply DigestDisk(const HeldCut& held, const engine::DigestDisk& request);
  static Reply Diff(const HeldCut& left, const HeldCut& right);

  // In engine_patches.cc, likewise.
  Reply Patch(const HeldCut& held, const HeldCut* base, const engine::Patch& request);

  void BeginDigest(PendingDigest digest, uint64_t subject, const std::string& user,
                   DigestTask::Done done);
  Reply ReadStatus(const engine::ReadStatus& request);
  Reply Recount();

  Channel& channel_;
  CodeCache* const code_cache_;
  Pool pool_;
  Pager pager_;
  Budget budget_;
  std::atomic<int> unfinished_digests_ = 0;
  Scheduler scheduler_;

  // Each shares a CPU with a guest. Two fell behind a client that pruned nine groups a second.
  WorkQueue reaper_{6, ThreadRole::kBackground};
  WorkQueue errands_{4, ThreadRole::kGuests};  // A client is waiting for these.
  WorkQueue urgent_shares_{2, ThreadRole::kUrgentWork};
  WorkQueue loads_{12, ThreadRole::kPrompt};  // A client waits for these, which are short.
  WorkQueue peeks_{2, ThreadRole::kPrompt};   // Apart, since a load may wait for a peer's peek.
  WorkQueue warming_{4, ThreadRole::kGuests};
  WorkQueue urgent_patches_{5, ThreadRole::kPrompt};
  WorkQueue patches_{3, ThreadRole::kBackground};
  WorkQueue guesses_{1, ThreadRole::kGuests};  // These take seconds, and must hold up no loan.
  WorkQueue guesses_ahead_{1, ThreadRole::kGuests};  // Apart, since no client waits for these.
  WorkQueue reading_ahead_{4, ThreadRole::kGuests};
  std::atomic<int> regions_to_read_ = 0;
  WorkQueue checkpoints_{3, ThreadRole::kBackground};
  WorkQueue diffs_{2, ThreadRole::kBulk};
  WorkQueue hashing_ahead_{2, ThreadRole::kBackground};
  WorkQueue digests_{1, ThreadRole::kBackground};  // Apart, since a save may wait for a disk.
  WorkQueue recounts_{1, ThreadRole::kPrompt};
  Roster<ClusterTask> tasks_{"cluster", reaper_};
  Roster<const HeldCut> cuts_{"cut", reaper_};
  Roster<const PendingDigest> pending_digests_{"digest", reaper_};  // None is listed.

  // Only the thread that reads requests touches these two.
  absl::flat_hash_set<WorkQueue*> request_queues_;  // All that Later has used.
  absl::flat_hash_map<uint64_t, Budget::Reservations> rooms_;
  Meter meter_;
  Reclaimer reclaimer_;
  PagePrefetcher prefetcher_{pool_, pager_, budget_, scheduler_};
};

}  // namespace coppice
