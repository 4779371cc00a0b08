// Uses every device at random, and plays an agent that keeps to the protocol most of the time. All
// that it receives, and when, goes into its choices, so any difference changes its whole future.

#include <linux/virtio_console.h>

#include "cluster/testing/xorshift.h"
#include "machine/testing/runtime/drivers.h"
#include "machine/testing/runtime/runtime.h"
#include "machine/testing/runtime/virtio.h"

namespace bare {
namespace {

constexpr char kStart = '\xf8', kEnd = '\xf9', kEscape = '\xfa';
enum Type : uint8_t { kHello = 1, kOutput, kError, kOutputEnd, kDone, kCredit, kFirstOpener = 13 };

char scratch[32 << 10];
uint64_t open_ids[4];  // Of recent requests.

void Stir(Xorshift& random, std::string_view bytes) {
  random.Mix(Now() + bytes.size());
  for (const char byte : bytes.substr(0, 64)) random.Mix(byte);
}

void Send(uint8_t type, uint64_t id, std::string_view payload) {
  static char frame[2 * sizeof(scratch) + 32];
  size_t size = 0;
  frame[size++] = kStart;
  frame[size++] = static_cast<char>(type);
  for (const std::string_view part : {{reinterpret_cast<char*>(&id), sizeof(id)}, payload}) {
    for (const char byte : part) {
      const bool is_mark = byte == kStart || byte == kEnd || byte == kEscape;
      if (is_mark) frame[size++] = kEscape;
      frame[size++] = is_mark ? byte ^ 0x20 : byte;
    }
  }
  frame[size++] = kEnd;
  SendToHost({frame, size});
}

void SendCount(uint8_t type, uint64_t id, uint32_t count) {
  Send(type, id, {reinterpret_cast<char*>(&count), sizeof(count)});
}

void Speak(Xorshift& random) {
  const uint64_t id = open_ids[random.Below(4)];
  const uint64_t choice = random.Below(200);
  if (choice < 120) {
    const uint64_t size = random.Below(choice < 20 ? sizeof(scratch) : 50);
    return Send(choice % 4 == 0 ? kError : kOutput, id, {scratch, size});
  }
  if (choice < 180) return SendCount(kCredit, id, random.Below(100'000));
  if (choice < 188) {
    const char result[9] = {char(random.Below(4)), char(random.Below(3))};
    return Send(kDone, id, {result, sizeof(result)});
  }
  if (choice < 192) return Send(kOutputEnd, id, {});
  if (choice < 198) {
    const uint8_t any_type = random.Below(32);
    return Send(any_type, random.Below(4) == 0 ? 0 : id, {scratch, random.Below(12)});
  }
  if (choice == 198) return SendToHost({scratch, random.Below(100)});
  if (random.Below(4) == 0) SendCount(kHello, Now(), 1 + random.Below(3));
}

// It notes an id only if the frame's first bytes come in one piece.
void Listen(Xorshift& random) {
  const std::string_view bytes = ReceiveFromHost();
  Stir(random, bytes);
  for (size_t i = 0; i + 2 < bytes.size(); ++i) {
    if (bytes[i] != kStart || uint8_t(bytes[i + 1]) < kFirstOpener) continue;
    open_ids[random.Below(4)] = uint8_t(bytes[i + 2]);
  }
}

// To members, to itself and to addresses that no one has, and some too short to have a header.
void SendFrames(Xorshift& random) {
  static char frame[1500] = {2};
  for (uint64_t left = random.Below(random.Below(40) == 0 ? 400 : 3); left > 0; --left) {
    frame[5] = static_cast<char>(random.Below(6));
    frame[20] = static_cast<char>(random.Below(256));
    SendFrame({frame, 1 + random.Below(sizeof(frame))});
  }
}

void UseDisk(Xorshift& random) {
  const uint64_t sector = random.Below(200);
  const uint32_t sectors = 1 + random.Below(16);
  switch (random.Below(3)) {
    case 0: return random.Mix(WriteDisk(sector, scratch, sectors * kSectorBytes));
    case 1: return random.Mix(DiscardDisk(sector, sectors));
    default: return random.Mix(ReadDisk(sector, scratch + 4096, sectors * kSectorBytes));
  }
}

void Step(Xorshift& random) {
  switch (random.Below(12)) {
    case 0: return SendFrames(random);
    case 1: return SleepUntil(Now() + random.Below(random.Below(20) == 0 ? 5'000'000 : 100'000));
    case 2: return WaitForDevices(Now() + random.Below(1'000'000));
    case 3: return UseDisk(random);
    case 4: ReadRandom(scratch, 1 + random.Below(300)); return Stir(random, {scratch, 8});
    case 5:
      At<uint64_t>(kFreeMemory + 4096 * random.Below(64)) = Now();
      if (random.Below(10) == 0) ReportFree(kFreeMemory + 4096 * random.Below(60), 8192);
      return;
    case 6:
      if (random.Below(20) == 0) PrintHex(Now());
      if (random.Below(1000) == 0) Reboot();
      if (random.Below(4000) == 0) Panic();
      if (random.Below(4000) == 0) PowerOff();
      return;
    case 7:
    case 8: return Speak(random);
    default:
      while (const auto frame = ReceiveFrame()) Stir(random, *frame);
      Listen(random);
  }
}

// Starts the agent's port again, with far more room than the usual driver gives it.
void ListenGreedily() {
  static Queue unused[3], control_out, in, out;
  Device(Slot::kConsole)
      .Start(1 << VIRTIO_CONSOLE_F_MULTIPORT,
             {&unused[0], &unused[1], &unused[2], &control_out, &in, &out});
  for (uint16_t event :
       {VIRTIO_CONSOLE_DEVICE_READY, VIRTIO_CONSOLE_PORT_READY, VIRTIO_CONSOLE_PORT_OPEN}) {
    const virtio_console_control message = {.id = 1, .event = event, .value = 1};
    control_out.Transact({ToDevice(&message, sizeof(message))});
  }
  for (;;) PrintHex(in.Transact({{kFreeMemory, 200 << 10, /*device_writes=*/true}}));
}

void PrintDeviceRegisters() {
  for (Slot slot : {Slot::kBlock, Slot::kNet, Slot::kRandom, Slot::kBalloon, Slot::kConsole}) {
    for (uint32_t offset = 0; offset < 0x180; offset += 4) PrintHex(Device(slot)[offset]);
  }
}

// Within each millisecond's first half, a little more than in the one before.
void FloodAgentPort(uint64_t turn) {
  SleepUntil((turn + 1) * 1'000'000);
  for (uint64_t i = 0; i < 40 + turn; ++i)
    SendToHost({reinterpret_cast<char*>(kFreeMemory), 65536});
}

// Sends without end, and reads no frame, until it meets the host's limits.
[[noreturn]] void Overdo(std::string_view what, Xorshift& random) {
  for (uint64_t turn = 0;; ++turn) {
    for (uint64_t delay = random.Below(100); delay > 0; --delay) asm volatile("");
    if (what == "agent") FloodAgentPort(turn);
    if (what == "listening") ListenGreedily();
    if (what == "console") PrintHex(turn);
    if (what == "small-frames") SendFrame({scratch, 20});
    if (what == "large-frames") SendFrame({scratch, turn < 32 ? 20 : 30'000 + turn % 100});
    if (what != "output") continue;
    Send(kOutput, 1, {scratch, sizeof(scratch)});
    ReceiveFromHost();
    SleepUntil(Now() + 50'000);
  }
}

}  // namespace

void Main() {
  Xorshift random;
  SendCount(kHello, Now(), 1);
  PrintDeviceRegisters();
  if (!Argument("overdo").empty()) Overdo(Argument("overdo"), random);
  for (;;) Step(random);
}

}  // namespace bare
