#pragma once

#include <map>
#include <memory>
#include <string>

#include "cluster/messages.pb.h"
#include "host/blobs/async_store.h"

namespace coppice {

// Siblings ask for the same pieces of a download at about the same time, and are given the same
// inputs. This has the host read each piece, and hash and store each input, once for them all.
class SharedPieces {
 public:
  explicit SharedPieces(AsyncStore& storage) : storage_(storage) {}

  // These two wait for the store.
  absl::StatusOr<std::shared_ptr<const std::string>> Read(const std::string& piece);
  // The hash of the stored input, whose answer ends with that piece. The caller must have a hold.
  absl::StatusOr<std::string> StoreInput(const Input& input, const std::string& piece,
                                         size_t piece_bytes);

  void ForgetUnused();

 private:
  struct Recent {
    std::shared_ptr<const std::string> bytes;
    WallClock::time_point used;
  };

  AsyncStore& storage_;
  KeyedMutex turns_;
  std::map<std::string, Recent> recent_;       // By piece.
  std::map<std::string, std::string> stored_;  // Inputs' hashes, by all that decides their bytes.
};

}  // namespace coppice
