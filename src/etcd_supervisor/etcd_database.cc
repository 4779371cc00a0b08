#include "etcd_supervisor/etcd_database.h"

#include <absl/container/flat_hash_map.h>
#include <absl/hash/hash.h>
#include <endian.h>
#include <fcntl.h>

#include <algorithm>
#include <cstring>

#include "base/open_file.h"
#include "tree/etcd.h"
#include "tree/keys.h"

namespace coppice::tree {
namespace {

size_t HashOf(const KeyValue& record) {
  return absl::HashOf(record.key(), record.value(), record.lease(), record.mod_revision());
}

}  // namespace

// Walks a file of bbolt's: a B+ tree of buckets, each of which is such a tree itself.
class EtcdDatabase::Reader {
 public:
  Reader(const OpenFile& file, uint64_t size_bytes) : file_(file), size_bytes_(size_bytes) {}

  absl::StatusOr<EtcdDatabase> Read() && {
    ASSIGN_OR_RETURN(const Meta first, ReadMeta(0));
    page_bytes_ = first.page_bytes;
    ASSIGN_OR_RETURN(const Meta second, ReadMeta(page_bytes_));
    const Meta& latest = first.commit > second.commit ? first : second;
    if (latest.pages > size_bytes_ / page_bytes_) return absl::DataLossError("it is cut short");
    pages_ = pages_left_ = latest.pages;
    RETURN_IF_ERROR(WalkPage(latest.root.page, "", 0));
    return std::move(database_);
  }

 private:
  struct PageHeader {
    uint64_t number;
    uint16_t kind;
    uint16_t count;
    uint32_t further_pages;
  };
  struct Bucket {
    uint64_t page;  // Zero if its only page follows.
    uint64_t sequence;
  };
  struct Meta {
    uint32_t magic, version, page_bytes, flags;
    Bucket root;
    uint64_t free_list, pages, commit, checksum;
  };
  struct Branch {
    uint32_t key_offset, key_bytes;
    uint64_t page;
  };
  struct Leaf {
    uint32_t is_bucket, key_offset, key_bytes, value_bytes;
  };
  static constexpr uint16_t kBranchPage = 1;
  static constexpr uint16_t kLeafPage = 2;
  static constexpr int kMaxDepth = 64;
  static constexpr size_t kRevisionBytes = 17;  // That of a deletion has one more.

  static absl::Status Malformed() { return absl::DataLossError("a page of it is malformed"); }

  template <typename T>
  static absl::StatusOr<T> Load(std::string_view bytes, size_t offset = 0) {
    if (offset + sizeof(T) > bytes.size()) return Malformed();
    T value;
    std::memcpy(&value, &bytes[offset], sizeof value);
    return value;
  }

  static absl::StatusOr<int64_t> LoadBigEndian(std::string_view bytes) {
    ASSIGN_OR_RETURN(const uint64_t big_endian, Load<uint64_t>(bytes));
    return static_cast<int64_t>(be64toh(big_endian));
  }

  absl::StatusOr<std::string> ReadBytes(uint64_t offset, uint64_t count) const {
    if (offset + count > size_bytes_) return absl::DataLossError("it is cut short");
    std::string bytes(count, '\0');
    RETURN_IF_ERROR(file_.ReadAt(offset, std::as_writable_bytes(std::span(bytes))));
    return bytes;
  }

  absl::StatusOr<Meta> ReadMeta(uint64_t offset) const {
    ASSIGN_OR_RETURN(const std::string bytes, ReadBytes(offset + sizeof(PageHeader), sizeof(Meta)));
    ASSIGN_OR_RETURN(const Meta meta, Load<Meta>(bytes));
    uint64_t fnv1a = 0xcbf29ce484222325;
    for (const char byte : bytes.substr(0, offsetof(Meta, checksum))) {
      fnv1a = (fnv1a ^ static_cast<uint8_t>(byte)) * 0x100000001b3;
    }
    if (fnv1a != meta.checksum || meta.page_bytes == 0) return Malformed();
    return meta;
  }

  absl::Status WalkPage(uint64_t number, std::string_view bucket, int depth) {
    if (number >= pages_ || pages_left_-- == 0) return Malformed();
    ASSIGN_OR_RETURN(std::string page, ReadBytes(number * page_bytes_, page_bytes_));
    ASSIGN_OR_RETURN(const PageHeader header, Load<PageHeader>(page));
    if (header.number != number || number + header.further_pages >= pages_) return Malformed();
    if (header.further_pages > 0) {
      const uint64_t all_bytes = (uint64_t{header.further_pages} + 1) * page_bytes_;
      ASSIGN_OR_RETURN(page, ReadBytes(number * page_bytes_, all_bytes));
    }
    return WalkElements(page, bucket, depth);
  }

  absl::Status WalkElements(std::string_view page, std::string_view bucket, int depth) {
    ASSIGN_OR_RETURN(const PageHeader header, Load<PageHeader>(page));
    if (depth > kMaxDepth || (header.kind != kBranchPage && header.kind != kLeafPage)) {
      return Malformed();
    }
    for (size_t i = 0; i < header.count; ++i) {
      const size_t offset = sizeof header + i * sizeof(Leaf);
      if (header.kind == kLeafPage) {
        RETURN_IF_ERROR(WalkLeaf(page, offset, bucket, depth));
        continue;
      }
      ASSIGN_OR_RETURN(const Branch branch, Load<Branch>(page, offset));
      RETURN_IF_ERROR(WalkPage(branch.page, bucket, depth + 1));
    }
    return absl::OkStatus();
  }

  absl::Status WalkLeaf(std::string_view page, size_t offset, std::string_view bucket, int depth) {
    ASSIGN_OR_RETURN(const Leaf leaf, Load<Leaf>(page, offset));
    offset += leaf.key_offset;
    if (offset + leaf.key_bytes + leaf.value_bytes > page.size()) return Malformed();
    const std::string_view key = page.substr(offset, leaf.key_bytes);
    const std::string_view value = page.substr(offset + leaf.key_bytes, leaf.value_bytes);
    if (bucket == "key") return TakeVersion(key, value);
    if (bucket == "meta" && key == "scheduledCompactRev") {
      ASSIGN_OR_RETURN(database_.compacted_revision_, LoadBigEndian(value));
      database_.revision_ = std::max(database_.revision_, database_.compacted_revision_);
    }
    if (bucket == "meta" && key == "consistent_index") {
      ASSIGN_OR_RETURN(database_.applied_index_, LoadBigEndian(value));
    }
    if (bucket == "meta" && key == "coppice_origin") {
      ASSIGN_OR_RETURN(database_.origin_, LoadBigEndian(value));
    }
    if (leaf.is_bucket == 0) return absl::OkStatus();
    ASSIGN_OR_RETURN(const Bucket inner, Load<Bucket>(value));
    return inner.page != 0 ? WalkPage(inner.page, key, depth + 1)
                           : WalkElements(value.substr(sizeof inner), key, depth + 1);
  }

  absl::Status TakeVersion(std::string_view key, std::string_view value) {
    ASSIGN_OR_RETURN(const int64_t revision, LoadBigEndian(key));
    const bool is_deletion = key.size() > kRevisionBytes;
    KeyValue record;
    if (key <= last_key_ || !record.ParseFromArray(value.data(), static_cast<int>(value.size())) ||
        (!is_deletion && record.mod_revision() != revision) || !IsWhole(record)) {
      return absl::DataLossError(fmt::format("a record of revision {} is damaged", revision));
    }
    last_key_ = key;
    if (record.key() == keys::kFleetToken) {
      database_.fleet_token_ = std::strtoull(record.value().c_str(), nullptr, 10);
    }
    database_.versions_.push_back({revision, absl::HashOf(record.key()),
                                   is_deletion ? 0 : HashOf(record),
                                   record.key().starts_with(keys::kBallast)});
    database_.revision_ = std::max(database_.revision_, revision);
    return absl::OkStatus();
  }

  const OpenFile& file_;
  const uint64_t size_bytes_;
  uint64_t page_bytes_ = 0;
  uint64_t pages_ = 0;
  uint64_t pages_left_ = 0;  // To be walked, which bounds a walk of pages that make a cycle.
  std::string last_key_;
  EtcdDatabase database_;
};

absl::StatusOr<EtcdDatabase> EtcdDatabase::Read(const std::filesystem::path& file) {
  ASSIGN_OR_RETURN(const OpenFile opened, OpenFile::Open(file, O_RDONLY));
  ASSIGN_OR_RETURN(const uint64_t size_bytes, opened.Size());
  return Reader(opened, size_bytes).Read();
}

size_t EtcdDatabase::DigestAt(int64_t revision) const {
  absl::flat_hash_map<size_t, size_t> latest;
  size_t digest = 0;
  for (const Version& version : versions_) {
    if (version.revision > revision) break;
    digest += version.record_hash - std::exchange(latest[version.key_hash], version.record_hash);
  }
  return digest;
}

std::optional<bool> EtcdDatabase::AgreesWith(const EtcdDatabase& other) const {
  const int64_t common = std::min(revision_, other.revision_);
  if (common < std::max(compacted_revision_, other.compacted_revision_)) return std::nullopt;
  return DigestAt(common) == other.DigestAt(common);
}

bool EtcdDatabase::MayHaveLedTo(const EtcdDatabase& later) const {
  if (const std::optional<bool> agrees = AgreesWith(later)) return *agrees;
  if (later.revision_ < revision_) return true;
  absl::flat_hash_map<size_t, size_t> own;
  for (const Version& version : versions_) own[version.key_hash] = version.record_hash;
  absl::flat_hash_map<size_t, Version> theirs;
  for (const Version& version : later.versions_) theirs[version.key_hash] = version;
  return std::ranges::all_of(theirs, [&](const auto& entry) {
    const Version& latest = entry.second;
    return latest.revision > revision_ || latest.record_hash == own[latest.key_hash];
  });
}

EtcdDatabase::Comparison::Comparison(const EtcdDatabase& earlier) : revision_(earlier.revision_) {
  for (const Version& version : earlier.versions_) {
    if (version.record_hash == 0 || version.is_ballast) {
      unseen_.erase(version.key_hash);
    } else {
      unseen_[version.key_hash] = version.record_hash;
    }
  }
}

bool EtcdDatabase::Comparison::MayHaveLedTo(const KeyValue& record) {
  const auto earlier = unseen_.extract(absl::HashOf(record.key()));
  if (record.mod_revision() <= revision_) return earlier && earlier.mapped() == HashOf(record);
  return earlier || record.create_revision() > revision_;
}

}  // namespace coppice::tree
