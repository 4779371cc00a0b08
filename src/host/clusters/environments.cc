#include "host/clusters/environments.h"

#include <spdlog/spdlog.h>

#include "base/run_program.h"
#include "environment/set_up.h"
#include "host/api/pending_group.h"
#include "host/clusters/checkpointer.h"
#include "host/clusters/environment_cache.h"
#include "host/loop/errors.h"
#include "host/loop/patience.h"
#include "pages/hash.h"

namespace coppice {
namespace {

namespace fs = std::filesystem;

constexpr std::chrono::milliseconds kLockRetry{200};

// A build takes about a gibibyte, so it is done by another process, outside the host's budget.
absl::StatusOr<fs::path> ImageFor(const Environment& environment,
                                  const Environments::Progress& progress, Call& call) {
  const std::vector<std::string> command = environment_cache::ImageCommand(environment);
  const auto watch = [&](const std::vector<std::string>& lines) {
    return OnLoop([&] {
      std::ranges::for_each(lines, progress);
      return !call.abandoned();
    });
  };
  const absl::StatusOr<std::string> folder =
      Blocking([&] { return RunProgram(command, {.watch = watch}); });
  if (folder.ok()) return fs::path(folder->substr(0, folder->find('\n')));
  // A builder that was killed says nothing about the environment, so the client should ask again.
  if (absl::IsUnavailable(folder.status())) return folder.status();
  return Refusal(v1::Error::BAD_ENVIRONMENT, std::string(folder.status().message()));
}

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

absl::StatusOr<std::vector<CommandResult>> RunAll(Recorder& recorder, const ResidentPtr& cluster,
                                                  std::vector<Input> starts, Call& call) {
  cluster->tasks() = TaskLog();
  std::vector<Recorder::Delivery> deliveries;
  deliveries.reserve(starts.size());
  for (Input& start : starts) {
    deliveries.push_back({cluster, std::to_string(deliveries.size()), std::move(start)});
  }
  ASSIGN_OR_RETURN(const std::vector<absl::Status> taken, recorder.Give(std::move(deliveries)));

  std::vector<CommandResult> results;
  for (const absl::Status& status : taken) {
    RETURN_IF_ERROR(status);
    const RequestRecord& request = *cluster->tasks().FindRequest(std::to_string(results.size()));
    std::shared_ptr<TaskLog::Task> task;
    const auto over = [&] {
      task = cluster->tasks().FindTask(request.machine(), request.command());
      return (task != nullptr && task->record.has_ended()) || !cluster->status().ok();
    };
    if (!call.Await(cluster->changed(), over)) return absl::CancelledError("the client has gone");
    RETURN_IF_ERROR(cluster->status());
    CommandResult& result = results.emplace_back(task->record.ended());
    for (const Output::Data& data : task->record.output()) result.output += data.bytes();
  }
  return results;
}

absl::StatusOr<ResidentPtr> PowerOn(const std::shared_ptr<EngineLink>& engine,
                                    const std::string& image, const ClusterConfig& config) {
  const HeldCut cut(engine);
  engine::Request boot;
  boot.mutable_boot()->set_cut(cut.id());
  boot.mutable_boot()->set_image(image);
  *boot.mutable_boot()->mutable_config() = config;
  RETURN_IF_ERROR(engine->Call(std::move(boot)).status());

  const auto cluster = std::make_shared<Resident>(engine);
  engine::Request start;
  start.mutable_start()->set_cut(cut.id());
  start.mutable_start()->add_clusters(cluster->engine_id());
  start.mutable_start()->set_clock(engine::CLOCK_STEPPED);
  RETURN_IF_ERROR(AsBudgetRefusal(cluster->Call(std::move(start)).status()));
  RETURN_IF_ERROR(Control({&cluster, 1}, engine::Control::RESUME));
  return cluster;
}

}  // namespace

absl::StatusOr<tree::Environment> Environments::Prepare(const std::shared_ptr<EngineLink>& engine,
                                                        const Environment& environment,
                                                        const Progress& progress, Call& call) {
  ASSIGN_OR_RETURN(const std::string key,
                   Blocking([&] { return environment_cache::KeyOf(environment); }));
  const auto turn = turns_.Take(key);
  if (std::optional<tree::Environment> recorded = FindRecorded(key)) return *std::move(recorded);

  const std::string name_of_boot(HashBytes(Sha256(AsBytes(key))));
  bool told = false;
  const Copies::Claim boots = copies_.TakeSoleClaim(name_of_boot, [&] {
    if (!std::exchange(told, true)) progress("Waiting for another host that is booting it");
    return !call.abandoned();
  });
  if (call.abandoned()) return absl::CancelledError("the client has gone");
  RETURN_IF_ERROR(Blocking([&] { return journal_.CatchUp(); }));
  if (std::optional<tree::Environment> recorded = FindRecorded(key)) return *std::move(recorded);

  const auto known = journal_.Read([](const tree::Tree& tree) { return tree.environments(); });
  Storage::Hold hold = storage_.TakeHold();
  const auto boot = [&] { return Boot(engine, environment, progress, call); };
  ASSIGN_OR_RETURN(tree::Environment record, RestoreOrBoot(key, boot, progress, call));
  record.set_name(environment.name);
  ASSIGN_OR_RETURN(
      Replicator::Spread spread,
      replicator_.Replicate({record.checkpoint().manifest()}, Replicator::Need::kMostCopies));
  record.mutable_checkpoint()->mutable_hosts()->Assign(spread.hosts.begin(), spread.hosts.end());
  const auto write = [this, known, record] {
    // Those that it replaces are still in the cache, and their clusters name their checkpoints.
    for (const auto& [old_key, old] : known) {
      if (old.name() == record.name()) RETURN_IF_ERROR(journal_.ForgetEnvironment(old_key));
    }
    return journal_.RecordEnvironment(record);
  };
  RETURN_IF_ERROR(WhileJournalAnswers(
      journal_,
      [write, hold = std::move(hold), spread = std::move(spread)] { return Blocking(write); }));
  return record;
}

std::optional<tree::Environment> Environments::FindRecorded(const std::string& key) {
  std::optional<tree::Environment> record = journal_.Read([&](const tree::Tree& tree) {
    const tree::Environment* found = tree.FindEnvironment(key);
    return found == nullptr ? std::nullopt : std::optional(*found);
  });
  return record && storage_.Find(record->checkpoint().manifest()).ok() ? record : std::nullopt;
}

absl::StatusOr<tree::Environment> Environments::RestoreOrBoot(
    const std::string& key, absl::FunctionRef<absl::StatusOr<tree::Environment>()> boot,
    const Progress& progress, Call& call) {
  absl::StatusOr<tree::Environment> record = Restore(key);
  if (record.ok() || absl::IsResourceExhausted(record.status())) return record;
  ASSIGN_OR_RETURN(const FileDescriptor lock, LockCache(key, progress, call));
  if (record = Restore(key); record.ok()) return record;

  ASSIGN_OR_RETURN(record, boot());
  record->set_key(key);
  const absl::Status cached =
      Blocking([&] { return environment_cache::CopyIn(*record, storage_.store()); });
  if (!cached.ok()) spdlog::warn("cannot cache the environment: {}", cached.ToString());
  return record;
}

absl::StatusOr<tree::Environment> Environments::Boot(const std::shared_ptr<EngineLink>& engine,
                                                     const Environment& environment,
                                                     const Progress& progress, Call& call) {
  ASSIGN_OR_RETURN(const fs::path folder, ImageFor(environment, progress, call));
  progress("Loading the image");
  std::map<std::string, fs::path> files;
  for (const char* name : {"kernel", "initramfs", "disk"}) files[name] = folder / name;
  ASSIGN_OR_RETURN(const std::string image, storage_.Import(files));

  ASSIGN_OR_RETURN(const ResidentPtr cluster, PowerOn(engine, image, environment.config));
  absl::Status interrupted;
  const RunCommands run = [&](std::vector<Input> starts) {
    auto results = RunAll(recorder_, cluster, std::move(starts), call);
    if (!absl::IsFailedPrecondition(results.status())) interrupted = results.status();
    return results;
  };
  if (const absl::Status set_up = SetUp(environment, run, progress); !set_up.ok()) {
    RETURN_IF_ERROR(interrupted);
    return Refusal(v1::Error::BAD_ENVIRONMENT, std::string(set_up.message()));
  }

  progress("Saving the cut");
  ASSIGN_OR_RETURN(const Waypoint ready, TakeWaypoint(*cluster));
  tree::Environment record;
  for (const auto& member : environment.config.members()) record.add_machines(member.name());
  ASSIGN_OR_RETURN(*record.mutable_checkpoint(), Save(ready, /*background=*/false));
  return record;
}

absl::StatusOr<tree::Environment> Environments::Restore(const std::string& key) {
  return Blocking([&] { return environment_cache::CopyOut(key, storage_.store()); });
}

}  // namespace coppice
