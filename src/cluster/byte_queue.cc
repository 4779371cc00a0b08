#include "cluster/byte_queue.h"

#include "base/invariant.h"

namespace coppice {
namespace {

// Small pushes are joined up to this size, which keeps the chunks few.
constexpr size_t kJoinedBytes = 16384;

}  // namespace

void ByteQueue::Push(std::string bytes) {
  if (bytes.empty()) return;
  size_ += bytes.size();
  if (!chunks_.empty() && chunks_.back()->size() + bytes.size() <= kJoinedBytes) {
    bytes.insert(0, *chunks_.back());
    chunks_.pop_back();
  }
  chunks_.push_back(std::make_shared<const std::string>(std::move(bytes)));
}

std::string ByteQueue::Front(size_t max_bytes) const {
  std::string front;
  size_t skip = popped_;
  for (const auto& chunk : chunks_) {
    if (front.size() == max_bytes) break;
    front.append(*chunk, skip, max_bytes - front.size());
    skip = 0;
  }
  return front;
}

void ByteQueue::Pop(size_t bytes) {
  INVARIANT(bytes <= size_);
  size_ -= bytes;
  popped_ += bytes;
  auto first_kept = chunks_.begin();
  for (; first_kept != chunks_.end() && popped_ >= (*first_kept)->size(); ++first_kept) {
    popped_ -= (*first_kept)->size();
  }
  chunks_.erase(chunks_.begin(), first_kept);
}

}  // namespace coppice
