#include "etcd_supervisor/etcd_audit.h"

#include <absl/container/flat_hash_set.h>
#include <absl/hash/hash.h>

#include <algorithm>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "etcd_supervisor/etcd_log.h"
#include "tree/checksum.h"
#include "tree/etcd.h"
#include "tree/etcd_quota.h"
#include "tree/keys.h"

namespace coppice::tree {
namespace {

using Kind = Damage::Kind;
using Page = Etcd::Page;

bool Agree(const Page& a, const Page& b) {
  return std::ranges::equal(a.records, b.records, AreAlike);
}

std::optional<std::string> FindWrongChecksum(const Page& page) {
  for (const KeyValue& record : page.records) {
    if (std::string value = record.value(); !RemoveChecksum(record.key(), value))
      return record.key();
  }
  return std::nullopt;
}

constexpr char kWrittenLast[] = "that was written last";

// It stands for the records of a member whose revision differs, so that two such members agree.
KeyValue OutOfStep(bool is_ahead) {
  KeyValue record;
  record.set_key(kWrittenLast);
  record.set_mod_revision(is_ahead ? 1 : -1);
  return record;
}

std::string FirstDifference(const Page& a, const Page& b) {
  const auto [in_a, in_b] = std::ranges::mismatch(a.records, b.records, AreAlike);
  const std::string theirs = in_b != b.records.end() ? in_b->key() : "";
  return in_a != a.records.end() && theirs != kWrittenLast ? in_a->key() : theirs;
}

// A member's log has checksums, and until it is first cut it has every value that was ever put.
class LoggedPuts {
 public:
  explicit LoggedPuts(std::filesystem::path data)
      : data_(std::move(data)), is_whole_(!data_.empty()) {}

  // The key of a record that has no checksum, and a value that it was never given.
  absl::StatusOr<std::optional<std::string>> FindUnlogged(const Page& page) {
    bool is_fresh = false;  // The log must be read after the page, to be sure of an absence.
    for (const KeyValue& record : page.records) {
      if (!is_whole_ || !LacksChecksum(record.key(), record.value())) continue;
      const size_t put = absl::HashOf(record.key(), record.value());
      if (!hashes_.contains(put) && !std::exchange(is_fresh, true)) RETURN_IF_ERROR(Read());
      // A database that was restored from etcd's own kind of backup has keys that its log lacks.
      if (is_whole_ && !hashes_.contains(put) && hashes_.contains(absl::HashOf(record.key())))
        return record.key();
    }
    return std::nullopt;
  }

  // Whether `own` has a record that was never put, where `other` has one that was.
  absl::StatusOr<bool> Refutes(const Page& own, const Page& other) {
    if (data_.empty()) return false;
    RETURN_IF_ERROR(Read());
    const auto was_put = [&](const KeyValue& it) {
      return hashes_.contains(absl::HashOf(it.key(), it.value()));
    };
    const auto lacks = [](const Page& page, const KeyValue& record) {
      return std::ranges::none_of(page.records, std::bind_front(AreAlike, std::cref(record)));
    };
    return std::ranges::any_of(own.records, [&](const KeyValue& ours) {
      const auto is_its_original = [&](const KeyValue& theirs) {
        return theirs.mod_revision() == ours.mod_revision() &&
               (theirs.key() == ours.key() || theirs.value() == ours.value()) && was_put(theirs) &&
               lacks(own, theirs);
      };
      return !was_put(ours) && lacks(other, ours) &&
             std::ranges::any_of(other.records, is_its_original);
    });
  }

 private:
  absl::Status Read() {
    hashes_.clear();
    ASSIGN_OR_RETURN(is_whole_, ReadEtcdPuts(data_, [&](const auto& key, const auto& value) {
                       hashes_.insert({absl::HashOf(key), absl::HashOf(key, value)});
                     }));
    return absl::OkStatus();
  }

  const std::filesystem::path data_;
  bool is_whole_;
  absl::flat_hash_set<size_t> hashes_;  // Of each key, and of each key with each of its values.
};

// Each page is read at a revision of its own, so that a compaction never undoes much work.
class Audit {
 public:
  Audit(const std::string& address, std::span<const std::string> others,
        const std::filesystem::path& data, const Credentials& tls)
      : own_({address}, tls), logged_(data), addresses_(others.begin(), others.end()), tls_(tls) {
    for (const std::string& other : others) {
      others_.push_back(std::make_unique<Etcd>(std::vector{other}, tls));
    }
  }

  absl::StatusOr<Damage> Check(KeyRange rest, const std::function<bool()>& stop) {
    while (!stop()) {
      ASSIGN_OR_RETURN(const Page page, own_.ReadPage(rest));
      ASSIGN_OR_RETURN(Damage damage, Judge(rest, page));
      if (damage.kind != Kind::kNone || !page.has_more) return damage;
      rest.begin = page.records.back().key() + '\0';
    }
    return absl::CancelledError("The audit of etcd was stopped.");
  }

 private:
  using Origins = std::map<uint64_t, uint64_t>;  // Of their databases, by the members' ids.

  Origins ReadOrigins() const {
    Origins origins;
    for (const std::string& address : addresses_) {
      const absl::StatusOr<DatabaseOrigin> it = ReadDatabaseOrigin(address, tls_);
      if (it.ok()) origins[it->member] = it->origin;
    }
    return origins;
  }

  absl::StatusOr<Damage> Judge(const KeyRange& range, const Page& own) {
    std::optional<std::string> wrong = FindWrongChecksum(own);
    if (!wrong && others_.empty()) {
      ASSIGN_OR_RETURN(wrong, logged_.FindUnlogged(own));
    }
    size_t answers = 0;
    std::vector<Page> whole;
    for (size_t i = 0; i < others_.size(); ++i) {
      absl::StatusOr<Page> page = others_[i]->ReadPage(range, own.revision);
      const bool has_revision = page.ok();
      if (!has_revision && others_[i]->HasQuorum()) page = others_[i]->ReadPage({keys::kChanged});
      if (!page.ok()) continue;
      // A database that has missed a write, or made one alone, agrees up to there. But all reads
      // are linearizable, so the other's revision should be between two of this member's.
      ASSIGN_OR_RETURN(const Page later, own_.ReadPage({keys::kChanged}));
      if (page->revision < own.revision || page->revision > later.revision) {
        page->records = {OutOfStep(/*is_ahead=*/page->revision > later.revision)};
      } else if (!has_revision) {
        continue;  // It has just been compacted.
      } else if (!wrong && Agree(own, *page)) {
        std::swap(others_[0], others_[i]);  // So that no later page waits for one that is silent.
        return Damage();
      }
      ++answers;
      if (!FindWrongChecksum(*page)) whole.push_back(*std::move(page));
    }
    if (answers == 0 && !others_.empty()) return absl::UnavailableError("No other member answers.");
    if (whole.empty()) return wrong ? Damage{Kind::kEverywhere, *wrong} : Damage();

    Damage damage{Kind::kWrongChecksum, wrong.value_or("")};
    if (!wrong) {
      damage.key = FirstDifference(own, whole[0]);
      Origins origins = whole.size() >= 2 ? ReadOrigins() : Origins();
      const auto is_seconded = [&](const Page& page) {
        return std::ranges::any_of(whole, [&](const Page& it) {
          return Agree(it, page) && origins.contains(it.member) && origins.contains(page.member) &&
                 origins[it.member] != origins[page.member];
        });
      };
      const auto seconded = std::ranges::find_if(whole, is_seconded);
      if (seconded == whole.end()) {
        ASSIGN_OR_RETURN(const bool is_refuted, logged_.Refutes(own, whole[0]));
        if (!is_refuted) return Damage{Kind::kDisputed, damage.key};
      } else {
        damage.kind = Kind::kOutvoted;
      }
      const Page right = seconded != whole.end() ? *seconded : whole[0];
      std::erase_if(whole, [&](const Page& it) { return !Agree(it, right); });
    }
    ASSIGN_OR_RETURN(const auto status, own_.Status());
    damage.can_rejoin = 2 * answers > others_.size() + 1 &&
                        std::ranges::count(whole, status.leader(), &Page::member) > 0;
    return damage;
  }

  Etcd own_;
  LoggedPuts logged_;
  const std::vector<std::string> addresses_;  // Of the others.
  const Credentials tls_;
  std::vector<std::unique_ptr<Etcd>> others_;
};

}  // namespace

std::vector<KeyRange> ListAuditedRanges() {
  const std::string no_bound(1, '\0');
  const KeyRange ballast = KeyRange::Under(keys::kBallast);
  return {{no_bound, ballast.begin}, {ballast.end, no_bound}};
}

absl::StatusOr<Damage> AuditMember(const std::string& address, std::span<const std::string> others,
                                   const std::filesystem::path& data, const Credentials& tls,
                                   const std::function<bool()>& stop) {
  Audit audit(address, others, data, tls);
  for (const KeyRange& range : ListAuditedRanges()) {
    ASSIGN_OR_RETURN(Damage damage, audit.Check(range, stop));
    if (damage.kind != Kind::kNone) return damage;
  }
  return Damage();
}

std::vector<std::string> ListDivergedMembers(std::vector<std::string> members,
                                             const Credentials& tls) {
  std::erase_if(members, [&](const std::string& it) { return !Etcd({it}, tls).HasQuorum(); });
  std::vector<std::string> diverged;
  for (const std::string& member : members) {
    std::vector<std::string> others = members;
    std::erase(others, member);
    const absl::StatusOr<Damage> damage =
        Audit(member, others, {}, tls).Check(KeyRange::Under(keys::kFences), [] { return false; });
    if (damage.ok() && damage->kind != Kind::kNone) diverged.push_back(member);
  }
  return diverged;
}

}  // namespace coppice::tree
