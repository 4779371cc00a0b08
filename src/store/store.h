#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <shared_mutex>

#include "pages/blob_store.h"
#include "store/catalog.h"
#include "store/frame.h"

namespace coppice {

// A host's checkpoints and spilled pages: compressed blobs in a folder of immutable packs. Whatever
// is read is checked against its hash; what fails is forgotten, so that the next save replaces it.
//
// Thread-safe, and every call blocks. One process at a time may write to a folder.
class Store final : public BlobStore {
 public:
  // Makes the folder if need be. Damage does not make it fail.
  static absl::StatusOr<std::unique_ptr<Store>> Open(const std::filesystem::path& folder);

  absl::StatusOr<std::vector<std::string>> Get(std::span<const Hash> hashes) override;
  absl::StatusOr<std::vector<bool>> Has(std::span<const Hash> hashes) override;
  absl::Status Put(std::span<const std::string> blobs) override;

  // Get and Put for blobs on their way between hosts, which stay compressed.
  absl::StatusOr<std::vector<std::string>> GetFrames(std::span<const Hash> hashes);
  absl::Status PutFrames(std::span<const FramedBlob* const> blobs);
  // Whether the blob itself is here, whatever it leads to. It reads nothing, and never waits.
  bool Contains(const Hash& hash) { return catalog_.Find(hash).has_value(); }

  // OK if a checkpoint is whole as far as is known, which reads no page. Otherwise DATA_LOSS.
  absl::Status Find(const Hash& checkpoint);
  // Reads and checks every blob, and returns how many were damaged or lost. Find is then exact, and
  // the next Collect rewrites the packs that they were in.
  absl::StatusOr<uint64_t> Scrub();
  // Scrubs if damage has been met since the last scrub ended.
  absl::Status ScrubIfSuspect();

  // Takes every sound blob that it lacks from another store. It works a pack at a time, on several
  // threads, and compresses nothing again, so it is many times faster than CopyCheckpoint.
  absl::Status CopyAllFrom(Store& other);

  // No blob that is put, asked about or read while a hold exists is collected before it ends. Take
  // one before making a checkpoint, and keep it until `find_roots` would list that.
  using Hold = Catalog::Hold;
  Hold TakeHold() { return catalog_.TakeHold(); }

  // Deletes all that is not reachable from a root or kept by a hold. `find_roots` lists the
  // checkpoints, and must also have each pool that pages from this store run Pager::KeepStored.
  absl::Status Collect(const std::function<absl::StatusOr<std::vector<Hash>>()>& find_roots);

  struct Usage {
    uint64_t blobs;
    uint64_t packs;
    uint64_t disk_bytes;
    uint64_t memory_bytes;
    uint64_t damaged_blobs;  // Found since it was opened.
  };
  Usage usage() const;

 private:
  class Collector;
  class Cursor;

  struct Pack {
    uint64_t size_bytes;
    bool damaged;
  };

  explicit Store(std::filesystem::path folder) : folder_(std::move(folder)) {}
  absl::Status LoadPack(uint32_t pack);
  std::filesystem::path PathOf(uint32_t pack) const;
  std::map<uint32_t, Pack> ListPacks() const;

  // Empty if it is missing or damaged.
  absl::StatusOr<PackReader::Record> Read(const Hash& hash, Cursor& cursor);
  absl::StatusOr<std::vector<std::string>> ReadAll(std::span<const Hash> hashes,
                                                   std::string PackReader::Record::*part);
  // What a blob names, or nothing if it cannot be read.
  absl::StatusOr<std::optional<std::vector<Hash>>> ReadReferences(const Hash& hash);
  // The same for many, of which those that cannot be read name nothing.
  absl::StatusOr<std::vector<Hash>> ReferencesOfAll(std::span<const Hash> hashes);
  absl::StatusOr<bool> IsWhole(const Hash& hash, int depth);

  // Whether the blob itself is here, and will outlast a collection that is under way.
  bool Keep(const Hash& hash);
  absl::Status AddNewBlobs(const PackBuilder& builder);
  absl::Status AddPack(const PackBuilder& builder, bool wanted);

  absl::Status CheckAllPacks() ABSL_EXCLUSIVE_LOCKS_REQUIRED(scrubbing_);
  // Visits the pack's blobs that are in use and sound, and forgets those that are not sound.
  absl::Status CheckPack(uint32_t pack,
                         absl::FunctionRef<void(const PackEntry&, std::string_view frame)> visit,
                         decltype(&PackReader::Read) read = &PackReader::Read);
  std::vector<PackEntry> EntriesInCatalog(uint32_t pack);
  void NoteDamage(uint32_t pack, uint64_t blobs);

  const std::filesystem::path folder_;
  Catalog catalog_;
  std::atomic<uint32_t> last_pack_{0};
  std::atomic<uint32_t> losses_{1};
  std::atomic<uint64_t> damaged_blobs_{0};
  std::atomic<uint64_t> scrubbed_damage_{0};  // The same, when the last scrub ended.

  Mutex scrubbing_;
  Mutex collecting_;
  // Shared by whatever tells a caller that a blob is here, and exclusive while garbage is swept.
  std::shared_mutex sweeping_;
  mutable Mutex packs_mutex_;
  std::map<uint32_t, Pack> packs_ ABSL_GUARDED_BY(packs_mutex_);
};

}  // namespace coppice
