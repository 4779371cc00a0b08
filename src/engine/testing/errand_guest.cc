// Stands in for Linux and its agent. It runs one command at a time, each a verb and a number:
//
//   spin N    computes for N microseconds of guest time
//   sleep N   idles for that long
//   deaf N    the same, but it shows no sign of life meanwhile
//   fill N    writes N MiB that do not compress, and that no other machine has
//   verify 0  exits with 1 unless the last fill is still there
//   peek N    reads a word from every sixteenth page of the first N MiB of it
//   storm N   exits at once, and from then on writes a word to each page of N MiB, round and round
//   churn N   the same, but it writes every word
//   print N   outputs N KiB, up to what a frame holds
//   talk N    outputs N KiB, and ends only when its input does, or it is cancelled
//
// With tick=N among its arguments, it also wakes every N microseconds.

#include <cstring>
#include <optional>

#include "guest/protocol/frame.h"
#include "machine/testing/runtime/drivers.h"
#include "machine/testing/runtime/runtime.h"

namespace bare {
namespace {

using coppice::protocol::Type;
using namespace std::string_view_literals;

constexpr char kStart = '\xf8', kEnd = '\xf9', kEscape = '\xfa';
constexpr uint64_t kData = kRam + (32 << 20);
// It reads no ping while it runs a command, so it speaks before it would be sent one.
constexpr uint64_t kShowLifeEveryNs = 4'000'000'000;

uint64_t filled_words = 0;
uint64_t fill_seed = 0;
uint64_t storm_bytes = 0;
uint64_t storm_stride = 0;
std::optional<uint64_t> talker;

void Send(Type type, uint64_t id, std::string_view payload) {
  static char frame[40'000];
  size_t size = 0;
  frame[size++] = kStart;
  frame[size++] = static_cast<char>(type);
  for (const std::string_view part : {{reinterpret_cast<char*>(&id), sizeof(id)}, payload}) {
    for (const char byte : part) {
      const bool mark = byte == kStart || byte == kEnd || byte == kEscape;
      if (mark) frame[size++] = kEscape;
      frame[size++] = mark ? byte ^ 0x20 : byte;
    }
  }
  frame[size++] = kEnd;
  SendToHost({frame, size});
}

void Print(Type stream, uint64_t id, uint64_t kib) {
  static char text[32 << 10];
  std::memset(text, 'x', kib << 10);
  Send(stream, id, {text, kib << 10});
}

uint64_t Word(uint64_t index) {
  const uint64_t mixed = (fill_seed + index) * 0x9e3779b97f4a7c15;
  return (mixed ^ mixed >> 29) * 0xbf58476d1ce4e5b9;
}

// Returns the exit code, if the command has ended.
std::optional<uint8_t> Run(uint64_t id, std::string_view command) {
  uint64_t number = 0;
  const auto is = [&](std::string_view verb) {
    size_t at = command.find(verb);
    if (at == std::string_view::npos) return false;
    for (at += verb.size(); command[at] >= '0' && command[at] <= '9'; ++at) {
      number = number * 10 + command[at] - '0';
    }
    return true;
  };
  if (is("spin ")) {
    for (const uint64_t end = Now() + number * 1000; Now() < end;) {
      for (int i = 0; i < 100; ++i) asm volatile("");
    }
  } else if (is("sleep ")) {
    const uint64_t end = Now() + number * 1000;
    while (Now() + kShowLifeEveryNs < end) {
      SleepUntil(Now() + kShowLifeEveryNs);
      Send(Type::kDone, 0, {});
    }
    SleepUntil(end);
  } else if (is("deaf ")) {
    SleepUntil(Now() + number * 1000);
  } else if (is("fill ")) {
    ReadRandom(&fill_seed, sizeof(fill_seed));
    filled_words = number << 17;
    for (uint64_t i = 0; i < filled_words; ++i) At<uint64_t>(kData + 8 * i) = Word(i);
  } else if (is("verify ")) {
    for (uint64_t i = 0; i < filled_words; ++i) {
      if (At<uint64_t>(kData + 8 * i) != Word(i)) return 1;
    }
  } else if (is("peek ")) {
    for (uint64_t i = 0; i < number << 17; i += 16 * 512) {
      if (At<uint64_t>(kData + 8 * i) != Word(i)) return 1;
    }
  } else if (const bool dense = is("churn "); dense || is("storm ")) {
    storm_bytes = number << 20;
    storm_stride = dense ? 8 : 4096;
  } else if (is("print ")) {
    Print(Type::kOutput, id, number);
  } else if (is("talk ")) {
    for (uint64_t i = 0; i < number; ++i) Print(i % 2 ? Type::kError : Type::kOutput, id, 1);
    talker = id;
    return std::nullopt;
  }
  return 0;
}

void Obey(std::string_view frame) {
  const auto type = static_cast<Type>(frame[0]);
  uint64_t id;
  std::memcpy(&id, frame.data() + 1, sizeof(id));
  std::optional<uint8_t> exit_code;
  if (type == Type::kExec) exit_code = Run(id, frame);
  if (type == Type::kPing) exit_code = 0;
  if (id == talker && (type == Type::kInputEnd || type == Type::kCancel)) exit_code = 0;
  if (!exit_code) return;
  const char result[9] = {0, static_cast<char>(*exit_code)};
  Send(Type::kDone, id, {result, sizeof(result)});
}

void Receive(char byte) {
  static char frame[1024];
  static size_t size = 0;
  static bool escaped = false;
  if (byte == kStart) {
    size = 0;
  } else if (byte == kEscape) {
    escaped = true;
  } else if (byte != kEnd) {
    frame[size++ % sizeof(frame)] = escaped ? byte ^ 0x20 : byte;
    escaped = false;
  } else {
    Obey({frame, size});
  }
}

}  // namespace

void Main() {
  const uint64_t tick_ns = NumberArgument("tick") * 1000;
  Send(Type::kHello, 1, "\x01\0\0\0"sv);
  for (uint64_t stormed = 0;;) {
    const std::string_view bytes = ReceiveFromHost();
    for (const char byte : bytes) Receive(byte);
    if (storm_bytes != 0) {
      const uint64_t first = kData + stormed % storm_bytes, stride = storm_stride;
      for (uint64_t at = first; at < first + (1 << 20); at += stride)
        At<uint64_t>(at) = at + stormed;
      stormed += 1 << 20;
    } else if (bytes.empty()) {
      WaitForDevices(tick_ns == 0 ? kNever : Now() + tick_ns);
    }
  }
}

}  // namespace bare
