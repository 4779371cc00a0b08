#include "machine/devices/virtqueue.h"

namespace coppice {
namespace {

struct Descriptor {
  static constexpr uint16_t kHasNext = 1;
  static constexpr uint16_t kDeviceWrites = 2;
  static constexpr uint16_t kIndirect = 4;  // Not offered.

  uint64_t address;
  uint32_t bytes;
  uint16_t flags;
  uint16_t next;
};

struct UsedElement {
  uint32_t head;
  uint32_t bytes_written;
};

// Both rings start with 16 bits of flags and a 16-bit index.
constexpr uint64_t kIndexOffset = 2;
constexpr uint64_t kRingOffset = 4;
constexpr uint16_t kNoInterrupt = 1;

}  // namespace

template <typename Visit>
uint64_t Buffers::Consume(uint64_t bytes, Visit visit) {
  bytes = std::min(bytes, remaining_);
  for (uint64_t done = 0; done < bytes;) {
    Range& range = ranges_[front_];
    const uint64_t step = std::min(range.bytes, bytes - done);
    visit(range.address, done, step);
    range = {range.address + step, range.bytes - step};
    if (range.bytes == 0) ++front_;
    done += step;
  }
  remaining_ -= bytes;
  consumed_ += bytes;
  return bytes;
}

uint64_t Buffers::Read(std::span<std::byte> out) {
  return Consume(out.size(), [&](uint64_t address, uint64_t done, uint64_t bytes) {
    ram_->Read(address, out.subspan(done, bytes));
  });
}

uint64_t Buffers::Write(std::span<const std::byte> in) {
  return Consume(in.size(), [&](uint64_t address, uint64_t done, uint64_t bytes) {
    ram_->Write(address, in.subspan(done, bytes));
  });
}

uint64_t Buffers::Skip(uint64_t bytes) {
  return Consume(bytes, [](uint64_t, uint64_t, uint64_t) {});
}

void Buffers::ReadRestInto(std::string& out) {
  const size_t start = out.size();
  out.resize(start + remaining_);
  Read(std::as_writable_bytes(std::span(out)).subspan(start));
}

uint64_t Buffers::WholePagesAhead() const {
  if (remaining_ == 0 || ranges_[front_].address % kPageBytes != 0) return 0;
  return ranges_[front_].bytes / kPageBytes;
}

std::optional<PageIndex> Buffers::TakeWholePage() {
  if (WholePagesAhead() == 0) return {};
  const PageIndex page = ram_->PageOf(ranges_[front_].address);
  Skip(kPageBytes);
  return page;
}

template <typename T>
T Virtqueue::Load(uint64_t address) const {
  T value;
  ram_.Read(address, std::as_writable_bytes(std::span(&value, 1)));
  return value;
}

template <typename T>
void Virtqueue::Store(uint64_t address, T value) {
  ram_.Write(address, std::as_bytes(std::span(&value, 1)));
}

uint32_t Virtqueue::CountWaiting() {
  const uint32_t status = device_.status & (VirtioState::kDriverOk | VirtioState::kNeedsReset);
  if (status != VirtioState::kDriverOk || !queue_.ready) return 0;
  if (RingIsSound()) {
    const uint16_t waiting = Load<uint16_t>(queue_.available + kIndexOffset) - queue_.next;
    if (waiting <= queue_.size) return waiting;
  }
  Break();
  return 0;
}

std::optional<Request> Virtqueue::Peek(uint32_t position, uint64_t max_bytes) {
  if (CountWaiting() <= position) return {};
  const uint64_t slot = (queue_.next + position) % queue_.size;
  return FollowChain(Load<uint16_t>(queue_.available + kRingOffset + 2 * slot), max_bytes);
}

void Virtqueue::Complete(const Request& request) {
  const uint64_t slot = queue_.next++ % queue_.size;
  Store(queue_.used + kRingOffset + sizeof(UsedElement) * slot,
        UsedElement{request.head, static_cast<uint32_t>(request.out.consumed())});
  Store(queue_.used + kIndexOffset, queue_.next);
  if (!(Load<uint16_t>(queue_.available) & kNoInterrupt)) {
    device_.interrupts |= VirtioState::kBufferUsed;
  }
}

bool Virtqueue::RingIsSound() const {
  const uint64_t size = queue_.size;
  return std::has_single_bit(size) && size <= kMaxSize &&
         ram_.IsRam(queue_.descriptors, sizeof(Descriptor) * size) &&
         ram_.IsRam(queue_.available, kRingOffset + 2 * size) &&
         ram_.IsRam(queue_.used, kRingOffset + sizeof(UsedElement) * size);
}

std::optional<Request> Virtqueue::FollowChain(uint16_t head, uint64_t max_bytes) {
  Request request{head, Buffers(ram_), Buffers(ram_)};
  uint16_t index = head;
  // A chain longer than the table has a loop in it.
  for (uint32_t length = 0; length < queue_.size && index < queue_.size; ++length) {
    const auto descriptor = Load<Descriptor>(queue_.descriptors + sizeof(Descriptor) * index);
    ++descriptors_read_;
    const bool writes = descriptor.flags & Descriptor::kDeviceWrites;
    if ((descriptor.flags & Descriptor::kIndirect) || descriptor.bytes > max_bytes ||
        !ram_.IsRam(descriptor.address, descriptor.bytes) ||
        (!writes && request.out.remaining() > 0)) {
      break;
    }
    Buffers& buffers = writes ? request.out : request.in;
    if (descriptor.bytes > 0) buffers.ranges_.push_back({descriptor.address, descriptor.bytes});
    buffers.remaining_ += descriptor.bytes;
    max_bytes -= descriptor.bytes;
    if (!(descriptor.flags & Descriptor::kHasNext)) return request;
    index = descriptor.next;
  }
  return Break();
}

std::nullopt_t Virtqueue::Break() {
  device_.status |= VirtioState::kNeedsReset;
  device_.interrupts |= VirtioState::kConfigurationChanged;
  return std::nullopt;
}

}  // namespace coppice
