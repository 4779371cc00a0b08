#include "host/api/authorize.h"

#include <absl/strings/str_split.h>

#include <algorithm>

#include "host/api/request_ids.h"
#include "host/rpc/errors.h"
#include "pages/hash.h"
#include "tree/keys.h"

namespace coppice::api {
namespace {

using google::protobuf::Descriptor;
using google::protobuf::FieldDescriptor;
using google::protobuf::Message;

// What one request needs, beyond a credential.
struct Demand {
  std::vector<tree::ClusterId> clusters;
  bool may_be_shared = false;  // Otherwise they must all be the user's own.
  std::string fork_id;         // If this fork has been made, its parent no longer matters.
  std::string_view forbidden;  // What the request asks that only the administrator may, if any.
};

// Confines a request to what is the user's, and adds to what it needs.
using Rule = std::function<void(const std::string& user, Message& request, Demand& demand)>;

template <typename Request>
std::pair<const Descriptor*, Rule> Allow(
    const std::function<void(const std::string& user, Request&, Demand&)>& confine = nullptr) {
  return {Request::descriptor(), [confine](const std::string& user, Message& it, Demand& demand) {
            if (confine) confine(user, static_cast<Request&>(it), demand);
          }};
}

void ConfinePage(const std::string& user, v1::PageRequest& request, Demand& demand) {
  request.set_user(user);
  const std::vector<std::string> parts = absl::StrSplit(request.path(), '/');
  if (parts.size() > 2 && parts[1] == "clusters") demand.clusters.push_back(parts[2]);
  if (request.path() == "/metrics" || request.path() == "/targets") {
    demand.forbidden = "read the fleet's metrics";
  }
}

const std::map<const Descriptor*, Rule>& Rules() {
  const auto for_user = [](const std::string& user, auto& request, Demand&) {
    request.set_user(user);
  };
  const auto own_recording = [](const std::string& user, auto& request, Demand&) {
    request.set_name(tree::Recordings::OfUser(user, request.name()));
  };
  static const std::map<const Descriptor*, Rule> rules = {
      Allow<v1::CreateRequest>([](const std::string& user, auto& request, Demand& demand) {
        // It names pages by their hashes, which say nothing of whose they are.
        if (request.has_saved()) demand.forbidden = "load a saved cluster";
        // The messages that carry a folder have no source.
        if (request.source_case() != v1::CreateRequest::SOURCE_NOT_SET) {
          request.mutable_settings()->set_user(user);
        }
      }),
      Allow<v1::ForkRequest>([](const std::string& user, auto& request, Demand& demand) {
        request.mutable_settings()->set_user(user);
        demand.may_be_shared = true;
        demand.fork_id = request.request_id();
      }),
      Allow<v1::PreloadRequest>(
          [](const std::string&, auto&, Demand& demand) { demand.may_be_shared = true; }),
      Allow<v1::ListRequest>([](const std::string& user, auto& request, Demand& demand) {
        request.set_user(user);
        demand.may_be_shared = true;
      }),
      Allow<v1::UpdateRequest>([](const std::string&, auto& request, Demand& demand) {
        if (request.release()) demand.forbidden = "release a cluster from quarantine";
      }),
      Allow<v1::HostsRequest>([](const std::string& user, auto& request, Demand&) {
        if (request.has_with_users()) request.mutable_with_users()->set_user(user);
        request.clear_with_activity();  // These tell of everybody's clusters.
        request.clear_with_weights();
        request.clear_with_troubles();
      }),
      Allow<v1::ReadPieceRequest>(own_recording),
      Allow<v1::ReadRecordingRequest>(own_recording),
      Allow<v1::RemoveRecordingRequest>(own_recording),
      Allow<v1::PageRequest>(ConfinePage),
      Allow<v1::PruneRequest>(for_user),
      Allow<v1::EventsRequest>(for_user),
      Allow<v1::RecordingsRequest>(for_user),
      Allow<v1::EncloseRequest>(),  // Each call inside comes here by itself.
      Allow<v1::EnvironmentsRequest>(for_user),
      Allow<v1::UsersRequest>(for_user),

      Allow<v1::AdvanceRequest>(),
      Allow<v1::AllowRequest>(),
      Allow<v1::AnswerRequest>(),
      Allow<v1::CancelRequest>(),
      Allow<v1::CaptureRequest>(),
      Allow<v1::ConsoleRequest>(),
      Allow<v1::DiffRequest>(),
      Allow<v1::DigestDiskRequest>(),
      Allow<v1::DigestRequest>(),
      Allow<v1::ExecRequest>(),
      Allow<v1::ExportRequest>(),
      Allow<v1::HistoryRequest>(),
      Allow<v1::InjectRequest>(),
      Allow<v1::InspectRequest>(),
      Allow<v1::LinksRequest>(),
      Allow<v1::ReceiveRequest>(),
      Allow<v1::RequestsRequest>(),
      Allow<v1::SendRequest>(),
      Allow<v1::ServeRequest>(),
      Allow<v1::SetAgentActsRequest>(),
      Allow<v1::StartRequest>(),
      Allow<v1::TakeRequestsRequest>(),
  };
  return rules;
}

// A request names a cluster in a Target, or in one of these fields.
void AddNamedClusters(const Message& message, std::vector<tree::ClusterId>& ids) {
  constexpr std::string_view kFields[] = {"alongside", "cluster", "clusters",
                                          "other",     "part",    "protect"};
  const google::protobuf::Reflection& reflection = *message.GetReflection();
  std::vector<const FieldDescriptor*> fields;
  reflection.ListFields(message, &fields);
  for (const FieldDescriptor* field : fields) {
    const bool is_target = field->message_type() == v1::Target::descriptor();
    const bool is_id = field->type() == FieldDescriptor::TYPE_STRING &&
                       std::ranges::count(kFields, field->name()) > 0;
    if (!field->is_repeated()) {
      if (is_target) AddNamedClusters(reflection.GetMessage(message, field), ids);
      if (is_id) ids.push_back(reflection.GetString(message, field));
      continue;
    }
    for (int i = 0; (is_target || is_id) && i < reflection.FieldSize(message, field); ++i) {
      if (is_target) AddNamedClusters(reflection.GetRepeatedMessage(message, field, i), ids);
      if (is_id) ids.push_back(reflection.GetRepeatedString(message, field, i));
    }
  }
}

// Gives each user ids of its own, so that none can repeat, cancel or block another's request.
absl::Status ScopeRequestIds(const std::string& user, Message& request) {
  for (const char* name : {"request_id", "cancelled_request_id"}) {
    const FieldDescriptor* field = request.GetDescriptor()->FindFieldByName(name);
    if (field == nullptr) continue;
    const std::string id = request.GetReflection()->GetString(request, field);
    if (id.empty()) continue;
    RETURN_IF_ERROR(CheckRequestId(id));
    const std::string_view kind =
        id.starts_with(tree::kRandomIdPrefix) ? tree::kRandomIdPrefix : "";
    std::string scoped = fmt::format("{}user:{}:{}", kind, user, id.substr(kind.size()));
    if (scoped.size() > tree::kMaxRequestIdBytes) {
      scoped = fmt::format("{}user:{}#{}", kind, user, ToHex(Sha256(AsBytes(id))));
    }
    request.GetReflection()->SetString(&request, field, std::move(scoped));
  }
  return absl::OkStatus();
}

absl::Status OnlyForAdministrator(const UserId& user, std::string_view what) {
  return Refuse(v1::Error::PERMISSION_DENIED,
                "only the fleet's administrator may {}, and this is the user {}", what, user.name);
}

absl::Status CheckMayUse(const tree::Tree& tree, const UserId& user, const Demand& demand,
                         const tree::Node& node) {
  if (node.pruned() || node.settings().user() == user.name) return absl::OkStatus();
  const bool is_shared = node.settings().shared();
  if (is_shared && demand.may_be_shared) return absl::OkStatus();
  const tree::Group* made = tree.FindRequest(demand.fork_id);
  if (made != nullptr && made->kind() == tree::Group::FORK && made->parent_id() == node.id()) {
    return absl::OkStatus();
  }
  return Refuse(v1::Error::PERMISSION_DENIED, "cluster {} does not belong to {}. {}", node.id(),
                user.name,
                is_shared ? "It is shared, so fork it and use the fork"
                          : "Its owner can let others fork it with `coppice share`");
}

// Returns whether the tree has all of the clusters. It is for the handler to refuse one that is
// unknown or pruned, or to pass over it, or to answer a repeat.
absl::StatusOr<bool> CheckDemand(const tree::Tree& tree, const UserId& user, const Demand& demand) {
  RETURN_IF_ERROR(CheckCredential(tree, user));
  if (!demand.forbidden.empty()) return OnlyForAdministrator(user, demand.forbidden);
  bool has_all = true;
  for (const tree::ClusterId& id : demand.clusters) {
    const tree::Node* node = tree.Find(id);
    has_all = has_all && node != nullptr && !node->pruned();
    if (node != nullptr) RETURN_IF_ERROR(CheckMayUse(tree, user, demand, *node));
  }
  return has_all;
}

// The handler would thaw the clusters that were cold after this change to the tree.
absl::Status CheckColdOnes(tree::Journal& journal, const UserId& user, const Demand& demand,
                           int64_t changed) {
  ASSIGN_OR_RETURN(const int64_t revision, journal.RevisionToRead(changed));
  ASSIGN_OR_RETURN(const auto nodes, journal.ReadNodes(demand.clusters, revision));
  return journal.Read([&](const tree::Tree& tree) {
    absl::Status status;
    for (const tree::Node& node : nodes) status.Update(CheckMayUse(tree, user, demand, node));
    return status;
  });
}

}  // namespace

absl::Status CheckCredential(const tree::Tree& tree, const UserId& user) {
  const tree::User* record = tree.FindUser(user.name);
  if (record != nullptr && !record->revoked() && record->credential() == user.credential) {
    return absl::OkStatus();
  }
  return Refuse(v1::Error::PERMISSION_DENIED,
                "this credential of the user {} has been revoked. Ask the fleet's administrator "
                "for another",
                user.name);
}

absl::Status Authorize(const TreeParts& host, const UserId& user, Message& request) {
  const auto rule = Rules().find(request.GetDescriptor());
  if (rule == Rules().end()) {
    const std::string& name = request.GetDescriptor()->name();
    return OnlyForAdministrator(user, "call " + name.substr(0, name.rfind("Request")));
  }
  RETURN_IF_ERROR(ScopeRequestIds(user.name, request));
  Demand demand;
  AddNamedClusters(request, demand.clusters);
  rule->second(user.name, request, demand);

  const auto check = [&](const tree::Tree& tree) { return CheckDemand(tree, user, demand); };
  if (host.journal.Read(check).value_or(false)) return absl::OkStatus();
  // From here on, the tree must have every one of those clusters that a handler could find.
  RETURN_IF_ERROR(host.router.CatchUp());
  bool has_cold = false;
  int64_t changed = 0;
  ASSIGN_OR_RETURN(const bool has_all, host.journal.Read([&](const tree::Tree& tree) {
    has_cold = tree.cold_clusters() > 0;
    changed = tree.RevisionOf(tree::keys::kChanged);
    return check(tree);
  }));
  if (has_all || !has_cold) return absl::OkStatus();
  return WithEtcd([&] { return CheckColdOnes(host.journal, user, demand, changed); });
}

}  // namespace coppice::api
