// Breaking a cluster's network and machines, and mending them.

#include <absl/strings/str_split.h>

#include "base/duration.h"
#include "cli/command_line.h"

namespace coppice::cli {
namespace {

void AddNames(const std::string& list, google::protobuf::RepeatedPtrField<std::string>& names) {
  for (const auto name : absl::StrSplit(list, ',', absl::SkipEmpty())) names.Add(std::string(name));
}

// To the API an empty list means all, which is not what a script's empty variable means.
std::string NamesAMachine(const std::string& list) {
  return list.find_first_not_of(',') == std::string::npos ? "name at least one machine" : "";
}

std::string DescribeFaults(const v1::LinksReply::Link& link) {
  std::string text = link.partitioned() ? ", partitioned" : "";
  if (link.delay_ns() != 0) {
    text += ", delayed by " + FormatDuration(std::chrono::nanoseconds(link.delay_ns()));
  }
  if (link.loss() != 0) text += fmt::format(", losing {:g}%", link.loss() * 100);
  return text.empty() ? text : text.substr(2);
}

absl::StatusOr<v1::LinksReply> ReadLinks(const Client& client, const std::string& id) {
  v1::LinksRequest request;
  request.set_cluster(id);
  return client.Call(&Stub::Links, request);
}

// Empty for a fault of links.
std::string DescribeEffect(const v1::Fault& fault) {
  using std::chrono::nanoseconds;
  switch (fault.kind_case()) {
    case v1::Fault::kCrash: return fault.crash() + " is off, until `coppice reboot`.";
    case v1::Fault::kReboot: return fault.reboot() + " is booting.";
    case v1::Fault::kRescue: return fault.rescue() + " is booting.";
    case v1::Fault::kReimage: return fault.reimage() + " is booting from its first disk.";
    case v1::Fault::kDestroy: return fault.destroy() + " is destroyed.";
    case v1::Fault::kJumpNs:
      return fmt::format("Every wall clock has moved forward by {}.",
                         FormatDuration(nanoseconds(fault.jump_ns())));
    case v1::Fault::kSkew:
      return fmt::format("The wall clock of {} has moved {} by {}.", fault.skew().machine(),
                         fault.skew().by_ns() < 0 ? "back" : "forward",
                         FormatDuration(nanoseconds(std::abs(fault.skew().by_ns()))));
    case v1::Fault::kDisk:
      return fmt::format("The disk {} of {} {}.", fault.disk().name(), fault.disk().machine(),
                         fault.disk().heal() ? "is healed" : "has that fault");
    default: return "";
  }
}

absl::Status Inject(Invocation& invocation, const std::string& cluster, const v1::Fault& fault) {
  ASSIGN_OR_RETURN(const Client client, invocation.Connect());
  v1::InjectRequest request;
  ASSIGN_OR_RETURN(*request.add_clusters(), client.Resolve(cluster));
  *request.mutable_fault() = fault;
  RETURN_IF_ERROR(client.Call(&Stub::Inject, request).status());
  if (const std::string effect = DescribeEffect(fault); !effect.empty()) {
    invocation.Report(ToJson(fault), effect + "\n");
    return absl::OkStatus();
  }
  ASSIGN_OR_RETURN(const v1::LinksReply reply, ReadLinks(client, request.clusters(0)));
  Json report = Json::array();
  Table rows;
  for (const v1::LinksReply::Link& link : reply.links()) {
    if (DescribeFaults(link).empty()) continue;
    report.push_back(ToJson(link));
    rows.push_back({link.source() + " -> " + link.target(), DescribeFaults(link)});
  }
  invocation.Report(report, rows.empty() ? "No link has a fault.\n" : Align(rows));
  return absl::OkStatus();
}

// The arguments of the commands that name links by their ends.
struct Ends {
  void Declare(CLI::App& app) {
    app.add_option("MACHINES", sources, "One end, such as m0 or m0,m1 [default: all]")
        ->check(NamesAMachine);
    app.add_option("OTHERS", targets, "The other end [default: all the others]")
        ->check(NamesAMachine);
    app.add_flag("--one-way", one_way, "Only from MACHINES to OTHERS");
  }

  void Fill(v1::Fault::Ends& ends) const {
    AddNames(sources, *ends.mutable_sources());
    AddNames(targets, *ends.mutable_targets());
    ends.set_one_way(one_way);
  }

  std::string sources;
  std::string targets;
  bool one_way = false;
};

struct Partition {
  void Declare(CLI::App& app) {
    app.add_option("CLUSTER", cluster)->required();
    app.add_option("SIDE", sides, "Such as m0,m1. A lone side is parted from all the others")
        ->required();
    app.add_flag("--one-way", one_way, "Lose only what a side sends to the sides after it");
  }

  absl::Status Run(Invocation& invocation) const {
    v1::Fault fault;
    v1::Fault::Partition& partition = *fault.mutable_partition();
    for (const std::string& side : sides) AddNames(side, *partition.add_sides()->mutable_names());
    partition.set_one_way(one_way);
    return Inject(invocation, cluster, fault);
  }

  std::string cluster;
  std::vector<std::string> sides;
  bool one_way = false;
};

struct Delay {
  void Declare(CLI::App& app) {
    app.add_option("CLUSTER", cluster)->required();
    ends.Declare(app);
    AddDuration(app, "--by", delay, "Each way, such as 200ms")->required();
  }

  absl::Status Run(Invocation& invocation) const {
    v1::Fault fault;
    ends.Fill(*fault.mutable_delay()->mutable_links());
    fault.mutable_delay()->set_delay_ns(delay.count());
    return Inject(invocation, cluster, fault);
  }

  std::string cluster;
  Ends ends;
  std::chrono::nanoseconds delay{};
};

struct Drop {
  void Declare(CLI::App& app) {
    app.add_option("CLUSTER", cluster)->required();
    ends.Declare(app);
    app.add_option("--rate", rate, "The fraction of frames to lose, from 0 to 1")->required();
  }

  absl::Status Run(Invocation& invocation) const {
    v1::Fault fault;
    ends.Fill(*fault.mutable_drop()->mutable_links());
    fault.mutable_drop()->set_rate(rate);
    return Inject(invocation, cluster, fault);
  }

  std::string cluster;
  Ends ends;
  double rate = 0;
};

struct Heal {
  void Declare(CLI::App& app) {
    app.add_option("CLUSTER", cluster)->required();
    ends.Declare(app);
  }

  absl::Status Run(Invocation& invocation) const {
    v1::Fault fault;
    ends.Fill(*fault.mutable_heal());
    return Inject(invocation, cluster, fault);
  }

  std::string cluster;
  Ends ends;
};

struct CutPower {
  void Declare(CLI::App& app) {
    app.add_option("CLUSTER", cluster)->required();
    app.add_option("MACHINE", machine)->required();
    if (kind == v1::Fault::kReboot) {
      app.add_flag("--rescue", rescue, "Start the agent alone, and nothing from the disk");
    }
  }

  absl::Status Run(Invocation& invocation) const {
    v1::Fault fault;
    switch (kind) {
      case v1::Fault::kReboot: fault.set_reboot(machine); break;
      case v1::Fault::kReimage: fault.set_reimage(machine); break;
      case v1::Fault::kDestroy: fault.set_destroy(machine); break;
      default: fault.set_crash(machine);
    }
    if (rescue) fault.set_rescue(machine);
    return Inject(invocation, cluster, fault);
  }

  v1::Fault::KindCase kind = v1::Fault::kCrash;
  bool rescue = false;
  std::string cluster;
  std::string machine;
};

struct Jump {
  void Declare(CLI::App& app) {
    app.add_option("CLUSTER", cluster)->required();
    AddDuration(app, "--by", by, "How far, such as 366d")->required();
  }

  absl::Status Run(Invocation& invocation) const {
    v1::Fault fault;
    fault.set_jump_ns(by.count());
    return Inject(invocation, cluster, fault);
  }

  std::string cluster;
  std::chrono::nanoseconds by{};
};

struct Skew {
  void Declare(CLI::App& app) {
    app.add_option("CLUSTER", cluster)->required();
    app.add_option("MACHINE", machine)->required();
    const auto parse = [this](std::string_view text) {
      const bool is_back = text.starts_with('-');
      if (is_back || text.starts_with('+')) text.remove_prefix(1);
      const auto duration = ParseDuration(std::string(text));
      if (!duration.ok())
        throw CLI::ValidationError("--by", std::string(duration.status().message()));
      by = is_back ? -*duration : *duration;
    };
    app.add_option_function<std::string>("--by", parse, "How far, such as 1h, or -1h to go back")
        ->type_name("DURATION")
        ->required();
  }

  absl::Status Run(Invocation& invocation) const {
    v1::Fault fault;
    fault.mutable_skew()->set_machine(machine);
    fault.mutable_skew()->set_by_ns(by.count());
    return Inject(invocation, cluster, fault);
  }

  std::string cluster;
  std::string machine;
  std::chrono::nanoseconds by{};
};

struct BreakDisk {
  void Declare(CLI::App& app) {
    app.add_option("CLUSTER", cluster)->required();
    app.add_option("MACHINE", machine)->required();
    app.add_option("DISK", name, "One of its `disks` in the environment")->required();
    if (change == v1::Fault::Disk::kFailures) {
      app.add_option("--reads", reads, "The fraction to fail, from 0 to 1");
      app.add_option("--writes", writes, "Likewise. With neither option, all requests fail");
    } else if (change == v1::Fault::Disk::kDelayNs) {
      AddDuration(app, "--by", delay, "For each request, such as 200ms")->required();
    } else if (change == v1::Fault::Disk::kRoomBytes) {
      AddSize(app, "--leaving", room_bytes, "How much more it will store, such as 100MiB");
    }
  }

  absl::Status Run(Invocation& invocation) const {
    v1::Fault fault;
    v1::Fault::Disk& disk = *fault.mutable_disk();
    disk.set_machine(machine);
    disk.set_name(name);
    if (change == v1::Fault::Disk::kFailures) {
      disk.mutable_failures()->set_reads(reads.value_or(writes ? 0 : 1));
      disk.mutable_failures()->set_writes(writes.value_or(reads ? 0 : 1));
    } else if (change == v1::Fault::Disk::kRoomBytes) {
      disk.set_room_bytes(room_bytes);
    } else {
      change == v1::Fault::Disk::kHeal ? disk.set_heal(true) : disk.set_delay_ns(delay.count());
    }
    return Inject(invocation, cluster, fault);
  }

  v1::Fault::Disk::ChangeCase change = v1::Fault::Disk::kHeal;
  std::string cluster;
  std::string machine;
  std::string name;
  std::optional<double> reads;
  std::optional<double> writes;
  std::chrono::nanoseconds delay{};
  uint64_t room_bytes = 0;
};

struct Links {
  void Declare(CLI::App& app) { app.add_option("CLUSTER", cluster)->required(); }

  absl::Status Run(Invocation& invocation) const {
    ASSIGN_OR_RETURN(const Client client, invocation.Connect());
    ASSIGN_OR_RETURN(const std::string id, client.Resolve(cluster));
    ASSIGN_OR_RETURN(const v1::LinksReply reply, ReadLinks(client, id));
    Table rows = {{"FROM", "TO", "SENT", "DELIVERED", "IN FLIGHT", "DROPPED", "FAULTS"}};
    for (const v1::LinksReply::Link& link : reply.links()) {
      rows.push_back({link.source(), link.target(), std::to_string(link.sent()),
                      std::to_string(link.delivered()), std::to_string(link.in_flight()),
                      std::to_string(link.dropped()), DescribeFaults(link)});
    }
    invocation.Report(ToJson(reply.links()), Align(rows));
    return absl::OkStatus();
  }

  std::string cluster;
};

}  // namespace

void AddFaultCommands(CommandLine& line) {
  line.Heading("Faults");
  line.Add<Partition>("partition", "Keep machines from reaching each other");
  line.Add<Delay>("delay", "Slow the links between machines");
  line.Add<Drop>("drop", "Have the links between machines lose frames");
  line.Add<Heal>("heal", "Undo partitions, delays and losses");
  line.Add<CutPower>("crash", "Cut a machine's power");
  line.Add("reboot", "Cut a machine's power, and boot it again", CutPower{v1::Fault::kReboot});
  line.Add("reimage", "Boot a machine from its first disk, as a new node",
           CutPower{v1::Fault::kReimage});
  line.Add("destroy", "Cut a machine's power for good, and discard its disk",
           CutPower{v1::Fault::kDestroy});
  line.Add("fail-disk", "Have a machine's data disk answer with errors",
           BreakDisk{v1::Fault::Disk::kFailures});
  line.Add("slow-disk", "Have a machine's data disk answer late",
           BreakDisk{v1::Fault::Disk::kDelayNs});
  line.Add("fill-disk", "Have a machine's data disk run out of room before its end",
           BreakDisk{v1::Fault::Disk::kRoomBytes});
  line.Add<BreakDisk>("heal-disk", "Undo a data disk's errors, delay and lack of room");
  line.Add<Jump>("jump", "Move every machine's wall clock forward");
  line.Add<Skew>("skew", "Move one machine's wall clock");
  line.Add<Links>("links", "Show each link's faults and frames");
}

}  // namespace coppice::cli
