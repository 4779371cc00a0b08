// Breaking a cluster's network and machines, and mending them.

#include <absl/strings/str_split.h>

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

absl::Status Inject(Invocation& invocation, const std::string& cluster, const v1::Fault& fault) {
  ASSIGN_OR_RETURN(const Client client, invocation.Connect());
  v1::InjectRequest request;
  ASSIGN_OR_RETURN(*request.add_clusters(), client.Resolve(cluster));
  *request.mutable_fault() = fault;
  RETURN_IF_ERROR(client.Call(&Stub::Inject, request).status());
  if (fault.has_crash() || fault.has_reboot() || fault.has_rescue()) {
    invocation.Report(ToJson(fault), fault.has_crash()
                                         ? fault.crash() + " is off, until `coppice reboot`.\n"
                                         : fault.reboot() + fault.rescue() + " is booting.\n");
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
    if (boot_again) {
      app.add_flag("--rescue", rescue, "Start the agent alone, and nothing from the disk");
    }
  }

  absl::Status Run(Invocation& invocation) const {
    v1::Fault fault;
    boot_again ? fault.set_reboot(machine) : fault.set_crash(machine);
    if (rescue) fault.set_rescue(machine);
    return Inject(invocation, cluster, fault);
  }

  bool boot_again = false;
  bool rescue = false;
  std::string cluster;
  std::string machine;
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
  line.Add("reboot", "Cut a machine's power, and boot it again", CutPower{.boot_again = true});
  line.Add<Links>("links", "Show each link's faults and frames");
}

}  // namespace coppice::cli
