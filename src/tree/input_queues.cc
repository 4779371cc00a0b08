#include "tree/input_queues.h"

#include "tree/keys.h"
#include "tree/needs.h"
#include "tree/paged_read.h"
#include "tree/plans.h"

namespace coppice::tree {
namespace {

// A record's key, and etcd's own bookkeeping for it.
constexpr uint64_t kRecordOverheadBytes = 128;

const ClusterId& IdOf(const ClusterId& id) { return id; }
const ClusterId& IdOf(const Life& life) { return life.id; }

absl::Status DecodeHorizon(const KeyValue& record, Position& horizon) {
  if (horizon.ParseFromString(record.value())) return absl::OkStatus();
  return absl::DataLossError(fmt::format("The record {} in etcd is damaged.", record.key()));
}

}  // namespace

absl::StatusOr<Position> ReadHorizon(Etcd& etcd, const Node& node) {
  ASSIGN_OR_RETURN(const auto snapshot, etcd.Read(KeyRange{keys::Of(keys::kHorizons, node.id())}));
  Position horizon = node.origin();
  for (const KeyValue& record : snapshot.records) RETURN_IF_ERROR(DecodeHorizon(record, horizon));
  horizon.clear_held_inputs();
  horizon.clear_held_bytes();
  return horizon;
}

// The record has only their total, so the inputs that are held are taken to be of one size.
absl::Status InputQueues::Log::Restore(const KeyValue& record) {
  RETURN_IF_ERROR(DecodeHorizon(record, horizon));
  const uint64_t count = std::min(horizon.held_inputs(), horizon.inputs());
  total_bytes = horizon.held_bytes();
  for (uint64_t i = 0; i < count; ++i) bytes_before.push_back(total_bytes / count * i);
  horizon.clear_held_inputs();
  horizon.clear_held_bytes();
  return absl::OkStatus();
}

absl::Status InputQueues::Load() {
  absl::Status restored;
  const auto restore = [&](const std::vector<KeyValue>& page) {
    Lock lock(mutex_);
    Lock tree_lock(mirror_.mutex());
    for (const KeyValue& record : page) {
      const Node* node = mirror_.tree().Find(record.key().substr(keys::kHorizons.size()));
      // One that has changed hands may have done so since the read, so it is read when needed.
      if (node == nullptr || node->pruned() || node->owner() != host_ || node->epoch() > 1)
        continue;
      Log& log = logs_[node->id()];
      log.epoch = node->epoch();
      restored.Update(log.Restore(record));
    }
  };
  RETURN_IF_ERROR(ReadInPages(etcd_, KeyRange::Under(keys::kHorizons), restore).status());
  return restored;
}

template <typename Name>
absl::Status InputQueues::With(const Name& cluster, absl::FunctionRef<absl::Status(Log&)> use) {
  const ClusterId& id = IdOf(cluster);
  // A cluster that another host has owned has a horizon that only etcd knows.
  Etcd::Snapshot inherited;
  for (uint64_t fetched_epoch = 1;;) {
    {
      Lock lock(mutex_);
      Lock tree_lock(mirror_.mutex());
      ASSIGN_OR_RETURN(const Node* node, FindOwned(mirror_.tree(), host_, cluster));
      const auto found = logs_.find(id);
      if (found != logs_.end() && found->second.epoch == node->epoch()) return use(found->second);
      if (node->epoch() == fetched_epoch) {
        Log log{node->epoch(), node->origin()};
        for (const KeyValue& record : inherited.records) RETURN_IF_ERROR(log.Restore(record));
        return use(logs_[id] = std::move(log));
      }
      fetched_epoch = node->epoch();
    }
    ASSIGN_OR_RETURN(inherited, etcd_.Read(KeyRange{keys::Of(keys::kHorizons, id)}));
  }
}

absl::Status InputQueues::Append(const Life& life, Input input) {
  return With(life, [&](Log& log) ABSL_NO_THREAD_SAFETY_ANALYSIS {
    if (input.sequence() != log.horizon.inputs() || input.instant_ns() < log.horizon.instant_ns()) {
      return absl::InternalError(fmt::format(
          "Input {} at {} ns does not follow the {} inputs and {} ns that cluster {} has had.",
          input.sequence(), input.instant_ns(), log.horizon.inputs(), log.horizon.instant_ns(),
          life.id));
    }
    log.horizon.clear_fingerprint();
    log.horizon.set_instant_ns(input.instant_ns());
    log.horizon.set_inputs(input.sequence() + 1);
    log.bytes_before.push_back(log.total_bytes);
    log.total_bytes += input.ByteSizeLong() + kRecordOverheadBytes * (input.blob().empty() ? 1 : 2);
    log.unwritten.push_back(std::move(input));
    Queue(life.id, log);
    return absl::OkStatus();
  });
}

absl::Status InputQueues::Reveal(const Life& life, uint64_t instant_ns, const Position* state) {
  return With(life, [&](Log& log) ABSL_NO_THREAD_SAFETY_ANALYSIS {
    if (state != nullptr && state->inputs() > log.horizon.inputs()) {
      return absl::InternalError(
          fmt::format("Cluster {} has had {} inputs, but only {} are logged.", life.id,
                      state->inputs(), log.horizon.inputs()));
    }
    if (instant_ns > log.horizon.instant_ns()) {
      log.horizon.set_instant_ns(instant_ns);
      log.horizon.clear_fingerprint();
      Queue(life.id, log);
    }
    if (state != nullptr && KeyOf(*state) == KeyOf(log.horizon) &&
        log.horizon.fingerprint().empty() && !state->fingerprint().empty()) {
      log.horizon.set_fingerprint(state->fingerprint());
      Queue(life.id, log);
    }
    return absl::OkStatus();
  });
}

absl::Status InputQueues::RecordDigest(const Life& life, const PagesDigest& digest) {
  return With(life, [&](Log& log) ABSL_NO_THREAD_SAFETY_ANALYSIS {
    if (digest.instant_ns() > log.horizon.instant_ns() || digest.inputs() > log.horizon.inputs()) {
      return absl::InternalError(
          fmt::format("A digest of cluster {} is past its horizon.", life.id));
    }
    if (!log.horizon.has_digest() || KeyOfDigest(digest) > KeyOfDigest(log.horizon.digest())) {
      *log.horizon.mutable_digest() = digest;
      Queue(life.id, log);
    }
    return absl::OkStatus();
  });
}

absl::Status InputQueues::RecordTimers(const Life& life, const Timers& timers) {
  return With(life, [&](Log& log) ABSL_NO_THREAD_SAFETY_ANALYSIS {
    if (timers.SerializeAsString() == log.horizon.timers().SerializeAsString()) {
      return absl::OkStatus();
    }
    *log.horizon.mutable_timers() = timers;
    Queue(life.id, log);
    return absl::OkStatus();
  });
}

absl::StatusOr<Timers> InputQueues::TimersOf(const ClusterId& id) {
  Timers timers;
  RETURN_IF_ERROR(With(id, [&](Log& log) {
    timers = log.horizon.timers();
    return absl::OkStatus();
  }));
  return timers;
}

absl::StatusOr<Position> InputQueues::Horizon(const ClusterId& id) {
  Position horizon;
  RETURN_IF_ERROR(With(id, [&](Log& log) {
    horizon = log.horizon;
    horizon.clear_timers();
    return absl::OkStatus();
  }));
  return horizon;
}

// Inputs that only a replay of the past or a descendant still needs are not counted: no further
// checkpoint of this cluster could be had without more inputs, so counting them could bar it for
// ever.
InputAccount InputQueues::AccountOf(const ClusterId& id) {
  Lock lock(mutex_);
  Lock tree_lock(mirror_.mutex());
  const auto found = logs_.find(id);
  const Node* node = mirror_.tree().Find(id);
  if (found == logs_.end() || node == nullptr) return {};
  Log& log = found->second;
  // How many of the latest inputs are held, if there is a checkpoint after so many.
  const auto count_held = [&](uint64_t inputs) {
    const uint64_t first = node->settings().history_ns() == 0 ? inputs : FirstListed(inputs);
    return std::min<uint64_t>(log.horizon.inputs() - first, log.bytes_before.size());
  };
  const auto bytes_of_latest = [&](uint64_t count) {
    return count == 0 ? 0 : log.total_bytes - *(log.bytes_before.end() - count);
  };
  const Checkpoint* latest = mirror_.tree().LatestCheckpoint(id);
  const uint64_t held = count_held((latest ? latest->position() : node->origin()).inputs());
  log.bytes_before.erase(log.bytes_before.begin(), log.bytes_before.end() - held);
  return {.held_bytes = bytes_of_latest(held),
          .releasable_bytes =
              bytes_of_latest(held) - bytes_of_latest(count_held(log.horizon.inputs()))};
}

void InputQueues::Forget(const ClusterId& id) {
  Lock lock(mutex_);
  Lock tree_lock(mirror_.mutex());
  // It may have come back since the caller heard of it.
  if (!FindOwned(mirror_.tree(), host_, id).ok()) logs_.erase(id);
}

void InputQueues::Queue(const ClusterId& id, Log& log) {
  if (!std::exchange(log.queued, true)) queue_.push_back(id);
}

uint64_t InputQueues::Ticket() const {
  Lock lock(mutex_);
  return drained_ + queue_.size();
}

bool InputQueues::IsOwnAt(const Tree& tree, const ClusterId& id, uint64_t epoch) const {
  const auto node = FindOwned(tree, host_, id);
  return node.ok() && (*node)->epoch() == epoch;
}

// Nothing would collect such records, and a cluster that has their id next would take them.
void InputQueues::DropDisowned(const Tree& tree, Records& records) const {
  const auto is_disowned = [&](const auto& each) {
    return !IsOwnAt(tree, each.first, each.second);
  };
  if (std::erase_if(records.epochs, is_disowned) == 0) return;
  std::erase_if(records.writes.puts, [&](const auto& put) {
    for (const std::string_view prefix : {keys::kInputs, keys::kHorizons, keys::kBlobs}) {
      if (!put.first.starts_with(prefix)) continue;
      return !records.epochs.contains(keys::Parse(prefix, put.first).id);
    }
    return false;
  });
}

uint64_t InputQueues::Drain(Records& records) {
  Lock lock(mutex_);
  Lock tree_lock(mirror_.mutex());
  DropDisowned(mirror_.tree(), records);
  Writes& writes = records.writes;
  size_t bytes = writes.bytes();
  const auto has_room = [&] {
    return bytes < kBatchBytes && writes.operations() < kBatchOperations;
  };
  for (; !queue_.empty() && has_room(); queue_.pop_front(), ++drained_) {
    const ClusterId& id = queue_.front();
    const auto found = logs_.find(id);
    if (found == logs_.end() || !IsOwnAt(mirror_.tree(), id, found->second.epoch)) continue;
    Log& log = found->second;
    records.epochs[id] = log.epoch;
    const size_t horizon_bytes = log.horizon.ByteSizeLong();
    if (bytes > 0 && bytes + horizon_bytes > kBatchBytes) break;
    Position written;
    if (log.horizon.has_timers()) *written.mutable_timers() = log.horizon.timers();
    // A large horizon goes with one input at a time.
    for (const size_t before = bytes; !log.unwritten.empty() && has_room() &&
                                      (bytes == before || bytes + horizon_bytes < kBatchBytes);
         log.unwritten.pop_front()) {
      const Input& input = log.unwritten.front();
      writes.Put(keys::Numbered(keys::kInputs, id, input.sequence()), input);
      if (!input.blob().empty()) {
        writes.puts[keys::Numbered(keys::kBlobs, id, input.sequence())] = input.blob();
      }
      bytes += input.ByteSizeLong();
      written.set_instant_ns(input.instant_ns());
      written.set_inputs(input.sequence() + 1);
    }
    if (log.unwritten.empty()) written = log.horizon;
    written.set_held_inputs(log.bytes_before.size());
    if (!log.bytes_before.empty())
      written.set_held_bytes(log.total_bytes - log.bytes_before.front());
    writes.Put(keys::Of(keys::kHorizons, id), written);
    bytes += horizon_bytes;
    if (!log.unwritten.empty()) break;
    log.queued = false;
  }
  return drained_;
}

}  // namespace coppice::tree
