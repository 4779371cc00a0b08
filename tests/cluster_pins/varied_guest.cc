// Uses its data disks and the network at random, or as a gateway asks the host for things. All that
// it receives, and when, goes into its choices, so any difference changes its whole future.

#include <linux/virtio_blk.h>

#include "cluster/testing/xorshift.h"
#include "machine/testing/runtime/drivers.h"
#include "machine/testing/runtime/runtime.h"
#include "machine/testing/runtime/virtio.h"

namespace bare {
namespace {

constexpr std::array<uint8_t, 6> kGateway = {2, 0, 0, 0, 1, 0};
constexpr int kDataDisks = 2;
constexpr int kFirstDataSlot = 5;

char scratch[32 << 10];
Queue requests[kDataDisks];

Device DataDisk(int index) { return Device(static_cast<Slot>(kFirstDataSlot + index)); }

void Stir(Xorshift& random, std::string_view bytes) {
  random.Mix(Now());
  for (const char byte : bytes) random.Mix(byte);
}

// Up to three requests wait at once, so that a slow disk makes batches.
void UseDataDisk(Xorshift& random) {
  static virtio_blk_outhdr headers[3];
  static virtio_blk_discard_write_zeroes ranges[3];
  static uint8_t statuses[3];
  const int disk = random.Below(kDataDisks);
  const int count = 1 + random.Below(3);
  for (int i = 0; i < count; ++i) {
    const uint64_t sector = random.Below(300);
    const uint32_t sectors = 1 + random.Below(24);
    constexpr uint32_t kTypes[] = {VIRTIO_BLK_T_IN, VIRTIO_BLK_T_OUT, VIRTIO_BLK_T_OUT,
                                   VIRTIO_BLK_T_DISCARD, VIRTIO_BLK_T_GET_ID};
    const uint32_t type = kTypes[random.Below(5)];
    headers[i] = {.type = type, .sector = sector};
    ranges[i] = {.sector = sector, .num_sectors = sectors};
    scratch[random.Below(8 << 10)] = 1 + random.Below(100);
    Buffer data = FromDevice(scratch + (16 << 10), sectors * kSectorBytes);
    if (type == VIRTIO_BLK_T_OUT) data = ToDevice(scratch, sectors * kSectorBytes);
    if (type == VIRTIO_BLK_T_DISCARD) data = ToDevice(&ranges[i], sizeof(ranges[i]));
    requests[disk].Offer(
        {ToDevice(&headers[i], sizeof(headers[i])), data, FromDevice(&statuses[i], 1)}, 3 * i);
    SleepUntil(Now() + random.Below(100'000));
  }
  for (int left = count; left > 0;) {
    if (const auto used = requests[disk].TakeUsed()) {
      random.Mix(Now() + used->bytes + statuses[used->head / 3]);
      --left;
    } else {
      SleepUntil(Now() + 20'000);
    }
  }
  random.Mix(DataDisk(disk)[VIRTIO_MMIO_INTERRUPT_STATUS]);
  DataDisk(disk).AcknowledgeInterrupt();
}

void SendToAnyone(Xorshift& random) {
  char frame[60] = {2};
  const uint64_t member = random.Below(random.Below(2) == 0 ? 7 : 66);
  frame[4] = member == 0;
  frame[5] = static_cast<char>(member);
  frame[20] = static_cast<char>(random.Below(256));
  SendFrame({frame, sizeof(frame)});
}

// As in protocol/gateway.h: kOutput, and then kOutputEnd. Some requests are due sequels.
void AskHost(Xorshift& random) {
  const char id = 1 + random.Below(100);
  const char letter = 'a' + random.Below(3);
  const char frames[] = {'\xf8', 2, id, 0, 0, 0, 0, 0, 0, 0, letter, '\xf9',
                         '\xf8', 4, id, 0, 0, 0, 0, 0, 0, 0, '\xf9'};
  SendToHost({frames, sizeof(frames)});
}

}  // namespace

void Main() {
  const bool is_gateway = Mac() == kGateway;
  Xorshift random;
  for (int i = 0; i < kDataDisks && !is_gateway; ++i) {
    DataDisk(i).Start(1 << VIRTIO_BLK_F_DISCARD, {&requests[i]});
    random.Mix(DataDisk(i)[VIRTIO_MMIO_CONFIG]);
  }
  for (;; WaitForDevices(Now() + random.Below(1'000'000))) {
    while (const auto frame = ReceiveFrame()) Stir(random, *frame);
    for (std::string_view bytes; !(bytes = ReceiveFromHost()).empty();) Stir(random, bytes);
    switch (random.Below(4)) {
      case 0: SendToAnyone(random); break;
      case 1: random.Mix(WriteDisk(random.Below(100), scratch, kSectorBytes)); break;
      default:
        if (!is_gateway) UseDataDisk(random);
        if (is_gateway && random.Below(8) == 0) AskHost(random);
    }
  }
}

}  // namespace bare
