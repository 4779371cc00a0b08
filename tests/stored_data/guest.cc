// A guest of a few pages that speaks the agent's protocol, so that a fleet's folder is small.
//
// It keeps files on its disk, and sends a frame to the next machine every millisecond. It runs no
// command: it answers each with a hash of all that it has received, and when. So an answer changes
// if any earlier input or frame was lost, doubled or moved. A command with "hold" in it is answered
// only when one with "release" comes. One that ends in "download X" is answered with the end of the
// gateway's answer for http://files.test/X. The gateway runs this guest too.

#include <cstring>

#include "machine/testing/runtime/drivers.h"
#include "machine/testing/runtime/runtime.h"

namespace bare {
namespace {

// As in guest/protocol, which needs a heap.
constexpr char kStart = '\xf8', kEnd = '\xf9', kEscape = '\xfa';
enum Type : uint8_t {
  kHello = 1,
  kOutput = 2,
  kError = 3,
  kOutputEnd = 4,
  kDone = 5,
  kInput = 8,
  kInputEnd = 9,
  kExec = 13,
  kReadFile = 14,
  kWriteFile = 15,
  kReseed = 17,
  kPing = 19,
};
enum Outcome : uint8_t { kCompleted = 0, kFailed = 4 };
constexpr size_t kHeaderBytes = 9;

constexpr int kMachines = 3;
constexpr uint32_t kBlockBytes = 4096;
constexpr uint32_t kNoSuchFile = 2;

// A file fits in the protocol's window, so no credit is ever needed.
struct File {
  uint64_t size_bytes;
  char bytes[(128 << 10) - sizeof(size_bytes)];
};

using Address = std::array<uint8_t, 6>;
constexpr Address kGateway = {0x02, 0, 0, 0, 1, 0};

// A frame that asks the gateway for a path of one letter, or brings the end of its answer.
struct Download {
  Address target, source = Mac();
  uint32_t id;
  char text[16];
};

uint64_t history = 0xcbf29ce484222325;
uint64_t held_id;
File file;
uint64_t written_sector;

template <typename T>
std::string_view BytesOf(const T& value) {
  return {reinterpret_cast<const char*>(&value), sizeof(value)};
}

void Remember(std::string_view bytes) {
  history += Now();
  for (const char byte : bytes) history = (history ^ uint8_t(byte)) * 0x100000001b3;
}

void Send(Type type, uint64_t id, std::string_view payload) {
  static char frame[2 * (kHeaderBytes + kBlockBytes) + 2];
  size_t size = 0;
  frame[size++] = kStart;
  for (const std::string_view part : {BytesOf(type), BytesOf(id), payload}) {
    for (const char byte : part) {
      const bool is_mark = byte == kStart || byte == kEnd || byte == kEscape;
      if (is_mark) frame[size++] = kEscape;
      frame[size++] = is_mark ? byte ^ 0x20 : byte;
    }
  }
  frame[size++] = kEnd;
  SendToHost({frame, size});
}

void Finish(uint64_t id, Outcome outcome = kCompleted, uint8_t code = 0) {
  const char result[9] = {char(outcome), char(code)};
  Send(kDone, id, BytesOf(result));
}

void Answer(uint64_t id) {
  char hex[16];
  for (int i = 0; i < 16; ++i) hex[i] = "0123456789abcdef"[history >> 4 * i & 15];
  Send(kOutput, id, BytesOf(hex));
  Send(kError, id, {hex + 12, 4});
  Finish(id);
}

void Exec(uint64_t id, std::string_view command) {
  uint64_t random = 0;
  ReadRandom(&random, sizeof(random));
  Remember(BytesOf(random));
  if (command.find("hold") != command.npos) {
    held_id = id;
    return;
  }
  if (const size_t at = command.find("download "); at != command.npos) {
    return SendFrame(
        BytesOf(Download{.target = kGateway, .id = uint32_t(id), .text = {command[at + 9]}}));
  }
  if (command.find("release") != command.npos) Answer(held_id);
  Answer(id);
}

// The last letter of a path decides where its file is.
uint64_t SectorOf(std::string_view path) { return path.back() * (sizeof(File) / kSectorBytes); }

template <typename Transfer>
void TransferFile(Transfer transfer, uint64_t sector) {
  for (uint64_t at = 0; at < sizeof(file.size_bytes) + file.size_bytes; at += kBlockBytes) {
    char* block = reinterpret_cast<char*>(&file) + at;
    REQUIRE_EQ(transfer(sector + at / kSectorBytes, block, kBlockBytes), 0);
  }
}

void SendFile(uint64_t id, std::string_view path) {
  TransferFile(ReadDisk, SectorOf(path));
  if (file.size_bytes == 0) return Finish(id, kFailed, kNoSuchFile);
  const std::string_view bytes(file.bytes, file.size_bytes);
  for (size_t at = 0; at < bytes.size(); at += kBlockBytes) {
    Send(kOutput, id, bytes.substr(at, kBlockBytes));
  }
  Finish(id);
}

void Handle(Type type, uint64_t id, std::string_view payload) {
  Remember(payload);
  switch (type) {
    case kExec: return Exec(id, payload);
    case kReadFile: return SendFile(id, payload);
    case kWriteFile:
      payload.remove_suffix(sizeof(uint32_t));  // The mode.
      written_sector = SectorOf(payload);
      file.size_bytes = 0;
      return;
    case kInput:
      REQUIRE(file.size_bytes + payload.size() <= sizeof(file.bytes));
      file.size_bytes += payload.copy(file.bytes + file.size_bytes, payload.size());
      return;
    case kInputEnd: TransferFile(WriteDisk, written_sector); return Finish(id);
    case kReseed:
    case kPing: return Finish(id);
    default: return;
  }
}

void Listen(void (*handle)(Type, uint64_t, std::string_view)) {
  static char frame[64 << 10];
  static size_t size;
  static bool is_escaped;
  for (std::string_view bytes; !(bytes = ReceiveFromHost()).empty();) {
    for (const char byte : bytes) {
      if (byte == kStart) {
        size = 0;
      } else if (byte == kEnd) {
        uint64_t id = 0;
        std::memcpy(&id, frame + 1, sizeof(id));
        handle(Type(frame[0]), id, {frame + kHeaderBytes, size - kHeaderBytes});
      } else if (byte != kEscape) {
        REQUIRE(size < sizeof(frame));
        frame[size++] = is_escaped ? byte ^ 0x20 : byte;
      }
      is_escaped = byte == kEscape;
    }
  }
}

void TellNextMachine() {
  struct {
    std::array<uint8_t, 6> target = Mac(), source = Mac();
    uint32_t type = 0;
    uint64_t payload = history;
  } frame;
  frame.target[5] = frame.source[5] % kMachines + 1;
  SendFrame(BytesOf(frame));
}

void Receive(std::string_view frame) {
  Remember(frame);
  if (frame.size() < sizeof(Download)) return;
  const auto& download = *reinterpret_cast<const Download*>(frame.data());
  if (download.source != kGateway) return;
  Send(kOutput, download.id, BytesOf(download.text));
  Finish(download.id);
}

// It has one download at a time.
[[noreturn]] void RunGateway() {
  static Download answer;
  for (;; WaitForDevices(Now() + 1'000'000)) {
    while (const auto frame = ReceiveFrame()) {
      const auto& asked = *reinterpret_cast<const Download*>(frame->data());
      answer = {.target = asked.source, .id = asked.id, .text = {}};
      Send(kOutput, 1, "GET http://files.test/");
      Send(kOutput, 1, {asked.text, 1});
      Send(kOutput, 1, " HTTP/1.1\r\nHost: files.test\r\n\r\n");
      Send(kOutputEnd, 1, {});
    }
    Listen([](Type type, uint64_t, std::string_view payload) {
      for (const char byte : type == kInput ? payload : "") {
        for (size_t i = 1; i < sizeof(answer.text); ++i) answer.text[i - 1] = answer.text[i];
        answer.text[sizeof(answer.text) - 1] = byte;
      }
      if (type != kInputEnd) return;
      if (payload.empty()) return SendFrame(BytesOf(answer));
      Send(kOutput, 1, payload);  // The request for the next part.
      Send(kOutputEnd, 1, {});
    });
  }
}

}  // namespace

void Main() {
  if (Mac() == kGateway) RunGateway();
  Print("booted\n");
  Send(kHello, Now(), BytesOf(uint32_t{1}));
  for (uint64_t due_ns = 0;; WaitForDevices(due_ns)) {
    while (const auto frame = ReceiveFrame()) Receive(*frame);
    Listen(Handle);
    if (Now() < due_ns) continue;
    TellNextMachine();
    due_ns = Now() + 1'000'000;
  }
}

}  // namespace bare
