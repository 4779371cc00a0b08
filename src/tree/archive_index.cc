#include "tree/archive_index.h"

#include <absl/random/random.h>

#include "base/fault_point.h"
#include "tree/archive_plans.h"
#include "tree/journal_parts.h"
#include "tree/keys.h"

namespace coppice::tree {
namespace {

constexpr std::string_view kEnvironmentHolder = "environment:";
constexpr size_t kObjectsAtOnce = 64;

// An object uses its base under this name.
std::string UserOfBase(const std::string& root) { return ArchiveKey("@", root); }

std::string CondemnedKey(const std::string& root, uint64_t generation) {
  return keys::Numbered(keys::kArchiveDoomed, ArchiveKey("", root), generation);
}

bool HolderExists(const Tree& tree, const std::string& holder) {
  if (!holder.starts_with(kEnvironmentHolder)) return tree.Find(holder) != nullptr;
  return tree.FindEnvironment(holder.substr(kEnvironmentHolder.size())) != nullptr;
}

KeyRange FirstUnder(std::string_view prefix, size_t count) {
  KeyRange range = KeyRange::Under(prefix);
  range.limit = static_cast<int64_t>(count);
  return range;
}

absl::StatusOr<ArchivedObjects> ParseArchived(std::span<const KeyValue> records) {
  ArchivedObjects objects;
  for (const KeyValue& record : records) {
    ArchivedObject& object = objects[RootOfArchiveKey(keys::kArchived, record.key())];
    if (object.ParseFromString(record.value())) continue;
    return absl::DataLossError(fmt::format("The record {} in etcd is damaged.", record.key()));
  }
  return objects;
}

ArchivedObject PlanNewObject(const ArchiveIndex::Want& want, const ArchivedObjects& known,
                             Writes& writes) {
  thread_local absl::BitGen random;
  ArchivedObject object;
  if (!BugPlanted("cold.one_generation")) object.set_generation(absl::Uniform<uint64_t>(random));
  for (const std::string& base : want.bases) {
    if (!IsWholeIn(known, base) || known.at(base).depth() >= ArchiveIndex::kMaxDepth) continue;
    object.set_base(base);
    object.set_base_generation(known.at(base).generation());
    object.set_depth(known.at(base).depth() + 1);
    writes.puts[UseKey(base, UserOfBase(want.root))];
    break;
  }
  writes.Put(ArchiveKey(keys::kArchived, want.root), object);
  return object;
}

// Returns the records of the wanted objects.
ArchivedObjects PlanHolds(const Planner& planner, std::span<const ArchiveIndex::Want> wants,
                          ArchivedObjects known) {
  ArchivedObjects wanted;
  std::map<std::string, std::set<std::string>> holdings;
  for (const ArchiveIndex::Want& want : wants) {
    if (!HolderExists(planner.tree, want.holder)) continue;
    if (!known.contains(want.root)) {
      ArchivedObject object = PlanNewObject(want, known, planner.writes);
      known[want.root] = std::move(object);
    }
    wanted[want.root] = known[want.root];
    if (!holdings.contains(want.holder)) holdings[want.holder] = HeldBy(planner.tree, want.holder);
    holdings[want.holder].insert(want.root);
    planner.writes.puts[UseKey(want.root, want.holder)];
  }
  for (const auto& [holder, roots] : holdings) {
    Holding holding;
    holding.mutable_roots()->Assign(roots.begin(), roots.end());
    planner.writes.Put(keys::Of(keys::kHoldings, holder), holding);
  }
  return wanted;
}

}  // namespace

std::string HolderOfEnvironment(const std::string& key) {
  return keys::Of(kEnvironmentHolder, key);
}

absl::Status ArchiveIndex::NameObjects(const std::string& name) {
  return parts_->Commit([&](Planner planner) {
    if (!planner.tree.objects_name().empty()) return absl::OkStatus();
    planner.writes.expected[keys::kObjectsName] = 0;
    planner.writes.puts[keys::kObjectsName] = name;
    return absl::OkStatus();
  });
}

absl::StatusOr<ArchivedObjects> ArchiveIndex::FindArchived(std::span<const std::string> roots) {
  return ReadArchived(*parts_, roots);
}

absl::StatusOr<ArchivedObjects> ReadArchived(JournalParts& parts,
                                             std::span<const std::string> roots) {
  std::vector<KeyRange> ranges;
  for (const std::string& root : std::set(roots.begin(), roots.end())) {
    ranges.push_back({ArchiveKey(keys::kArchived, root)});
  }
  ASSIGN_OR_RETURN(const std::vector<KeyValue> records, parts.ReadRanges(ranges));
  return ParseArchived(records);
}

absl::StatusOr<ArchivedObjects> ArchiveIndex::ListArchived(const std::string& after) {
  KeyRange range = FirstUnder(keys::kArchived, 1024);
  range.begin = ArchiveKey(keys::kArchived, after) + '\0';
  ASSIGN_OR_RETURN(const std::vector<KeyValue> records, parts_->ReadRanges({&range, 1}));
  return ParseArchived(records);
}

absl::StatusOr<ArchivedObjects> ArchiveIndex::Hold(std::span<const Want> wants) {
  ArchivedObjects held;
  while (!wants.empty()) {
    const std::span batch = wants.first(std::min(wants.size(), kObjectsAtOnce));
    wants = wants.subspan(batch.size());
    std::vector<std::string> roots;
    for (const Want& want : batch) {
      roots.push_back(want.root);
      roots.insert(roots.end(), want.bases.begin(), want.bases.end());
    }
    ArchivedObjects known;
    ArchivedObjects planned;
    const auto read = [&]() -> absl::StatusOr<bool> {
      ASSIGN_OR_RETURN(known, FindArchived(roots));
      return true;
    };
    RETURN_IF_ERROR(parts_->CommitUnderColdGuard(read, [&](Planner planner) {
      planned = PlanHolds(planner, batch, known);
      return absl::OkStatus();
    }));
    held.merge(planned);
  }
  return held;
}

absl::Status ArchiveIndex::MarkWhole(const ArchivedObjects& written) {
  for (auto next = written.begin(); next != written.end();) {
    std::vector<std::string> roots;
    while (next != written.end() && roots.size() < kObjectsAtOnce) roots.push_back(next++->first);
    ArchivedObjects known;
    const auto read = [&]() -> absl::StatusOr<bool> {
      ASSIGN_OR_RETURN(known, FindArchived(roots));
      return true;
    };
    RETURN_IF_ERROR(parts_->CommitUnderColdGuard(read, [&](Planner planner) {
      for (const std::string& root : roots) {
        ArchivedObject object = written.at(root);
        object.set_is_whole(true);
        if (known.contains(root) && known.at(root).generation() == object.generation()) {
          planner.writes.Put(ArchiveKey(keys::kArchived, root), object);
        } else {
          planner.writes.puts[CondemnedKey(root, object.generation())];
        }
      }
      return absl::OkStatus();
    }));
  }
  return absl::OkStatus();
}

absl::Status ArchiveIndex::ArchiveEnvironment(const std::string& key, int64_t revision) {
  const std::string record_key = keys::Of(keys::kEnvironments, key);
  const std::string holder = HolderOfEnvironment(key);
  ArchivedObjects known;
  const auto read = [&]() -> absl::StatusOr<bool> {
    const auto held = Read([&](const Tree& tree) { return HeldBy(tree, holder); });
    ASSIGN_OR_RETURN(known, FindArchived(std::vector(held.begin(), held.end())));
    return true;
  };
  return parts_->CommitUnderColdGuard(read, [&](Planner planner) {
    const Tree& tree = planner.tree;
    if (tree.RevisionOf(record_key) != revision) return absl::OkStatus();
    Environment environment = *tree.FindEnvironment(key);
    const auto is_whole = [&](const std::string& root) { return IsWholeIn(known, root); };
    if (tree.UseOf(environment.name()).clusters == 0 &&
        std::ranges::all_of(RootsOf(environment.checkpoint()), is_whole)) {
      environment.mutable_checkpoint()->set_is_archived(true);
      environment.mutable_checkpoint()->clear_hosts();
      planner.writes.expected[record_key] = revision;
      planner.writes.Put(record_key, environment);
    }
    return absl::OkStatus();
  });
}

std::vector<std::string> ArchiveIndex::ListOrphans(std::string& place) const {
  constexpr int kHoldingsAtOnce = 1024;
  std::vector<std::string> orphans;
  Read([&](const Tree& tree) {
    auto next = tree.holdings().upper_bound(place);
    for (int i = 0; i < kHoldingsAtOnce && next != tree.holdings().end(); ++i, ++next) {
      place = next->first;
      if (!HolderExists(tree, place)) orphans.push_back(place);
    }
    if (next == tree.holdings().end()) place.clear();
  });
  return orphans;
}

absl::Status ArchiveIndex::ReleaseOrphans(std::vector<std::string> orphans) {
  while (!orphans.empty()) {
    size_t left = 0;
    const auto plan = [&](Planner planner) {
      for (left = orphans.size(); left > 0 && !IsFullBatch(planner.writes);) {
        const std::string& holder = orphans[--left];
        if (HolderExists(planner.tree, holder)) continue;
        for (const auto& root : HeldBy(planner.tree, holder)) {
          ReleaseUse(root, holder, planner.writes);
        }
        planner.writes.deletes.push_back({keys::Of(keys::kHoldings, holder)});
      }
      return absl::OkStatus();
    };
    RETURN_IF_ERROR(parts_->CommitUnderColdGuard([] { return true; }, plan));
    orphans.resize(left);
  }
  return absl::OkStatus();
}

absl::StatusOr<std::vector<ArchiveIndex::Condemned>> ArchiveIndex::Condemn() {
  std::vector<std::string> released;
  ArchivedObjects unused;
  const auto read = [&]() -> absl::StatusOr<bool> {
    const KeyRange first = FirstUnder(keys::kArchiveReleased, kObjectsAtOnce);
    ASSIGN_OR_RETURN(const std::vector<KeyValue> hints, parts_->ReadRanges({&first, 1}));
    released.clear();
    std::vector<KeyRange> uses;
    for (const KeyValue& hint : hints) {
      released.push_back(RootOfArchiveKey(keys::kArchiveReleased, hint.key()));
      uses.push_back(FirstUnder(UseKey(released.back(), ""), 1));
    }
    ASSIGN_OR_RETURN(unused, FindArchived(released));
    ASSIGN_OR_RETURN(const std::vector<KeyValue> found, parts_->ReadRanges(uses));
    for (const KeyValue& use : found) {
      unused.erase(RootOfArchiveKey(keys::kArchiveUses, use.key()));
    }
    return !released.empty();
  };
  RETURN_IF_ERROR(parts_->CommitUnderColdGuard(read, [&](Planner planner) {
    Writes& writes = planner.writes;
    for (const auto& [root, object] : unused) {
      writes.deletes.push_back({ArchiveKey(keys::kArchived, root)});
      writes.puts[CondemnedKey(root, object.generation())];
      if (!object.base().empty()) ReleaseUse(object.base(), UserOfBase(root), writes);
    }
    for (const std::string& root : released) {
      const std::string hint = ArchiveKey(keys::kArchiveReleased, root);
      if (!writes.puts.contains(hint)) writes.deletes.push_back({hint});
    }
    return absl::OkStatus();
  }));

  const KeyRange first = FirstUnder(keys::kArchiveDoomed, kObjectsAtOnce);
  ASSIGN_OR_RETURN(const std::vector<KeyValue> records, parts_->ReadRanges({&first, 1}));
  std::vector<Condemned> condemned;
  condemned.reserve(records.size());
  for (const KeyValue& record : records) {
    condemned.push_back({RootOfArchiveKey(keys::kArchiveDoomed, record.key()),
                         keys::Parse(keys::kArchiveDoomed, record.key()).numbers[0]});
  }
  return condemned;
}

absl::Status ArchiveIndex::ForgetCondemned(std::span<const Condemned> deleted) {
  const auto plan = [&](Planner planner) {
    for (const auto& [root, generation] : deleted) {
      planner.writes.deletes.push_back({CondemnedKey(root, generation)});
    }
    return absl::OkStatus();
  };
  return parts_->CommitUnderColdGuard([&] { return !deleted.empty(); }, plan);
}

}  // namespace coppice::tree
