#pragma once

#include <absl/functional/function_ref.h>

#include "machine/devices/virtio.h"

namespace coppice {

// The disk. A whole, aligned page moves between it and RAM by reference, so a guest's page cache
// costs the host nothing, and machines that read the same image share it.
class BlockDevice : public VirtioDevice {
 public:
  // The guest sees `capacity_bytes` of `disk`, from `start_bytes`, which begins a page.
  BlockDevice(VirtioState& state, GuestRam& ram, PageTree& disk, uint64_t capacity_bytes,
              uint64_t start_bytes = 0, std::string_view serial_number = "coppice");

 protected:
  uint64_t Notify(unsigned queue) override;
  // Serves at most so many of the waiting requests, and returns the CPU's cycles that it took.
  uint64_t ServeUpTo(uint64_t requests);
  // Whether to answer the present request with an error, and do nothing.
  virtual bool Fails(bool /*is_write*/) { return false; }
  // Every change to the disk is made through this. `write` changes so many bytes from `offset`.
  // Returns false if it was not called, for lack of room.
  enum class Change : uint8_t { kData, kZeros };
  virtual bool WriteIfRoom(Change /*change*/, uint64_t /*offset*/, uint64_t /*bytes*/,
                           absl::FunctionRef<void()> write) {
    write();
    return true;
  }
  const PageTree& pages() const { return disk_; }
  uint64_t start_bytes() const { return start_bytes_; }

 private:
  enum class Result : uint8_t { kOk, kError, kUnsupported };

  std::string Configuration() const override;

  Result Serve(Request& request);
  std::optional<uint64_t> OffsetOfRange(uint64_t sector, uint64_t bytes) const;
  Result Read(uint64_t sector, uint64_t bytes, Buffers& out);
  Result Write(uint64_t sector, Buffers& in);
  Result Zero(Buffers& in);
  void StoreData(uint64_t start, Buffers& in);
  void StoreZeros(uint64_t start, uint64_t bytes);

  PageTree& disk_;
  const uint64_t capacity_bytes_;
  const uint64_t start_bytes_;
  std::array<char, 20> serial_number_ = {};
};

}  // namespace coppice
