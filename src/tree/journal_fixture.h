#pragma once

#include <stdexcept>
#include <thread>

#include "base/temporary_folder.h"
#include "etcd_supervisor/local_etcd.h"
#include "tree/etcd.h"
#include "tree/journal.h"

namespace coppice::tree {

template <typename T>
T Ok(absl::StatusOr<T> result) {
  if (!result.ok()) throw std::runtime_error(result.status().ToString());
  return *std::move(result);
}
inline void Ok(const absl::Status& status) {
  if (!status.ok()) throw std::runtime_error(status.ToString());
}

inline Position At(uint64_t instant_ns, uint64_t inputs) {
  Position position;
  position.set_instant_ns(instant_ns);
  position.set_inputs(inputs);
  return position;
}

inline Checkpoint CheckpointAt(const Position& position, const std::string& manifest) {
  Checkpoint checkpoint;
  *checkpoint.mutable_position() = position;
  checkpoint.set_manifest(manifest);
  return checkpoint;
}

// A real etcd in a temporary folder, and the journal of a host named "a" on it. The collector runs
// only when asked to.
class JournalFixture {
 public:
  explicit JournalFixture(uint64_t quota_bytes = LocalEtcd::kDefaultQuotaBytes)
      : etcd(Ok(LocalEtcd::Prepare(folder.path(), quota_bytes))) {
    Ok(etcd.Start(Daemon::Lifetime::kDiesWithThisThread));
    journal = Open("a");
  }
  ~JournalFixture() {
    journal.reset();
    etcd.daemon().Kill();
  }

  JournalOptions Options(const std::string& name) const {
    JournalOptions options{.etcd = {etcd.address()}, .credentials = Ok(etcd.credentials())};
    options.host.set_name(name);
    options.patience = std::chrono::minutes(1);
    options.collect_every = std::chrono::hours(1);
    options.remember_requests = options.splice_after = {};
    return options;
  }
  std::unique_ptr<Journal> Open(const std::string& name) const {
    return Ok(Journal::Open(Options(name)));
  }
  void Reopen(const JournalOptions& options) {
    journal.reset();
    journal = Ok(Journal::Open(options));
  }
  Etcd Client() const { return {{etcd.address()}, Ok(etcd.credentials())}; }
  size_t CountKeys(std::string_view prefix) const {
    return Ok(Client().Read(KeyRange::Under(prefix))).records.size();
  }

  ClusterId Create() const {
    CreateRequest request{.id = NewClusterId()};
    *request.from.mutable_checkpoint() = CheckpointAt(At(0, 0), "root");
    return Ok(journal->Create(request)).members(0);
  }

  Life LifeNow(const ClusterId& id) const { return Ok(journal->LifeNow(id)); }

  // A fork at the parent's horizon.
  ForkRequest Request(const ClusterId& parent, size_t count, std::string request_id = "") const {
    ForkRequest request{std::move(request_id), LifeNow(parent), Ok(journal->Horizon(parent))};
    for (size_t i = 0; i < count; ++i) request.members.push_back({NewClusterId()});
    return request;
  }
  std::vector<ClusterId> Fork(const ClusterId& parent, size_t count = 1) const {
    const Group group = Ok(journal->Fork(Request(parent, count)));
    return {group.members().begin(), group.members().end()};
  }

  // Appends an input, ten nanoseconds after the horizon.
  void Give(const ClusterId& id, const std::string& payload, const std::string& blob = "") const {
    const Position horizon = Ok(journal->Horizon(id));
    Input input;
    input.set_sequence(horizon.inputs());
    input.set_instant_ns(horizon.instant_ns() + 10);
    input.set_payload(payload);
    input.set_blob(blob);
    Ok(journal->Append(LifeNow(id), input));
  }

  // Stands in for a cluster's state: a checkpoint's manifest, and then each input's payload.
  static std::string Play(const ReplayPlan& recipe) {
    std::string state = recipe.checkpoint.manifest();
    for (const ReplayPlan::Segment& segment : recipe.segments) {
      for (const Input& input : segment.inputs) state += " " + input.payload();
    }
    return state;
  }
  std::string Rebuild(const ClusterId& id) const { return Play(Ok(journal->PlanReplay(id))); }

  void Save(const ClusterId& id, const std::string& manifest) const {
    Ok(journal->RecordCheckpoint(LifeNow(id), CheckpointAt(Ok(journal->Horizon(id)), manifest)));
  }
  void Prune(const ClusterId& id) const { Ok(journal->Prune({&id, 1}, {})); }

  const TemporaryFolder folder;
  LocalEtcd etcd;
  std::unique_ptr<Journal> journal;
};

// Gives up after a minute.
template <typename Condition>
bool Eventually(Condition condition) {
  for (int i = 0; i < 6000 && !condition(); ++i) {
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
  return condition();
}

}  // namespace coppice::tree
