#pragma once

#include <atomic>
#include <chrono>
#include <filesystem>
#include <functional>
#include <map>
#include <set>
#include <vector>

#include "base/mutex.h"
#include "base/status.h"

namespace coppice {

// The pack files in a store's folder, and how far each is trusted. Thread-safe.
class PackList {
 public:
  using Clock = std::chrono::steady_clock;

  // A pack that is in doubt or damaged becomes sound again if all of it can be read.
  enum class State {
    kSound,
    // A read has failed, which may pass. The file is neither deleted nor rewritten.
    kInDoubt,
    // The file is missing, short or wrong, or it has stayed unreadable while others could be read.
    kDamaged,
    // It is damaged, and nothing depends on the damaged part. It is not read again.
    kWrittenOff,
  };

  struct Pack {
    uint64_t size_bytes = 0;
    bool loaded = false;  // The catalog has what its table lists.
    State state = State::kSound;
    uint64_t failures = 0;
    absl::Status last_failure;
    // In doubt: when that becomes lasting. Damaged: when to read it again.
    Clock::time_point due;
  };

  // The last three are as in Store::Options.
  PackList(std::filesystem::path folder, Clock::duration lasting_failure,
           std::filesystem::path numbers_file, std::function<absl::Status()> check_folder);

  const std::filesystem::path& folder() const { return folder_; }
  std::filesystem::path PathOf(uint32_t pack) const;

  // Lists the folder: adds the packs that are new, and deletes what failed writes have left. It
  // must not run beside Remove.
  absl::Status Scan();
  // Gives the number for a new pack, whose files Scan then leaves alone until EndWrite.
  uint32_t BeginWrite();
  void EndWrite(uint32_t pack);
  void NoteLoaded(uint32_t pack, uint64_t size_bytes);
  // For a pack with nothing in use. A sound one is deleted, and one in doubt stays. A damaged one
  // is set aside: it is renamed to NUMBER.damaged, and only a person deletes it.
  absl::Status Remove(uint32_t pack);

  // `error` is a PackReader's. `is_new` says that what failed had not failed in that way before.
  void NoteFailure(uint32_t pack, const absl::Status& error, bool is_new);
  // Ends the suspicion of a pack, unless it has failed again since it had this many failures.
  void NoteSound(uint32_t pack, uint64_t failures);
  // Takes for damaged those that were still in doubt at `now`, after `lasting_failure`.
  void NoteLasting(Clock::time_point now);
  // Returns which packs those were, or none if damage() has moved on.
  std::set<uint32_t> WriteOffDamaged(uint64_t damage);

  std::map<uint32_t, Pack> All() const;
  std::vector<uint32_t> Numbers() const;
  // A pack that has been removed is loaded and sound.
  Pack Find(uint32_t pack) const;
  // The suspect packs that it is time to read again.
  std::map<uint32_t, Pack> TakeDue();
  absl::Status Doubt() const;
  absl::Status last_read_error() const;
  // Counts damaged blobs and tables, as they are found.
  uint64_t damage() const { return damage_; }

  // About the packs that are not loaded, any of which may hold a blob that the catalog lacks.
  struct Missing {
    bool some = false;
    bool some_unreadable = false;  // As opposed to wrong.
    absl::Status doubt;
  };
  Missing MissingTables() const;

  struct Totals {
    uint64_t packs;
    uint64_t bytes;
    uint64_t in_doubt;
    uint64_t damaged;
    uint64_t set_aside_bytes;
    uint64_t failed_reads;
  };
  Totals totals() const;

 private:
  void Condemn(Pack& pack) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Sees that the file of numbers covers this one.
  void ReserveNumber(uint32_t pack);

  const std::filesystem::path folder_;
  const Clock::duration lasting_failure_;
  const std::filesystem::path numbers_file_;
  const std::function<absl::Status()> check_folder_;
  std::atomic<uint64_t> damage_{0};

  Mutex reserving_;
  uint32_t last_reserved_ ABSL_GUARDED_BY(reserving_) = 0;

  mutable Mutex mutex_;
  std::map<uint32_t, Pack> packs_ ABSL_GUARDED_BY(mutex_);
  std::set<uint32_t> unloaded_ ABSL_GUARDED_BY(mutex_);
  std::set<uint32_t> being_written_ ABSL_GUARDED_BY(mutex_);
  uint32_t last_number_ ABSL_GUARDED_BY(mutex_) = 0;
  uint64_t set_aside_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
  uint64_t failed_reads_ ABSL_GUARDED_BY(mutex_) = 0;
  absl::Status last_read_error_ ABSL_GUARDED_BY(mutex_) = absl::UnavailableError("a read failed");
};

}  // namespace coppice
