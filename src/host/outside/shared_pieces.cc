#include "host/outside/shared_pieces.h"

#include <algorithm>

#include "host/cluster/input_record.h"
#include "pages/hash.h"

namespace coppice {
namespace {

constexpr size_t kMaxRecentPieces = 16;
constexpr std::chrono::seconds kKeepUnusedFor{5};
constexpr size_t kMaxStoredInputs = 4096;

}  // namespace

absl::StatusOr<std::shared_ptr<const std::string>> SharedPieces::Read(const std::string& piece) {
  const auto turn = turns_.Take(piece);
  if (!recent_.contains(piece)) {
    ASSIGN_OR_RETURN(std::string bytes, storage_.Get(piece));
    if (recent_.size() == kMaxRecentPieces) {
      recent_.erase(
          std::ranges::min_element(recent_, {}, [](const auto& each) { return each.second.used; }));
    }
    recent_[piece].bytes = std::make_shared<const std::string>(std::move(bytes));
  }
  Recent& recent = recent_[piece];
  recent.used = WallClock::now();
  return recent.bytes;
}

absl::StatusOr<std::string> SharedPieces::StoreInput(const Input& input, const std::string& piece,
                                                     size_t piece_bytes) {
  const Input::Outside::Answer& answer = input.outside().answer();
  const std::string_view head(answer.bytes().data(), answer.bytes().size() - piece_bytes);
  const std::string key = ToHex(Sha256(AsBytes(
      fmt::format("{} {} {} {}{}", piece, answer.number(), head.size(), head, answer.sequel()))));
  const auto turn = turns_.Take(key);
  if (const auto found = stored_.find(key); found != stored_.end()) {
    std::string hash = found->second;
    if (storage_.Has(hash)) return hash;
  }
  ASSIGN_OR_RETURN(std::string hash, storage_.Put(BlobOf(input)));
  if (stored_.size() >= kMaxStoredInputs) stored_.clear();
  return stored_[key] = std::move(hash);
}

void SharedPieces::ForgetUnused() {
  std::erase_if(recent_, [](const auto& each) {
    return WallClock::now() - each.second.used > kKeepUnusedFor;
  });
}

}  // namespace coppice
