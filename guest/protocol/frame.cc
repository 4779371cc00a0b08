#include "protocol/frame.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <memory>

namespace coppice::protocol {
namespace {

static_assert(std::endian::native == std::endian::little);

// UTF-8 never contains these, so text needs no escaping.
constexpr char kStart = '\xf8';
constexpr char kEnd = '\xf9';
constexpr char kEscape = '\xfa';
constexpr char kEscapedBit = 0x20;

constexpr size_t kHeaderBytes = sizeof(Type) + sizeof(uint64_t);
constexpr size_t kMaxEscapedBytes = 2 * (kHeaderBytes + kMaxPayloadBytes);

bool IsMark(char byte) { return static_cast<uint8_t>(byte - kStart) <= kEscape - kStart; }

// Guests do this for all their output, so it skips a word at a time where it can.
size_t BytesBeforeMark(std::string_view bytes) {
  constexpr uint64_t kEachByte = 0x0101'0101'0101'0101;
  const char *next = bytes.data(), *const end = next + bytes.size();
  for (; next != end && !IsMark(*next); ++next) {
    if (reinterpret_cast<uintptr_t>(next) % sizeof(uint64_t) != 0) continue;
    for (uint64_t word; static_cast<size_t>(end - next) > sizeof word; next += sizeof word) {
      std::memcpy(&word, std::assume_aligned<sizeof word>(next), sizeof word);
      word ^= static_cast<uint8_t>(kStart) * kEachByte;  // The marks are now 0, 1 and 2.
      if ((word - 3 * kEachByte) & ~word & 0x80 * kEachByte) break;
    }
    if (IsMark(*next)) break;
  }
  return next - bytes.data();
}

void AppendEscaped(std::string_view bytes, std::string& stream) {
  while (!bytes.empty()) {
    const size_t plain = BytesBeforeMark(bytes);
    stream.append(bytes.substr(0, plain));
    if (plain == bytes.size()) return;
    stream += kEscape;
    stream += static_cast<char>(bytes[plain] ^ kEscapedBit);
    bytes.remove_prefix(plain + 1);
  }
}

std::optional<Frame> Unescape(std::string_view escaped) {
  std::string body;
  body.reserve(escaped.size());
  for (size_t at; (at = escaped.find(kEscape)) != std::string_view::npos;) {
    if (at + 1 == escaped.size()) return std::nullopt;
    body.append(escaped.substr(0, at));
    body += static_cast<char>(escaped[at + 1] ^ kEscapedBit);
    escaped.remove_prefix(at + 2);
  }
  body.append(escaped);
  if (body.size() < kHeaderBytes || body.size() > kHeaderBytes + kMaxPayloadBytes) {
    return std::nullopt;
  }

  Frame frame{.type = static_cast<Type>(body[0])};
  std::memcpy(&frame.id, &body[sizeof(Type)], sizeof(frame.id));
  frame.payload = std::move(body.erase(0, kHeaderBytes));
  return frame;
}

}  // namespace

void AppendFrame(Type type, uint64_t id, std::string_view payload, std::string& stream) {
  char header[kHeaderBytes] = {static_cast<char>(type)};
  std::memcpy(&header[sizeof(Type)], &id, sizeof(id));
  stream += kStart;
  AppendEscaped({header, kHeaderBytes}, stream);
  AppendEscaped(payload, stream);
  stream += kEnd;
}

std::optional<Frame> FrameReader::Next(std::string_view& bytes) {
  while (!bytes.empty()) {
    const size_t end = bytes.find(kEnd);
    std::string_view piece = bytes.substr(0, end);
    bytes.remove_prefix(std::min(piece.size() + 1, bytes.size()));

    for (size_t start; (start = piece.find(kStart)) != std::string_view::npos;) {
      piece.remove_prefix(start + 1);
      partial.assign(1, kStart);
    }
    if (partial.empty()) continue;
    if (partial.size() + piece.size() > 1 + kMaxEscapedBytes) {
      partial = {};
      continue;
    }
    partial.append(piece);
    if (end == std::string_view::npos) break;

    std::optional<Frame> frame = Unescape(std::string_view(partial).substr(1));
    partial.clear();
    if (frame) return frame;
  }
  return std::nullopt;
}

}  // namespace coppice::protocol
