#include "cluster/byte_queue.h"

#include <zstd.h>

#include <algorithm>

#include "base/invariant.h"
#include "base/units.h"

namespace coppice {
namespace {

// Small pushes are joined up to this size, which keeps the chunks few.
constexpr size_t kJoinedBytes = 16384;
// A queue that is being read is seldom longer, and is not worth compressing.
constexpr size_t kUncompressedBytes = 1_MiB;

}  // namespace

void ByteQueue::Push(std::string bytes) {
  if (bytes.empty()) return;
  size_ += bytes.size();
  memory_bytes_ += bytes.size();
  if (!chunks_.empty() && chunks_.back().size + bytes.size() <= kJoinedBytes) {
    bytes.insert(0, *chunks_.back().bytes);
    chunks_.pop_back();
  } else if (!chunks_.empty() && chunks_.back().size <= kJoinedBytes &&
             size_ - bytes.size() > kUncompressedBytes) {
    CompressLast();
  }
  const size_t size = bytes.size();
  chunks_.push_back({std::make_shared<const std::string>(std::move(bytes)), size});
}

void ByteQueue::PushSaved(std::string_view bytes) {
  for (size_t offset = 0; offset < bytes.size(); offset += kJoinedBytes) {
    Push(std::string(bytes.substr(offset, kJoinedBytes)));
  }
}

void ByteQueue::CompressLast() {
  Chunk& last = chunks_.back();
  std::string frame(ZSTD_compressBound(last.size), '\0');
  const size_t frame_bytes =
      ZSTD_compress(frame.data(), frame.size(), last.bytes->data(), last.size, 1);
  if (ZSTD_isError(frame_bytes) || frame_bytes >= last.size) return;
  last.bytes = std::make_shared<const std::string>(frame, 0, frame_bytes);
  memory_bytes_ -= last.size - frame_bytes;
}

std::string ByteQueue::Front(size_t max_bytes) const {
  std::string front;
  front.reserve(std::min(max_bytes, size_));
  std::string plain;
  size_t skip = popped_;
  for (const auto& [bytes, size] : chunks_) {
    if (front.size() == max_bytes) break;
    const bool is_compressed = bytes->size() < size;
    if (is_compressed) {
      plain.resize(size);
      INVARIANT(ZSTD_decompress(plain.data(), size, bytes->data(), bytes->size()) == size);
    }
    front.append(is_compressed ? plain : *bytes, skip, max_bytes - front.size());
    skip = 0;
  }
  return front;
}

void ByteQueue::Pop(size_t bytes) {
  INVARIANT(bytes <= size_);
  size_ -= bytes;
  popped_ += bytes;
  auto first_kept = chunks_.begin();
  for (; first_kept != chunks_.end() && popped_ >= first_kept->size; ++first_kept) {
    popped_ -= first_kept->size;
    memory_bytes_ -= first_kept->bytes->size();
  }
  chunks_.erase(chunks_.begin(), first_kept);
}

}  // namespace coppice
