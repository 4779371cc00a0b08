#pragma once

#include "machine/devices/virtio.h"

namespace coppice {

// The disk. A whole, aligned page moves between it and RAM by reference, so a guest's page cache
// costs the host nothing, and machines that read the same image share it.
class BlockDevice final : public VirtioDevice {
 public:
  // The guest sees the first `capacity_bytes` of `disk`.
  BlockDevice(VirtioState& state, GuestRam& ram, PageTree& disk, uint64_t capacity_bytes);

 private:
  enum class Result : uint8_t { kOk, kError, kUnsupported };

  std::string Configuration() const override;
  uint64_t Notify(unsigned queue) override;

  Result Serve(Request& request);
  std::optional<uint64_t> OffsetOfRange(uint64_t sector, uint64_t bytes) const;
  Result Read(uint64_t sector, uint64_t bytes, Buffers& out);
  Result Write(uint64_t sector, Buffers& in);
  Result Zero(Buffers& in);

  PageTree& disk_;
  const uint64_t capacity_bytes_;
};

}  // namespace coppice
