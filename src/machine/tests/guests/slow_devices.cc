// Endless loops that ask the devices for the most work at the least charge.

#include "machine/testing/runtime/virtio.h"
#include "machine/tests/guests/endless.h"

namespace bare {
namespace {

// A ring of the greatest size, in which every request is the chain that starts at descriptor zero.
class FullRing {
 public:
  static constexpr uint16_t kSize = 256;

  FullRing(Slot slot, uint32_t queue) : device_(slot), queue_(queue) {
    device_.Start(0, {});
    device_[VIRTIO_MMIO_QUEUE_SEL] = queue;
    device_[VIRTIO_MMIO_QUEUE_NUM] = kSize;
    device_[VIRTIO_MMIO_QUEUE_DESC_LOW] = descriptors_;
    device_[VIRTIO_MMIO_QUEUE_AVAIL_LOW] = available_;
    device_[VIRTIO_MMIO_QUEUE_USED_LOW] = NewPage();
    device_[VIRTIO_MMIO_QUEUE_READY] = 1;
  }

  // Lengthens the chain by `count` copies of a buffer.
  void Append(Buffer buffer, int count = 1) {
    auto* table = reinterpret_cast<Queue::Descriptor*>(descriptors_);
    for (; count > 0; --count, ++length_) {
      if (length_ > 0) table[length_ - 1].flags |= Queue::kNext;
      table[length_] = {buffer.address, buffer.bytes,
                        buffer.device_writes ? Queue::kDeviceWrites : uint16_t{0},
                        static_cast<uint16_t>(length_ + 1)};
    }
  }

  void Submit(uint16_t requests) {
    asm volatile("fence" ::: "memory");
    At<uint16_t>(available_ + 2) = submitted_ += requests;
    device_[VIRTIO_MMIO_QUEUE_NOTIFY] = queue_;
  }

  [[noreturn]] void SubmitForEver(uint16_t requests = kSize) {
    Print("go");
    for (;;) Submit(requests);
  }

 private:
  const Device device_;
  const uint32_t queue_;
  const uint64_t descriptors_ = NewPage(), available_ = NewPage();
  uint16_t length_ = 0, submitted_ = 0;
};

constexpr uint32_t kDiskRead = 0, kDiskWrite = 1, kDiskDiscard = 11;
constexpr uint32_t kTransmitQueue = 1, kReportingQueue = 2;

FullRing DiskRing(uint32_t type) {
  FullRing ring(Slot::kBlock, 0);
  const uint64_t header = NewPage();
  At<uint32_t>(header) = type;
  ring.Append({header, 16, false});
  return ring;
}

CASE(ReadSerialPort) { REPEAT_FOR_EVER("lb t0, 5(%0)", "r"(kUart)); }
CASE(WriteSerialPort) { REPEAT_FOR_EVER("sb x0, (%0)", "r"(kUart)); }
CASE(ReadDeviceConfiguration) {
  REPEAT_FOR_EVER("lw t0, 0x100(%0)", "r"(Device(Slot::kBlock).base()));
}

CASE(NotifyOfNothing) {
  const FullRing ring(Slot::kBlock, 0);
  REPEAT_FOR_EVER("sw x0, 0x50(%0)", "r"(Device(Slot::kBlock).base()));
}

CASE(DrawRandomBytes) {
  FullRing ring(Slot::kRandom, 0);
  ring.Append({kSpread, kPage, true});
  ring.SubmitForEver();
}

CASE(LongChainsOfSmallBuffers) {
  FullRing ring = DiskRing(kDiskRead);
  ring.Append({kSpread, 2, true}, 253);
  ring.Append({kSpread, 7, true});
  ring.SubmitForEver();
}

CASE(LongChainsToTheBalloon) {
  FullRing ring(Slot::kBalloon, kReportingQueue);
  ring.Append({kSpread, 0, true}, FullRing::kSize);
  ring.SubmitForEver();
}

CASE(ReportFreeAndWriteAgain) {
  constexpr uint32_t kPages = 1024;
  FullRing ring(Slot::kBalloon, kReportingQueue);
  ring.Append({kSpread, kPages * kPage, true});
  Print("go");
  for (;; ring.Submit(1)) {
    for (uint32_t i = 0; i < kPages; ++i) At<uint8_t>(kSpread + i * kPage) = 1;
  }
}

CASE(ShareWithTheDiskAndWriteAgain) {
  constexpr uint32_t kPages = 1000;
  FullRing ring = DiskRing(kDiskWrite);
  ring.Append({kSpread, kPages * kPage, false});
  ring.Append({NewPage(), 1, true});
  Print("go");
  for (;; ring.Submit(1)) {
    for (uint32_t i = 0; i < kPages; ++i) At<uint8_t>(kSpread + i * kPage) = 1;
  }
}

CASE(DiscardTheDisk) {
  FullRing ring = DiskRing(kDiskDiscard);
  const uint64_t range = NewPage();
  At<uint64_t>(range) = 1;
  At<uint32_t>(range + 8) = (16 << 20) / 512 - 2;
  ring.Append({range, 16, false});
  ring.Append({NewPage(), 1, true});
  ring.SubmitForEver();
}

CASE(SendSmallFrames) {
  FullRing ring(Slot::kNet, kTransmitQueue);
  ring.Append({kSpread, 76, false});
  ring.SubmitForEver();
}

}  // namespace
}  // namespace bare
