// Making clusters. These print only the new ids on stdout, so that a shell can capture them.

#include "base/file.h"
#include "cli/backup/hand_over.h"
#include "cli/backup/transfer.h"
#include "cli/built_environment.h"
#include "cli/command_line.h"
#include "cli/folder_chunks.h"
#include "cli/signals.h"
#include "images/built_folder.h"

namespace coppice::cli {
namespace {

namespace fs = std::filesystem;
using Clock = std::chrono::steady_clock;

// The options of every command that makes clusters.
struct Birth {
  void Declare(CLI::App& app) {
    app.add_option("--clock", clock, "live runs at wall pace; stepped, only during commands")
        ->check(CLI::IsMember({"live", "stepped"}));
    app.add_flag("--paused", paused, "Hold still until `resume`");
    AddDuration(app, "--ttl", ttl, "Prune after this long, unless protected");
    AddDuration(
        app, "--history", history,
        "Guest time to retain for `fork --at` and `capture` [default: the parent's, or 10m]");
    AddDuration(app, "--idle", idle,
                "Stop a live clock after this long unused, until the next use");
    AddLabels(app, "-l,--label", labels, "May be repeated");
    app.add_option("--on", hosts, "Share evenly among these hosts [default: where there is room]")
        ->delimiter(',')
        ->allow_extra_args(false);
    app.add_option("--request-id", request_id, "Repeating a request with this id repeats nothing");
  }

  template <typename Request>
  void Fill(Request& request) const {
    request.set_request_id(request_id.empty() ? NewRequestId() : request_id);
    v1::Settings& settings = *request.mutable_settings();
    if (!clock.empty()) settings.set_clock(clock == "live" ? v1::CLOCK_LIVE : v1::CLOCK_STEPPED);
    settings.set_paused(paused);
    settings.set_ttl_us(ToMicroseconds(ttl));
    settings.set_idle_us(ToMicroseconds(idle));
    if (history.count() >= 0) settings.set_history_ns(history.count());
    *settings.mutable_labels() = labels;
    settings.mutable_hosts()->Assign(hosts.begin(), hosts.end());
  }

  // After Ctrl-C nobody will learn the ids of what was made, unless they can ask for it again.
  template <typename Clusters>
  absl::Status Undo(const Client& client, const Clusters& made) const {
    if (!request_id.empty() && !made.empty()) {
      return absl::CancelledError("Interrupted, but too late. Repeat the command for the ids.");
    }
    v1::PruneRequest prune;
    for (const v1::Cluster& cluster : made) prune.add_clusters(cluster.id());
    prune.set_missing_ok(true);
    if (!made.empty()) RETURN_IF_ERROR(client.Call(&Stub::Prune, prune).status());
    return absl::CancelledError("Interrupted. No cluster was left behind.");
  }

  std::string clock;
  bool paused = false;
  std::chrono::nanoseconds ttl{};
  std::chrono::nanoseconds idle{};
  std::chrono::nanoseconds history{-1};
  Labels labels;
  std::vector<std::string> hosts;
  std::string request_id;
};

struct Create {
  void Declare(CLI::App& app) {
    const char* description = from_export ? "Made by `export`"
                                          : "minimal, swarm, kubernetes, zones, a folder with "
                                            "environment.toml, or the fleet's NAME[@VERSION]";
    app.add_option(from_export ? "FOLDER" : "ENVIRONMENT", source, description)->required();
    if (!from_export) {
      app.add_option("--arch", arch, "amd64 or riscv64 [default: the environment's own]")
          ->envname("COPPICE_ARCH");
      app.add_option("--machine-version", machine_version, "[default: the newest]");
    } else {
      app.add_flag("--unchecked", unchecked, "Do not compare its files with cluster.hashes");
    }
    birth.Declare(app);
  }

  // Returns the folder to send, if there is one.
  absl::StatusOr<fs::path> NameSource(v1::CreateRequest& request) const {
    std::error_code ignored;
    fs::path folder = fs::weakly_canonical(fs::absolute(source), ignored);
    if (folder.filename() == "environment.toml" || !folder.has_filename()) {
      folder = folder.parent_path();
    }
    if (from_export && fs::exists(folder / "cluster.state", ignored)) {
      request.set_export_folder(folder.filename());
    } else if (!from_export && fs::exists(folder / "environment.toml", ignored)) {
      request.set_environment_folder(folder.filename());
    } else if (!from_export && source.find('/') == std::string::npos) {
      request.set_bundled(source);
      folder.clear();
    } else {
      return absl::NotFoundError(
          fmt::format("{} is not a folder {}.", source,
                      from_export ? "that `coppice export` wrote: it has no cluster.state"
                                  : "with environment.toml"));
    }
    return folder;
  }

  void Tell(const std::string& line) const {
    const std::chrono::duration<double> elapsed = Clock::now() - began;
    Progress(fmt::format("[{:5.1f} s] {}", elapsed.count(), line));
  }

  absl::StatusOr<v1::Cluster> Call(const Client& client, const v1::CreateRequest& request,
                                   const fs::path& folder, const std::stop_token& stop) const {
    v1::Cluster cluster;
    absl::Status read;
    const Client stoppable = (folder.empty() ? client : client.ForTransfer()).Until(stop);
    const absl::Status sent = stoppable.RetryChange([&](Stub& stub, grpc::ClientContext& context) {
      const auto stream = stub.Create(&context);
      if (stream->Write(request) && !folder.empty()) {
        read = ReadFolder(folder, [&](const v1::FileChunk& chunk) {
          v1::CreateRequest piece;
          *piece.mutable_chunk() = chunk;
          return stream->Write(piece);
        });
      }
      read.ok() ? void(stream->WritesDone()) : context.TryCancel();
      for (v1::CreateReply reply; stream->Read(&reply);) {
        if (reply.has_cluster()) cluster = reply.cluster();
        if (reply.has_progress()) Tell(reply.progress());
      }
      const grpc::Status status = stream->Finish();
      return read.ok() ? status : grpc::Status::OK;
    });
    RETURN_IF_ERROR(read);
    RETURN_IF_ERROR(sent);
    return cluster;
  }

  absl::Status Run(Invocation& invocation) const {
    v1::CreateRequest request;
    birth.Fill(request);
    request.set_arch(arch);
    request.set_unchecked(unchecked);
    request.set_machine_version(machine_version);
    ASSIGN_OR_RETURN(fs::path folder, NameSource(request));
    ASSIGN_OR_RETURN(const Client client, invocation.Connect());
    const Interruption interruption;
    BuiltEnvironment built(CacheFolder() / "archives/built");
    if (request.has_environment_folder() && images::NeedsBuilding(folder)) {
      RETURN_IF_ERROR(
          built.Build(folder, arch, {std::bind_front(&Create::Tell, this), interruption.token()}));
      folder = built.path();
    } else if (request.has_environment_folder()) {
      images::PinDate(folder, {std::bind_front(&Create::Tell, this), interruption.token()});
    }
    return Conclude(invocation, client, request, interruption,
                    Call(client, request, folder, interruption.token()));
  }

  absl::Status Conclude(Invocation& invocation, const Client& client, v1::CreateRequest request,
                        const Interruption& interruption,
                        absl::StatusOr<v1::Cluster> cluster) const {
    if (interruption.happened()) {
      // With no source, a repeat waits for the first request and tells what it made, if anything.
      request.clear_source();
      if (!cluster.ok()) cluster = Call(client, request, {}, {});
      if (absl::IsUnavailable(cluster.status())) return cluster.status();
      return birth.Undo(client, cluster.ok() ? std::vector{*cluster} : std::vector<v1::Cluster>());
    }
    RETURN_IF_ERROR(cluster.status());
    invocation.Report(ToJson(*cluster), cluster->id() + "\n");
    return absl::OkStatus();
  }

  bool from_export = false;
  bool unchecked = false;
  std::string source;
  std::string arch;
  Clock::time_point began = Clock::now();
  uint32_t machine_version = 0;
  Birth birth;
};

struct Load {
  void Declare(CLI::App& app) {
    app.add_option("FILE", path, "Made by `save`")->required();
    create.birth.Declare(app);
  }

  // What the options leave open is as it was when the cluster was saved.
  v1::CreateRequest RequestFor(const ClusterFile& file) const {
    const v1::Cluster& saved = file.saved().cluster();
    v1::CreateRequest request;
    create.birth.Fill(request);
    // Its labels would be written in any order, and a repeat must be the same request.
    v1::SavedCluster records = file.saved();
    records.clear_cluster();
    request.set_saved(records.SerializeAsString());
    v1::Settings& settings = *request.mutable_settings();
    if (create.birth.clock.empty()) {
      settings.set_clock(saved.clock());
      settings.set_paused(settings.paused() || saved.paused());
    }
    const Labels labels = LabelsToLoad(file);
    settings.mutable_labels()->insert(labels.begin(), labels.end());
    return request;
  }

  absl::Status Run(Invocation& invocation) const {
    ASSIGN_OR_RETURN(const Client client, invocation.Connect());
    const Interruption interruption;
    const Client stoppable = client.Until(interruption.token());
    const auto file = ClusterFile::Open(path, [&] { return stoppable.CheckLimits(); });
    RETURN_IF_ERROR(WithApiReason(file.status()));
    const v1::CreateRequest request = RequestFor(*file);
    const auto create_at = [&](const Client& host) {
      return create.Call(host, request, {}, interruption.token());
    };
    return WithApiReason(create.Conclude(invocation, client, request, interruption,
                                         LoadFromFile(stoppable, *file, create_at)));
  }

  std::string path;
  Create create;
};

struct Fork {
  void Declare(CLI::App& app) {
    app.add_option("CLUSTER", parent)->required();
    app.add_option("-n,--count", count, "How many copies [default: 1]");
    app.add_flag("--reseed", reseed, "Give each copy fresh entropy, so that they diverge");
    AddDuration(app, "--at", at, "Copy it as it was at this guest time, as `history` shows them")
        ->type_name("TIME");
    app.add_flag("--at-earliest", at_earliest, "Copy it as it was at the start of what it retains")
        ->excludes("--at");
    app.add_flag("--allow-unchecked", allow_unchecked,
                 "Copy a past moment even if what came after it cannot be replayed to check it");
    app.add_flag("--unrecorded", unrecorded,
                 "Make cheaper copies, which are pruned if their host or engine is lost");
    AddDuration(app, "--wait", wait, "If there is no room, wait this long for a turn");
    birth.Declare(app);
  }

  absl::Status Run(Invocation& invocation) const {
    ASSIGN_OR_RETURN(const Client client, invocation.Connect());
    v1::ForkRequest request;
    birth.Fill(request);
    ASSIGN_OR_RETURN(*request.mutable_cluster(), client.Resolve(parent));
    request.set_count(count);
    request.set_reseed(reseed);
    request.mutable_settings()->set_unrecorded(unrecorded);
    request.set_wait_us(ToMicroseconds(wait));
    if (at.count() >= 0) request.set_at_ns(at.count());
    if (at_earliest) {
      v1::HistoryRequest history;
      history.set_cluster(request.cluster());
      history.set_before(0);
      ASSIGN_OR_RETURN(const v1::HistoryReply retained, client.Call(&Stub::History, history));
      *request.mutable_replay_to() = retained.earliest();
    }
    request.set_allow_unchecked(allow_unchecked);
    const Clock::time_point began = Clock::now();
    const Interruption interruption;
    v1::ForkReply reply;
    const Client waiting = request.wait_us() > 0 ? client.Until(interruption.token()) : client;
    absl::Status forked = waiting.RetryChange(
        [&](Stub& stub, grpc::ClientContext& context) {
          if (request.wait_us() > 0) {
            // A retry keeps its place in the queue, and waits only for the time that is left.
            const uint64_t wait_us = ToMicroseconds(wait);
            request.set_waited_us(ToMicroseconds(Clock::now() - began));
            request.set_wait_us(wait_us - std::min(request.waited_us(), wait_us - 1));
          }
          return stub.Fork(&context, request, &reply);
        },
        {request.cluster()});
    if (interruption.happened() && !forked.ok() && request.wait_us() > 0) {
      // Its turn may just have come. A repeat that does not wait tells what it made, if anything.
      request.clear_wait_us();
      const absl::StatusOr<v1::ForkReply> repeated = client.Call(&Stub::Fork, request);
      forked = absl::IsUnavailable(repeated.status()) ? repeated.status() : absl::OkStatus();
      reply = repeated.value_or(v1::ForkReply());
    }
    RETURN_IF_ERROR(forked);
    if (interruption.happened()) return birth.Undo(client, reply.clusters());
    const std::string took = FormatDuration(Clock::now() - began);
    std::string ids;
    for (const v1::Cluster& cluster : reply.clusters()) ids += cluster.id() + "\n";
    invocation.Report(ToJson(reply.clusters()), ids);
    if (!invocation.json && isatty(STDERR_FILENO)) {
      Progress(fmt::format("{} ready in {}, with {} in flight.", Count(count, "fork"), took,
                           Count(reply.frames_in_flight(), "frame")));
    }
    return absl::OkStatus();
  }

  std::string parent;
  uint32_t count = 1;
  bool reseed = false;
  bool unrecorded = false;
  bool at_earliest = false;
  bool allow_unchecked = false;
  std::chrono::nanoseconds at{-1};
  std::chrono::nanoseconds wait{};
  Birth birth;
};

}  // namespace

void AddBirthCommands(CommandLine& line) {
  line.Heading("The tree of clusters");
  line.Add<Create>("create", "Start a cluster from an environment");
  line.Add("import", "Start a cluster from an export", Create{.from_export = true});
  line.Add<Load>("load", "Start a cluster from a file that `save` wrote");
  line.Add<Fork>("fork", "Copy a running cluster into exact siblings");
}

}  // namespace coppice::cli
