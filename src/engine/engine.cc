// Requests in general, and those about the engine as a whole.

#include "engine/engine.h"

#include <list>

#include "base/fault_point.h"
#include "base/watchdog.h"
#include "engine/blame.h"
#include "engine/wire.h"
#include "machine/code_cache.h"
#include "pages/recount.h"

namespace coppice {
namespace {

absl::Status Now(Responder& responder, absl::StatusOr<engine::Reply> reply) {
  responder.Send(std::move(reply));
  return absl::OkStatus();
}

}  // namespace

Engine::Engine(Options options, Channel& channel, BlobStore& store, ResidentMemory resident)
    : channel_(channel),
      code_cache_(options.code_cache),
      pager_(pool_, store),
      budget_(options.budget_bytes),
      scheduler_(options.threads),
      meter_(pool_, budget_, options.code_cache, std::move(resident)),
      reclaimer_(pager_, budget_, meter_, tasks_, cuts_) {
  pager_.OnScan(std::bind_front(&Engine::ReadAhead, this));
}

void Engine::Serve() {
  TakeRole(ThreadRole::kPrompt);
  for (engine::Request request; channel_.Receive(request).ok();) {
    Responder responder(channel_, request.id());
    if (absl::Status refused = Dispatch(request, responder); !refused.ok()) responder.Send(refused);
  }
}

template <typename Job>
absl::Status Engine::Later(WorkQueue& queue, uint64_t subject, Responder& responder, Job job) {
  request_queues_.insert(&queue);
  queue.Post([subject, responder = std::move(responder), job = std::move(job)]() mutable {
    const Suspect suspect(subject);
    const FiniteJob finite;
    try {
      responder.Send(job());
    } catch (const PageUnavailable& unavailable) {
      responder.Send(unavailable.status());
    }
  });
  return absl::OkStatus();
}

absl::Status Engine::Dispatch(engine::Request& request, Responder& responder) {
  using engine::Request;
  const uint64_t subject = SubjectOf(request);
  switch (request.kind_case()) {
    case Request::kTakeCut: return TakeCut(std::move(*request.mutable_take_cut()), responder);
    case Request::kReserve: return Now(responder, SetAside(request.reserve()));
    case Request::kStart: return Now(responder, Start(request.start()));
    case Request::kControl: return Control(request.control(), responder);
    case Request::kSubmit:
      Submit(std::move(*request.mutable_submit()));
      return Now(responder, engine::Reply());
    case Request::kDrop: Drop(request.drop()); return Now(responder, engine::Reply());
    case Request::kCharge:
      if (const auto task = tasks_.Find(request.charge().cluster()); task.ok()) {
        (*task)->Charge(request.charge());
      }
      return Now(responder, engine::Reply());
    case Request::kTakeFrames: return Now(responder, TakeFrames(request.take_frames()));
    case Request::kAdvance:
      return Visit(request.advance().cluster(), responder,
                   [advance = request.advance()](ClusterDriver& driver, Responder responder) {
                     driver.Advance(advance, std::move(responder));
                   });
    case Request::kAttend:
      return Visit(request.attend().cluster(), responder,
                   [attend = request.attend()](ClusterDriver& driver, Responder responder) {
                     driver.Attend(attend);
                     responder.Send(engine::Reply());
                   });
    case Request::kAwaitCommand:
      return Visit(request.await_command().cluster(), responder,
                   [command = request.await_command()](ClusterDriver& driver, Responder responder) {
                     driver.AwaitCommand(command);
                     responder.Send(engine::Reply());
                   });
    case Request::kWatchListener:
      return Visit(
          request.watch_listener().cluster(), responder,
          [listener = request.watch_listener()](ClusterDriver& driver, Responder responder) {
            driver.WatchListener(listener);
            responder.Send(engine::Reply());
          });
    case Request::kRestoreStalls:
      return Visit(
          request.restore_stalls().cluster(), responder,
          [stalls = request.restore_stalls().stalls()](ClusterDriver& driver, Responder responder) {
            driver.RestoreStalls(stalls);
            responder.Send(engine::Reply());
          });
    case Request::kReplay: {
      const uint64_t cluster = request.replay().cluster();
      return Visit(cluster, responder,
                   [replay = std::move(*request.mutable_replay())](ClusterDriver& driver,
                                                                   Responder responder) mutable {
                     driver.Replay(std::move(replay), std::move(responder));
                   });
    }
    case Request::kReadConsole:
      return Visit(
          request.read_console().cluster(), responder,
          [machine = request.read_console().machine()](ClusterDriver& driver, Responder responder) {
            responder.Send(driver.ReadConsole(machine));
          });
    case Request::kReadLinks:
      return Visit(
          request.read_links().cluster(), responder,
          [](ClusterDriver& driver, Responder responder) { responder.Send(driver.ReadLinks()); });
    case Request::kWeigh:
      return Later(errands_, subject, responder,
                   [this, id = request.weigh().cluster()] { return Weigh(id); });

    case Request::kBoot:
      return Later(errands_, subject, responder,
                   [this, boot = request.boot()] { return Boot(boot); });
    case Request::kAddGateway: {
      ASSIGN_OR_RETURN(const auto from, cuts_.Find(request.add_gateway().from_cut()));
      return Later(errands_, subject, responder,
                   [this, from, add = request.add_gateway()] { return AddGateway(*from, add); });
    }
    case Request::kLoad:
      return Later(loads_, subject, responder,
                   [this, load = request.load()] { return Load(load); });
    case Request::kWarm: {
      ASSIGN_OR_RETURN(const auto cut, cuts_.Find(request.warm().cut()));
      WorkQueue& whole = request.warm().part() == engine::Warm::ALL ? guesses_ : guesses_ahead_;
      WorkQueue& queue = request.warm().part() == engine::Warm::ITS_OWN ? warming_ : whole;
      return Later(queue, subject, responder,
                   [this, cut, warm = request.warm()] { return Warm(*cut, warm); });
    }
    case Request::kSave: {
      ASSIGN_OR_RETURN(const auto cut, cuts_.Find(request.save().cut()));
      return Later(request.save().background() ? checkpoints_ : errands_, subject, responder,
                   [this, cut, spills = request.save().only_from_ram()] {
                     return spills ? Spill(*cut) : Save(*cut);
                   });
    }
    case Request::kShare: {
      ASSIGN_OR_RETURN(const auto cut, cuts_.Find(request.share().cut()));
      WorkQueue& unhurried = request.share().has_diff() ? diffs_ : hashing_ahead_;
      WorkQueue& queue = request.share().background() ? unhurried : errands_;
      return Later(request.share().urgent() ? urgent_shares_ : queue, subject, responder,
                   [this, cut, share = request.share()] { return Share(*cut, share); });
    }
    case Request::kPatch: {
      ASSIGN_OR_RETURN(const auto cut, cuts_.Find(request.patch().cut()));
      std::shared_ptr<const HeldCut> base;
      if (request.patch().base() != 0) {
        ASSIGN_OR_RETURN(base, cuts_.Find(request.patch().base()));
      }
      WorkQueue& queue = request.patch().urgent() ? urgent_patches_ : patches_;
      return Later(queue, subject, responder,
                   [this, cut, base, patch = std::move(*request.mutable_patch())] {
                     return Patch(*cut, base.get(), patch);
                   });
    }
    case Request::kPeek:
      return Later(peeks_, subject, responder,
                   [this, peek = request.peek()] { return Peek(peek); });
    case Request::kDigestCut: {
      ASSIGN_OR_RETURN(const auto cut, cuts_.Find(request.digest_cut().cut()));
      return Later(errands_, subject, responder, [cut] { return Digest(*cut); });
    }
    case Request::kDigestDisk: {
      ASSIGN_OR_RETURN(const auto cut, cuts_.Find(request.digest_disk().cut()));
      return Later(errands_, subject, responder,
                   [cut, asked = request.digest_disk()] { return DigestDisk(*cut, asked); });
    }
    case Request::kDigestPages: {
      ASSIGN_OR_RETURN(const auto cut, cuts_.Find(request.digest_pages().cut()));
      if (request.digest_pages().background()) {
        return Later(digests_, subject, responder,
                     [cut] { return DigestOfPages(PendingDigestOf(cut->cut)); });
      }
      BeginDigest(PendingDigestOf(cut->cut), subject, cut->user,
                  [responder = std::move(responder)](engine::Reply reply) mutable {
                    responder.Send(std::move(reply));
                  });
      return absl::OkStatus();
    }
    case Request::kDiffCuts: {
      ASSIGN_OR_RETURN(const auto cut, cuts_.Find(request.diff_cuts().cut()));
      ASSIGN_OR_RETURN(const auto other, cuts_.Find(request.diff_cuts().other()));
      return Later(errands_, subject, responder, [cut, other] { return Diff(*cut, *other); });
    }
    case Request::kKeepStored:
      return Later(checkpoints_, subject, responder, [this]() -> Reply {
        RETURN_IF_ERROR(pager_.KeepStored());
        return engine::Reply();
      });

    case Request::kReadStatus: return Now(responder, ReadStatus(request.read_status()));
    case Request::kRecount:
      for (WorkQueue* queue : request_queues_) queue->Drain();
      RETURN_IF_ERROR(Later(recounts_, subject, responder, [this] { return Recount(); }));
      recounts_.Drain();
      return absl::OkStatus();
    case Request::KIND_NOT_SET: break;
  }
  return absl::InvalidArgumentError("the engine does not know this request");
}

void Engine::BeginDigest(PendingDigest digest, uint64_t subject, const std::string& user,
                         DigestTask::Done done) {
  if (digest.unhashed().empty()) return done(DigestOfPages(digest));
  auto held = pending_digests_.Adopt(std::make_unique<PendingDigest>(std::move(digest)));
  const auto task = std::make_shared<DigestTask>(scheduler_, std::move(held), subject,
                                                 std::move(done), unfinished_digests_);
  task->set_user(scheduler_.UserNamed(user));
  scheduler_.Wake(task, {Urgency::kRequest});
}

Engine::Reply Engine::ReadStatus(const engine::ReadStatus& request) {
  engine::Reply reply;
  engine::Status& status = *reply.mutable_status();
  meter_.Measure();
  if (request.disk_room_bytes() != 0) budget_.NoteDiskRoom(request.disk_room_bytes());
  if (request.has_shares()) {
    scheduler_.SetShares({request.shares().by_user().begin(), request.shares().by_user().end()});
  }
  const Budget::Usage usage = budget_.usage();
  status.set_budget_bytes(budget_.limit_bytes());
  status.set_used_bytes(usage.pool_bytes + usage.other_bytes);
  status.set_pool_bytes(usage.pool_bytes);
  status.set_resident_bytes(status.used_bytes() + usage.spare_bytes);
  status.set_reserved_bytes(budget_.reserved_bytes());
  status.set_reservable_bytes(budget_.reservable_bytes());
  status.set_threads(scheduler_.slots());
  status.set_wanted_threads(scheduler_.demand());
  status.set_cluster_count(tasks_.size());
  status.set_cpu_ns(ProcessCpuTime().count());
  status.set_cut_count(cuts_.size());
  status.set_merged_pages(pager_.counts().merged_pages);
  status.set_saved_pages(pager_.counts().saved_pages);
  status.set_evicted_pages(pager_.counts().evicted_pages);
  status.set_fetched_pages(pager_.counts().fetched_pages);
  status.set_page_faults(pager_.counts().faults);
  status.set_compressed_pages(pager_.counts().compressed_pages);
  status.set_decompressed_pages(pager_.counts().decompressed_pages);
  status.set_compressed_bytes(pool_.compressed_pages().bytes());
  if (code_cache_ != nullptr) status.set_code_cache_flushes(code_cache_->flush_count());

  if (request.all_clusters()) {
    for (const auto& task : tasks_.All()) *status.add_clusters() = task->status();
  }
  for (const uint64_t id : request.clusters()) {
    if (const auto task = tasks_.Find(id); task.ok()) *status.add_clusters() = (*task)->status();
  }
  return reply;
}

// No request is read meanwhile, so once the work in hand has stopped, nothing moves. It is a job
// so that the watchdog sees it run, and spares the threads that it holds up.
Engine::Reply Engine::Recount() {
  const Reclaimer::Halt no_reclaiming(reclaimer_);
  const auto no_recalling = prefetcher_.Halt();
  absl::flat_hash_set<std::shared_ptr<ClusterTask>> held;
  std::list<ClusterTask::Hold> holds;
  // A fork that was under way adds clusters, and one that was dropped may still have a thread in
  // it.
  while (tasks_.alive() > held.size()) {
    for (const auto& task : tasks_.All()) {
      if (held.insert(task).second) holds.emplace_back(*task);
    }
    std::this_thread::sleep_for(std::chrono::microseconds(100));
  }
  while (unfinished_digests_ > 0) std::this_thread::sleep_for(std::chrono::microseconds(100));
  reading_ahead_.Drain();
  reaper_.Drain();

  for (const WallTime began = WallClock::now();
       BugPlanted("engine.slow_recount") && WallClock::now() - began < kHungAfter * 5 / 4;) {
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
  absl::flat_hash_set<const PageTree*> trees;
  const auto add = [&](const std::vector<const PageTree*>& more) {
    trees.insert(more.begin(), more.end());
  };
  for (const ClusterTask::Hold& hold : holds) add(hold.driver().trees());
  for (const auto& cut : cuts_.All()) {
    add(TreesOf(cut->cut));
    for (const auto& [name, file] : cut->diff) {
      if (const auto* tree = std::get_if<PageTree>(&file)) trees.insert(tree);
    }
  }
  ASSIGN_OR_RETURN(const Recounted counts,
                   coppice::Recount(pool_, std::vector(trees.begin(), trees.end())));
  engine::Reply reply;
  reply.mutable_recounted()->set_pages(counts.pages);
  reply.mutable_recounted()->set_nodes(counts.nodes);
  return reply;
}

}  // namespace coppice
