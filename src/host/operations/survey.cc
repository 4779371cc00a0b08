#include "host/operations/survey.h"

#include <google/protobuf/util/json_util.h>

#include <nlohmann/json.hpp>
#include <ranges>

#include "host/api/api.h"

namespace coppice::survey {
namespace {

using Json = nlohmann::json;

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
std::string Tree(const tree::TreeView& journal, const std::optional<std::string>& only_user) {
  std::string entries;
  std::vector<tree::Node> nodes;
  for (tree::ClusterId last;; last = nodes.back().id()) {
    nodes.clear();
    journal.Read([&](const tree::Tree& tree) {
      for (const tree::Node* node : tree.SliceAfter(last)) nodes.push_back(*node);
    });
    if (nodes.empty()) break;
    for (const tree::Node& node : nodes) {
      if (tree::IsStandIn(node)) continue;
      if (only_user && node.settings().user() != *only_user) continue;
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

absl::StatusOr<std::string> Hosts(const SiteParts& host, bool with_troubles) {
  v1::HostsRequest request;
  request.set_with_troubles(with_troubles);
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
