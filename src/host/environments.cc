#include "host/environments.h"

#include <spdlog/spdlog.h>

#include "base/file.h"
#include "base/run_program.h"
#include "environment/set_up.h"
#include "host/checkpointer.h"
#include "host/errors.h"
#include "host/pending_group.h"
#include "pages/hash.h"
#include "store/checkpoints.h"

namespace coppice {
namespace {

namespace fs = std::filesystem;

constexpr std::chrono::milliseconds kLockRetry{200};

fs::path CachePath(const std::string& key) { return CacheFolder() / "environments" / key; }

// Of everything that decides the cut's bytes.
std::string KeyOf(const Environment& environment, const fs::path& image) {
  const std::string inputs =
      fmt::format("{} {} {}", ToHex(environment.key), image.filename().string(), ReplayVersion());
  return ToHex(Sha256(AsBytes(inputs)));
}

// A build takes about a gibibyte, so it is done by another process, outside the host's budget.
absl::StatusOr<fs::path> ImageFor(const Environment& environment,
                                  const Environments::Progress& progress, Call& call) {
  std::vector<std::string> command = {
      fs::read_symlink("/proc/self/exe").replace_filename("coppice-image"), "--"};
  command.insert(command.end(), environment.packages.begin(), environment.packages.end());
  const auto watch = [&](const std::vector<std::string>& lines) {
    return OnLoop([&] {
      std::ranges::for_each(lines, progress);
      return !call.abandoned();
    });
  };
  const absl::StatusOr<std::string> folder =
      Blocking([&] { return RunProgram(command, {.watch = watch}); });
  if (folder.ok()) return fs::path(folder->substr(0, folder->find('\n')));
  return Refusal(v1::Error::BAD_ENVIRONMENT, std::string(folder.status().message()));
}

// Fleets share the cache. While one boots an environment, the others wait for its result.
absl::StatusOr<FileDescriptor> LockCache(const std::string& key,
                                         const Environments::Progress& progress, Call& call) {
  for (int attempt = 0; !call.abandoned(); ++attempt) {
    absl::StatusOr<FileDescriptor> lock = LockFile(CachePath(key) += ".lock", /*wait=*/false);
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
  ASSIGN_OR_RETURN(const fs::path image, ImageFor(environment, progress, call));
  const std::string key = KeyOf(environment, image);
  const auto turn = turns_.Take(key);
  absl::StatusOr<tree::Environment> record = journal_.Read([&](const tree::Tree& tree) {
    const tree::Environment* known = tree.FindEnvironment(key);
    return known == nullptr ? absl::StatusOr<tree::Environment>() : *known;
  });
  if (record.ok() && storage_.Find(record->checkpoint().manifest()).ok()) return record;

  const Storage::Hold hold = storage_.TakeHold();
  record = Restore(key);
  if (!record.ok()) {
    ASSIGN_OR_RETURN(const FileDescriptor lock, LockCache(key, progress, call));
    record = Restore(key);
    if (absl::IsResourceExhausted(record.status())) return record;
    if (!record.ok()) {
      record.emplace().set_key(key);
      for (const auto& member : environment.config.members()) record->add_machines(member.name());
      ASSIGN_OR_RETURN(*record->mutable_checkpoint(),
                       Boot(engine, environment, image, progress, call));
      if (const absl::Status cached = Cache(*record); !cached.ok()) {
        spdlog::warn("cannot cache {}: {}", environment.name, cached.ToString());
      }
    }
  }
  record->set_name(environment.name);
  record->mutable_checkpoint()->add_hosts(journal_.host().name());
  RETURN_IF_ERROR(Blocking([&] { return journal_.RecordEnvironment(*record); }));
  return record;
}

absl::StatusOr<tree::Checkpoint> Environments::Boot(const std::shared_ptr<EngineLink>& engine,
                                                    const Environment& environment,
                                                    const fs::path& folder,
                                                    const Progress& progress, Call& call) {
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
  return Save(ready, /*background=*/false);
}

// A cached cut is a store of its own, and a record that is written last.
absl::StatusOr<tree::Environment> Environments::Restore(const std::string& key) {
  return Blocking([&]() -> absl::StatusOr<tree::Environment> {
    ASSIGN_OR_RETURN(const std::string bytes, ReadFile(CachePath(key) / "record"));
    tree::Environment record;
    if (!record.ParseFromString(bytes)) return absl::DataLossError("the cached record is damaged");
    ASSIGN_OR_RETURN(const Hash manifest, ParseHash(record.checkpoint().manifest()));
    ASSIGN_OR_RETURN(const std::unique_ptr<Store> cache, Store::Open(CachePath(key) / "store"));
    RETURN_IF_ERROR(storage_.store().CopyAllFrom(*cache));
    RETURN_IF_ERROR(storage_.store().Find(manifest));
    return record;
  });
}

absl::Status Environments::Cache(const tree::Environment& record) {
  return Blocking([&] {
    const fs::path folder = CachePath(record.key());
    std::error_code ignored;
    fs::remove_all(folder, ignored);
    ASSIGN_OR_RETURN(const Hash manifest, ParseHash(record.checkpoint().manifest()));
    ASSIGN_OR_RETURN(const std::unique_ptr<Store> cache, Store::Open(folder / "store"));
    RETURN_IF_ERROR(CopyCheckpoint(storage_.store(), *cache, manifest));
    return WriteFileAtomically(folder / "record", record.SerializeAsString());
  });
}

}  // namespace coppice
