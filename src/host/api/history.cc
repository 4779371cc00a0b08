// A cluster's inputs, as its journal and its ancestors' have them.

#include "host/api/api.h"
#include "host/api/input_text.h"
#include "host/api/past.h"
#include "host/api/views.h"
#include "host/cluster/input_record.h"
#include "host/cluster/task_log.h"
#include "tree/keys.h"

namespace coppice::api {
namespace {

constexpr uint64_t kMaxInputsPerReply = 1000;
constexpr uint64_t kMaxFetchedBytes = 64_MiB;

// What an ancestor was given may be collected at any moment, blobs and all. The journal says so at
// once, where the store could tell only if every host answered.
absl::StatusOr<bool> HasLostItsBlob(const ClusterParts& host, const tree::GivenInput& given) {
  const std::string key =
      tree::keys::Numbered(tree::keys::kBlobs, given.cluster, given.input.sequence());
  const auto is_named = [&](const tree::Tree& tree) {
    // Once a cluster has been cold, only its holding names the inputs that it had by then.
    const auto held = tree.holdings().find(given.cluster);
    return tree.blobs().contains(key) ||
           (held != tree.holdings().end() &&
            std::ranges::count(held->second.roots(), given.input.blob()) > 0);
  };
  if (given.input.blob().empty() || host.journal.Read(is_named)) return false;
  RETURN_IF_ERROR(host.router.CatchUp());
  return !host.journal.Read(is_named);
}

bool HasUnfinishedTask(const TaskLog& tasks, const tree::Input& input) {
  const RequestRecord* request = tasks.FindRequest(input.request_id());
  if (request == nullptr) return false;
  const auto task = tasks.FindTask(request->machine(), request->command());
  return task != nullptr && !task->record.has_ended();
}

}  // namespace

absl::StatusOr<v1::RecordedInput> Recall(const ClusterParts& host, const tree::Node& node,
                                         const tree::GivenInput& given, uint64_t* bytes) {
  ASSIGN_OR_RETURN(const bool collected, HasLostItsBlob(host, given));
  absl::StatusOr<Input> input;
  if (!collected) input = FetchInput(host.storage, given.input);
  if (collected || absl::IsDataLoss(input.status())) {
    tree::Input without_blob = given.input;
    without_blob.clear_blob();
    input = FetchInput(host.storage, without_blob);
    if (input.ok() && input->has_start()) input->clear_start();  // Only the host's fields remain.
  }
  RETURN_IF_ERROR(input.status());
  if (bytes != nullptr) *bytes += input->ByteSizeLong();
  v1::RecordedInput described = DescribeInput(node, *input);
  described.set_cluster(given.cluster);
  return described;
}

absl::StatusOr<v1::HistoryReply> History(const ClusterParts& host,
                                         const v1::HistoryRequest& request, const Call& call) {
  ASSIGN_OR_RETURN(const LoadedClusterPtr cluster,
                   host.cluster_table.Get(request.cluster(), call.still_wanted()));
  ASSIGN_OR_RETURN(const Past past, Past::Of(host, cluster));
  ASSIGN_OR_RETURN(const tree::Node node, host.journal.Get(cluster->id()));
  // What set its environment up was never journaled.
  const uint64_t first_ever = host.journal.Read([&](const tree::Tree& tree) {
    const tree::Node* root = &node;
    while (const tree::Node* parent = tree.Find(root->parent_id())) root = parent;
    return root->origin().inputs();
  });
  const uint64_t end = std::clamp(request.has_before() ? request.before() : UINT64_MAX, first_ever,
                                  past.now().inputs());
  const uint64_t wanted = request.limit() != 0 ? request.limit() : kMaxInputsPerReply;
  const uint64_t first = end - std::min({end - first_ever, wanted, kMaxInputsPerReply});
  ASSIGN_OR_RETURN(const std::vector<tree::GivenInput> kept,
                   WithEtcd([&] { return host.journal.ReadInputs(node.id(), first, end); }));

  v1::HistoryReply reply;
  uint64_t bytes = 0;
  for (auto given = kept.rbegin(); given != kept.rend() && bytes < kMaxFetchedBytes; ++given) {
    ASSIGN_OR_RETURN(*reply.add_inputs(), Recall(host, node, *given, &bytes));
  }
  std::ranges::reverse(*reply.mutable_inputs());
  const uint64_t earlier = end - reply.inputs_size() - first_ever;
  const bool met_a_gap = kept.size() < end - first && std::ssize(kept) == reply.inputs_size();
  reply.set_more(earlier > 0 && !met_a_gap);
  if (met_a_gap) reply.set_forgotten(earlier);
  reply.set_is_last_unfinished(!kept.empty() &&
                               HasUnfinishedTask(cluster->tasks(), kept.back().input));
  *reply.mutable_earliest() = Describe(past.earliest());
  *reply.mutable_now() = Describe(past.now());
  return reply;
}

}  // namespace coppice::api
