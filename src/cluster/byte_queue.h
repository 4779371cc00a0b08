#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <vector>

namespace coppice {

// Bytes waiting their turn. Copies share them, so a cut costs no more in the middle of an upload.
// How they were divided when pushed cannot be seen, so a saved queue need not record it.
//
// A long queue of small pushes is kept compressed. A guest can have each byte of its input framed
// by itself, and read none of the frames.
class ByteQueue {
 public:
  void Push(std::string bytes);
  // For all that a queue had, which comes back without its divisions.
  void PushSaved(std::string_view bytes);
  std::string Front(size_t max_bytes) const;
  // Requires bytes <= size().
  void Pop(size_t bytes);

  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  size_t memory_bytes() const { return memory_bytes_; }

 private:
  struct Chunk {
    std::shared_ptr<const std::string> bytes;  // They are compressed if fewer than `size`.
    size_t size = 0;
  };

  void CompressLast();

  std::vector<Chunk> chunks_;
  size_t popped_ = 0;  // Of the first chunk.
  size_t size_ = 0;
  size_t memory_bytes_ = 0;
};

}  // namespace coppice
