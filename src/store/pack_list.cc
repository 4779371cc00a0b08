#include "store/pack_list.h"

#include <absl/strings/numbers.h>

#include <random>

#include "base/file.h"
#include "store/disk_calls.h"
#include "store/pack.h"

namespace coppice {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kPackExtension = ".pack";
constexpr std::string_view kSetAsideExtension = ".damaged";
constexpr uint32_t kNumbersReservedAtOnce = 1000;
// Earlier releases began at 1. Most numbers are left above these, and names still begin with 0.
constexpr uint32_t kLowestFirstNumber = 1 << 27;
constexpr uint32_t kHighestFirstNumber = 900'000'000;

absl::Status Unavailable(int error_number, std::string_view action, const fs::path& path) {
  return absl::UnavailableError(FileError(error_number, action, path).message());
}

}  // namespace

PackList::PackList(fs::path folder, Clock::duration lasting_failure, fs::path numbers_file,
                   std::function<absl::Status()> check_folder)
    : folder_(std::move(folder)),
      lasting_failure_(lasting_failure),
      numbers_file_(std::move(numbers_file)),
      check_folder_(std::move(check_folder)) {
  if (numbers_file_.empty()) return;
  uint32_t reserved = 0;
  if (!absl::SimpleAtoi(ReadFile(numbers_file_).value_or(""), &reserved)) {
    // This disk may replace one whose packs will be put back from a backup.
    std::random_device random;
    reserved = std::uniform_int_distribution(kLowestFirstNumber, kHighestFirstNumber)(random);
  }
  last_number_ = reserved;
}

fs::path PackList::PathOf(uint32_t pack) const {
  return folder_ / fmt::format("{:010}{}", pack, kPackExtension);
}

absl::Status PackList::Scan() {
  const DiskCall call;
  std::set<uint32_t> found;
  uint64_t set_aside_bytes = 0;
  std::error_code error;
  for (fs::directory_iterator entry(folder_, error); !error && entry != end(entry);
       entry.increment(error)) {
    const fs::path& path = entry->path();
    uint32_t pack = 0;
    if (!absl::SimpleAtoi(path.stem().string(), &pack)) continue;
    {
      const Lock lock(mutex_);
      if (packs_.contains(pack) || being_written_.contains(pack)) continue;
    }
    // It is asked after the name was read, so a process that is suspended anywhere in between still
    // learns no number of another store.
    RETURN_IF_ERROR(check_folder_());
    {
      const Lock lock(mutex_);
      last_number_ = std::max(last_number_, pack);
    }
    std::error_code unknown;
    if (path.extension() == PackBuilder::kPartialExtension) {
      unlink(path.c_str());
    } else if (path.extension() == kSetAsideExtension) {
      const uint64_t size_bytes = entry->file_size(unknown);
      if (!unknown) set_aside_bytes += size_bytes;
    } else if (path == PathOf(pack) && (fs::exists(path, unknown) || unknown)) {
      // A write that failed since the folder was read has deleted its file.
      found.insert(pack);
    }
  }
  if (error) return Unavailable(error.value(), "list", folder_);
  // A writer may have died between naming a pack and making the name durable.
  if (!found.empty()) RETURN_IF_ERROR(SyncFolder(folder_));

  const Lock lock(mutex_);
  for (const uint32_t pack : found) packs_[pack];
  unloaded_.merge(found);
  set_aside_bytes_ = set_aside_bytes;
  return absl::OkStatus();
}

uint32_t PackList::BeginWrite() {
  const uint32_t pack = [&] {
    const Lock lock(mutex_);
    being_written_.insert(++last_number_);
    return last_number_;
  }();
  ReserveNumber(pack);
  return pack;
}

// A failure does not stop the pack, which may be the one that makes room on a full disk.
void PackList::ReserveNumber(uint32_t pack) {
  const Lock lock(reserving_);
  if (numbers_file_.empty() || pack <= last_reserved_) return;
  const DiskCall call;
  const uint32_t last = pack + kNumbersReservedAtOnce;
  if (WriteFileAtomically(numbers_file_, std::to_string(last)).ok()) last_reserved_ = last;
}

void PackList::EndWrite(uint32_t pack) {
  const Lock lock(mutex_);
  being_written_.erase(pack);
}

void PackList::NoteLoaded(uint32_t pack, uint64_t size_bytes) {
  const Lock lock(mutex_);
  packs_[pack].size_bytes = size_bytes;
  packs_[pack].loaded = true;
  unloaded_.erase(pack);
}

// If a crash undoes this, the pack is merely removed again.
absl::Status PackList::Remove(uint32_t pack) {
  const State state = Find(pack).state;
  if (state == State::kInDoubt) return absl::OkStatus();
  const DiskCall call;
  RETURN_IF_ERROR(check_folder_());
  const fs::path path = PathOf(pack);
  uint64_t set_aside_bytes = 0;
  if (state == State::kSound) {
    if (unlink(path.c_str()) != 0 && errno != ENOENT) return Unavailable(errno, "delete", path);
  } else {
    const fs::path aside = fs::path(path).replace_extension(kSetAsideExtension);
    if (rename(path.c_str(), aside.c_str()) != 0 && errno != ENOENT) {
      return Unavailable(errno, "set aside", path);
    }
    std::error_code unknown;
    const uint64_t size_bytes = fs::file_size(aside, unknown);
    if (!unknown) set_aside_bytes = size_bytes;
  }
  const Lock lock(mutex_);
  packs_.erase(pack);
  unloaded_.erase(pack);
  set_aside_bytes_ += set_aside_bytes;
  return absl::OkStatus();
}

void PackList::NoteFailure(uint32_t number, const absl::Status& error, bool is_new) {
  const Lock lock(mutex_);
  if (!absl::IsDataLoss(error)) {
    ++failed_reads_;
    last_read_error_ = error;
  }
  const auto found = packs_.find(number);
  if (found == packs_.end()) return;
  Pack& pack = found->second;
  ++pack.failures;
  pack.last_failure = error;
  if (pack.state == State::kDamaged || pack.state == State::kWrittenOff) {
    if (is_new) Condemn(pack);
  } else if (absl::IsDataLoss(error)) {
    Condemn(pack);
  } else if (pack.state == State::kSound) {
    pack.state = State::kInDoubt;
    pack.due = Clock::now() + lasting_failure_;
  }
}

void PackList::Condemn(Pack& pack) {
  pack.state = State::kDamaged;
  pack.due = Clock::now() + lasting_failure_;
  ++damage_;
}

void PackList::NoteSound(uint32_t pack, uint64_t failures) {
  const Lock lock(mutex_);
  const auto found = packs_.find(pack);
  if (found == packs_.end() || found->second.failures != failures) return;
  if (found->second.state != State::kWrittenOff) found->second.state = State::kSound;
}

void PackList::NoteLasting(Clock::time_point now) {
  const Lock lock(mutex_);
  for (auto& [number, pack] : packs_) {
    if (pack.state == State::kInDoubt && pack.due <= now) Condemn(pack);
  }
}

std::set<uint32_t> PackList::WriteOffDamaged(uint64_t damage) {
  const Lock lock(mutex_);
  std::set<uint32_t> written_off;
  if (damage != damage_) return written_off;
  for (auto& [number, pack] : packs_) {
    if (pack.state != State::kDamaged) continue;
    pack.state = State::kWrittenOff;
    pack.loaded = true;
    unloaded_.erase(number);
    written_off.insert(number);
  }
  return written_off;
}

std::map<uint32_t, PackList::Pack> PackList::All() const {
  const Lock lock(mutex_);
  return packs_;
}

std::vector<uint32_t> PackList::Numbers() const {
  const Lock lock(mutex_);
  std::vector<uint32_t> numbers;
  numbers.reserve(packs_.size());
  for (const auto& [number, pack] : packs_) numbers.push_back(number);
  return numbers;
}

PackList::Pack PackList::Find(uint32_t pack) const {
  const Lock lock(mutex_);
  const auto found = packs_.find(pack);
  return found == packs_.end() ? Pack{.loaded = true} : found->second;
}

std::map<uint32_t, PackList::Pack> PackList::TakeDue() {
  const Lock lock(mutex_);
  const Clock::time_point now = Clock::now();
  std::map<uint32_t, Pack> due;
  for (auto& [number, pack] : packs_) {
    if (pack.state == State::kInDoubt) due[number] = pack;
    if (pack.state != State::kDamaged || pack.due > now) continue;
    due[number] = pack;
    pack.due = now + lasting_failure_;
  }
  return due;
}

absl::Status PackList::Doubt() const {
  const Lock lock(mutex_);
  for (const auto& [number, pack] : packs_) {
    if (pack.state == State::kInDoubt) return pack.last_failure;
  }
  return absl::OkStatus();
}

absl::Status PackList::last_read_error() const {
  const Lock lock(mutex_);
  return last_read_error_;
}

PackList::Missing PackList::MissingTables() const {
  const Lock lock(mutex_);
  Missing missing{.some = !unloaded_.empty()};
  for (const uint32_t number : unloaded_) {
    const Pack& pack = packs_.at(number);
    missing.some_unreadable |= !absl::IsDataLoss(pack.last_failure);
    if (pack.state == State::kInDoubt) missing.doubt.Update(pack.last_failure);
  }
  return missing;
}

PackList::Totals PackList::totals() const {
  const Lock lock(mutex_);
  Totals totals{
      .packs = packs_.size(), .set_aside_bytes = set_aside_bytes_, .failed_reads = failed_reads_};
  for (const auto& [number, pack] : packs_) {
    totals.bytes += pack.size_bytes;
    totals.in_doubt += pack.state == State::kInDoubt;
    totals.damaged += pack.state == State::kDamaged;
  }
  return totals;
}

}  // namespace coppice
