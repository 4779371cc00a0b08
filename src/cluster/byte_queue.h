#pragma once

#include <memory>
#include <string>
#include <vector>

namespace coppice {

// Bytes waiting their turn. Copies share them, so a cut costs no more in the middle of an upload.
// How they were divided when pushed cannot be seen, so a saved queue need not record it.
class ByteQueue {
 public:
  void Push(std::string bytes);
  std::string Front(size_t max_bytes) const;
  // Requires bytes <= size().
  void Pop(size_t bytes);

  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }

 private:
  std::vector<std::shared_ptr<const std::string>> chunks_;
  size_t popped_ = 0;  // Of the first chunk.
  size_t size_ = 0;
};

}  // namespace coppice
