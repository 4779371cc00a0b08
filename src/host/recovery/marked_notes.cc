#include "host/recovery/marked_notes.h"

#include <absl/container/flat_hash_set.h>
#include <google/protobuf/unknown_field_set.h>

#include <algorithm>
#include <cstring>
#include <map>

#include "tree/crc32c.h"
#include "tree/journal_notes.h"
#include "tree/keys.h"

namespace coppice {
namespace {

struct MarkedNotes {
  int64_t revision = 0;
  int64_t latest_birth_order = 0;
  absl::flat_hash_set<uint32_t> marks;
  std::vector<tree::NotedCheckpoint> checkpoints;
  std::vector<tree::NotedFork> forks;
  tree::Leads leads;
};

MarkedNotes FromUnknownFields(const tree::JournalNotes& notes,
                              const google::protobuf::UnknownFieldSet& fields) {
  constexpr int kMarks = 3, kCheckpoints = 4, kForks = 5, kLeads = 6;
  MarkedNotes marked{notes.revision(), notes.latest_birth_order()};
  for (int i = 0; i < fields.field_count(); ++i) {
    const google::protobuf::UnknownField& field = fields.field(i);
    if (field.type() != google::protobuf::UnknownField::TYPE_LENGTH_DELIMITED) continue;
    const std::string& bytes = field.length_delimited();
    if (field.number() == kCheckpoints) marked.checkpoints.emplace_back().ParseFromString(bytes);
    if (field.number() == kForks) marked.forks.emplace_back().ParseFromString(bytes);
    if (field.number() == kLeads) marked.leads.ParseFromString(bytes);
    if (field.number() != kMarks) continue;
    for (size_t at = 0; at + sizeof(uint32_t) <= bytes.size(); at += sizeof(uint32_t)) {
      uint32_t mark = 0;
      std::memcpy(&mark, &bytes[at], sizeof mark);
      marked.marks.insert(mark);
    }
  }
  return marked;
}

// The clusters that have a checkpoint or a large input which had gone when the notes were taken, or
// that are live and lack their latest checkpoint.
std::set<tree::ClusterId> ListClustersThatWentBack(const tree::Tree& tree,
                                                   const MarkedNotes& notes) {
  using tree::Crc32c;
  std::set<tree::ClusterId> ids;
  const auto had_gone = [&](const std::string& key, uint32_t mark) {
    return !notes.marks.contains(mark) && tree.RevisionOf(key) <= notes.revision;
  };
  for (const auto& [id, checkpoints] : tree.checkpoints()) {
    for (const auto& [position, checkpoint] : checkpoints) {
      const uint32_t mark =
          Crc32c(Crc32c(Crc32c(0, id), checkpoint.manifest()), checkpoint.tasks());
      if (had_gone(tree::keys::Checkpoint(id, position), mark)) ids.insert(id);
    }
  }
  for (const auto& [key, hash] : tree.blobs()) {
    if (had_gone(key, Crc32c(0, key))) ids.insert(tree::keys::Parse(tree::keys::kBlobs, key).id);
  }
  for (const tree::NotedCheckpoint& noted : notes.checkpoints) {
    const tree::Node* node = tree::Find(tree, tree::LifeOf(noted));
    if (node == nullptr || node->pruned()) continue;
    const tree::Checkpoint* latest = tree.LatestCheckpoint(node->id());
    if (latest != nullptr && KeyOf(noted.checkpoint().position()) > KeyOf(latest->position())) {
      ids.insert(node->id());
    }
  }
  return ids;
}

// Revisions are used again after etcd has gone back, so a cluster that was born since then may have
// an early one. Its birth order shows it to be new.
bool HadBeenPruned(const tree::Tree& tree, const tree::Node& node, const MarkedNotes& notes) {
  const int64_t born = std::max<int64_t>(tree.BirthRevisionOf(node), node.life());
  const uint32_t mark = tree::Crc32c(static_cast<uint32_t>(node.life()), node.id());
  return !notes.marks.contains(mark) && born <= notes.revision &&
         BirthOrderOf(node) <= notes.latest_birth_order;
}

// Such notes do not name their authors. But only a later release says when a process started, and
// none of its processes can be in their history.
int64_t FirstStartOfALaterRelease(const tree::Authors& present) {
  int64_t first = INT64_MAX;
  for (const auto& [name, host] : present.hosts()) {
    for (const tree::HostProcesses::Process& process : host.listed().processes()) {
      if (process.started_revision() != 0) first = std::min(first, process.started_revision());
    }
  }
  return first;
}

tree::Leads FindMarkedLeads(const tree::Tree& tree, MarkedNotes notes) {
  std::map<tree::Life, bool> was_pruned;  // Of each suspect.
  for (const tree::Leads::Suspect& suspect : notes.leads.suspects()) {
    was_pruned[tree::LifeOf(suspect)] |= suspect.was_pruned();
  }
  for (const tree::ClusterId& id : ListClustersThatWentBack(tree, notes)) {
    for (const tree::Node* node : tree.Subtree(id)) {
      was_pruned[tree::LifeOf(*node)] |= HadBeenPruned(tree, *node, notes);
    }
  }
  tree::Leads leads = std::move(notes.leads);
  leads.clear_suspects();
  for (const auto& [life, pruned] : was_pruned) {
    tree::Leads::Suspect& suspect = *leads.add_suspects();
    suspect.set_cluster(life.id);
    suspect.set_life(life.number);
    suspect.set_was_pruned(pruned);
  }
  for (tree::NotedCheckpoint& noted : notes.checkpoints) {
    const tree::Checkpoint* recorded =
        tree.LatestCheckpoint(noted.cluster(), KeyOf(noted.checkpoint().position()));
    if (recorded != nullptr && RootsOf(*recorded) == RootsOf(noted.checkpoint())) continue;
    *leads.add_checkpoints() = std::move(noted);
  }
  for (tree::NotedFork& fork : notes.forks) *leads.add_heirs() = std::move(fork);
  tree::DropStaleLeads(tree, leads);
  return leads;
}

}  // namespace

std::optional<tree::JournalNotes> ParseMarkedNotes(std::string_view file) {
  constexpr size_t kChecksumDigits = 8;
  const std::string_view body = file.substr(std::min(file.size(), kChecksumDigits));
  tree::JournalNotes notes;
  if (!file.starts_with(fmt::format("{:08x}", tree::Crc32c(0, body))) ||
      !notes.ParseFromArray(body.data(), static_cast<int>(body.size()))) {
    return std::nullopt;
  }
  return notes;
}

void TurnMarksIntoLeads(const tree::Tree& tree, const tree::Authors& present,
                        tree::JournalNotes& notes) {
  google::protobuf::UnknownFieldSet& fields = *notes.GetReflection()->MutableUnknownFields(&notes);
  if (fields.empty()) return;
  tree::Leads leads = FindMarkedLeads(tree, FromUnknownFields(notes, fields));
  fields.Clear();
  const int64_t shared_revision = FirstStartOfALaterRelease(present);
  for (auto& suspect : *leads.mutable_suspects()) suspect.set_shared_revision(shared_revision);
  for (auto& noted : *leads.mutable_checkpoints()) noted.set_shared_revision(shared_revision);
  notes.mutable_leads()->append(leads.SerializeAsString());  // Which merges the two.
}

}  // namespace coppice
