#include "host/cluster/held_output.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/units.h"
#include "host/rpc/loop.h"

namespace coppice {
namespace {

constexpr uint64_t kObjectBytes = 16_MiB;
constexpr std::chrono::milliseconds kLookForRoomEvery{10};

void PadToPage(std::string& bytes) { bytes.resize(PagesFor(bytes.size()) * kPageBytes); }

}  // namespace

struct OutputBlock::Object {
  Object(Store& its_store, const Hash& its_hash)
      : store(its_store),
        hash(its_hash),
        root(HeldOutput::OfThisProcess().roots_.emplace(HashBytes(hash))) {}
  Object(const Object&) = delete;
  Object& operator=(const Object&) = delete;
  ~Object() { HeldOutput::OfThisProcess().roots_.erase(root); }

  Store& store;
  const Hash hash;
  const std::multiset<std::string>::iterator root;
};

OutputBlock::OutputBlock(const TaskRecord& pieces, std::shared_ptr<uint64_t> account)
    : account_(std::move(account)),
      in_memory_(std::make_shared<const std::string>(pieces.SerializeAsString())) {
  for (const Output::Data& data : pieces.output()) {
    (data.is_stderr() ? stderr_bytes_ : stdout_bytes_) += data.bytes().size();
  }
  size_bytes_ = in_memory_->size();
  HeldOutput::Blocks& blocks = HeldOutput::OfThisProcess().in_memory_;
  listed_ = blocks.oldest_first.insert(blocks.oldest_first.end(), this);
  blocks.bytes += size_bytes_;
  *account_ += size_bytes_;
}

void OutputBlock::Lose() {
  if (is_lost()) return;
  HeldOutput& all = HeldOutput::OfThisProcess();
  HeldOutput::Blocks& blocks = is_in_memory() ? all.in_memory_ : all.stored_;
  blocks.oldest_first.erase(listed_);
  blocks.bytes -= size_bytes_;
  if (is_in_memory()) *account_ -= size_bytes_;
  in_memory_ = nullptr;
  object_ = nullptr;
}

absl::StatusOr<std::string> OutputReader::Read(OutputBlock& block) {
  if (block.is_in_memory()) return *block.in_memory_;
  if (block.is_lost()) return absl::DataLossError("the output is no longer kept");
  const std::shared_ptr<const OutputBlock::Object> object = block.object_;
  if (!stored_) stored_.emplace(object->store);
  absl::StatusOr<std::string> bytes =
      Blocking([&, offset = block.offset_bytes_, size = block.size_bytes_] {
        return stored_->Read(object->hash, offset, size);
      });
  if (absl::IsDataLoss(bytes.status())) {
    block.Lose();
    block.damaged_ = true;
  }
  return bytes;
}

HeldOutput::Limits HeldOutput::Limits::ForBudget(uint64_t budget_bytes) {
  return {.memory_bytes = std::min(budget_bytes / 16, 512_MiB),
          .most_memory_bytes = budget_bytes / 3,
          .stored_bytes = std::max(4 * budget_bytes, 16_GiB)};
}

HeldOutput& HeldOutput::OfThisProcess() {
  static auto& held = *new HeldOutput;
  return held;
}

absl::Status HeldOutput::Spill(Store& store, const Limits& limits) {
  wait_above_bytes_ = std::min(limits.memory_bytes, UINT64_MAX / 2) * 2;
  absl::Status status;
  while (stored_.bytes > 0 || in_memory_.bytes > limits.memory_bytes) {
    const uint64_t free_bytes = Blocking([&] { return store.FreeBytes(); });
    uint64_t room_bytes = std::min(limits.stored_bytes, (stored_.bytes + free_bytes) / 2);
    room_bytes -= std::min(room_bytes, kObjectBytes);
    Shed(stored_, room_bytes, /*only_delivered=*/true);
    if (in_memory_.bytes <= limits.memory_bytes) break;
    // Output that nobody has fetched makes way only for newer output that would else be lost.
    if (in_memory_.bytes > limits.most_memory_bytes && free_bytes > 2 * kObjectBytes) {
      Shed(stored_, room_bytes, /*only_delivered=*/false);
    }
    status = room_bytes > 0 && stored_.bytes <= room_bytes
                 ? SpillOldest(store)
                 : absl::ResourceExhaustedError("the disk has no room for more of tasks' output");
    if (!status.ok()) break;
  }
  if (status.ok()) return status;
  wait_above_bytes_ = limits.most_memory_bytes;
  Shed(in_memory_, limits.most_memory_bytes, /*only_delivered=*/true);
  Shed(in_memory_, limits.most_memory_bytes, /*only_delivered=*/false);
  return status;
}

absl::Status HeldOutput::SpillOldest(Store& store) {
  std::vector<std::pair<std::shared_ptr<const std::string>, uint64_t>> chosen;  // With offsets.
  uint64_t end_bytes = 0;
  for (const OutputBlock* block : in_memory_.oldest_first) {
    if (end_bytes >= kObjectBytes) break;
    if (block->size_bytes_ > OutputBlock::kMaxUnalignedBytes)
      end_bytes = PagesFor(end_bytes) * kPageBytes;
    chosen.emplace_back(block->in_memory_, end_bytes);
    end_bytes += block->size_bytes_;
  }
  const Store::Hold hold = store.TakeHold();
  ASSIGN_OR_RETURN(const Hash hash, Blocking([&] {
                     std::string bytes;
                     bytes.reserve(end_bytes + kPageBytes);
                     for (const auto& [block, offset_bytes] : chosen) {
                       bytes.resize(offset_bytes);
                       bytes += *block;
                     }
                     PadToPage(bytes);
                     return PutBytes(store, std::move(bytes));
                   }));

  // Some may have gone meanwhile. The rest are still the oldest, and in this order.
  const auto object = std::make_shared<const OutputBlock::Object>(store, hash);
  for (const auto& [bytes, offset_bytes] : chosen) {
    if (in_memory_.oldest_first.empty()) break;
    OutputBlock& block = *in_memory_.oldest_first.front();
    if (block.in_memory_ != bytes) continue;
    block.Lose();
    block.object_ = object;
    block.offset_bytes_ = offset_bytes;
    block.listed_ = stored_.oldest_first.insert(stored_.oldest_first.end(), &block);
    stored_.bytes += block.size_bytes_;
  }
  return absl::OkStatus();
}

void HeldOutput::Shed(Blocks& blocks, uint64_t limit_bytes, bool only_delivered) {
  const uint64_t bytes_before = blocks.bytes;
  auto next = blocks.oldest_first.begin();
  while (blocks.bytes > limit_bytes && next != blocks.oldest_first.end()) {
    OutputBlock& block = **next++;
    if (block.delivered_ || !only_delivered) block.Lose();
  }
  if (only_delivered || blocks.bytes == bytes_before) return;
  spdlog::warn("dropped {} bytes of tasks' output, for want of room", bytes_before - blocks.bytes);
}

void HeldOutput::AwaitRoom() const {
  while (in_memory_.bytes > wait_above_bytes_) Sleep(kLookForRoomEvery);
}

}  // namespace coppice
