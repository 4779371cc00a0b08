#include "host/storage.h"

#include "host/loop.h"
#include "pages/hash.h"
#include "store/checkpoints.h"

namespace coppice {
namespace {

absl::StatusOr<std::string> AsRecorded(const absl::StatusOr<Hash>& hash) {
  RETURN_IF_ERROR(hash.status());
  return std::string(HashBytes(*hash));
}

}  // namespace

Storage::Hold Storage::TakeHold() { return store_->TakeHold(); }

absl::StatusOr<std::string> Storage::Put(std::string bytes) {
  return AsRecorded(Blocking([&] { return PutBytes(*store_, std::move(bytes)); }));
}

absl::StatusOr<std::string> Storage::Get(const std::string& hash) {
  ASSIGN_OR_RETURN(const Hash parsed, ParseHash(hash));
  return Blocking([&] { return GetBytes(*store_, parsed); });
}

absl::Status Storage::Find(const std::string& hash) {
  ASSIGN_OR_RETURN(const Hash parsed, ParseHash(hash));
  return Blocking([&] { return store_->Find(parsed); });
}

absl::StatusOr<std::string> Storage::Import(const std::filesystem::path& folder) {
  return AsRecorded(Blocking([&] { return ImportFolder(*store_, folder); }));
}

absl::StatusOr<std::string> Storage::Import(
    const std::map<std::string, std::filesystem::path>& files) {
  return AsRecorded(Blocking([&] { return ImportFiles(*store_, files); }));
}

absl::StatusOr<Hash> ParseHash(const std::string& bytes) {
  if (const std::optional<Hash> hash = HashFromBytes(bytes)) return *hash;
  return absl::DataLossError(fmt::format("a recorded hash has {} bytes", bytes.size()));
}

}  // namespace coppice
