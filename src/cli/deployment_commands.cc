// Making a fleet of several machines (docs/deployment.md).

#include <absl/strings/ascii.h>
#include <spdlog/spdlog.h>

#include <csignal>
#include <set>

#include "base/file.h"
#include "cli/command_line.h"
#include "cli/local_fleet.h"
#include "host/blobs/environment_cache.h"
#include "host/rpc/log.h"
#include "host/run.h"

namespace coppice::cli {
namespace {

namespace fs = std::filesystem;

std::string MachineOf(const std::string& address) { return address.substr(0, address.rfind(':')); }

const CLI::Validator& IsAddress() {
  static const CLI::Validator check(
      [](std::string& address) {
        // etcd's URLs are what its own tools take, so people paste them.
        if (const size_t end = address.find("://"); end != std::string::npos) {
          address.erase(0, end + 3);
        }
        const size_t colon = address.rfind(':');
        const bool valid =
            colon != std::string::npos && colon > 0 && colon + 1 < address.size() &&
            address.find_first_not_of("0123456789", colon + 1) == std::string::npos &&
            std::strtoull(&address[colon + 1], nullptr, 10) <= UINT16_MAX;
        return valid ? "" : "'" + address + "' is not an ADDRESS:PORT";
      },
      "");
  return check;
}

CLI::Option* AddAddresses(CLI::App& app, const std::string& name, std::vector<std::string>& list,
                          const std::string& description) {
  return app.add_option(name, list, description)
      ->delimiter(',')
      ->transform(IsAddress())
      ->type_name("ADDRESS:PORT,");
}

// What every server is told: where it is, and which fleet it belongs to.
struct Server {
  void Declare(CLI::App& app) {
    app.add_option("--dir", dir, "Its own folder")->required()->type_name("DIR");
    app.add_option("--listen", listen)->transform(IsAddress())->type_name("ADDRESS:PORT");
    app.add_option("--advertise", advertise, "What others call [default: as --listen]")
        ->transform(IsAddress())
        ->type_name("ADDRESS:PORT");
    AddAddresses(app, "--etcd", etcd, "Its members [default: from $COPPICE_DIR/etcd-endpoints]");
    app.add_option("--tls", tls_dir, "The fleet's credentials [default: $COPPICE_DIR/tls]")
        ->type_name("DIR");
  }

  absl::Status FillIn(const Invocation& invocation) {
    if (listen.empty()) return absl::InvalidArgumentError("Say where to --listen.");
    dir = fs::weakly_canonical(fs::absolute(dir) / ".");
    if (!dir.has_filename()) dir = dir.parent_path();
    if (tls_dir.empty()) tls_dir = invocation.Folder() / "tls";
    if (advertise.empty() && MachineOf(listen) == "0.0.0.0") {
      return absl::InvalidArgumentError("Others cannot call 0.0.0.0. Give --advertise NAME:PORT.");
    }
    if (etcd.empty()) etcd = ReadAddresses(invocation.Folder() / kEtcdEndpoints);
    if (!etcd.empty()) return absl::OkStatus();
    return absl::InvalidArgumentError(
        "Give --etcd, or set COPPICE_DIR to a folder that `coppice init-fleet` or `coppice up` "
        "made.");
  }

  fs::path dir;
  std::string listen;
  std::string advertise;
  std::vector<std::string> etcd;
  fs::path tls_dir;
};

// An empty file in the fleet's folder, which gives every member --resume-without-one.
constexpr char kResumeWithoutOne[] = "allow-resume-without-one";
// An earlier `init-fleet` made this one unasked, so it shows nobody's choice.
constexpr char kFormerResumeWithoutOne[] = "resume-without-one";

// A file in the fleet's folder, with the --objects of every host that is given none.
constexpr char kObjectsPlace[] = "objects-place";

absl::Status CheckMayResumeWithoutOne(const std::vector<std::string>& members) {
  if (members.size() >= 5) return absl::OkStatus();
  return absl::InvalidArgumentError(
      fmt::format("--resume-without-one needs five members of etcd. With {} it could lose writes.",
                  members.size()));
}

struct InitFleet {
  void Declare(CLI::App& app) {
    AddAddresses(app, "--etcd", etcd,
                 "Its members. Each also uses the next two ports [default: port 7379 of the "
                 "first five machines in --hosts, or else three members]");
    // Off by default: tree::LocalEtcd::Options says what it gains and risks, and when to give it.
    app.add_flag("--resume-without-one", resume_without_one,
                 "Let four members of five resume after a power cut. Two old disks can then lose "
                 "writes");
    AddAddresses(app, "--hosts", hosts, "Those that clients try first")->required();
    app.add_option("--spare", spares, "Other machines that may one day run a member of etcd")
        ->delimiter(',')
        ->type_name("NAME,");
    app.add_option("--objects", objects,
                   "Where unused clusters go: s3://BUCKET/PREFIX, or a folder that all hosts share")
        ->type_name("PLACE");
  }

  void ChooseMembers() {
    for (const std::string& host : hosts) {
      const std::string member = MachineOf(host) + ":7379";
      if (std::ranges::count(etcd, member) == 0) etcd.push_back(member);
    }
    for (int port = 7382; etcd.size() < 3; port += 3) {
      etcd.push_back(fmt::format("{}:{}", MachineOf(hosts[0]), port));
    }
    etcd.resize(etcd.size() < 5 ? 3 : 5);
  }

  absl::Status Run(Invocation& invocation) {
    if (etcd.empty()) ChooseMembers();
    for (const std::string& member : etcd) {
      if (MachineOf(member).find(':') == std::string::npos) continue;
      return absl::InvalidArgumentError(fmt::format(
          "A member of etcd cannot have an IPv6 address, as in {}. Give a name or an IPv4 address.",
          member));
    }
    if (etcd.size() < 3 || std::set(etcd.begin(), etcd.end()).size() < etcd.size()) {
      return absl::InvalidArgumentError(
          "etcd needs three members or more, each at an address of its own, to outvote an old or "
          "damaged disk. A machine can run several, three ports apart. Or leave out --etcd.");
    }
    for (const std::string& member : etcd) {
      for (std::string next : {PortsAbove(member, 1), PortsAbove(member, 2)}) {
        if (std::ranges::count(etcd, next) == 0 && IsAddress()(next).empty()) continue;
        return absl::InvalidArgumentError(fmt::format(
            "The member of etcd at {} also needs the next two ports, and cannot have {}.", member,
            next));
      }
    }
    if (resume_without_one) RETURN_IF_ERROR(CheckMayResumeWithoutOne(etcd));
    // This machine need not reach the store, or have its keys.
    if (!objects.empty() && !objects.starts_with("s3://") && !objects.starts_with('/')) {
      return absl::InvalidArgumentError(fmt::format(
          "--objects '{}' is neither s3://BUCKET/PREFIX nor a folder's whole path.", objects));
    }
    const fs::path folder = invocation.Folder();
    std::error_code ignored;
    if (IsOfAnotherFleet(folder) || fs::exists(folder / "tls", ignored) ||
        fs::exists(folder / kDescription, ignored)) {
      return absl::FailedPreconditionError(
          fmt::format("There is a fleet in {} already. Use another folder.", folder.string()));
    }
    std::vector<std::string> machines = spares;
    std::erase(machines, "");  // As a script gives it, for an empty list.
    std::ranges::transform(etcd, std::back_inserter(machines), MachineOf);
    if (fs::create_directories(folder, ignored)) fs::permissions(folder, fs::perms::owner_all);
    RETURN_IF_ERROR(Credentials::Issue(folder / "tls", machines));
    RETURN_IF_ERROR(WriteEndpoints(folder, hosts, etcd));
    if (resume_without_one) RETURN_IF_ERROR(WriteFileAtomically(folder / kResumeWithoutOne, ""));
    if (!objects.empty())
      RETURN_IF_ERROR(WriteFileAtomically(folder / kObjectsPlace, objects + "\n"));
    invocation.Report(
        {{"dir", folder.string()}, {"etcd", etcd}, {"resume_without_one", resume_without_one}},
        fmt::format("Copy {} to each server. Clients need only its endpoints and tls/client.\n"
                    "etcd's members are {}. After a power cut {} must come back.\n",
                    folder.string(), fmt::join(etcd, ", "),
                    resume_without_one ? "all but one of them" : "all of them"));
    return absl::OkStatus();
  }

  std::vector<std::string> etcd;
  std::vector<std::string> hosts;
  std::vector<std::string> spares;
  std::string objects;
  bool resume_without_one = false;
};

struct EtcdMember {
  void Declare(CLI::App& app) {
    server.Declare(app);
    AddSize(app, "--quota", quota_bytes,
            "The most that it may hold, alike for all [default: 8GiB]");
    CLI::Option* founding =
        app.add_flag("--found", found, "Only prepare its folder for a new fleet. Do this once");
    // These four are off by default. tree::LocalEtcd's Options and Overrides say what each gains
    // and risks, and when to give it.
    app.add_flag("--resume-without-one", resume_without_one,
                 "Without a quorum, go on once four members of five are heard. Two old disks can "
                 "then lose writes [default: as `init-fleet` was told]")
        ->excludes(founding);
    app.add_flag("--trust-disk", overrides.trust_disk,
                 "Without a quorum, vote at once. An old disk can then lose writes")
        ->excludes(founding);
    app.add_flag("--stand-in", overrides.stand_in,
                 "If a quorum needs it, vote on an empty disk, provided that no write is lost")
        ->excludes(founding);
    app.add_flag("--accept-loss", overrides.accept_loss,
                 "If most disks are lost, go on from what is left, which may lack the last writes")
        ->excludes(founding);
  }

  absl::Status Run(Invocation& invocation) {
    if (found) return tree::LocalEtcd({.dir = server.dir}).Found();
    RETURN_IF_ERROR(server.FillIn(invocation));
    RETURN_IF_ERROR(CheckEtcdQuota(quota_bytes));
    const std::string address = server.advertise.empty() ? server.listen : server.advertise;
    if (std::ranges::count(server.etcd, address) == 0) {
      return absl::InvalidArgumentError(fmt::format("{} is not among etcd's members, which are {}.",
                                                    address, fmt::join(server.etcd, ", ")));
    }
    if (resume_without_one) RETURN_IF_ERROR(CheckMayResumeWithoutOne(server.etcd));
    std::error_code absent;
    resume_without_one |= fs::exists(invocation.Folder() / kResumeWithoutOne, absent);
    static std::atomic<int> stop_signal = 0;
    static std::atomic<pid_t> sender = 0;
    struct sigaction on_stop {};
    on_stop.sa_flags = SA_SIGINFO | SA_RESTART;
    on_stop.sa_sigaction = [](int signal, siginfo_t* info, void*) {
      sender = info->si_pid;
      stop_signal = signal;
    };
    for (const int signal : {SIGTERM, SIGINT}) sigaction(signal, &on_stop, nullptr);
    // As in a host. They would end the member without a word.
    for (const int signal : {SIGPIPE, SIGHUP}) std::signal(signal, SIG_IGN);
    StartLog(address);
    if (!resume_without_one && fs::exists(invocation.Folder() / kFormerResumeWithoutOne, absent)) {
      spdlog::warn(
          "The file {} has no effect: after a power cut all members must come back. To let four go "
          "on, though two old disks can then lose writes, rename it {}.",
          (invocation.Folder() / kFormerResumeWithoutOne).string(), kResumeWithoutOne);
    }
    tree::LocalEtcd member({"etcd", address, server.listen, server.etcd, server.dir, server.tls_dir,
                            server.dir / "etcd.pid", server.dir / "etcd.log", quota_bytes,
                            resume_without_one});
    RETURN_IF_ERROR(member.Supervise(overrides, [] { return stop_signal != 0; }));
    spdlog::info("Stopped by {} from process {}.", stop_signal == SIGINT ? "SIGINT" : "SIGTERM",
                 sender.load());
    return absl::OkStatus();
  }

  Server server;
  bool found = false;
  bool resume_without_one = false;
  uint64_t quota_bytes = tree::LocalEtcd::kDefaultQuotaBytes;
  tree::LocalEtcd::Overrides overrides;
};

struct Host {
  void Declare(CLI::App& app) {
    server.Declare(app);
    AddSize(app, "--memory", options.memory_bytes, "Its budget [default: half this machine's]");
    app.add_option("--name", options.name, "[default: what it advertises, or its folder's]");
    app.add_option("--rack", options.rack, "Copies avoid hosts that name the same one")
        ->envname("COPPICE_RACK");
    app.add_flag("--ephemeral", options.ephemeral, "It may vanish, so it holds no counted copy");
    app.add_option(
           "--outside", options.outside,
           "What guests may download: public, NAME, NAME=MIRROR or WORD=NAME,... [default: none]")
        ->type_name("REACH")
        ->allow_extra_args(false)
        ->envname("COPPICE_OUTSIDE");
    app.add_option("--objects", options.objects,
                   "Where unused clusters go: s3://BUCKET/PREFIX, or a folder that all hosts share")
        ->type_name("PLACE")
        ->envname("COPPICE_OBJECTS");
    app.add_option("--standby-every", options.standby_every_cpu_seconds,
                   "The CPU seconds that a cluster may have to replay if this host is lost "
                   "[default: 12]")
        ->envname("COPPICE_STANDBY_EVERY")
        ->check(CLI::Range(1.0, 150.0));
    app.add_option("--threads", options.threads, "For guests [default: one a CPU]");
    app.add_option("--overcommit", options.overcommit,
                   "Admit live clusters as if it had this many times its threads [default: 1]")
        ->check(CLI::PositiveNumber);
    app.add_option("--warm-hosts", options.warm_hosts,
                   "Keep a likely parent's pages on up to this many others [default: 12]")
        ->envname("COPPICE_WARM_HOSTS");
    app.add_option("--rebalance", options.rebalance,
                   "Move clusters away while it cannot keep them at pace [default: on]")
        ->envname("COPPICE_REBALANCE")
        ->type_name("on|off");
    app.add_option("--checkups", options.checkups,
                   "Check its CPU, link and disk, and take no groups while sick [default: on]")
        ->envname("COPPICE_CHECKUPS")
        ->type_name("on|off");
    app.add_option("--web", options.web, "Serve its metrics and its page over HTTPS, here")
        ->transform(IsAddress())
        ->type_name("ADDRESS:PORT");
  }

  absl::Status Run(Invocation& invocation) {
    RETURN_IF_ERROR(server.FillIn(invocation));
    options.dir = server.dir;
    options.listen = server.listen;
    options.advertise = server.advertise;
    options.etcd = server.etcd;
    options.tls_dir = server.tls_dir;
    options.is_named_after_dir = options.name.empty();
    if (options.name.empty()) options.name = server.advertise;
    if (options.name.empty()) options.name = options.dir.filename();
    if (options.memory_bytes == 0) options.memory_bytes = DefaultBudget();
    if (options.objects.empty()) {
      const absl::StatusOr<std::string> place = ReadFile(invocation.Folder() / kObjectsPlace);
      if (place.ok()) options.objects = std::string(absl::StripAsciiWhitespace(*place));
    }
    // The members that `coppice up` starts have no supervisor to do this.
    if (const auto local = LocalFleet::Load(fs::absolute(server.tls_dir).parent_path());
        local.ok()) {
      options.check_etcd = local->WatchEtcdFiles();
    }
    RETURN_IF_ERROR(CheckAddressIsFree(options.listen));
    return RunHost(options);
  }

  Server server;
  HostOptions options;
};

struct Cached {
  void Declare(CLI::App& app) {
    app.add_option("environment", environment)->required();
    app.add_option("--arch", arch, "amd64 or riscv64 [default: the environment's own]")
        ->envname("COPPICE_ARCH");
    app.add_option("--machine-version", machine_version, "[default: the newest]");
  }

  absl::Status Run(Invocation& invocation) const {
    ASSIGN_OR_RETURN(const fs::path source, FindEnvironment(environment));
    std::optional<Architecture> architecture;
    if (!arch.empty()) {
      ASSIGN_OR_RETURN(architecture, ParseArchitecture(arch));
    }
    ASSIGN_OR_RETURN(Environment read, ReadEnvironment(source, architecture));
    read.config.set_machine_version(machine_version);
    ASSIGN_OR_RETURN(const std::string key, environment_cache::KeyOf(read));
    const absl::StatusOr<fs::path> folder = environment_cache::FolderOf(key);
    if (absl::IsNotFound(folder.status())) {
      return absl::NotFoundError(fmt::format(
          "{0} has not been booted on this machine. `coppice create {0}` does that.", environment));
    }
    RETURN_IF_ERROR(folder.status());
    invocation.Report({{"dir", folder->string()}}, folder->string() + "\n");
    return absl::OkStatus();
  }

  std::string environment;
  std::string arch;
  uint32_t machine_version = 0;
};

}  // namespace

void AddDeploymentCommands(CommandLine& line) {
  line.Heading("A fleet of several machines");
  line.Add<InitFleet>("init-fleet", "Make its folder: credentials and addresses");
  line.Add<EtcdMember>("etcd", "Run one member of its etcd, in the foreground");
  line.Add<Host>("host", "Run one host, in the foreground");
  line.Add<Cached>("cached", "Print the folder of a booted environment, to copy to other machines");
}

}  // namespace coppice::cli
