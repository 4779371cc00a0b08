#include "tree/checkpoint_index.h"

#include "tree/journal_parts.h"
#include "tree/keys.h"

namespace coppice::tree {

using Company = Writer::Company;

absl::Status CheckpointIndex::RecordCheckpoint(const Life& life, const Checkpoint& checkpoint) {
  const absl::Status revealed = parts_->Reveal(life, checkpoint.position());
  if (!absl::IsNotFound(revealed)) RETURN_IF_ERROR(revealed);
  return parts_->Commit([&](Planner planner) { return planner.RecordCheckpoint(life, checkpoint); },
                        Company::kChore);
}

absl::Status CheckpointIndex::RegainCheckpoint(const Life& life, const Checkpoint& checkpoint) {
  return parts_->Commit([&](Planner planner) { return planner.RegainCheckpoint(life, checkpoint); },
                        Company::kAlone);
}

absl::Status CheckpointIndex::GoForward(const Life& life, const Checkpoint& checkpoint) {
  return parts_->Commit([&](Planner planner) { return planner.GoForward(life, checkpoint); },
                        Company::kAlone);
}

absl::Status CheckpointIndex::GiveUpPast(const Life& life) {
  return parts_->Commit([&](Planner planner) { return planner.GiveUpPast(life); }, Company::kAlone);
}

absl::Status CheckpointIndex::RecordStandby(const Life& life, const Standby& standby, bool urgent) {
  const std::string published = keys::Of(keys::kStandbys, life.id);
  const std::string pending = keys::Of(keys::kPendingStandbys, life.id);
  const int64_t replaced = Read([&](const Tree& tree) { return tree.RevisionOf(published); });
  const auto was_overtaken = [&](const Tree& tree) {
    const Standby* other = tree.FindStandby(life.id);
    return !urgent && other != nullptr && tree.RevisionOf(published) != replaced &&
           KeyOf(other->cut().position()) > KeyOf(standby.cut().position());
  };
  const auto commit = [&](bool is_pending) {
    const auto plan = [&](Planner planner) {
      RETURN_IF_ERROR(FindOwned(planner.tree, planner.host, life).status());
      if (was_overtaken(planner.tree)) return absl::OkStatus();
      planner.writes.Put(is_pending ? pending : published, standby);
      if (!is_pending) planner.writes.deletes.push_back({pending});
      return absl::OkStatus();
    };
    return parts_->Commit(plan, Company::kChore);
  };
  if (!urgent && parts_->IsFleetLarge()) {
    RETURN_IF_ERROR(commit(/*is_pending=*/true));
    if (parts_->AwaitPublished(life.id, standby)) return absl::OkStatus();
  }
  return commit(/*is_pending=*/false);
}

absl::Status CheckpointIndex::ForgetCheckpoint(const std::string& manifest) {
  return parts_->Commit([&](Planner planner) {
    planner.ForgetCheckpoint(manifest);
    return absl::OkStatus();
  });
}

absl::Status CheckpointIndex::RecordEnvironment(const Environment& environment) {
  return parts_->Commit([&](Planner planner) {
    planner.writes.Put(keys::Of(keys::kEnvironments, environment.key()), environment);
    return absl::OkStatus();
  });
}

absl::Status CheckpointIndex::ForgetEnvironment(const std::string& key) {
  return parts_->Commit([&](Planner planner) {
    planner.writes.deletes.push_back({keys::Of(keys::kEnvironments, key)});
    return absl::OkStatus();
  });
}

absl::Status CheckpointIndex::RemoveEnvironment(const std::string& name,
                                                const std::string& request_id,
                                                uint64_t request_digest, const Attempt& attempt) {
  const auto plan = [&](Planner planner) {
    return planner.RemoveEnvironment(name, request_id, request_digest).status();
  };
  return parts_->Commit(plan, Company::kAlone, attempt);
}

}  // namespace coppice::tree
