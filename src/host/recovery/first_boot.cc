#include "host/recovery/first_boot.h"

#include <spdlog/spdlog.h>

#include "base/run_program.h"
#include "environment/set_up.h"
#include "host/cluster/scratch_cluster.h"
#include "host/recovery/checkpointer.h"
#include "host/recovery/set_up_downloads.h"
#include "host/rpc/errors.h"

namespace coppice {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kComplaint = "\nerror: ";  // How coppice-image begins one.

// A build takes about a gibibyte, so it is done by another process, outside the host's budget.
absl::StatusOr<fs::path> ImageFor(const Environment& environment,
                                  const FirstBoot::Progress& progress, Call& call) {
  const std::vector<std::string> command = environment_cache::ImageCommand(environment);
  bool complains = false;
  const auto watch = [&](const std::vector<std::string>& lines) {
    return OnLoop([&] {
      for (const std::string& line : lines) {
        complains = complains || line.starts_with(kComplaint.substr(1));
        if (!complains) progress(line);
      }
      return !call.abandoned();
    });
  };
  const absl::StatusOr<std::string> folder =
      Blocking([&] { return RunProgram(command, {.watch = watch}); });
  if (folder.ok()) return fs::path(folder->substr(0, folder->find('\n')));
  // A builder that was killed says nothing about the environment, so the client should ask again.
  if (absl::IsUnavailable(folder.status())) return folder.status();
  // Its progress comes before its complaint, and the client has had that.
  const std::string said(folder.status().message());
  const size_t mark = said.find(kComplaint);
  return Refuse(v1::Error::BAD_ENVIRONMENT, "cannot build the environment's image: {}",
                mark == std::string::npos ? said : said.substr(mark + kComplaint.size()));
}

absl::StatusOr<LoadedClusterPtr> WithGateway(LoadedCluster& cluster,
                                             const Environment::Step::Gateway& gateway,
                                             const std::string& user) {
  ASSIGN_OR_RETURN(const LoadedCut without, TakeCut(cluster));
  const CutHandle with(cluster.engine());
  engine::Request request;
  engine::AddGateway& add = *request.mutable_add_gateway();
  add.set_cut(with.id());
  add.set_from_cut(without.cut->id());
  add.mutable_programs()->insert(gateway.programs.begin(), gateway.programs.end());
  *add.mutable_rules() = gateway.rules;
  RETURN_IF_ERROR(cluster.engine()->Call(std::move(request)).status());
  return StartUnrecorded(with, user);
}

}  // namespace

environment_cache::KeepWaiting WhileClientWaits(const FirstBoot::Progress& progress, Call& call) {
  return [&progress, &call, told = false]() mutable {
    return OnLoop([&] {
      if (!std::exchange(told, true)) progress("Waiting for another host that is using the cache");
      return !call.abandoned();
    });
  };
}

absl::StatusOr<tree::Environment> FirstBoot::Run(bool cache_stages) {
  ASSIGN_OR_RETURN(const std::vector<Stage> all,
                   Blocking([&] { return environment_cache::StagesOf(environment_); }));
  std::span<const Stage> due = all;
  ASSIGN_OR_RETURN(LoadedClusterPtr cluster, StartFromLatest(due));
  for (const auto& member : environment_.config.members()) record_.add_machines(member.name());
  for (const Stage& stage : due) {
    RETURN_IF_ERROR(RunStage(cluster, stage));
    if (const auto& gateway = environment_.steps[stage.steps_done - 1].gateway) {
      ASSIGN_OR_RETURN(cluster, WithGateway(*cluster, *gateway, environment_.user));
    }
    const bool is_last = &stage == &all.back();
    if (!cache_stages && !is_last) continue;
    if (is_last) progress_("Saving the cut");
    ASSIGN_OR_RETURN(const LoadedCut cut, TakeCut(*cluster));
    ASSIGN_OR_RETURN(*record_.mutable_checkpoint(), Save(cut, /*background=*/false));
    record_.set_key(stage.key);
    const absl::Status cached = Blocking([&] {
      if (!cache_stages) return environment_cache::CopyIn(record_, storage_.store());
      return environment_cache::CopyStageIn({all.data(), &stage + 1}, record_, storage_.store(),
                                            WhileClientWaits(progress_, call_));
    });
    if (!cached.ok()) spdlog::warn("cannot cache the environment: {}", cached.ToString());
  }
  return record_;
}

absl::StatusOr<LoadedClusterPtr> FirstBoot::StartFromLatest(std::span<const Stage>& stages) {
  for (size_t done = stages.size() - 1; done > 0; --done) {
    const Stage& stage = stages[done - 1];
    const absl::StatusOr<tree::Environment> cached = Blocking([&] {
      return environment_cache::CopyOut(stage.key, storage_.store(),
                                        WhileClientWaits(progress_, call_));
    });
    if (absl::IsCancelled(cached.status())) return cached.status();
    const auto holds = [&](const tree::Tree& tree) {
      return HasDownloadsOf(tree, environment_, *cached);
    };
    if (!cached.ok() || !journal_.Read(holds)) continue;
    *record_.mutable_downloads() = cached->downloads();
    for (const Stage& each : stages.first(done)) {
      progress_("cached: " + environment_.steps[each.steps_done - 1].description);
    }
    steps_done_ = stage.steps_done;
    stages = stages.subspan(done);
    ASSIGN_OR_RETURN(const LoadedCut from, LoadCut(engine_, cached->checkpoint().manifest(),
                                                   cached->checkpoint().position().inputs(), {}));
    return StartUnrecorded(*from.cut, environment_.user);
  }
  return PowerOn();
}

absl::StatusOr<LoadedClusterPtr> FirstBoot::PowerOn() {
  ASSIGN_OR_RETURN(const fs::path folder, ImageFor(environment_, progress_, call_));
  progress_("Loading the image");
  std::map<std::string, fs::path> files;
  for (const char* name : {"kernel", "initramfs", "disk"}) files[name] = folder / name;
  ASSIGN_OR_RETURN(const std::string image, storage_.Import(files));

  const CutHandle cut(engine_);
  engine::Request boot;
  boot.mutable_boot()->set_cut(cut.id());
  boot.mutable_boot()->set_image(image);
  *boot.mutable_boot()->mutable_config() = environment_.config;
  RETURN_IF_ERROR(engine_->Call(std::move(boot)).status());
  return StartUnrecorded(cut, environment_.user);
}

absl::Status FirstBoot::RunStage(const LoadedClusterPtr& cluster, const Stage& stage) {
  cluster->UseRecordingsOf(environment_.user);
  absl::Status interrupted;
  const RunCommands run = [&](std::vector<Input> starts) {
    auto results = RunAll(recorder_, cluster, std::move(starts), call_);
    journal_.Read([&](const tree::Tree& tree) {
      NoteDownloads(tree, environment_, cluster->tasks().outside().record(), record_);
    });
    const bool is_outsides = ToError(results.status()).reason() == v1::Error::OUTSIDE_UNAVAILABLE;
    if (is_outsides || !absl::IsFailedPrecondition(results.status()))
      interrupted = results.status();
    return results;
  };
  const auto steps = std::span(environment_.steps).first(stage.steps_done).subspan(steps_done_);
  steps_done_ = stage.steps_done;
  const absl::Status set_up = SetUp(environment_, run, progress_, steps);
  if (set_up.ok()) return absl::OkStatus();
  RETURN_IF_ERROR(interrupted);
  return Refusal(v1::Error::BAD_ENVIRONMENT, std::string(set_up.message()));
}

}  // namespace coppice
