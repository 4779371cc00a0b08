// Garbage collection: mark, sweep, and rewrite the packs that are mostly garbage.

#include <algorithm>

#include "base/fault_point.h"
#include "base/threads.h"
#include "base/units.h"
#include "store/store.h"

namespace coppice {
namespace {

constexpr uint64_t kRewrittenPackBytes = 4_MiB;
// A pack is rewritten if less than this share of it is in use.
constexpr double kLeastLiveShare = 2.0 / 3;
constexpr double kLeastLiveShareOnFullDisk = 0.9;
// Small packs are joined, but only several at a time, or each collection would rewrite the last.
constexpr uint64_t kSmallPackBytes = 256_KiB;
constexpr size_t kSmallPacksToJoin = 16;
constexpr size_t kBranchesAtOnce = 1024;

}  // namespace

class Store::Collector {
 public:
  explicit Collector(Store& store)
      : store_(store), hold_(store.TakeHold()), oldest_hold_(store.catalog_.OldestHold()) {}

  // The caller holds the store's `collecting_` and `loading_`.
  absl::Status Run(const std::vector<Hash>& roots) {
    const PackList::Missing tables = store_.packs_.MissingTables();
    RETURN_IF_ERROR(tables.doubt);
    lacks_tables_ = tables.some;
    store_.catalog_.Filter([](const Hash&, Catalog::Entry& entry) {
      entry.marked = false;
      return true;
    });
    RETURN_IF_ERROR(Mark(roots));
    RETURN_IF_ERROR(MarkWanted());
    {
      // Saves wait only while what they touched during the marking above is marked too.
      const std::unique_lock sweeping(store_.sweeping_);
      RETURN_IF_ERROR(MarkWanted());
      Sweep();
    }
    FaultPoint("store.collect_swept");
    const bool knows_all_in_use = !marking_incomplete_ && !store_.found_packs_pinned_;
    // Deleting comes first, because it needs no room.
    absl::Status status;
    for (const auto& [number, pack] : packs_) {
      if (!live_bytes_.contains(number) && (pack.loaded || knows_all_in_use)) {
        status.Update(Remove(number));
      }
    }
    status.Update(Rewrite(ChoosePacksToRewrite()));
    return status;
  }

 private:
  // A level of the trees at a time, in the order in which its branches lie on the disk.
  absl::Status Mark(const std::vector<Hash>& roots) {
    for (std::vector<Catalog::Placed> level = MarkEach(roots); !level.empty();) {
      std::ranges::sort(level, {}, [](const Catalog::Placed& branch) {
        return std::pair(branch.second.pack, branch.second.offset_bytes);
      });
      std::vector<std::vector<Catalog::Placed>> below((level.size() - 1) / kBranchesAtOnce + 1);
      RETURN_IF_ERROR(ForEachOnThreads(below.size(), store_.options_.threads, [&](size_t i) {
        const std::span rest = std::span(level).subspan(i * kBranchesAtOnce);
        const std::span batch = rest.first(std::min(rest.size(), kBranchesAtOnce));
        ASSIGN_OR_RETURN(const std::vector<Hash> references, ReferencesOfAll(batch));
        below[i] = MarkEach(references);
        return absl::OkStatus();
      }));
      level.clear();
      for (const auto& branches : below) std::ranges::copy(branches, std::back_inserter(level));
    }
    return absl::OkStatus();
  }

  // A blob that is not listed is as a rule on another host. But a damaged table may have listed it.
  std::vector<Catalog::Placed> MarkEach(std::span<const Hash> hashes) {
    Catalog::Marked marked = store_.catalog_.Mark(hashes);
    if (marked.some_absent && lacks_tables_) marking_incomplete_ = true;
    return std::move(marked.branches);
  }

  absl::StatusOr<std::vector<Hash>> ReferencesOfAll(std::span<const Catalog::Placed> branches) {
    std::vector<Hash> all;
    Cursor cursor;
    for (const auto& [hash, entry] : branches) {
      const absl::StatusOr<PackReader::Record> record = store_.Read(hash, cursor);
      if (absl::IsUnavailable(record.status())) return record.status();
      if (!record.ok()) {
        marking_incomplete_ = true;
        continue;
      }
      const auto references = ReferencesOf(record->blob);
      if (references.ok()) all.insert(all.end(), references->begin(), references->end());
    }
    return all;
  }

  absl::Status MarkWanted() {
    std::vector<Hash> branches;
    store_.catalog_.Filter([&](const Hash& hash, Catalog::Entry& entry) {
      if (entry.marked || entry.wanted_at < oldest_hold_) return true;
      if (entry.is_leaf) {
        entry.marked = true;
      } else {
        branches.push_back(hash);
      }
      return true;
    });
    return Mark(branches);
  }

  // A damaged branch may name any blob that was here when the damage was found. Those are pinned
  // until a marking is complete again, and only what came later is collected.
  void Sweep() ABSL_NO_THREAD_SAFETY_ANALYSIS {
    const uint64_t damage = store_.packs_.damage();
    const bool pin_all = marking_incomplete_ && store_.pinned_damage_ != damage;
    const bool keep_pins = marking_incomplete_ || store_.found_packs_pinned_;
    store_.pinned_damage_ = marking_incomplete_ ? std::optional(damage) : std::nullopt;
    // A pinned branch may outlive something that it names.
    if (keep_pins) ++store_.losses_;

    uint64_t pinned_bytes = 0;
    packs_ = store_.packs_.All();
    store_.catalog_.Filter([&](const Hash&, Catalog::Entry& entry) {
      entry.pinned = pin_all || (keep_pins && entry.pinned);
      if (!entry.marked && !entry.pinned) return false;
      const uint64_t bytes = sizeof(PackEntry) + entry.size_bytes;
      if (!entry.marked) pinned_bytes += bytes;
      live_bytes_[entry.pack] += entry.is_sound() ? bytes : 0;
      return true;
    });
    store_.pinned_bytes_ = marking_incomplete_ ? pinned_bytes : 0;
  }

  std::vector<uint32_t> ChoosePacksToRewrite() const {
    const bool is_full = store_.IsFull();
    const double least_share = is_full ? kLeastLiveShareOnFullDisk : kLeastLiveShare;
    std::vector<uint32_t> chosen;
    std::vector<uint32_t> small;
    for (const auto& [number, pack] : packs_) {
      const auto live = live_bytes_.find(number);
      if (live == live_bytes_.end() || live->second == 0) continue;
      if (pack.state == PackList::State::kInDoubt) continue;
      const uint64_t rewritten_bytes = PackBuilder().size_bytes() + live->second;
      if (pack.state != PackList::State::kSound ||
          rewritten_bytes < pack.size_bytes * least_share) {
        chosen.push_back(number);
      } else if (pack.size_bytes < kSmallPackBytes) {
        small.push_back(number);
      }
    }
    // Each must make room for the next.
    if (is_full) {
      std::ranges::sort(chosen, {}, [&](uint32_t pack) { return live_bytes_.at(pack); });
    }
    if (small.size() >= kSmallPacksToJoin) chosen.insert(chosen.end(), small.begin(), small.end());
    return chosen;
  }

  // An old pack goes only once all that is used of it has been read, checked, and made durable in
  // the new one.
  absl::Status Rewrite(const std::vector<uint32_t>& packs) {
    for (auto next = packs.begin(); next != packs.end();) {
      PackBuilder builder;
      const auto add = [&](const PackEntry& entry, std::string_view frame) {
        builder.AddCompressed(entry, frame);
      };
      std::vector<uint32_t> emptied;
      for (; next != packs.end() && builder.size_bytes() < kRewrittenPackBytes; ++next) {
        if (store_.CheckPacks({&*next, 1}, add)) emptied.push_back(*next);
      }
      if (!builder.empty()) RETURN_IF_ERROR(Write(builder));
      FaultPoint("store.collect_rewrote");
      for (const uint32_t pack : emptied) RETURN_IF_ERROR(Remove(pack));
    }
    return absl::OkStatus();
  }

  // This may use the disk's reserve, and then the store's spare room.
  absl::Status Write(const PackBuilder& builder) ABSL_NO_THREAD_SAFETY_ANALYSIS {
    absl::Status status = store_.AddPack(builder, /*wanted=*/false);
    if (!absl::IsResourceExhausted(status) || !store_.spare_room_) return status;
    store_.spare_room_.reset();
    return store_.AddPack(builder, /*wanted=*/false);
  }

  absl::Status Remove(uint32_t pack) {
    RETURN_IF_ERROR(store_.packs_.Remove(pack));
    FaultPoint("store.collect_deleted");
    return absl::OkStatus();
  }

  Store& store_;
  const Hold hold_;
  const uint32_t oldest_hold_;
  bool lacks_tables_ = false;
  std::atomic<bool> marking_incomplete_ = false;  // Damage hides some of what is reachable.
  std::map<uint32_t, PackList::Pack> packs_;
  // For each pack that has a blob in use, the size of those that are also sound.
  absl::flat_hash_map<uint32_t, uint64_t> live_bytes_;
};

absl::Status Store::Collect(const std::function<absl::StatusOr<std::vector<Hash>>()>& find_roots) {
  const Lock lock(collecting_);
  // The holds are read before the roots, so that no checkpoint can slip from one to the other.
  Collector collector(*this);
  ASSIGN_OR_RETURN(const std::vector<Hash> roots, find_roots());
  const Lock loading(loading_);
  // A pack that the last listing missed may hold the branches that lead to the others.
  RETURN_IF_ERROR(LoadFolder(/*wanted=*/true));
  absl::Status status = collector.Run(roots);
  TakeSpareRoom();
  return status;
}

}  // namespace coppice
