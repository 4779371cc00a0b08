// Does a bit of everything at random, and stirs all that it receives, and the time at which it
// does, into its choices. So the least difference in what a cluster gives it changes its whole
// future.

#include "cluster/testing/xorshift.h"
#include "machine/testing/runtime/drivers.h"
#include "machine/testing/runtime/runtime.h"

namespace bare {
namespace {

using namespace std::string_view_literals;

constexpr std::string_view kHello = "\xf8\x01hello-id\x01\0\0\0\xf9"sv;

void Stir(Xorshift& random, std::string_view bytes) {
  random.Mix(Now() + bytes.size());
  for (const char byte : bytes.substr(0, 32)) random.Mix(byte);
}

// To members, to itself and to addresses that no one has, and some too short to have a header.
void SendBurst(Xorshift& random) {
  static char frame[1500] = {2};
  for (uint64_t left = random.Below(random.Below(20) == 0 ? 60 : 3); left > 0; --left) {
    frame[5] = static_cast<char>(random.Below(8));
    frame[20] = static_cast<char>(random.Below(256));
    SendFrame({frame, 1 + random.Below(sizeof(frame))});
  }
}

void Step(Xorshift& random) {
  switch (random.Below(8)) {
    case 0: return SendBurst(random);
    case 1:
      // Deaf meanwhile, so that frames outnumber its buffers.
      return SleepUntil(Now() + random.Below(random.Below(10) == 0 ? 5'000'000 : 300'000));
    case 2: return WaitForDevices(Now() + random.Below(2'000'000));
    case 3:
      for (int i = 0; i < 10; ++i) At<uint64_t>(kFreeMemory + 4096 * random.Below(64)) = Now();
      return;
    case 4: {
      uint64_t entropy = 0;
      ReadRandom(&entropy, sizeof(entropy));
      return random.Mix(entropy);
    }
    case 5:
      if (random.Below(50) == 0) Print(".");
      if (random.Below(5000) == 0) Reboot();
      return;
    default:
      while (const auto frame = ReceiveFrame()) Stir(random, *frame);
      Stir(random, ReceiveFromHost());
  }
}

}  // namespace

void Main() {
  if (Argument("then") == "panic") Panic();
  if (Argument("then") == "power-off") return;
  if (Argument("then") == "sleep") SleepUntil(kNever);
  Xorshift random;
  SendToHost(kHello);
  if (Argument("then") == "flood") {
    for (;;) SendToHost({reinterpret_cast<char*>(kFreeMemory), 65536});
  }
  for (;;) Step(random);
}

}  // namespace bare
