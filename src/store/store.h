#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <shared_mutex>

#include "pages/blob_store.h"
#include "store/catalog.h"
#include "store/frame.h"
#include "store/pack_list.h"

namespace coppice {

// A host's checkpoints and spilled pages: compressed blobs in a folder of immutable packs.
//
// Whatever is read is checked against its hash. A blob that fails, or cannot be read, stops
// counting as here, so that the next save or fetch replaces it. But it stays listed, and counts
// again once a read of it succeeds. PackList says when a failure is taken for damage.
//
// Thread-safe, and every call blocks. One process at a time may write to a folder.
class Store final : public BlobStore {
 public:
  struct Options {
    // How long a pack must stay unreadable, on a disk that reads others, to count as damaged.
    std::chrono::milliseconds lasting_failure = std::chrono::seconds(10);
    // Room that is held on the disk, for a collection to use when there is no other.
    uint64_t spare_bytes = 0;
    // No blob of the packs that are found in the folder is collected until UnpinFoundPacks.
    // Gain: a pack that is missing at the start cannot make sound ones look like garbage. No figure
    // was measured. Off because the caller must decide when to unpin. Turn it on for a store that
    // outlives its process, as every host does (journal/bugs/l10-pack-unseen-at-start.md).
    bool pin_found_packs = false;
    // If set, a file that records which numbers packs may have had. Without it, a new pack can take
    // the name of one that is missing, which then cannot be put back.
    std::filesystem::path numbers_file;
    // For loading the packs' tables, scrubbing and marking. A host leaves its cores to its guests.
    size_t threads = 1;
    // An error once the folder's path leads to another store. It is asked before any file there is
    // written, deleted or taken for this store's own. Any thread.
    std::function<absl::Status()> check_folder = [] { return absl::OkStatus(); };
  };
  // Makes the folder if need be. Packs that are damaged or unreadable do not make it fail.
  static absl::StatusOr<std::unique_ptr<Store>> Open(const std::filesystem::path& folder,
                                                     const Options& options);
  static absl::StatusOr<std::unique_ptr<Store>> Open(const std::filesystem::path& folder) {
    return Open(folder, {});
  }

  // UNAVAILABLE if a blob is in doubt.
  absl::StatusOr<std::vector<std::string>> Get(std::span<const Hash> hashes) override;
  absl::StatusOr<std::vector<bool>> Has(std::span<const Hash> hashes) override;
  absl::Status Put(std::span<const std::string> blobs) override { return Put(blobs, Room::kAll); }
  // Guests decide how many pages there are to write, so those leave some of the disk for inputs.
  enum class Room { kAll, kLeaveSomeForInputs };
  absl::Status Put(std::span<const std::string> blobs, Room room);

  // Get, for a caller that has other places to look. Frames are for other hosts.
  struct Reading {
    std::vector<std::string> parts;  // One for each hash. It is empty unless it could be read.
    absl::Status doubt;              // UNAVAILABLE if an empty one may be readable soon.
  };
  Reading ReadBlobs(std::span<const Hash> hashes);
  Reading ReadFrames(std::span<const Hash> hashes);
  // Just those that can be read.
  std::vector<FramedBlob> ReadSound(std::span<const Hash> hashes);
  // The same, far more cheaply, for a receiver that checks what it gets. Pages come as frames
  // alone, which may be damaged. Ask again with ReadSound for any that are, so that it is noted.
  std::vector<FramedBlob> ReadUnchecked(std::span<const Hash> hashes);
  absl::Status PutFrames(std::span<const FramedBlob* const> blobs);

  // These are about the blob itself, whatever it leads to. They read nothing, and never wait.
  bool Contains(const Hash& hash);
  bool Lists(const Hash& hash) { return catalog_.Find(hash).has_value(); }  // Sound or not.

  // OK if a checkpoint is whole as far as is known, which reads no page. UNAVAILABLE if a part of
  // it cannot be read, for however long. DATA_LOSS if a part is missing or wrong.
  absl::Status Find(const Hash& checkpoint);

  // Reads and checks each blob of a checkpoint that `base` does not have in the same place.
  // UNAVAILABLE if one cannot be read, and DATA_LOSS if one is missing or wrong.
  absl::Status Verify(const Hash& checkpoint, const Hash& base = kHoleHash);

  // Whether a collection could name every blob of a checkpoint, though pages may be lost.
  bool CanReadAllBranches(const Hash& checkpoint);

  // Reads again the packs whose reads have failed, and so ends doubts. Call it every second or so.
  void Recheck();
  // Reads and checks every blob, and returns how many were damaged or lost. Find is then exact.
  using OnPack = std::function<void(uint64_t bytes)>;  // From any thread.
  absl::StatusOr<uint64_t> Scrub(const OnPack& on_pack = {});
  // Scrubs if damage has been met since the last scrub ended. UNAVAILABLE while a pack is in doubt.
  absl::Status ScrubIfSuspect();
  // The blobs whose last read failed. It reads nothing.
  std::vector<Hash> ListUnsound();
  // The blobs that name others, those of the newest packs first. It reads nothing.
  std::vector<Hash> ListBranches();
  // Says that nothing depends on the damaged blobs, so that a collection need keep nothing for
  // their sake. Returns false, and does nothing, if Usage::damaged_blobs has moved on.
  bool WriteOffDamage(uint64_t damaged_blobs);

  // Takes every sound blob that it lacks from another store. It works a pack at a time, on several
  // threads, so it is faster than CopyCheckpoint.
  absl::Status CopyAllFrom(Store& other);

  // No blob that is put, asked about or read while a hold exists is collected before it ends. Take
  // one before making a checkpoint, and keep it until `find_roots` would list that.
  using Hold = Catalog::Hold;
  Hold TakeHold() { return catalog_.TakeHold(); }

  // Deletes all that is not reachable from a root or kept by a hold. `find_roots` lists the
  // checkpoints, and must also have each pool that pages from this store run Pager::KeepStored.
  //
  // If a reachable branch is in doubt, it frees nothing and is UNAVAILABLE. If one is damaged, all
  // that the store held when that was found is kept. A damaged pack is set aside, never deleted.
  absl::Status Collect(const std::function<absl::StatusOr<std::vector<Hash>>()>& find_roots);

  // A store that has just been opened cannot tell garbage from the rest of a checkpoint whose top
  // is in a missing pack. Call this from `find_roots`, once no root can be such a checkpoint.
  void UnpinFoundPacks() { found_packs_pinned_ = false; }
  bool found_packs_pinned() const { return found_packs_pinned_; }

  // The refusal that a write of this size would get now, if any.
  absl::Status CheckRoom(uint64_t bytes, Room room = Room::kAll) const;
  // Whether writes are refused for want of room, or are about to be.
  bool IsFull() const;
  // How much more can be written before that.
  uint64_t FreeBytes() const;
  absl::StatusOr<std::vector<uint32_t>> StoredSizes(std::span<const Hash> hashes) override;

  struct Usage {
    uint64_t blobs;
    uint64_t packs;
    uint64_t disk_bytes;
    uint64_t memory_bytes;
    uint64_t packs_in_doubt;
    uint64_t damaged_packs;    // That have not been set aside yet.
    uint64_t set_aside_bytes;  // Not part of `disk_bytes`.
    uint64_t pinned_bytes;     // Garbage, unless a damaged branch names it.
    bool fails_writes;         // The last one failed, and not for want of room.
    // These count from when the store was opened.
    uint64_t damaged_blobs;
    uint64_t failed_reads;
  };
  Usage usage() const;
  // Why a pack is in doubt, if one is.
  absl::Status Doubt() const { return packs_.Doubt(); }

 private:
  class Collector;
  using Health = Catalog::Health;
  using Visit = absl::FunctionRef<void(const PackEntry&, std::string_view frame)>;

  // Keeps the last pack open, since blobs that are read together were mostly written together.
  struct Cursor {
    uint32_t pack = 0;
    std::optional<PackReader> reader;
  };

  Store(std::filesystem::path folder, const Options& options)
      : options_(options),
        packs_(std::move(folder), options.lasting_failure, options.numbers_file,
               options.check_folder),
        found_packs_pinned_(options.pin_found_packs) {}

  // NOT_FOUND if it is not listed, UNAVAILABLE if it is in doubt, and DATA_LOSS if it is damaged.
  absl::StatusOr<PackReader::Record> Read(const Hash& hash, Cursor& cursor);
  Reading ReadAll(std::span<const Hash> hashes, std::string PackReader::Record::*part);
  // The health of the first blob that is not sound, of this one and all that it leads to.
  Health HealthBelow(const Hash& hash, int depth, Health if_absent);

  // Whether the blob itself is here, and will outlast a collection that is under way.
  bool Keep(const Hash& hash);
  absl::Status AddNewBlobs(const PackBuilder& builder, Room room = Room::kAll);
  absl::Status AddPack(const PackBuilder& builder, bool wanted);
  void TakeSpareRoom() ABSL_EXCLUSIVE_LOCKS_REQUIRED(collecting_);

  // Lists the folder, and adds to the catalog the packs whose tables it lacks.
  absl::Status LoadFolder(bool wanted) ABSL_EXCLUSIVE_LOCKS_REQUIRED(loading_);
  void LoadPack(uint32_t pack, bool wanted) ABSL_EXCLUSIVE_LOCKS_REQUIRED(loading_);
  absl::Status CheckAllPacks(const OnPack& on_pack) ABSL_EXCLUSIVE_LOCKS_REQUIRED(scrubbing_);
  // Reads the packs' blobs that are in use, notes the health of each, and visits the sound ones.
  // Returns whether all were sound.
  bool CheckPacks(
      std::span<const uint32_t> packs, Visit visit = [](const PackEntry&, std::string_view) {});
  bool CheckEntries(uint32_t pack, PackReader& reader, std::span<const PackEntry> entries,
                    Visit visit);
  // Reads all of a suspect pack, and ends the suspicion if nothing fails.
  void RecheckPack(uint32_t pack);
  bool DiskAnswers() const;
  // Notes what came of reading a blob. False if it is no longer at that place.
  bool NoteRead(uint32_t pack, const PackEntry& entry, const absl::Status& outcome);

  const Options options_;
  Catalog catalog_;
  PackList packs_;
  std::atomic<bool> found_packs_pinned_;
  std::atomic<uint32_t> losses_{1};
  std::atomic<uint64_t> scrubbed_damage_{0};  // PackList::damage() when the last scrub ended.
  std::atomic<uint64_t> pinned_bytes_{0};
  std::atomic<uint64_t> refused_bytes_{0};  // The size of the last write, if it found no room.
  std::atomic<bool> fails_writes_{false};

  Mutex scrubbing_;
  Mutex collecting_;
  // PackList::damage() when blobs were last pinned, if they still are.
  std::optional<uint64_t> pinned_damage_ ABSL_GUARDED_BY(collecting_);
  std::optional<OpenFile> spare_room_ ABSL_GUARDED_BY(collecting_);
  // Held while tables are loaded or written off, and by a collection once it has its roots.
  Mutex loading_;
  // Shared by whatever tells a caller that a blob is here, and exclusive while garbage is swept.
  std::shared_mutex sweeping_;
};

}  // namespace coppice
