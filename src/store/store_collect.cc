// Garbage collection: mark, sweep, and rewrite the packs that are mostly garbage.

#include <algorithm>

#include "base/fault_point.h"
#include "base/units.h"
#include "store/store.h"

namespace coppice {
namespace {

constexpr uint64_t kRewrittenPackBytes = 4_MiB;
// Small packs are joined, but only several at a time, or each collection would rewrite the last.
constexpr uint64_t kSmallPackBytes = 256_KiB;
constexpr size_t kSmallPacksToJoin = 16;
constexpr size_t kBranchesAtOnce = 1024;

}  // namespace

class Store::Collector {
 public:
  explicit Collector(Store& store)
      : store_(store), hold_(store.TakeHold()), oldest_hold_(store.catalog_.OldestHold()) {}

  absl::Status Run(const std::vector<Hash>& roots) {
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
    // Deleting comes first, because it needs no room.
    for (const auto& [pack, unused] : packs_) {
      if (!live_bytes_.contains(pack)) RETURN_IF_ERROR(Delete(pack));
    }
    return Rewrite(ChoosePacksToRewrite());
  }

 private:
  // A level of the trees at a time, in the order in which its branches lie on the disk.
  absl::Status Mark(const std::vector<Hash>& roots) {
    for (std::vector<Catalog::Placed> level = store_.catalog_.Mark(roots); !level.empty();) {
      std::ranges::sort(level, {}, [](const Catalog::Placed& branch) {
        return std::pair(branch.second.pack, branch.second.offset_bytes);
      });
      std::vector<Catalog::Placed> below;
      for (size_t first = 0; first < level.size(); first += kBranchesAtOnce) {
        std::vector<Hash> branches;
        for (size_t i = first; i < std::min(first + kBranchesAtOnce, level.size()); ++i) {
          branches.push_back(level[i].first);
        }
        ASSIGN_OR_RETURN(const std::vector<Hash> references, store_.ReferencesOfAll(branches));
        std::ranges::copy(store_.catalog_.Mark(references), std::back_inserter(below));
      }
      level = std::move(below);
    }
    return absl::OkStatus();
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

  void Sweep() {
    packs_ = store_.ListPacks();
    store_.catalog_.Filter([&](const Hash&, const Catalog::Entry& entry) {
      if (entry.marked) live_bytes_[entry.pack] += sizeof(PackEntry) + entry.size_bytes;
      return entry.marked;
    });
  }

  std::vector<uint32_t> ChoosePacksToRewrite() const {
    std::vector<uint32_t> chosen;
    std::vector<uint32_t> small;
    for (const auto& [number, pack] : packs_) {
      const auto live = live_bytes_.find(number);
      if (live == live_bytes_.end()) continue;
      if (pack.damaged || live->second < pack.size_bytes * 2 / 3) {
        chosen.push_back(number);
      } else if (pack.size_bytes < kSmallPackBytes) {
        small.push_back(number);
      }
    }
    if (small.size() >= kSmallPacksToJoin) chosen.insert(chosen.end(), small.begin(), small.end());
    return chosen;
  }

  // An old pack goes only once the new one is durable. This may use the disk's reserve.
  absl::Status Rewrite(const std::vector<uint32_t>& packs) {
    for (auto next = packs.begin(); next != packs.end();) {
      const auto first = next;
      PackBuilder builder;
      for (; next != packs.end() && builder.size_bytes() < kRewrittenPackBytes; ++next) {
        const auto add = [&](const PackEntry& entry, std::string_view frame) {
          builder.AddCompressed(entry, frame);
        };
        const auto read = packs_.at(*next).damaged ? &PackReader::Read : &PackReader::ReadUnchecked;
        RETURN_IF_ERROR(store_.CheckPack(*next, add, read));
      }
      if (!builder.empty()) RETURN_IF_ERROR(store_.AddPack(builder, /*wanted=*/false));
      FaultPoint("store.collect_rewrote");
      for (const uint32_t pack : std::span(first, next)) RETURN_IF_ERROR(Delete(pack));
    }
    return absl::OkStatus();
  }

  // If a crash undoes this, the garbage is merely collected again.
  absl::Status Delete(uint32_t pack) {
    const std::filesystem::path path = store_.PathOf(pack);
    if (unlink(path.c_str()) != 0 && errno != ENOENT) return FileError(errno, "delete", path);
    FaultPoint("store.collect_deleted");
    const Lock lock(store_.packs_mutex_);
    store_.packs_.erase(pack);
    return absl::OkStatus();
  }

  Store& store_;
  const Hold hold_;
  const uint32_t oldest_hold_;
  std::map<uint32_t, Pack> packs_;
  absl::flat_hash_map<uint32_t, uint64_t> live_bytes_;
};

absl::Status Store::Collect(const std::function<absl::StatusOr<std::vector<Hash>>()>& find_roots) {
  const Lock lock(collecting_);
  // The holds are read before the roots, so that no checkpoint can slip from one to the other.
  Collector collector(*this);
  ASSIGN_OR_RETURN(const std::vector<Hash> roots, find_roots());
  return collector.Run(roots);
}

}  // namespace coppice
