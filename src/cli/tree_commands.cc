// Listing, changing and pruning clusters.

#include "cli/command_line.h"
#include "cli/group_calls.h"
#include "cli/signals.h"
#include "cli/tree_drawing.h"

namespace coppice::cli {
namespace {

struct List {
  void Declare(CLI::App& app) {
    if (as_tree) app.add_flag("-a,--all", all, "Show every member of large groups");
    if (!as_tree) app.add_flag("-q,--quiet", quiet, "Print only ids");
    AddLabels(app, "-l,--label", *request.mutable_labels(), "Only clusters with this label");
  }

  absl::Status Run(Invocation& invocation) {
    ASSIGN_OR_RETURN(const Client client, invocation.Connect());
    request.set_with_pruned_ancestors(as_tree);
    ASSIGN_OR_RETURN(const v1::ListReply reply, client.Call(&Stub::List, request));
    Table rows;
    if (!quiet) rows.push_back({"CLUSTER", "PARENT", "STATE", "HOST", "ENVIRONMENT", "LABELS"});
    for (const v1::Cluster& cluster : reply.clusters()) {
      rows.push_back({cluster.id(), cluster.parent_id(), DescribeState(cluster), cluster.host(),
                      cluster.environment(), DescribeLabels(cluster)});
      if (quiet) rows.back().resize(1);
    }
    std::string text = as_tree ? DrawTree(reply.clusters(), all) : Align(rows);
    if (reply.clusters().empty() && request.labels().empty() && !quiet) {
      text = "There are no clusters. Try `coppice create minimal`.\n";
    }
    invocation.Report(ToJson(reply.clusters()), text);
    return absl::OkStatus();
  }

  bool as_tree = false;
  bool all = false;
  bool quiet = false;
  v1::ListRequest request;
};

// Makes the change that it is constructed with, or the one that its options give.
struct Update {
  void Declare(CLI::App& app) {
    app.add_option("CLUSTER", clusters)->required();
    if (request.ByteSizeLong() != 0) return;
    AddLabels(app, "-l,--label", *request.mutable_labels(), "An empty value removes the label");
    AddDuration(app, "--ttl", ttl, "Prune this long from now, or with 0, never");
  }

  absl::Status Run(Invocation& invocation) {
    ASSIGN_OR_RETURN(const Client client, invocation.Connect());
    RETURN_IF_ERROR(client.Resolve(clusters, request.mutable_clusters()));
    if (ttl.count() >= 0) request.set_ttl_us(ToMicroseconds(ttl));
    ASSIGN_OR_RETURN(const v1::UpdateReply reply, UpdateGroup(client, request));
    Table rows;
    for (const v1::Cluster& cluster : reply.clusters()) {
      rows.push_back({cluster.id(), DescribeState(cluster), DescribeLabels(cluster)});
    }
    invocation.Report(ToJson(reply.clusters()), Align(rows));
    return absl::OkStatus();
  }

  v1::UpdateRequest request;
  std::vector<std::string> clusters;
  std::chrono::nanoseconds ttl{-1};
};

Update Setting(void (v1::UpdateRequest::*set)(bool), bool value) {
  Update update;
  (update.request.*set)(value);
  return update;
}

struct Advance {
  void Declare(CLI::App& app) {
    app.add_option("CLUSTER", cluster)->required();
    AddDuration(app, "DURATION", duration, "Of guest time, such as 60 or 500ms")->required();
    AddDeadline(app, deadline);
  }

  absl::Status Run(Invocation& invocation) const {
    ASSIGN_OR_RETURN(const Client unlimited, invocation.Connect());
    const Interruption interruption;
    const Client client = unlimited.Within(deadline).Until(interruption.token());
    v1::AdvanceRequest request;
    ASSIGN_OR_RETURN(*request.add_clusters(), client.Resolve(cluster));
    request.set_duration_ns(duration.count());
    RETURN_IF_ERROR(client.Call(&Stub::Advance, request).status());
    v1::InspectRequest inspect;
    inspect.set_cluster(request.clusters(0));
    ASSIGN_OR_RETURN(const v1::InspectReply now, client.Call(&Stub::Inspect, inspect));
    invocation.Report(ToJson(now.moment()), fmt::format("{} is at {:.6f} s.\n", inspect.cluster(),
                                                        now.moment().instant_ns() / 1e9));
    return absl::OkStatus();
  }

  std::string cluster;
  std::chrono::nanoseconds duration{};
  std::chrono::nanoseconds deadline{};
};

struct Prune {
  void Declare(CLI::App& app) {
    app.add_option("CLUSTER", clusters)->required();
    app.add_flag("-f,--force", force, "Even those that are protected");
    app.add_flag("-r,--recursive", recursive, "Their descendants too");
  }

  absl::Status Run(Invocation& invocation) const {
    ASSIGN_OR_RETURN(const Client client, invocation.Connect());
    v1::PruneRequest request;
    RETURN_IF_ERROR(client.Resolve(clusters, request.mutable_clusters()));
    request.set_force(force);
    request.set_recursive(recursive);
    ASSIGN_OR_RETURN(const v1::PruneReply reply, client.Call(&Stub::Prune, request));
    invocation.Report(ToJson(reply), "Pruned " + Count(reply.pruned_size(), "cluster") + ".\n");
    return absl::OkStatus();
  }

  std::vector<std::string> clusters;
  bool force = false;
  bool recursive = false;
};

}  // namespace

void AddTreeCommands(CommandLine& line) {
  using v1::UpdateRequest;
  line.Add("tree", "Draw the fork tree", List{.as_tree = true});
  line.Add<List>("list", "List the clusters");
  line.Add("pause", "Stop clusters' clocks", Setting(&UpdateRequest::set_paused, true));
  line.Add("resume", "Start them again", Setting(&UpdateRequest::set_paused, false));
  line.Add<Advance>("advance", "Run a cluster ahead, as fast as it can go");
  line.Add("protect", "Keep clusters from expiring, and from being pruned without force",
           Setting(&UpdateRequest::set_is_protected, true));
  line.Add("unprotect", "Undo that", Setting(&UpdateRequest::set_is_protected, false));
  line.Add("share", "Let every user of the fleet fork clusters",
           Setting(&UpdateRequest::set_shared, true));
  line.Add("unshare", "Undo that", Setting(&UpdateRequest::set_shared, false));
  line.Add("release", "Bring quarantined clusters back, paused",
           Setting(&UpdateRequest::set_release, true));
  line.Add<Update>("update", "Change clusters' labels or time to live");
  line.Add<Prune>("prune", "Remove clusters. Their descendants live on");
}

}  // namespace coppice::cli
