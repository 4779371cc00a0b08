#include "machine/testing/runtime/drivers.h"

#include <linux/virtio_balloon.h>
#include <linux/virtio_blk.h>
#include <linux/virtio_console.h>

#include "machine/testing/runtime/virtio.h"

namespace bare {
namespace {

// A queue that is kept full of buffers for the device to fill.
class Inbox {
 public:
  Queue* queue() { return &queue_; }

  void Fill() {
    for (uint16_t i = 0; i < Queue::kSize; ++i) Offer(i);
  }

  std::optional<std::string_view> Next() {
    if (lent_) Offer(lent_->head);
    lent_ = queue_.TakeUsed();
    if (!lent_) return std::nullopt;
    return std::string_view(buffers_[lent_->head], lent_->bytes);
  }

 private:
  void Offer(uint16_t i) { queue_.Offer({FromDevice(buffers_[i], sizeof(buffers_[i]))}, i); }

  Queue queue_;
  std::optional<Queue::Used> lent_;
  char buffers_[Queue::kSize][2048];
};

struct Disk {
  Disk() { Device(Slot::kBlock).Start(1 << VIRTIO_BLK_F_DISCARD, {&requests}); }

  uint8_t Request(uint32_t type, uint64_t sector, Buffer data) {
    const virtio_blk_outhdr header = {.type = type, .sector = sector};
    uint8_t status = 0xff;
    requests.Transact({ToDevice(&header, sizeof(header)), data, FromDevice(&status, 1)});
    return status;
  }

  Queue requests;
};

struct Random {
  Random() { Device(Slot::kRandom).Start(0, {&requests}); }

  Queue requests;
};

struct Balloon {
  Balloon() {
    Device(Slot::kBalloon).Start(1 << VIRTIO_BALLOON_F_REPORTING, {&inflate, &deflate, &reports});
  }

  Queue inflate, deflate, reports;
};

struct Net {
  static constexpr uint32_t kHeaderBytes = 12;
  static constexpr uint64_t kHasMac = 1 << 5;  // <linux/virtio_net.h> is not valid C++.

  Net() {
    Device(Slot::kNet).Start(kHasMac, {in.queue(), &out});
    in.Fill();
  }

  Inbox in;
  Queue out;
};

struct Channel {
  Channel() {
    Device(Slot::kConsole)
        .Start(1 << VIRTIO_CONSOLE_F_MULTIPORT,
               {&port0_in, &port0_out, control_in.queue(), &control_out, in.queue(), &out});
    control_in.Fill();
    in.Fill();
    for (uint16_t event :
         {VIRTIO_CONSOLE_DEVICE_READY, VIRTIO_CONSOLE_PORT_READY, VIRTIO_CONSOLE_PORT_OPEN}) {
      const virtio_console_control message = {.id = 1, .event = event, .value = 1};
      control_out.Transact({ToDevice(&message, sizeof(message))});
    }
  }

  Queue port0_in, port0_out, control_out, out;
  Inbox control_in, in;
};

template <typename Driver>
Driver& Started() {
  static Driver driver;
  return driver;
}

}  // namespace

uint8_t ReadDisk(uint64_t sector, void* data, uint32_t bytes) {
  return Started<Disk>().Request(VIRTIO_BLK_T_IN, sector, FromDevice(data, bytes));
}

uint8_t WriteDisk(uint64_t sector, const void* data, uint32_t bytes) {
  return Started<Disk>().Request(VIRTIO_BLK_T_OUT, sector, ToDevice(data, bytes));
}

uint8_t DiscardDisk(uint64_t sector, uint32_t sectors) {
  const virtio_blk_discard_write_zeroes range = {.sector = sector, .num_sectors = sectors};
  return Started<Disk>().Request(VIRTIO_BLK_T_DISCARD, 0, ToDevice(&range, sizeof(range)));
}

void ReadRandom(void* data, uint32_t bytes) {
  for (uint32_t done = 0; done < bytes;) {
    char* rest = static_cast<char*>(data) + done;
    done += Started<Random>().requests.Transact({FromDevice(rest, bytes - done)});
  }
}

void ReportFree(uint64_t address, uint32_t bytes) {
  Started<Balloon>().reports.Transact({{address, bytes, /*device_writes=*/true}});
}

std::array<uint8_t, 6> Mac() {
  std::array<uint8_t, 6> mac;
  uint64_t address = Device(Slot::kNet).base() + VIRTIO_MMIO_CONFIG;
  for (uint8_t& byte : mac) byte = At<uint8_t>(address++);
  return mac;
}

void SendFrame(std::string_view frame) {
  const char header[Net::kHeaderBytes] = {};
  Started<Net>().out.Transact(
      {ToDevice(header, sizeof(header)), ToDevice(frame.data(), frame.size())});
}

std::optional<std::string_view> ReceiveFrame() {
  auto frame = Started<Net>().in.Next();
  if (frame) frame->remove_prefix(Net::kHeaderBytes);
  return frame;
}

void SendToHost(std::string_view bytes) {
  Started<Channel>().out.Transact({ToDevice(bytes.data(), bytes.size())});
}

std::string_view ReceiveFromHost() { return Started<Channel>().in.Next().value_or(""); }

}  // namespace bare
