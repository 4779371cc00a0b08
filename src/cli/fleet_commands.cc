// Starting, stopping and watching a fleet.

#include <absl/time/clock.h>

#include "base/size.h"
#include "cli/command_line.h"
#include "cli/host_reports.h"
#include "cli/local_fleet.h"
#include "cli/user_table.h"

namespace coppice::cli {
namespace {

std::string MachineVersionsOf(const v1::Host& host) {
  return fmt::format("{}", fmt::join(host.machine_versions(), ","));
}

std::string HostTable(const v1::HostsReply& reply) {
  Table rows = {{"HOST", "ADDRESS", "STATE", "PID", "CLUSTERS", "MEMORY", "BUDGET", "DISK",
                 "MACHINE VERSIONS", "AMD64"}};
  for (const v1::Host& host : reply.hosts()) {
    if (!host.serving()) {
      rows.push_back({host.name(), host.address(), "down"});
      continue;
    }
    rows.push_back({host.name(), host.address(),
                    CounterOf(host, "etcd_lost_writes") > 0 ? "refusing"
                    : host.drain_unfinished()               ? "draining"
                    : host.drained()                        ? "drained"
                    : host.ephemeral()                      ? "ephemeral"
                                                            : "serving",
                    std::to_string(host.pid()), std::to_string(host.cluster_count()),
                    FormatSize(host.used_bytes()), FormatSize(host.budget_bytes()),
                    FormatSize(host.store_bytes()), MachineVersionsOf(host),
                    host.amd64_signature().empty() ? "no" : host.amd64_signature()});
  }
  return Align(rows);
}

// The clusters that are not simply running.
std::string TroubleTable(const v1::HostsReply& reply) {
  Table rows;
  for (const v1::Host& host : reply.hosts()) {
    for (const v1::Activity& activity : host.activity()) {
      if (!activity.stalled().empty()) {
        rows.push_back({activity.cluster(), host.name(), "stalled: " + activity.stalled()});
      } else if (activity.recovering()) {
        rows.push_back({activity.cluster(), host.name(), "recovering"});
      }
    }
  }
  return rows.empty() ? "" : "\n" + Align(rows);
}

struct Up {
  void Declare(CLI::App& app) {
    app.add_option("--hosts", requested.hosts, "How many [default: 1, or as before]")
        ->check(CLI::Range(1, 1000));
    app.add_option("--etcd-members", requested.etcd_members, "[default: 3, or as before]")
        ->check(CLI::IsMember({3, 5}));
    AddSize(app, "--etcd-quota", requested.etcd_quota_bytes,
            "The most that etcd may hold [default: 8GiB]");
    AddSize(app, "--memory", requested.memory_bytes,
            "Each host's budget [default: a share of half this machine's]");
    app.add_option("--overcommit", requested.overcommit,
                   "Admit live clusters as if a host had this many times its threads [default: 1]")
        ->check(CLI::PositiveNumber);
    app.add_option("--outside", requested.outside,
                   "What guests may download: public, NAME, NAME=MIRROR or WORD=NAME,... [default: "
                   "none, or as before]")
        ->type_name("REACH")
        ->allow_extra_args(false);
    app.add_option("--objects", requested.objects,
                   "Where unused clusters go: s3://BUCKET/PREFIX, or a folder [default: nowhere, "
                   "or as before]")
        ->type_name("PLACE");
    app.add_option("--threads", requested.threads, "Each host's, for guests [default: one a CPU]")
        ->check(CLI::Range(1, 4096));
    app.add_option("--port", requested.port, "The first host's [default: a free one]")
        ->check(CLI::Range(1, 65535));
    // These three are off by default. HostOptions::web and tree::LocalEtcd::Overrides say what each
    // gains and costs, and when to give it.
    app.add_flag("--web", requested.web, "Have each host serve HTTPS too, for Prometheus");
    app.add_flag(
        "--stand-in", requested.etcd.stand_in,
        "If etcd's quorum needs it, let an empty member vote, provided that no write is lost");
    app.add_flag("--trust-disk", requested.etcd.trust_disk,
                 "Add members to an etcd of one without waiting for hosts that are down. An old "
                 "disk can then lose writes");
    app.add_flag(kKeepEtcdFiles, is_file_keeper)->group("");
  }

  absl::Status Run(Invocation& invocation) const {
    if (is_file_keeper) {
      ASSIGN_OR_RETURN(const LocalFleet running, LocalFleet::Load(invocation.Folder()));
      running.KeepEtcdFiles();
      return absl::OkStatus();
    }
    ASSIGN_OR_RETURN(const LocalFleet fleet, LocalFleet::Up(invocation.Folder(), requested));
    const Json description = fleet.Describe();
    const Json& hosts = description["hosts"];
    std::string text =
        fmt::format("The fleet in {} is up: {} with a budget of {}{}.\n",
                    invocation.Folder().string(), Count(hosts.size(), "host"),
                    FormatSize(hosts[0]["budget_bytes"]), hosts.size() > 1 ? " each" : "");
    if (invocation.Folder() != Invocation().Folder()) {
      text += fmt::format("To use it: export COPPICE_DIR={}\n", invocation.Folder().string());
    }
    const uint64_t budgets = hosts.size() * hosts[0]["budget_bytes"].get<uint64_t>();
    if (const uint64_t memory = MachineMemoryBytes(); budgets > memory) {
      text += fmt::format(
          "This machine has only {}, so the kernel may kill a host that fills its budget. To be "
          "safe, run `coppice down`, then `coppice up` with less --memory.\n",
          FormatSize(memory));
    }
    invocation.Report(description, text);
    return absl::OkStatus();
  }

  LocalFleet::Options requested;
  bool is_file_keeper = false;
};

struct Down {
  void Declare(CLI::App& app) {
    app.add_flag("-f,--force", force, "Don't checkpoint: the next `up` replays instead");
  }

  absl::Status Run(Invocation& invocation) const {
    ASSIGN_OR_RETURN(const auto names, LocalFleet::Down(invocation.Folder(), force));
    invocation.Report({{"stopped", names}},
                      names.empty() ? "Nothing was running.\n"
                                    : fmt::format("Stopped {}. `coppice up` brings it all back.\n",
                                                  fmt::join(names, ", ")));
    return absl::OkStatus();
  }

  // Gain: the fleet stops at once, even if it cannot checkpoint. Off because the next start must
  // replay, and a cluster whose last copy is in memory is lost. Turn it on for a fleet that is to
  // be thrown away (journal/bugs/new-down-hid-a-missing-checkpoint.md).
  bool force = false;
};

struct Status {
  void Declare(CLI::App&) {}

  // It reports what it can even when hosts do not answer, since that is when it is needed.
  absl::Status Run(Invocation& invocation) const {
    invocation.patience = {};
    ASSIGN_OR_RETURN(const Client client, invocation.Connect());
    const absl::StatusOr<LocalFleet> local = LocalFleet::Load(invocation.Folder());
    Json report = local.ok() ? local->Describe() : Json{{"dir", invocation.Folder().string()}};
    std::string text = fmt::format("The fleet in {}\n", invocation.Folder().string());
    for (const Json& etcd : report.value("etcd", Json::array())) {
      text += fmt::format("etcd at {} is {}.\n", etcd["address"].get<std::string>(),
                          etcd["pid"].is_null() ? "down" : "running, as pid " + etcd["pid"].dump());
    }

    v1::HostsRequest request;
    request.set_with_activity(true);
    request.mutable_with_users();
    v1::HostsReply reply;
    const absl::Status status = client.Retry([&](Stub& stub, grpc::ClientContext& context) {
      context.set_deadline(std::chrono::system_clock::now() + std::chrono::seconds(10));
      return stub.Hosts(&context, request, &reply);
    });
    report["serving"] = status.ok();
    if (status.ok()) {
      AskHostsOutOfReach(client, request, reply);
      report["hosts"] = ToJson(reply.hosts());
      text += "\n" + HostTable(reply) + TroubleTable(reply);
      if (!reply.users().users().empty()) {
        report["users"] = ToJson(reply.users().users());
        if (reply.users().has_administrator()) {
          report["administrator"] = ToJson(reply.users().administrator());
        }
        text += "\n" + UserTable(reply.users());
      }
    } else {
      report["problem"] = std::string(status.message());
      text += std::string(status.message()) + "\n";
      invocation.exit_code = 1;
    }
    invocation.Report(report, text);
    return absl::OkStatus();
  }
};

// Declares `remove NAME`, below a command that lists things.
const CLI::App* AddRemove(CLI::App& app, const std::string& operand, std::string& name,
                          const std::string& summary) {
  CLI::App* remove = app.add_subcommand("remove", summary)->fallthrough();
  remove->add_option(operand, name, "Its name")->required();
  return remove;
}

struct Hosts {
  void Declare(CLI::App& app) {
    remove = AddRemove(app, "HOST", *removal.mutable_name(), "Forget one that is drained and down");
  }

  absl::Status Run(Invocation& invocation) const {
    ASSIGN_OR_RETURN(const Client client, invocation.Connect());
    if (remove->parsed()) {
      ASSIGN_OR_RETURN(const v1::RemoveReply removed, client.Call(&Stub::RemoveHost, removal));
      invocation.Report(ToJson(removed), fmt::format("Removed {}.\n", removal.name()));
      return absl::OkStatus();
    }
    ASSIGN_OR_RETURN(v1::HostsReply reply, client.Call(&Stub::Hosts, {}));
    AskHostsOutOfReach(client, {}, reply);
    invocation.Report(ToJson(reply.hosts()), HostTable(reply));
    return absl::OkStatus();
  }

  const CLI::App* remove = nullptr;
  v1::RemoveHostRequest removal;
};

struct Environments {
  void Declare(CLI::App& app) {
    remove = AddRemove(app, "NAME", *removal.mutable_name(), "Forget one. Its clusters live on");
  }

  absl::Status Run(Invocation& invocation) const {
    ASSIGN_OR_RETURN(const Client client, invocation.Connect());
    if (remove->parsed()) {
      ASSIGN_OR_RETURN(const auto removed, client.Call(&Stub::RemoveEnvironment, removal));
      invocation.Report(ToJson(removed), fmt::format("Removed {}.\n", removal.name()));
      return absl::OkStatus();
    }
    ASSIGN_OR_RETURN(const v1::EnvironmentsReply reply, client.Call(&Stub::Environments, {}));
    Table rows = {{"ENVIRONMENT", "MACHINES", "MACHINE VERSION", "CLUSTERS", "ARCH", "VERSION"}};
    for (const v1::Environment& each : reply.environments()) {
      const std::string whose = each.user().empty() ? "" : " (of " + each.user() + ")";
      rows.push_back({each.name() + whose, std::to_string(each.machines_size()),
                      std::to_string(each.machine_version()), std::to_string(each.cluster_count()),
                      each.arch(), each.version()});
    }
    invocation.Report(ToJson(reply.environments()), Align(rows));
    return absl::OkStatus();
  }

  const CLI::App* remove = nullptr;
  v1::RemoveEnvironmentRequest removal;
};

struct Drain {
  void Declare(CLI::App& app) {
    app.add_option("host", *request.mutable_host(), "Its name")->required();
    app.add_flag_callback(
        "--undo", [this] { request.set_undo(true); }, "Let it take clusters again");
    // Gain: a drain can finish, and its host be removed, though that host has the only copy of
    // something. No figure was measured. Off because those clusters are then lost. Give it only for
    // a disk that is gone for good (journal/bugs/l05-drain-of-a-killed-host.md).
    app.add_flag_callback(
        "--accept-loss", [this] { request.set_accept_loss(true); },
        "Give up whatever no other host has a copy of");
  }

  absl::Status Run(Invocation& invocation) const {
    ASSIGN_OR_RETURN(const Client client, invocation.Connect());
    ASSIGN_OR_RETURN(const v1::DrainReply reply, client.Call(&Stub::Drain, request));
    // The host may be stopped next, so this client must know of the others. A frozen engine
    // holds up the answer, which the drain must not wait for.
    client.Within(std::chrono::seconds(1)).Call(&Stub::Hosts, {}).IgnoreError();
    invocation.Report(ToJson(reply),
                      request.undo()
                          ? fmt::format("{} takes clusters again.\n", request.host())
                          : fmt::format("Moved {}. {} is empty, and will stay so.\n",
                                        Count(reply.moved_size(), "cluster"), request.host()));
    return absl::OkStatus();
  }

  v1::DrainRequest request;
};

struct Move {
  void Declare(CLI::App& app) {
    app.add_option("CLUSTER", cluster)->required();
    app.add_option("HOST", *request.mutable_host(), "Where to")->required();
  }

  absl::Status Run(Invocation& invocation) {
    ASSIGN_OR_RETURN(const Client client, invocation.Connect());
    ASSIGN_OR_RETURN(*request.mutable_cluster(), client.Resolve(cluster));
    ASSIGN_OR_RETURN(const v1::MoveReply reply, client.Call(&Stub::Move, request));
    invocation.Report(ToJson(reply.cluster()),
                      fmt::format("{} is on {}.\n", request.cluster(), request.host()));
    return absl::OkStatus();
  }

  std::string cluster;
  v1::MoveRequest request;
};

struct Rebind {
  void Declare(CLI::App& app) {
    app.add_option("SIGNATURE", *request.mutable_signature(),
                   "That of the processors which have gone")
        ->required();
    app.add_option("HOST", *request.mutable_host(), "One with the new kind")->required();
  }

  absl::Status Run(Invocation& invocation) const {
    ASSIGN_OR_RETURN(const Client client, invocation.Connect());
    ASSIGN_OR_RETURN(const v1::RebindReply reply, client.Call(&Stub::Rebind, request));
    invocation.Report(ToJson(reply),
                      reply.clusters().empty()
                          ? fmt::format("No cluster has the signature {}.\n", request.signature())
                          : fmt::format("Gave {} the signature of {}.\n",
                                        Count(reply.clusters_size(), "cluster"), request.host()));
    return absl::OkStatus();
  }

  v1::RebindRequest request;
};

struct Events {
  void Declare(CLI::App& app) {
    app.add_option("--after", revision, "Begin after this revision [default: now]");
    app.add_option("-n,--count", count, "Stop after this many [default: never]");
  }

  static std::string Describe(const v1::Event& event) {
    const auto& ids = event.clusters();
    return fmt::format(
        "{}  {:<8} {}{}  {} {}\n",
        absl::FormatTime("%T", absl::FromUnixMicros(event.time_us()), absl::LocalTimeZone()),
        event.kind(), fmt::join(ids.begin(), ids.begin() + std::min(ids.size(), 3), " "),
        ids.size() > 3 ? fmt::format(" and {} more", ids.size() - 3) : "", event.host(),
        event.detail());
  }

  absl::Status Run(Invocation& invocation) {
    ASSIGN_OR_RETURN(const Client client, invocation.Connect());
    return client.Retry([&](Stub& stub, grpc::ClientContext& context) {
      v1::EventsRequest request;
      request.set_after_revision(revision);
      request.set_with_start(true);
      const auto stream = stub.Events(&context, request);
      for (v1::Event event; count > 0 && stream->Read(&event);) {
        revision = event.revision();
        if (event.kind() == "start") continue;
        --count;
        invocation.Report(ToJson(event), Describe(event));
        if (!CheckOutput().ok()) count = 0;
      }
      if (count == 0) context.TryCancel();
      const grpc::Status status = stream->Finish();
      return count == 0 ? grpc::Status::OK : status;
    });
  }

  uint64_t revision = 0;
  uint64_t count = -1;
};

struct Check {
  void Declare(CLI::App&) {}

  absl::Status Run(Invocation& invocation) const {
    ASSIGN_OR_RETURN(const Client client, invocation.Connect());
    ASSIGN_OR_RETURN(const v1::CheckReply reply, client.Call(&Stub::Check, {}));
    const Json report = ToJson(reply);
    Table counters;
    for (const auto& [name, count] : report["counters"].items()) {
      counters.push_back({name, count.dump()});
    }
    std::string text = Align(counters);
    for (const std::string& repair : reply.repaired()) text += "Repaired: " + repair + "\n";
    for (const std::string& problem : reply.problems()) text += "Problem: " + problem + "\n";
    const bool is_unfinished = reply.counters().contains("clusters_replaying");
    if (is_unfinished) {
      text += fmt::format("Still being replayed, so checked only as stored: {}.\n",
                          Count(reply.counters().at("clusters_replaying"), "cluster"));
    }
    const size_t problems = reply.problems_size();
    if (problems > 0) {
      text += Count(problems, "problem") + ".\n";
    } else {
      text +=
          is_unfinished ? "No problem so far. Check again after the replays.\n" : "All is well.\n";
    }
    invocation.Report(report, text);
    invocation.exit_code = problems == 0 ? 0 : 1;
    return absl::OkStatus();
  }
};

}  // namespace

void AddFleetCommands(CommandLine& line) {
  line.Heading("The fleet");
  line.Add<Up>("up", "Start etcd and hosts on this machine, or whichever have stopped");
  line.Add<Down>("down", "Checkpoint every cluster, and stop them all");
  line.Add<Status>("status", "Show what is running, and which clusters are stalled and why");
  line.Add<Hosts>("hosts", "List the hosts and their memory, or remove one");
  line.Add<Environments>("environments", "List the environments that are kept, or remove one");
  line.Add<Drain>("drain", "Move a host's clusters to others, and keep new ones off it");
  line.Add<Move>("move", "Move a cluster to another host while it runs");
  line.Add<Rebind>("rebind", "Let amd64 clusters go on after their kind of processor has gone");
  line.Add<Events>("events", "Follow forks, prunes and other changes");
  line.Add<Check>("check", "Recount every reference and verify every stored hash");
}

}  // namespace coppice::cli
