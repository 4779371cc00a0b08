// Uses every device at random, and plays an agent that keeps to the protocol most of the time. All
// that it receives, and when, goes into its choices, so any difference changes its whole future.
//
// Unlike the guest of the machine versions' pins, which cannot change, it also falls silent for
// long enough to be found down, greets again, and speaks of commands that it has not been sent.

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
  if (random.Below(60) == 0)
    SleepUntil(Now() + random.Below(random.Below(3) == 0 ? 70'000'000'000 : 2'000'000'000));
  if (random.Below(1500) == 0) Reboot();
  if (random.Below(6000) == 0) Panic();
  if (random.Below(100) == 0) SendCount(kHello, Now(), 1);
  if (random.Below(30) == 0) open_ids[random.Below(4)] += 1;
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

}  // namespace

void Main() {
  Xorshift random;
  random.Mix(Now());
  if (random.Below(4) == 0) Reboot();
  if (random.Below(6) == 0) Panic();
  if (random.Below(4) == 0) SleepUntil(Now() + random.Below(40'000'000'000));
  if (random.Below(4) != 0) SendCount(kHello, Now(), 1);
  for (;;) Step(random);
}

}  // namespace bare
