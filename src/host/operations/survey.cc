#include "host/operations/survey.h"

#include <google/protobuf/util/json_util.h>

#include <nlohmann/json.hpp>
#include <ranges>

#include "host/api/api.h"

namespace coppice::survey {
namespace {

using Json = nlohmann::json;

// Every fork needs the tree's lock, so it is held for only this many nodes at a time.
constexpr size_t kNodesAtOnce = 32;
constexpr int kLatestCommands = 100;
// The search for them ends after this many replies of History, which cover what is retained.
constexpr int kMaxHistoryPages = 21;

std::string Dump(const Json& value) {
  return value.dump(-1, ' ', false, Json::error_handler_t::replace);
}

// Its field names are those of the API. Zeros and empty lists are left out.
std::string Dump(const SiteParts& host, const google::protobuf::Message& message) {
  const auto slot = host.pages.Take();
  return Blocking([&] {
    google::protobuf::util::JsonPrintOptions options;
    options.preserve_proto_field_names = true;
    std::string text;
    std::ignore = google::protobuf::util::MessageToJsonString(message, &text, options);
    return text;
  });
}

Json NodeAsJson(const tree::Node& node) {
  const tree::Settings& settings = node.settings();
  Json entry = {{"id", node.id()},
                {"parent", node.parent_id()},
                {"generation", node.generation()},
                {"group", node.group_id()},
                {"index", node.index()},
                {"created_ms", node.created_unix_ms()},
                {"birth_order", tree::BirthOrderOf(node)},
                {"host", node.owner()},
                {"state", node.pruned()                     ? "pruned"
                          : !settings.quarantined().empty() ? "quarantined"
                          : settings.paused()               ? "paused"
                          : settings.stepped()              ? "stepped"
                                                            : "live"}};
  if (node.parent_id().empty()) entry["environment"] = node.environment();
  if (settings.is_protected()) entry["protected"] = true;
  for (const auto& [key, value] : settings.labels()) entry["labels"][key] = value;
  return entry;
}

absl::StatusOr<v1::InspectReply> Inspect(const SiteParts& host, const tree::ClusterId& id,
                                         bool weigh) {
  v1::InspectRequest request;
  request.set_cluster(id);
  request.set_with_weights(weigh);
  return host.router.AskOwner({&id, 1}, &ApiStub::AsyncInspect, request, Call(),
                              [&] { return api::Inspect(host.for_state, request, Call()); });
}

// A piece of a command that streams.
bool IsChatter(const v1::RecordedInput& input) {
  return input.kind() == "send" || input.kind() == "receive" || input.kind() == "resize";
}

}  // namespace

// The tree may change meanwhile, so a node's parent may be missing. The next survey is whole.
std::string Tree(const tree::TreeView& journal) {
  std::vector<tree::ClusterId> ids = journal.Read([](const tree::Tree& tree) {
    const auto keys = std::views::keys(tree.nodes());
    return std::vector(keys.begin(), keys.end());
  });
  std::ranges::sort(ids);

  std::string entries;
  for (size_t first = 0; first < ids.size(); first += kNodesAtOnce) {
    std::vector<tree::Node> nodes;
    journal.Read([&](const tree::Tree& tree) {
      for (size_t i = first; i < std::min(first + kNodesAtOnce, ids.size()); ++i) {
        if (const tree::Node* node = tree.Find(ids[i])) nodes.push_back(*node);
      }
    });
    for (const tree::Node& node : nodes) {
      entries += (entries.empty() ? "" : ",") + Dump(NodeAsJson(node));
    }
  }
  return "[" + entries + "]";
}

std::string Targets(const tree::TreeView& journal) {
  Json targets = Json::array();
  journal.Read([&](const tree::Tree& tree) {
    for (const auto& [name, host] : tree.hosts()) {
      const bool retired = tree.IsEvacuated(name) && !tree.IsAlive(name);
      if (host.web_address().empty() || retired) continue;
      targets.push_back({{"targets", {host.web_address()}}, {"labels", {{"instance", name}}}});
    }
  });
  return Dump(targets);
}

absl::StatusOr<std::string> Hosts(const SiteParts& host) {
  v1::HostsRequest request;
  request.set_with_troubles(true);
  Call call;
  ASSIGN_OR_RETURN(const v1::HostsReply reply, api::Hosts(host, request, call));
  return Dump(host, reply);
}

absl::StatusOr<std::string> Cluster(const SiteParts& host, const tree::ClusterId& id) {
  ASSIGN_OR_RETURN(const v1::InspectReply reply, Inspect(host, id, /*weigh=*/false));
  return Dump(host, reply);
}

absl::StatusOr<std::string> Commands(const SiteParts& host, const tree::ClusterId& id) {
  v1::HistoryRequest request;
  request.set_cluster(id);
  request.set_limit(kLatestCommands);
  v1::HistoryReply commands;
  for (int pages = 0; pages < kMaxHistoryPages; ++pages) {
    ASSIGN_OR_RETURN(const v1::HistoryReply page,
                     host.router.AskOwner({&id, 1}, &ApiStub::AsyncHistory, request, Call(), [&] {
                       return api::History(host.for_state, request, Call());
                     }));
    for (const v1::RecordedInput& input : std::views::reverse(page.inputs())) {
      if (!IsChatter(input)) *commands.add_inputs() = input;
      request.set_before(input.moment().input_count());
    }
    commands.set_more(page.more());
    commands.set_forgotten(page.forgotten());
    if (!page.more() || commands.inputs_size() >= kLatestCommands) break;
  }
  std::ranges::reverse(*commands.mutable_inputs());
  return Dump(host, commands);
}

absl::StatusOr<std::string> Memory(const SiteParts& host, const tree::ClusterId& id) {
  ASSIGN_OR_RETURN(const v1::InspectReply reply, Inspect(host, id, /*weigh=*/true));
  return Dump(host, reply.activity());
}

}  // namespace coppice::survey
