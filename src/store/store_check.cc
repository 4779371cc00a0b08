// Reading packs in order to learn what is in them, and whether it is sound.

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "base/threads.h"
#include "store/delta.h"
#include "store/store.h"

namespace coppice {
namespace {

constexpr size_t kPacksToProbe = 16;
constexpr size_t kGroupsPerThread = 16;

Catalog::Health HealthAfter(const absl::Status& read) {
  if (read.ok()) return Catalog::Health::kSound;
  return absl::IsDataLoss(read) ? Catalog::Health::kCorrupt : Catalog::Health::kUnreadable;
}

}  // namespace

absl::Status Store::LoadFolder(bool wanted) {
  RETURN_IF_ERROR(packs_.Scan());
  std::vector<uint32_t> unloaded;
  for (const auto& [number, pack] : packs_.All()) {
    if (!pack.loaded) unloaded.push_back(number);
  }
  const auto load = [&](size_t i) ABSL_NO_THREAD_SAFETY_ANALYSIS {
    LoadPack(unloaded[i], wanted);
    return absl::OkStatus();
  };
  return ForEachOnThreads(unloaded.size(), options_.threads, load);
}

void Store::LoadPack(uint32_t pack, bool wanted) {
  PackReader reader(packs_.PathOf(pack));
  const absl::StatusOr<PackReader::Table> table = reader.ReadTable();
  if (!table.ok()) return packs_.NoteFailure(pack, table.status(), /*is_new=*/false);
  for (const PackEntry& entry : table->entries) {
    const bool fits = uint64_t{entry.offset_bytes} + entry.size_bytes <= table->file_bytes;
    const absl::Status read = fits ? absl::OkStatus() : reader.Read(entry).status();
    catalog_.Place(pack, entry, wanted, HealthAfter(read));
    if (found_packs_pinned_) {
      catalog_.Update(entry.hash, [](Catalog::Entry& found) { found.pinned = true; });
    }
    if (!read.ok()) packs_.NoteFailure(pack, read, /*is_new=*/true);
  }
  packs_.NoteLoaded(pack, table->file_bytes);
}

bool Store::NoteRead(uint32_t pack, const PackEntry& entry, const absl::Status& outcome) {
  const std::optional<Health> before = catalog_.SetHealth(pack, entry, HealthAfter(outcome));
  if (!before || outcome.ok()) return before.has_value();
  if (*before == Health::kSound) ++losses_;
  packs_.NoteFailure(pack, outcome, /*is_new=*/*before != HealthAfter(outcome));
  return true;
}

absl::Status Store::Verify(const Hash& checkpoint, const Hash& base) {
  absl::flat_hash_set<Hash> seen;
  Cursor cursor;
  Cursor base_cursor;
  for (std::vector<BasedHash> pending = {{checkpoint, base}}; !pending.empty();) {
    const BasedHash next = pending.back();
    pending.pop_back();
    if (next.hash == next.base || !seen.insert(next.hash).second) continue;
    const absl::StatusOr<PackReader::Record> record = Read(next.hash, cursor);
    if (absl::IsNotFound(record.status())) {
      return absl::DataLossError(fmt::format("blob {} is missing", ToHex(next.hash)));
    }
    RETURN_IF_ERROR(record.status());
    if (const auto entry = catalog_.Find(next.hash); entry && entry->is_leaf) continue;
    const std::string earlier = Read(next.base, base_cursor).value_or(PackReader::Record()).blob;
    ASSIGN_OR_RETURN(const std::vector<BasedHash> below, PairReferences(record->blob, earlier));
    pending.insert(pending.end(), below.rbegin(), below.rend());
  }
  return absl::OkStatus();
}

bool Store::CanReadAllBranches(const Hash& checkpoint) {
  absl::flat_hash_set<Hash> seen;
  Cursor cursor;
  for (std::vector<Hash> pending = {checkpoint}; !pending.empty();) {
    const Hash next = pending.back();
    pending.pop_back();
    if (!seen.insert(next).second) continue;
    if (const auto entry = catalog_.Find(next); entry && entry->is_leaf) continue;
    const absl::StatusOr<PackReader::Record> record = Read(next, cursor);
    if (!record.ok()) return false;
    if (IsNodeBlob(record->blob, 1)) continue;
    const absl::StatusOr<std::vector<Hash>> below = ReferencesOf(record->blob);
    if (!below.ok()) return false;
    pending.insert(pending.end(), below->begin(), below->end());
  }
  return true;
}

void Store::Recheck() {
  const PackList::Clock::time_point now = PackList::Clock::now();
  const std::map<uint32_t, PackList::Pack> due = packs_.TakeDue();
  // A failure of the whole disk says nothing about any one file, however long it lasts.
  const auto has_lasted = [&](const auto& each) {
    return each.second.state == PackList::State::kInDoubt && each.second.due <= now;
  };
  const bool can_judge = std::ranges::any_of(due, has_lasted) && DiskAnswers();
  for (const auto& [number, pack] : due) {
    if (!pack.loaded) {
      const Lock lock(loading_);
      if (!packs_.Find(number).loaded) LoadPack(number, /*wanted=*/true);
    }
    RecheckPack(number);
  }
  if (can_judge) packs_.NoteLasting(now);
}

void Store::RecheckPack(uint32_t pack) {
  const uint64_t failures = packs_.Find(pack).failures;
  PackReader reader(packs_.PathOf(pack));
  const absl::StatusOr<PackReader::Table> table = reader.ReadTable();
  if (!table.ok()) return packs_.NoteFailure(pack, table.status(), /*is_new=*/false);
  for (const PackEntry& entry : table->entries) {
    const absl::Status read = reader.Read(entry).status();
    if (!NoteRead(pack, entry, read) && !read.ok()) packs_.NoteFailure(pack, read, false);
  }
  if (packs_.Find(pack).loaded) packs_.NoteSound(pack, failures);
}

bool Store::DiskAnswers() const {
  const std::vector<uint32_t> packs = packs_.Numbers();
  const size_t step = packs.size() / kPacksToProbe + 1;
  for (size_t back = 0; back < packs.size(); back += step) {
    PackReader reader(packs_.PathOf(packs[packs.size() - 1 - back]));
    reader.DropCache();
    if (reader.ReadTable().ok()) return true;
  }
  return false;
}

absl::StatusOr<uint64_t> Store::Scrub(const OnPack& on_pack) {
  const uint64_t before = packs_.damage();
  const Lock lock(scrubbing_);
  RETURN_IF_ERROR(CheckAllPacks(on_pack));
  return packs_.damage() - before;
}

absl::Status Store::ScrubIfSuspect() {
  if (!Doubt().ok()) Recheck();
  RETURN_IF_ERROR(Doubt());
  if (packs_.damage() == scrubbed_damage_) return absl::OkStatus();
  const Lock lock(scrubbing_);
  return packs_.damage() == scrubbed_damage_ ? absl::OkStatus() : CheckAllPacks({});
}

absl::Status Store::CheckAllPacks(const OnPack& on_pack) {
  // A folder that cannot be listed may have gone, and the packs that are known with it.
  absl::Status listed;
  {
    const Lock lock(loading_);
    listed = LoadFolder(/*wanted=*/true);
  }
  for (const auto& [number, pack] : packs_.All()) {
    if (pack.state == PackList::State::kInDoubt || pack.state == PackList::State::kDamaged) {
      RecheckPack(number);
    }
  }
  const std::vector<uint32_t> packs = packs_.Numbers();
  // A group with a damaged table costs a pass over the catalog, so there are few groups.
  const size_t groups = std::min(packs.size(), options_.threads * kGroupsPerThread);
  RETURN_IF_ERROR(ForEachOnThreads(groups, options_.threads, [&](size_t i) {
    const size_t first = packs.size() * i / groups;
    const auto group = std::span(packs).subspan(first, packs.size() * (i + 1) / groups - first);
    CheckPacks(group);
    if (!on_pack) return absl::OkStatus();
    for (const uint32_t pack : group) on_pack(packs_.Find(pack).size_bytes);
    return absl::OkStatus();
  }));
  RETURN_IF_ERROR(listed);
  scrubbed_damage_ = packs_.damage();
  return absl::OkStatus();
}

bool Store::CheckPacks(std::span<const uint32_t> packs, Visit visit) {
  bool all_sound = true;
  std::map<uint32_t, std::pair<absl::Status, std::vector<PackEntry>>> without_table;
  for (const uint32_t pack : packs) {
    PackReader reader(packs_.PathOf(pack));
    if (const absl::StatusOr<PackReader::Table> table = reader.ReadTable(); table.ok()) {
      all_sound &= CheckEntries(pack, reader, table->entries, visit);
    } else {
      without_table[pack].first = table.status();
    }
  }
  if (without_table.empty()) return all_sound;

  // The catalog has all that a table said of the blobs in use.
  catalog_.Filter([&](const Hash& hash, const Catalog::Entry& entry) {
    const auto found = without_table.find(entry.pack);
    if (found != without_table.end()) found->second.second.push_back(entry.InPack(hash));
    return true;
  });
  for (const auto& [pack, failed] : without_table) {
    const auto& [error, entries] = failed;
    if (entries.empty()) continue;  // A collection may just have deleted it.
    packs_.NoteFailure(pack, error, /*is_new=*/false);
    PackReader reader(packs_.PathOf(pack));
    all_sound &= CheckEntries(pack, reader, entries, visit);
  }
  return all_sound;
}

bool Store::CheckEntries(uint32_t pack, PackReader& reader, std::span<const PackEntry> entries,
                         Visit visit) {
  bool all_sound = true;
  for (std::string buffer; !entries.empty();) {
    for (const std::string_view frame : reader.ReadRun(entries, buffer)) {
      const PackEntry& entry = entries.front();
      entries = entries.subspan(1);
      const auto current = catalog_.Find(entry.hash);
      if (!current || !current->IsAt(pack, entry)) continue;
      if (!frame.empty() && current->is_sound()) {
        visit(entry, frame);
        continue;
      }
      const absl::StatusOr<PackReader::Record> record = reader.Read(entry);
      if (!record.ok() || !current->is_sound()) NoteRead(pack, entry, record.status());
      if (record.ok()) visit(entry, record->frame);
      all_sound &= record.ok();
    }
  }
  return all_sound;
}

std::vector<Hash> Store::ListUnsound() {
  std::vector<Hash> unsound;
  catalog_.Filter([&](const Hash& hash, const Catalog::Entry& entry) {
    if (!entry.is_sound()) unsound.push_back(hash);
    return true;
  });
  return unsound;
}

std::vector<Hash> Store::ListBranches() {
  std::vector<Catalog::Placed> placed;
  catalog_.Filter([&](const Hash& hash, const Catalog::Entry& entry) {
    if (!entry.is_leaf) placed.emplace_back(hash, entry);
    return true;
  });
  std::ranges::sort(placed, std::greater(), [](const auto& it) { return it.second.pack; });
  std::vector<Hash> branches(placed.size());
  std::ranges::transform(placed, branches.begin(), &Catalog::Placed::first);
  return branches;
}

bool Store::WriteOffDamage(uint64_t damaged_blobs) {
  const Lock lock(loading_);
  const std::set<uint32_t> packs = packs_.WriteOffDamaged(damaged_blobs);
  if (packs.empty()) return false;
  catalog_.Filter([&](const Hash&, const Catalog::Entry& entry) {
    return entry.is_sound() || !packs.contains(entry.pack);
  });
  ++losses_;
  return true;
}

}  // namespace coppice
