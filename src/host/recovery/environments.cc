#include "host/recovery/environments.h"

#include <spdlog/spdlog.h>

#include "host/blobs/environment_cache.h"
#include "host/recovery/set_up_downloads.h"
#include "host/rpc/patience.h"
#include "pages/hash.h"
#include "tree/processors.h"
#include "tree/versions.h"

namespace coppice {
namespace {

constexpr std::chrono::milliseconds kLockRetry{200};

// Fleets share the cache. While one boots an environment, the others wait for its result.
absl::StatusOr<FileDescriptor> LockCache(const std::string& key,
                                         const Environments::Progress& progress, Call& call) {
  for (int attempt = 0; !call.abandoned(); ++attempt) {
    absl::StatusOr<FileDescriptor> lock = environment_cache::TryLock(key);
    if (!absl::IsUnavailable(lock.status())) return lock;
    if (attempt == 0) progress("Waiting for another fleet that is booting this environment");
    Sleep(kLockRetry);
  }
  return absl::CancelledError("the client has gone");
}

// A copy of an environment has the original's key, and so finds the original's record.
void TakeNames(const Environment& environment, tree::Environment& record) {
  record.set_name(environment.name);
  record.set_user(environment.user);
  record.clear_machines();
  for (const auto& member : environment.config.members()) record.add_machines(member.name());
}

// Those are still in the cache, and their clusters name their checkpoints.
std::vector<std::string> KeysReplacedBy(const tree::Environment& record, const auto& known) {
  std::vector<std::string> keys;
  for (const auto& [key, old] : known) {
    const bool is_newer =
        tree::MachineVersionOf(old.checkpoint()) > tree::MachineVersionOf(record.checkpoint());
    const bool is_alike = old.name() == record.name() && old.user() == record.user() &&
                          old.checkpoint().architecture() == record.checkpoint().architecture();
    if (is_alike && !is_newer && key != record.key()) keys.push_back(key);
  }
  return keys;
}

}  // namespace

absl::StatusOr<tree::Environment> Environments::Prepare(const std::shared_ptr<EngineLink>& engine,
                                                        const Environment& environment,
                                                        bool cache_stages, const Progress& progress,
                                                        Call& call) {
  tree::Node root;
  root.set_architecture(environment.config.architecture());
  RETURN_IF_ERROR(tree::CheckCanRun(journal_.host(), root));
  ASSIGN_OR_RETURN(const std::string key,
                   Blocking([&] { return environment_cache::KeyOf(environment); }));
  const auto turn = turns_.Take(key);
  if (auto recorded = FindRecorded(key, environment)) return Reuse(*std::move(recorded));

  const std::string name_of_boot(HashBytes(Sha256(AsBytes(key))));
  bool told = false;
  const LocalReplicas::Claim boots = copies_.TakeSoleClaim(name_of_boot, [&] {
    if (!std::exchange(told, true)) progress("Waiting for another host that is booting it");
    return !call.abandoned();
  });
  if (call.abandoned()) return absl::CancelledError("the client has gone");
  RETURN_IF_ERROR(WithEtcd([&] { return journal_.CatchUp(); }));
  if (auto recorded = FindRecorded(key, environment)) return Reuse(*std::move(recorded));

  const auto known = journal_.Read([](const tree::Tree& tree) { return tree.environments(); });
  AsyncStore::Hold hold = storage_.TakeHold();
  const auto boot = [&]() -> absl::StatusOr<tree::Environment> {
    return FirstBoot(engine, storage_, recorder_, journal_, environment, progress, call)
        .Run(cache_stages);
  };
  ASSIGN_OR_RETURN(tree::Environment record, RestoreOrBoot(key, environment, boot, progress, call));
  TakeNames(environment, record);
  ASSIGN_OR_RETURN(Replicator::Spread spread,
                   replicator_.Replicate({record.checkpoint().manifest()},
                                         Replicator::Need::kMostCopies, {}, {}, key));
  record.mutable_checkpoint()->mutable_hosts()->Assign(spread.hosts.begin(), spread.hosts.end());
  const auto write = [this, replaced = KeysReplacedBy(record, known), record] {
    for (const std::string& old : replaced) RETURN_IF_ERROR(journal_.ForgetEnvironment(old));
    return journal_.RecordEnvironment(record);
  };
  RETURN_IF_ERROR(WhileJournalAnswers(
      journal_,
      [write, hold = std::move(hold), spread = std::move(spread)] { return WithEtcd(write); }));
  return record;
}

// A folder may have been edited to equal another. Its name must then not lead to its old content.
absl::StatusOr<tree::Environment> Environments::Reuse(tree::Environment record) {
  const std::vector<std::string> replaced = journal_.Read([&](const tree::Tree& tree) {
    const tree::Environment* kept = tree.FindEnvironment(record.key());
    const bool is_own = kept && kept->name() == record.name() && kept->user() == record.user();
    return is_own ? std::vector<std::string>() : KeysReplacedBy(record, tree.environments());
  });
  for (const std::string& key : replaced) {
    RETURN_IF_ERROR(WhileJournalAnswers(journal_, [this, key] {
      return WithEtcd([&] { return journal_.ForgetEnvironment(key); });
    }));
  }
  return TakeOutOfArchive(std::move(record));
}

// A new cluster holds nothing in the object store, so its first checkpoint needs copies on hosts.
absl::StatusOr<tree::Environment> Environments::TakeOutOfArchive(tree::Environment record) {
  tree::Checkpoint& checkpoint = *record.mutable_checkpoint();
  if (!checkpoint.is_archived()) return record;
  ASSIGN_OR_RETURN(Replicator::Spread spread,
                   replicator_.Replicate(tree::RootsOf(checkpoint), Replicator::Need::kMostCopies,
                                         {}, {}, record.key()));
  checkpoint.clear_is_archived();
  checkpoint.mutable_hosts()->Assign(spread.hosts.begin(), spread.hosts.end());
  RETURN_IF_ERROR(WhileJournalAnswers(journal_, [this, record, spread = std::move(spread)] {
    // `record` may have the names of a copy.
    std::optional<tree::Environment> recorded = journal_.Read([&](const tree::Tree& tree) {
      const tree::Environment* found = tree.FindEnvironment(record.key());
      return found == nullptr ? std::nullopt : std::optional(*found);
    });
    if (!recorded) return absl::OkStatus();
    *recorded->mutable_checkpoint() = record.checkpoint();
    return WithEtcd([&] { return journal_.RecordEnvironment(*recorded); });
  }));
  return record;
}

std::optional<tree::Environment> Environments::FindRecorded(const std::string& key,
                                                            const Environment& environment) {
  std::optional<tree::Environment> record = journal_.Read([&](const tree::Tree& tree) {
    const tree::Environment* found = tree.FindEnvironment(key);
    const bool holds = found != nullptr && HasDownloadsOf(tree, environment, *found);
    return holds ? std::optional(*found) : std::nullopt;
  });
  if (record) TakeNames(environment, *record);
  return record && storage_.Find(record->checkpoint().manifest()).is_found() ? record
                                                                             : std::nullopt;
}

absl::StatusOr<tree::Environment> Environments::RestoreOrBoot(
    const std::string& key, const Environment& environment,
    absl::FunctionRef<absl::StatusOr<tree::Environment>()> boot, const Progress& progress,
    Call& call) {
  absl::StatusOr<tree::Environment> record =
      RestoreIfCurrent(key, environment, WhileClientWaits(progress, call));
  // A boot would need the same disk.
  if (record.ok() || absl::IsResourceExhausted(record.status()) ||
      absl::IsUnavailable(record.status()) || absl::IsCancelled(record.status()))
    return record;
  ASSIGN_OR_RETURN(const FileDescriptor lock, LockCache(key, progress, call));
  if (record = RestoreIfCurrent(key, environment, WhileClientWaits(progress, call));
      record.ok() || absl::IsCancelled(record.status()))
    return record;
  return boot();
}

absl::StatusOr<tree::Environment> Environments::Restore(
    const std::string& key, const environment_cache::KeepWaiting& keep_waiting) {
  return Blocking([&] { return environment_cache::CopyOut(key, storage_.store(), keep_waiting); });
}

absl::StatusOr<tree::Environment> Environments::RestoreIfCurrent(
    const std::string& key, const Environment& environment,
    const environment_cache::KeepWaiting& keep_waiting) {
  ASSIGN_OR_RETURN(tree::Environment record, Restore(key, keep_waiting));
  const auto holds = [&](const tree::Tree& tree) {
    return HasDownloadsOf(tree, environment, record);
  };
  if (journal_.Read(holds)) return record;
  return absl::NotFoundError("the recording lacks what the cached set-up downloaded");
}

}  // namespace coppice
