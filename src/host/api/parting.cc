// Where the histories of two clusters part.

#include <unordered_map>

#include "host/api/api.h"
#include "host/api/views.h"
#include "host/cluster/input_record.h"
#include "tree/needs.h"

namespace coppice::api {
namespace {

struct Parting {
  tree::ClusterId ancestor;  // Empty if they only began from the same environment or export.
  tree::Position point;
};

std::optional<Parting> FindParting(const tree::Tree& tree, std::span<const Compared, 2> pair) {
  std::unordered_map<const tree::Node*, tree::Position> left_at;
  tree::Position first_root = pair[0].cut.position;
  for (const auto* node = tree.Find(pair[0].id); node; node = tree.Find(node->parent_id())) {
    left_at[node] = std::exchange(first_root, node->origin());
  }
  tree::Position at = pair[1].cut.position;
  for (const auto* node = tree.Find(pair[1].id); node; node = tree.Find(node->parent_id())) {
    if (const auto shared = left_at.find(node); shared != left_at.end()) {
      return Parting{node->id(), std::ranges::min(at, shared->second, {}, tree::KeyOf)};
    }
    at = node->origin();
  }
  if (at.SerializeAsString() != first_root.SerializeAsString()) return std::nullopt;
  return Parting{.point = at};
}

// Such an input changes nothing, so two histories may differ in them and still be the same.
bool IsMark(const tree::GivenInput& given) {
  Input input;
  return input.ParseFromString(given.input.payload()) && input.has_mark();
}

// Two calls that give a guest the same command may differ in their deadlines and request ids.
std::string PayloadForGuest(const tree::Input& record) {
  Input input;
  if (!input.ParseFromString(record.payload()) || !input.has_start()) return record.payload();
  if (!record.blob().empty()) input.clear_start();
  return WithoutHostFields(std::move(input)).SerializeAsString();
}

bool AreAlike(const tree::GivenInput& a, const tree::GivenInput& b) {
  return a.input.instant_ns() == b.input.instant_ns() && a.input.blob() == b.input.blob() &&
         PayloadForGuest(a.input) == PayloadForGuest(b.input);
}

}  // namespace

absl::Status CompareHistories(const ClusterParts& host, std::span<const Compared, 2> pair,
                              v1::DiffReply& reply) {
  const std::array sides = {reply.mutable_cluster(), reply.mutable_other()};
  for (const int i : {0, 1}) *sides[i]->mutable_now() = Describe(pair[i].cut.position);
  const std::optional<Parting> parting =
      host.journal.Read([&](const tree::Tree& tree) { return FindParting(tree, pair); });
  if (!parting) return absl::OkStatus();
  reply.set_ancestor(parting->ancestor);
  *reply.mutable_parted() = Describe(parting->point);
  if (reply.files().empty()) return absl::OkStatus();

  const uint64_t first = parting->point.inputs();
  for (const int i : {0, 1}) sides[i]->set_own_inputs(pair[i].cut.position.inputs() - first);
  std::array<std::vector<tree::GivenInput>, 2> own;
  bool whole = true;
  for (const int i : {0, 1}) {
    const uint64_t end = std::min(pair[i].cut.position.inputs(), first + tree::kRetainedInputs);
    ASSIGN_OR_RETURN(own[i],
                     WithEtcd([&] { return host.journal.ReadInputs(pair[i].id, first, end); }));
    if (first + own[i].size() < end) {
      reply.add_caveats(
          fmt::format("the first inputs that led to {} after they parted are no "
                      "longer kept",
                      pair[i].id));
      return absl::OkStatus();
    }
    whole = whole && end == pair[i].cut.position.inputs();
    std::erase_if(own[i], IsMark);
  }

  const auto [in_first, in_second] = std::ranges::mismatch(own[0], own[1], AreAlike);
  const std::array unlike = {in_first, in_second};
  if (!whole && (in_first == own[0].end() || in_second == own[1].end())) {
    reply.add_caveats(
        fmt::format("only their first {} inputs were compared", tree::kRetainedInputs));
    return absl::OkStatus();
  }
  for (const int i : {0, 1}) {
    if (unlike[i] == own[i].end()) continue;
    ASSIGN_OR_RETURN(const tree::Node node, host.journal.Get(pair[i].id));
    ASSIGN_OR_RETURN(*sides[i]->mutable_unlike(), Recall(host, node, *unlike[i]));
  }
  return absl::OkStatus();
}

}  // namespace coppice::api
