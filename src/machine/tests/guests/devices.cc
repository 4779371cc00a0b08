// Each device, used properly.

#include <linux/virtio_blk.h>

#include <cstring>

#include "machine/testing/runtime/drivers.h"
#include "machine/testing/runtime/virtio.h"
#include "machine/tests/dice.h"
#include "machine/tests/guests/cases.h"
#include "machine/tests/guests/paging.h"

namespace bare {
namespace {

constexpr uint64_t kDiskSectors = (16 << 20) / kSectorBytes;

uint8_t* FreeMemory(uint64_t offset = 0) {
  return reinterpret_cast<uint8_t*>(kFreeMemory + offset);
}

CASE(DevicesSayWhatTheyAre) {
  const uint32_t kinds[] = {2, 1, 4, 5, 3};
  for (int slot = 0; slot < 5; ++slot) {
    const Device device{Slot(slot)};
    REQUIRE_EQ(device[VIRTIO_MMIO_MAGIC_VALUE], 0x74726976);
    REQUIRE_EQ(device[VIRTIO_MMIO_VERSION], 2);
    REQUIRE_EQ(device[VIRTIO_MMIO_DEVICE_ID], kinds[slot]);
  }
  REQUIRE_EQ(Device(Slot::kBlock)[VIRTIO_MMIO_CONFIG], kDiskSectors);
  REQUIRE((Mac() == std::array<uint8_t, 6>{2, 0, 0, 0, 0, 1}));
}

// Aligned requests share pages between memory and disk, so each side is also written afterwards.
CASE(DiskAgreesWithAnArray) {
  constexpr uint32_t kSectors = 64, kBytes = kSectors * kSectorBytes;
  uint8_t *const memory = FreeMemory(), *const memory_model = FreeMemory(kBytes);
  uint8_t* const disk_model = FreeMemory(2 * kBytes);
  coppice::Dice dice(1);
  for (int step = 0; step < 300; ++step) {
    const uint32_t unit = dice.Pick({1, 8, 8});
    const uint32_t count = unit * dice.Between(1, 3), bytes = count * kSectorBytes;
    const uint32_t sector = unit * dice.Below((kSectors - count) / unit + 1);
    const uint32_t at = dice.Below(kBytes - bytes + 1) & dice.Pick({~0U, ~4095U, ~4095U});
    uint8_t* const modelled = disk_model + sector * kSectorBytes;
    if (dice.OneIn(2)) {
      REQUIRE_EQ(WriteDisk(sector, memory + at, bytes), 0);
      std::memcpy(modelled, memory_model + at, bytes);
    } else if (unit == 8 && dice.OneIn(5)) {
      REQUIRE_EQ(DiscardDisk(sector, count), 0);
      std::memset(modelled, 0, bytes);
    } else {
      REQUIRE_EQ(ReadDisk(sector, memory + at, bytes), 0);
      std::memcpy(memory_model + at, modelled, bytes);
    }
    for (uint32_t i = 0; i < kBytes; i += 8) {
      REQUIRE_EQ(At<uint64_t>(AddressOf(memory + i)), At<uint64_t>(AddressOf(memory_model + i)));
      if (i % 256 == 0) memory[i] = memory_model[i] = dice.Bits();
    }
  }
}

// The kernel is kept past the end, so this also keeps a guest from changing its next boot.
CASE(DiskEndsWhereItSays) {
  REQUIRE_EQ(ReadDisk(kDiskSectors - 1, FreeMemory(), 512), VIRTIO_BLK_S_OK);
  for (uint64_t sector : {kDiskSectors - 1, kDiskSectors, uint64_t{1} << 55, -uint64_t{1}}) {
    REQUIRE(ReadDisk(sector, FreeMemory(), kPage) != VIRTIO_BLK_S_OK);
    REQUIRE(WriteDisk(sector, FreeMemory(), kPage) != VIRTIO_BLK_S_OK);
    REQUIRE(DiscardDisk(sector, 16) != VIRTIO_BLK_S_OK);
  }
  REQUIRE(DiscardDisk(8, ~0U) != VIRTIO_BLK_S_OK);
  REQUIRE_EQ(At<uint64_t>(kFreeMemory + kSectorBytes), 0);
}

CASE(RequestMayBeSplitAnywhere) {
  static Queue queue;
  Device(Slot::kBlock).Start(0, {&queue});
  virtio_blk_outhdr header = {.type = VIRTIO_BLK_T_OUT, .sector = 3};
  uint8_t* const data = FreeMemory();
  data[0] = 1, data[511] = 2, data[512] = 0xff;
  queue.Transact({ToDevice(&header, 5), ToDevice(reinterpret_cast<char*>(&header) + 5, 11),
                  ToDevice(data, 1), ToDevice(data + 1, 511), FromDevice(data + 512, 1)});
  REQUIRE_EQ(data[512], VIRTIO_BLK_S_OK);

  header.type = VIRTIO_BLK_T_IN;
  uint8_t* const back = FreeMemory(2 * kPage - 100);
  back[512] = 0xff;
  REQUIRE_EQ(queue.Transact({ToDevice(&header, 16), FromDevice(back, 513)}), 513);
  REQUIRE_EQ(std::memcmp(data, back, 513), 0);

  header.type = 77;
  queue.Transact({ToDevice(&header, 16), FromDevice(back, 1)});
  REQUIRE_EQ(back[0], VIRTIO_BLK_S_UNSUPP);
}

CASE(RingIndexWraps) {
  uint64_t previous = 0;
  for (int i = 0; i < 66'000; ++i) {
    uint64_t word;
    ReadRandom(&word, 8);
    REQUIRE(word != previous);
    previous = word;
  }
}

CASE(OnlyWholeFreePagesAreDropped) {
  for (uint64_t i = 0; i < 4; ++i) *FreeMemory(i * kPage + 8) = 1;
  ReportFree(kFreeMemory + 16, kPage - 16);
  ReportFree(kFreeMemory + kPage, 3 * kPage - 1);
  for (uint64_t i = 0; i < 4; ++i) REQUIRE_EQ(*FreeMemory(i * kPage + 8), i == 0 || i == 3);
}

// Sends back all that it is sent, by the way that it came.
HOSTED_CASE(Echo) {
  for (;; WaitForDevices(Now() + 1'000'000)) {
    while (const auto frame = ReceiveFrame()) SendFrame(*frame);
    for (std::string_view bytes; !(bytes = ReceiveFromHost()).empty();) SendToHost(bytes);
  }
}

HOSTED_CASE(Flood) {
  const std::string_view bytes(reinterpret_cast<char*>(kFreeMemory), 1500);
  for (const std::string_view way = Argument("way");;) {
    way == "net" ? SendFrame(bytes) : way == "agent" ? SendToHost(bytes) : Print(bytes);
  }
}

HOSTED_CASE(PrintRandom) {
  uint64_t word;
  ReadRandom(&word, 8);
  PrintHex(word);
}

HOSTED_CASE(DirtyThenFree) {
  for (uint64_t i = 0; i < 4096; ++i) *FreeMemory(i * kPage) = 1;
  WriteDisk(0, FreeMemory(), 1 << 20);
  SleepUntil(1'000'000'000);
  ReportFree(kFreeMemory, 4096 * kPage);
  DiscardDisk(0, kDiskSectors);
}

// Prints how many times it has booted before, and ends as it is told to.
HOSTED_CASE(CountBoots) {
  REQUIRE_EQ(*FreeMemory(), 0);
  ReadDisk(0, FreeMemory(), kSectorBytes);
  PrintHex(*FreeMemory());
  ++*FreeMemory();
  WriteDisk(0, FreeMemory(), kSectorBytes);
  static AddressSpace space;
  space.Activate();
  if (Argument("then") == "reboot") Reboot();
  if (Argument("then") == "panic") Panic();
}

}  // namespace
}  // namespace bare
