#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <string>

#include "base/status.h"
#include "store/store.h"

namespace coppice {

// The host's store, as fibers use it: each call waits on a spare thread. Objects go by the bytes of
// their hash, as in the journal.
class Storage {
 public:
  explicit Storage(std::unique_ptr<Store> store) : store_(std::move(store)) {}

  // For the engine, and for work that is on a spare thread already.
  Store& store() { return *store_; }

  // Keeps whatever is written or read meanwhile from being collected.
  using Hold = Store::Hold;
  Hold TakeHold();

  absl::StatusOr<std::string> Put(std::string bytes);
  absl::StatusOr<std::string> Get(const std::string& hash);
  // DataLoss if it is known not to be whole.
  absl::Status Find(const std::string& hash);

  // These make a checkpoint.
  absl::StatusOr<std::string> Import(const std::filesystem::path& folder);
  absl::StatusOr<std::string> Import(const std::map<std::string, std::filesystem::path>& files);

 private:
  std::unique_ptr<Store> store_;
};

absl::StatusOr<Hash> ParseHash(const std::string& bytes);

}  // namespace coppice
