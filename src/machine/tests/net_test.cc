// What the network card does with a frame, given the buffers that a driver has offered.

#include <gtest/gtest.h>

#include <numeric>

#include "machine/machine.h"
#include "machine/testing/bare_metal.h"

namespace coppice {
namespace {

class NetTest : public testing::Test {
 protected:
  static constexpr uint64_t kMergedBuffers = 1 << 15;
  static constexpr uint16_t kQueueSize = 8;
  static constexpr uint32_t kBufferBytes = 1000, kHeaderBytes = 12;
  // Offsets in RAM. The buffers follow each other without a gap.
  static constexpr uint64_t kTable = 8_MiB, kAvailable = kTable + 4_KiB, kUsed = kTable + 8_KiB;
  static constexpr uint64_t kBuffers = 9_MiB;

  Machine WithBuffers(uint16_t count, uint64_t features,
                      MachineVersion version = kNewestMachineVersion) {
    using riscv::kRamBase;
    MachineState state = PowerOnBareMetal(pool_, "cases", "");
    state.version = version;
    VirtioState& net = state.riscv().virtio[kNetSlot];
    net = {.driver_features = features, .status = VirtioState::kDriverOk};
    net.queues[0] = {kRamBase + kTable, kRamBase + kAvailable, kRamBase + kUsed, kQueueSize,
                     /*ready=*/1};
    std::vector<uint64_t> table;
    std::vector<uint16_t> available = {0, count};
    for (uint16_t i = 0; i < count; ++i) {
      constexpr uint64_t kDeviceWrites = uint64_t{2} << 32;
      table.push_back(kRamBase + kBuffers + uint64_t{i} * kBufferBytes);
      table.push_back(kBufferBytes | kDeviceWrites);
      available.push_back(i);
    }
    state.memory.Write(kTable, std::as_bytes(std::span(table)));
    state.memory.Write(kAvailable, std::as_bytes(std::span(available)));
    return Machine(std::move(state));
  }

  static std::string FrameOf(size_t bytes) {
    std::string frame(bytes, 0);
    std::iota(frame.begin(), frame.end(), 0);
    return frame;
  }

  static int BuffersUsed(const Machine& machine) {
    return machine.state().riscv().virtio[kNetSlot].queues[0].next;
  }

  Pool pool_;
};

TEST_F(NetTest, ALongFrameIsSpreadOverBuffers) {
  Machine machine = WithBuffers(kQueueSize, kMergedBuffers);
  const std::string frame = FrameOf(3 * kBufferBytes - kHeaderBytes);
  ASSERT_EQ(machine.DeliverFrame(frame), Delivery::kDelivered);
  EXPECT_EQ(BuffersUsed(machine), 3);
  std::string written(kHeaderBytes + frame.size(), 0);
  machine.state().memory.Read(kBuffers, std::as_writable_bytes(std::span(written)));
  EXPECT_EQ(written[kHeaderBytes - 2], 3);
  EXPECT_EQ(written.substr(kHeaderBytes), frame);
}

TEST_F(NetTest, ItWaitsUntilThereAreBuffersForAllOfIt) {
  Machine machine = WithBuffers(3, kMergedBuffers);
  EXPECT_EQ(machine.DeliverFrame(FrameOf(3 * kBufferBytes - kHeaderBytes + 1)),
            Delivery::kNoBuffer);
  EXPECT_EQ(BuffersUsed(machine), 0);
}

TEST_F(NetTest, ItIsLostIfItCouldNeverFit) {
  EXPECT_EQ(WithBuffers(kQueueSize, kMergedBuffers).DeliverFrame(FrameOf(9000)),
            Delivery::kTooLong);
  EXPECT_EQ(WithBuffers(3, 0).DeliverFrame(FrameOf(1500)), Delivery::kTooLong);
  EXPECT_EQ(WithBuffers(3, kMergedBuffers, 4).DeliverFrame(FrameOf(1500)), Delivery::kTooLong);
}

}  // namespace
}  // namespace coppice
