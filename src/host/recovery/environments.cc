#include "host/recovery/environments.h"

#include <spdlog/spdlog.h>

#include "host/blobs/environment_cache.h"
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
  if (std::optional<tree::Environment> recorded = FindRecorded(key)) return *std::move(recorded);

  const std::string name_of_boot(HashBytes(Sha256(AsBytes(key))));
  bool told = false;
  const LocalReplicas::Claim boots = copies_.TakeSoleClaim(name_of_boot, [&] {
    if (!std::exchange(told, true)) progress("Waiting for another host that is booting it");
    return !call.abandoned();
  });
  if (call.abandoned()) return absl::CancelledError("the client has gone");
  RETURN_IF_ERROR(WithEtcd([&] { return journal_.CatchUp(); }));
  if (std::optional<tree::Environment> recorded = FindRecorded(key)) return *std::move(recorded);

  const auto known = journal_.Read([](const tree::Tree& tree) { return tree.environments(); });
  AsyncStore::Hold hold = storage_.TakeHold();
  const auto boot = [&]() -> absl::StatusOr<tree::Environment> {
    return FirstBoot(engine, storage_, recorder_, environment, progress, call).Run(cache_stages);
  };
  ASSIGN_OR_RETURN(tree::Environment record, RestoreOrBoot(key, boot, progress, call));
  record.set_name(environment.name);
  ASSIGN_OR_RETURN(Replicator::Spread spread,
                   replicator_.Replicate({record.checkpoint().manifest()},
                                         Replicator::Need::kMostCopies, {}, {}, key));
  record.mutable_checkpoint()->mutable_hosts()->Assign(spread.hosts.begin(), spread.hosts.end());
  const auto write = [this, known, record] {
    // Those that it replaces are still in the cache, and their clusters name their checkpoints.
    for (const auto& [old_key, old] : known) {
      const bool is_newer =
          tree::MachineVersionOf(old.checkpoint()) > tree::MachineVersionOf(record.checkpoint());
      const bool is_alike = old.name() == record.name() &&
                            old.checkpoint().architecture() == record.checkpoint().architecture();
      if (is_alike && !is_newer) RETURN_IF_ERROR(journal_.ForgetEnvironment(old_key));
    }
    return journal_.RecordEnvironment(record);
  };
  RETURN_IF_ERROR(WhileJournalAnswers(
      journal_,
      [write, hold = std::move(hold), spread = std::move(spread)] { return WithEtcd(write); }));
  return record;
}

std::optional<tree::Environment> Environments::FindRecorded(const std::string& key) {
  std::optional<tree::Environment> record = journal_.Read([&](const tree::Tree& tree) {
    const tree::Environment* found = tree.FindEnvironment(key);
    return found == nullptr ? std::nullopt : std::optional(*found);
  });
  return record && storage_.Find(record->checkpoint().manifest()).is_found() ? record
                                                                             : std::nullopt;
}

absl::StatusOr<tree::Environment> Environments::RestoreOrBoot(
    const std::string& key, absl::FunctionRef<absl::StatusOr<tree::Environment>()> boot,
    const Progress& progress, Call& call) {
  absl::StatusOr<tree::Environment> record = Restore(key);
  // A boot would need the same disk.
  if (record.ok() || absl::IsResourceExhausted(record.status()) ||
      absl::IsUnavailable(record.status()))
    return record;
  ASSIGN_OR_RETURN(const FileDescriptor lock, LockCache(key, progress, call));
  if (record = Restore(key); record.ok()) return record;
  return boot();
}

absl::StatusOr<tree::Environment> Environments::Restore(const std::string& key) {
  return Blocking([&] { return environment_cache::CopyOut(key, storage_.store()); });
}

}  // namespace coppice
