#pragma once

// One fleet's checkpoints in an object store, from which any page can be read by itself.
//
//     FLEET/mark/mark                     shows that this is the fleet's store
//     FLEET/CHECKPOINT/GENERATION-PACK    zstd frames end to end, named by their SHA-256
//     FLEET/CHECKPOINT/GENERATION-index   where each blob is, and a checksum. It is written last.
//     FLEET/notes/REVISIONHASH            a note of the journal, named by its SHA-256 too
//
// A checkpoint is archived once it has an index. The index may name a base: another of the fleet's
// checkpoints, which has the blobs that this one leaves out. No object belongs to two checkpoints,
// generations or fleets. Two hosts may write one generation at the same time, if they give it the
// same base: packs of one name are equal, and either index is right.

#include <absl/container/flat_hash_map.h>

#include <list>

#include "objects/bucket.h"
#include "store/copier.h"

namespace coppice {

struct ArchiveName {
  bool operator==(const ArchiveName&) const = default;

  Hash checkpoint = kHoleHash;
  uint64_t generation = 0;
};

// Thread-safe, and every call blocks. The bucket must outlive it.
class ArchivedCheckpoint {
 public:
  // Those of the blobs that the checkpoint has, each checked against its hash, in any order. Blobs
  // that lie close together take one request. UNAVAILABLE if the store fails or gives wrong bytes,
  // since it may give the right ones later, and NOT_FOUND if it says that it lacks a pack. It
  // serves as a BlobSource.
  absl::StatusOr<std::vector<FramedBlob>> Read(std::span<const Hash> hashes) const;
  bool Has(const Hash& hash) const;

 private:
  friend class Archive;
  struct Place {
    auto operator<=>(const Place&) const = default;

    uint32_t pack = 0;
    uint32_t offset_bytes = 0;
    uint32_t size_bytes = 0;
  };
  using Placed = std::pair<Place, Hash>;

  ArchivedCheckpoint(Bucket& bucket, std::string prefix)
      : bucket_(&bucket), prefix_(std::move(prefix)) {}
  std::string ToIndex() const;
  bool ParseIndex(std::string_view index);
  absl::Status ReadIndex();
  // Writes a pack of the blobs, and adds them to the index.
  absl::Status AddPack(std::span<const FramedBlob> blobs, Mutex& mutex);
  absl::StatusOr<std::vector<FramedBlob>> ReadRun(std::span<const Placed> run) const;

  Bucket* bucket_;
  std::string prefix_;  // Of its objects' keys.
  ArchiveName base_name_;
  std::shared_ptr<const ArchivedCheckpoint> base_;  // Null if it has none.
  std::vector<Hash> packs_;
  absl::flat_hash_map<Hash, Place> places_;
};

// Thread-safe, and every call blocks.
class Archive {
 public:
  // `fleet` is the fleet's random name, of letters and digits.
  Archive(Bucket& bucket, std::string fleet);

  absl::Status WriteMark();  // Call it before any other write.
  // NOT_FOUND if the store says that it has none, so that it is empty or another fleet's.
  absl::Status FindMark();

  // Notes are opaque here, and are never deleted.
  absl::Status WriteNote(int64_t revision, const std::string& note);
  // The keys of those that are later than `revision`, the earliest first.
  absl::StatusOr<std::vector<std::string>> ListNotesAfter(int64_t revision);
  absl::StatusOr<std::string> ReadNote(const std::string& key);

  // Copies a checkpoint and all that it leads to and `base` lacks, and reads each pack back. Only
  // after success may a local copy be dropped. DATA_LOSS if the source lacks a blob. Writing it
  // again mends it.
  absl::Status Write(const BlobSource& from, const ArchiveName& name, const ArchiveName& base = {});
  // NOT_FOUND only if the store says that it or a base has no index.
  absl::StatusOr<std::shared_ptr<const ArchivedCheckpoint>> Open(const ArchiveName& name);
  // OK if the store lists its index and each of its packs. NOT_FOUND if it lacks one. This reads
  // no pack, and does not look for the packs of the base.
  absl::Status FindObjects(const ArchiveName& name);
  // Reads and checks its index and every pack, but not those of its base, whose name it returns.
  absl::StatusOr<ArchiveName> ReadThrough(const ArchiveName& name);
  // Those that have an index.
  absl::StatusOr<std::vector<ArchiveName>> ListGenerations(const Hash& checkpoint);
  // The index goes first, and whatever an unfinished Write left goes too. The caller must have
  // proof that nothing names this generation, or ever will.
  absl::Status Delete(const ArchiveName& name);
  // Call this after a failure to read, since a base may have been written again.
  void ForgetBases();

 private:
  using Opened = std::shared_ptr<const ArchivedCheckpoint>;

  std::string FolderOf(const Hash& checkpoint) const { return fleet_ + "/" + ToHex(checkpoint); }
  std::string PrefixOf(const ArchiveName& name) const;
  std::string PrefixOfNotes(int64_t revision) const;
  Opened FindBase(const ArchiveName& name);
  absl::StatusOr<Opened> OpenBase(const ArchiveName& name);

  Bucket& bucket_;
  const std::string fleet_;

  Mutex mutex_;
  // Many checkpoints share a base, whose index is far larger than theirs. The last used is first.
  std::list<std::pair<ArchiveName, Opened>> bases_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace coppice
