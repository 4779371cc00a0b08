#include "host/recovery/notes_file.h"

#include <spdlog/spdlog.h>

#include "base/file.h"
#include "host/rpc/loop.h"
#include "pages/hash.h"
#include "tree/crc32c.h"

namespace coppice {
namespace {

// The file has this many hexadecimal digits of a CRC-32C, and then the JournalNotes that it covers.
constexpr size_t kChecksumDigits = 8;

std::string FormatChecksum(uint32_t checksum) { return fmt::format("{:08x}", checksum); }

bool Parse(std::string_view file, tree::JournalNotes& notes) {
  const std::string_view body = file.substr(std::min(file.size(), kChecksumDigits));
  return file.starts_with(FormatChecksum(tree::Crc32c(0, body))) &&
         notes.ParseFromArray(body.data(), static_cast<int>(body.size()));
}

}  // namespace

absl::Status NotesFile::Load() {
  const auto turn = turns_.Take("load");
  if (leads_) return absl::OkStatus();
  const absl::StatusOr<std::string> file = Blocking([&] { return ReadFile(path_); });
  if (!file.ok() && !absl::IsNotFound(file.status())) {
    return absl::UnavailableError(file.status().message());
  }
  tree::JournalNotes notes;
  if (file.ok() && !Parse(*file, notes)) {
    spdlog::warn("{} is damaged, and will be written again", path_.string());
    notes.Clear();
  }
  leads_ = journal_.Read([&](const tree::Tree& tree) { return tree::FindLeads(tree, notes); });
  return absl::OkStatus();
}

absl::Status NotesFile::Save() {
  RETURN_IF_ERROR(Load());
  const auto turn = turns_.Take("save");
  tree::JournalNotes notes = journal_.Read(tree::TakeNotes);
  *notes.mutable_leads() = leads_.value_or(tree::Leads());
  const uint32_t checksum = tree::Crc32c(0, notes.SerializeAsString());
  if (checksum == saved_checksum_) return absl::OkStatus();
  saved_checksum_.reset();
  // The tree does not know of clusters that were pruned before this process began.
  notes.set_latest_birth_order(std::max(notes.latest_birth_order(), tree::NowUnixMs()));
  const std::string body = notes.SerializeAsString();
  RETURN_IF_ERROR(Blocking(
      [&] { return WriteFileAtomically(path_, FormatChecksum(tree::Crc32c(0, body)) + body); }));
  saved_checksum_ = checksum;
  return absl::OkStatus();
}

absl::StatusOr<tree::Leads> NotesFile::ReadLeads() {
  RETURN_IF_ERROR(Load());
  return leads_.value_or(tree::Leads());
}

absl::StatusOr<tree::Leads> NotesFile::ReadLeadsAbout(std::set<tree::ClusterId> ids) {
  ASSIGN_OR_RETURN(const tree::Leads all, ReadLeads());
  tree::Leads about;
  for (const tree::Leads::Suspect& suspect : all.suspects()) {
    if (ids.contains(suspect.cluster())) *about.add_suspects() = suspect;
  }
  for (const tree::NotedFork& heir : all.heirs()) {
    if (!ids.contains(heir.root())) continue;
    *about.add_heirs() = heir;
    ids.insert(heir.node().id());
  }
  for (const tree::NotedCheckpoint& noted : all.checkpoints()) {
    if (ids.contains(noted.cluster())) *about.add_checkpoints() = noted;
  }
  return about;
}

absl::Status NotesFile::AddLead(const tree::Life& life, const tree::Checkpoint& checkpoint) {
  ASSIGN_OR_RETURN(tree::Leads leads, ReadLeads());
  const auto is_the_same = [&](const tree::NotedCheckpoint& noted) {
    return tree::LifeOf(noted) == life && RootsOf(noted.checkpoint()) == RootsOf(checkpoint);
  };
  if (std::ranges::none_of(leads.checkpoints(), is_the_same)) {
    tree::Leads::Suspect& suspect = *leads.add_suspects();
    suspect.set_cluster(life.id);
    suspect.set_life(life.number);
    tree::NotedCheckpoint& noted = *leads.add_checkpoints();
    noted.set_cluster(life.id);
    noted.set_life(life.number);
    *noted.mutable_checkpoint() = checkpoint;
    leads_ = std::move(leads);
  }
  return Save();
}

absl::Status NotesFile::Clear(const std::set<tree::Life>& suspects) {
  ASSIGN_OR_RETURN(tree::Leads leads, ReadLeads());
  auto& all = *leads.mutable_suspects();
  const auto is_cleared = [&](const auto& each) { return suspects.contains(tree::LifeOf(each)); };
  all.erase(std::remove_if(all.begin(), all.end(), is_cleared), all.end());
  journal_.Read([&](const tree::Tree& tree) { tree::DropStaleLeads(tree, leads); });
  leads_ = std::move(leads);
  return Save();
}

std::set<std::string> NotesFile::Roots() const {
  std::set<std::string> roots;
  if (!leads_) return roots;
  for (const tree::NotedCheckpoint& noted : leads_->checkpoints()) {
    for (std::string& root : tree::RootsOf(noted.checkpoint())) {
      if (HashFromBytes(root)) roots.insert(std::move(root));
    }
  }
  return roots;
}

}  // namespace coppice
