#include "host/recovery/notes_file.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <cstdio>

#include "base/file.h"
#include "base/open_file.h"
#include "base/units.h"
#include "host/recovery/marked_notes.h"
#include "host/rpc/loop.h"
#include "pages/hash.h"
#include "tree/authors.h"
#include "tree/crc32c.h"

namespace coppice {
namespace {

// A frame has a CRC-32C and a length in so many hexadecimal digits each, and then a JournalNotes.
constexpr size_t kDigits = 8;
// So that a small tree's file is not begun again at nearly every save.
constexpr uint64_t kSpareBytes = 64_KiB;
// Until then the store frees nothing, since the file may have leads.
constexpr std::chrono::seconds kSetAsideAfter{20};

std::string HeaderOf(std::string_view body) {
  return fmt::format("{:08x}{:08x}", tree::Crc32c(0, body), body.size());
}

absl::StatusOr<tree::JournalNotes> ReadNotes(const std::filesystem::path& path) {
  tree::JournalNotes notes;
  const absl::StatusOr<std::string> file = ReadFile(path);
  if (absl::IsNotFound(file.status())) return notes;
  if (!file.ok()) return absl::UnavailableError(file.status().message());
  if (std::optional<tree::JournalNotes> marked = ParseMarkedNotes(*file)) return *std::move(marked);
  for (std::string_view rest = *file; !rest.empty();) {
    uint32_t size_bytes = 0;
    const bool has_header =
        rest.size() >= 2 * kDigits &&
        absl::SimpleHexAtoi(std::string(rest.substr(kDigits, kDigits)), &size_bytes);
    const std::string_view body = has_header ? rest.substr(2 * kDigits, size_bytes) : "";
    if (!rest.starts_with(HeaderOf(body)) || !notes.MergeFromString(std::string(body))) {
      spdlog::warn("the last {} bytes of {} are damaged or unfinished, and are left out",
                   rest.size(), path.string());
      break;
    }
    rest.remove_prefix(2 * kDigits + body.size());
  }
  return notes;
}

absl::Status WriteDurablyAt(const std::filesystem::path& path, uint64_t offset_bytes,
                            std::string_view frame) {
  ASSIGN_OR_RETURN(const OpenFile file, OpenFile::Open(path, O_WRONLY));
  RETURN_IF_ERROR(file.WriteAt(offset_bytes, AsBytes(frame)));
  return file.Sync();
}

bool CanReadAnotherFileBeside(const std::filesystem::path& path) {
  const std::filesystem::path probe = path.string() + ".probe";
  const bool reads = WriteFile(probe, "probe").ok() && ReadFile(probe).value_or("") == "probe";
  std::error_code ignored;
  std::filesystem::remove(probe, ignored);
  return reads;
}

}  // namespace

absl::StatusOr<tree::JournalNotes> NotesFile::ReadOrSetAside() {
  absl::StatusOr<tree::JournalNotes> notes = Blocking([&] { return ReadNotes(path_); });
  // If the whole disk is failing, the file may be read again later.
  if (notes.ok() || !Blocking([&] { return CanReadAnotherFileBeside(path_); })) {
    unreadable_since_.reset();
    return notes;
  }
  const WallClock::time_point since = unreadable_since_.value_or(WallClock::now());
  unreadable_since_ = since;
  if (WallClock::now() - since < kSetAsideAfter) return notes;
  const std::filesystem::path aside = path_.string() + ".unreadable";
  if (Blocking([&] { return std::rename(path_.c_str(), aside.c_str()); }) != 0) return notes;
  spdlog::error("{} has been set aside as {}, and is begun again: {}", path_.string(),
                aside.filename().string(), std::string(notes.status().message()));
  unreadable_since_.reset();
  return tree::JournalNotes();
}

absl::Status NotesFile::Load() {
  const auto turn = turns_.Take("load");
  if (leads_) return absl::OkStatus();
  ASSIGN_OR_RETURN(const tree::Authors present, WithEtcd([&] { return journal_.ReadAuthors(); }));
  ASSIGN_OR_RETURN(tree::JournalNotes notes, ReadOrSetAside());
  ASSIGN_OR_RETURN(std::set<tree::ClusterId> cold_changes, add_cold_notes_(notes, present));
  leads_ = Blocking([&] {
    journal_.Read([&](const tree::Tree& tree) { TurnMarksIntoLeads(tree, present, notes); });
    const tree::JournalNotes own = std::move(notes);  // Freeing them takes too long for the loop.
    tree::NotesComparison comparison(own, present, std::move(cold_changes));
    journal_.ReadEachNode(std::bind_front(&tree::NotesComparison::Compare, &comparison));
    return journal_.Read([&](const tree::Tree& tree) { return comparison.FindLeads(tree); });
  });
  return absl::OkStatus();
}

bool NotesFile::MayAppend() const {
  if (file_bytes_ == 0 || file_bytes_ > 2 * first_frame_bytes_ + kSpareBytes) return false;
  std::error_code ignored;
  return Blocking([&] { return std::filesystem::file_size(path_, ignored); }) == file_bytes_;
}

absl::Status NotesFile::Save() {
  RETURN_IF_ERROR(Load());
  const auto turn = turns_.Take("save");
  if (!MayAppend()) taker_ = {};
  const uint64_t file_bytes =
      std::exchange(file_bytes_, 0);  // In case these changes are not saved.
  tree::JournalNotes notes = Blocking([&] {
    tree::JournalNotes taken;
    journal_.ReadInSteps([&](const tree::Tree& tree) { return taker_.Step(tree, taken); });
    return taken;
  });
  // The tree does not know of clusters that were pruned before this process began.
  notes.set_latest_birth_order(std::max(notes.latest_birth_order(), tree::NowUnixMs()));
  if (!notes.clusters().empty() || taker_.are_whole()) {
    ASSIGN_OR_RETURN(const auto revisions,
                     WithEtcd([&] { return journal_.ReadSignedRevisions(); }));
    notes.mutable_signed_revisions()->insert(revisions.begin(), revisions.end());
  }
  const bool has_new_authors =
      !journal_.Read([&](const tree::Tree& tree) { return tree::AreCurrent(authors_, tree); });
  if (has_new_authors) {
    ASSIGN_OR_RETURN(authors_, WithEtcd([&] { return journal_.ReadAuthors(); }));
  }
  if (has_new_authors || taker_.are_whole()) notes.set_authors(authors_.SerializeAsString());
  file_bytes_ = file_bytes;
  return Write(std::move(notes), taker_.are_whole());
}

absl::Status NotesFile::SaveLeads() {
  const auto turn = turns_.Take("save");
  if (MayAppend()) return Write({}, /*are_whole=*/false);
  ASSIGN_OR_RETURN(tree::JournalNotes notes, ReadOrSetAside());
  RETURN_IF_ERROR(Write(std::move(notes), /*are_whole=*/true));
  file_bytes_ = 0;  // Those notes may be older than the last that were taken.
  return absl::OkStatus();
}

absl::Status NotesFile::Write(tree::JournalNotes notes, bool are_whole) {
  std::string leads = leads_.value_or(tree::Leads()).SerializeAsString();
  if (are_whole || leads != saved_leads_) notes.set_leads(leads);
  if (notes.clusters().empty() && !notes.has_authors() && !notes.has_leads()) {
    return absl::OkStatus();
  }
  const uint64_t file_bytes = std::exchange(file_bytes_, 0);
  const auto write = [&]() -> absl::StatusOr<uint64_t> {
    // Freeing a large tree's notes takes too long for the loop.
    std::string frame = tree::JournalNotes(std::move(notes)).SerializeAsString();
    frame.insert(0, HeaderOf(frame));
    // A write would make the host's folder again, if that has just been moved or deleted.
    if (std::error_code ignored; !std::filesystem::exists(path_.parent_path(), ignored)) {
      return absl::UnavailableError(fmt::format("{} is gone", path_.parent_path().string()));
    }
    RETURN_IF_ERROR(are_whole ? WriteFileAtomically(path_, frame)
                              : WriteDurablyAt(path_, file_bytes, frame));
    return frame.size();
  };
  ASSIGN_OR_RETURN(const uint64_t frame_bytes, Blocking(write));
  if (are_whole) first_frame_bytes_ = frame_bytes;
  file_bytes_ = (are_whole ? 0 : file_bytes) + frame_bytes;
  written_bytes_ += frame_bytes;
  saved_leads_ = std::move(leads);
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
    noted.set_shared_revision(INT64_MAX);  // It is of the journal's own history.
    leads_ = std::move(leads);
  }
  return SaveLeads();
}

absl::Status NotesFile::Clear(const std::set<tree::Life>& suspects) {
  ASSIGN_OR_RETURN(tree::Leads leads, ReadLeads());
  auto& all = *leads.mutable_suspects();
  const auto is_cleared = [&](const auto& each) { return suspects.contains(tree::LifeOf(each)); };
  all.erase(std::remove_if(all.begin(), all.end(), is_cleared), all.end());
  journal_.Read([&](const tree::Tree& tree) { tree::DropStaleLeads(tree, leads); });
  leads_ = std::move(leads);
  return SaveLeads();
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
