#include "tree/collector.h"

#include <algorithm>
#include <thread>

#include "base/fault_point.h"
#include "tree/keys.h"
#include "tree/plans.h"
#include "tree/turns.h"

namespace coppice::tree {
namespace {

constexpr std::chrono::milliseconds kLongestRest{20};

}  // namespace

absl::Status Collector::Collect() {
  Lock lock(mutex_);
  RETURN_IF_ERROR(DeleteObsoleteRecords());
  return SweepAll(FindOldRevisions());
}

absl::Status Collector::DeleteObsoleteRecords() {
  if (!may_have_obsolete_records_) return absl::OkStatus();
  Writes writes;
  RETURN_IF_ERROR(mirror_.Read([&](const Tree& tree) { return ExpectNotDeposed(tree, writes); }));
  for (const std::string_view prefix : keys::kObsolete) {
    ASSIGN_OR_RETURN(const Etcd::Snapshot found, etcd_.Read(KeyRange::Under(prefix)));
    if (!found.records.empty()) writes.deletes.push_back(KeyRange::Under(prefix));
  }
  if (!writes.deletes.empty()) {
    RETURN_IF_ERROR(writer_.Health());
    RETURN_IF_ERROR(Commit(std::move(writes)));
  }
  may_have_obsolete_records_ = false;
  return absl::OkStatus();
}

// Whoever deposes this process rewrites or deletes its host's record.
absl::Status Collector::ExpectNotDeposed(const Tree& tree, Writes& writes) const {
  const auto record = tree.hosts().find(host_.name());
  if (record == tree.hosts().end() || record->second.epoch() != host_.epoch()) {
    return absl::UnavailableError("Another process has taken over from this host.");
  }
  const std::string key = keys::Of(keys::kHosts, host_.name());
  writes.expected[key] = tree.RevisionOf(key);
  return absl::OkStatus();
}

absl::Status Collector::SweepAll(Sweep::OldRevisions old) {
  for (int losses = 0;;) {
    RETURN_IF_ERROR(writer_.Health());
    const Clock::time_point began = Clock::now();
    const bool takes_turns =
        losses >= Writer::kLossesBeforeTurn ||
        mirror_.Read([](const Tree& tree) { return HasTurnOn(tree, keys::kGuard); });
    const absl::StatusOr<bool> more = SweepOnce(old, takes_turns);
    losses = absl::IsAborted(more.status()) ? losses + 1 : 0;
    if (losses == 0 && !more.value_or(false)) return more.status();
    // Forks need the mirror's mutex, etcd and sometimes the guard, so leave them half of the time.
    std::this_thread::sleep_for(std::min<Clock::duration>(Clock::now() - began, kLongestRest));
  }
}

// Ages are measured here, from first sight, since wall clocks differ and jump.
Sweep::OldRevisions Collector::FindOldRevisions() {
  const auto revision =
      mirror_.Read([](const Tree& tree) { return tree.RevisionOf(keys::kChanged); });
  const Clock::time_point now = Clock::now();
  sightings_[now] = revision;
  const auto oldest =
      sightings_.upper_bound(now - std::max(options_.remember_requests, options_.splice_after));
  if (oldest != sightings_.begin()) sightings_.erase(sightings_.begin(), std::prev(oldest));

  const auto seen_before = [&](Clock::time_point time) ABSL_NO_THREAD_SAFETY_ANALYSIS {
    const auto after = sightings_.upper_bound(time);
    return after == sightings_.begin() ? 0 : std::prev(after)->second;
  };
  return {.requests = seen_before(now - options_.remember_requests),
          .ancestors = seen_before(now - options_.splice_after)};
}

absl::StatusOr<bool> Collector::SweepOnce(Sweep::OldRevisions old, bool takes_turns) {
  std::optional<Sweep> sweep;
  const auto plan = [&](const Tree& tree, Writes& writes) {
    RETURN_IF_ERROR(ExpectNotDeposed(tree, writes));
    if (sweep) sweep->NoteFailed();  // The writer is planning it again.
    sweep.emplace(tree, mirror_.backlog(), old);
    if (sweep->writes().operations() > 0) Guard(tree, writes);
    writes.Merge(sweep->writes());
    return absl::OkStatus();
  };
  const auto bypass_writer = [&] {
    Writes writes;
    RETURN_IF_ERROR(mirror_.Read([&](const Tree& tree) { return plan(tree, writes); }));
    return writes.operations() > 0 ? Commit(std::move(writes)) : absl::OkStatus();
  };

  absl::Status status = takes_turns ? writer_.Commit(plan) : bypass_writer();
  if (!sweep) return status;
  Lock lock(mirror_.mutex());
  status.ok() ? sweep->NoteCommitted() : sweep->NoteFailed();
  RETURN_IF_ERROR(status);
  return sweep->leaves_work();
}

absl::Status Collector::Commit(Writes writes) {
  writes.puts[keys::kChanged];
  FaultPoint("journal.before_collect");
  ASSIGN_OR_RETURN(const auto reply, etcd_.Transact(writes.ToRequest()));
  if (reply.succeeded() && mirror_.Await(reply.header().revision())) return absl::OkStatus();
  RETURN_IF_ERROR(mirror_.CatchUp().status());
  return reply.succeeded() ? absl::OkStatus() : absl::AbortedError("");
}

}  // namespace coppice::tree
