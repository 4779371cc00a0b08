#include "machine/x86/cpu/form_cache.h"

#include <algorithm>
#include <array>
#include <cstring>

#include "machine/x86/cpu/handlers.h"

namespace coppice::x86 {
namespace {

constexpr unsigned kMaxHeadBytes = 7;  // The key's last byte is the head's length.

bool IsPrefix(uint8_t byte) {
  return byte >> 4 == 4 || (byte & 0xfc) == 0x64 || byte == 0x2e || byte == 0x3e ||
         (byte >= 0xf0 && byte <= 0xf3);
}

// A bit for each opcode, in rows of sixteen: of one byte, and after 0x0f.
constexpr uint16_t kHasModrm[2][16] = {
    {0x0f0f, 0x0f0f, 0x0f0f, 0x0f0f, 0, 0, 0x0a08, 0, 0xffff, 0, 0, 0, 0x00c3, 0xff0f, 0, 0xc0c0},
    {0xa00f, 0xffff, 0xffff, 0, 0xffff, 0xffff, 0xffff, 0xff7f, 0, 0xffff, 0xf838, 0xffff, 0x00ff,
     0xffff, 0xffff, 0xffff}};

// It is only a guess. A wrong one finds nothing, since Add keeps a head only if Zydis agrees.
unsigned GuessHeadBytes(uint64_t bytes) {
  unsigned count = 0;
  const auto next = [&] { return count < 8 ? uint8_t(bytes >> 8 * count++) : uint8_t{0x90}; };
  uint8_t opcode = next();
  while (IsPrefix(opcode)) opcode = next();
  const bool is_escaped = opcode == 0x0f;
  if (is_escaped) opcode = next();
  if (is_escaped ? opcode == 0x38 || opcode == 0x3a : opcode == 0xc4 || opcode == 0xc5) {
    for (int more = is_escaped ? 1 : opcode == 0xc5 ? 2 : 3; more > 0; --more) next();
  } else if (!(kHasModrm[is_escaped][opcode >> 4] >> (opcode & 15) & 1)) {
    return count;
  }
  const uint8_t modrm = next();
  return count + (modrm < 0xc0 && (modrm & 7) == 4);
}

// It reads eight bytes, and gives `otherwise` for a number that has none.
uint64_t NumberAt(const std::byte* code, unsigned bytes, bool is_signed, uint64_t otherwise) {
  uint64_t value;
  std::memcpy(&value, code, sizeof value);
  const unsigned unused = -8 * bytes % 64;
  const uint64_t sign = uint64_t{is_signed} << 63 >> unused, none = -uint64_t{bytes == 0};
  return ((((value << unused >> unused) ^ sign) - sign) & ~none) | (otherwise & none);
}

}  // namespace

FormCache& FormCache::ForThisThread() {
  thread_local FormCache cache;
  return cache;
}

uint64_t FormCache::KeyOf(std::span<const std::byte> code) {
  uint64_t bytes = 0;
  if (code.size() < sizeof bytes) return 0;
  std::memcpy(&bytes, code.data(), sizeof bytes);
  const uint64_t count = GuessHeadBytes(bytes);
  return count <= kMaxHeadBytes ? (bytes & ((uint64_t{1} << 8 * count) - 1)) | count << 56 : 0;
}

bool FormCache::Find(std::span<const std::byte> code, Instruction& in) const {
  const size_t size = code.size();
  std::array<std::byte, kMaxInstructionBytes + sizeof(uint64_t)> padded;
  if (size < padded.size()) [[unlikely]] {
    std::fill(std::ranges::copy(code, padded.begin()).out, padded.end(), std::byte{0});
    code = padded;
  }
  const uint64_t key = KeyOf(code);
  const auto& [its_key, found] = entries_[IndexOf(key)];
  if (key == 0 || its_key != key || found.instruction.length > size) return false;
  in = found.instruction;
  const std::byte* numbers = code.data() + found.head_bytes;
  in.displacement = NumberAt(numbers, found.displacement_bytes, true, 0);
  in.immediate = NumberAt(numbers + found.displacement_bytes, found.immediate_bytes,
                          found.immediate_is_signed, found.instruction.immediate);
  if (found.is_chosen_by_immediate && ChooseVectorMove(in, {}) == nullptr)
    ChooseVectorOperation(in, {});
  return true;
}

void FormCache::Add(std::span<const std::byte> code, const Dissection& dissection) {
  const uint64_t key = KeyOf(code);
  if (key != 0 && key >> 56 == dissection.head_bytes) entries_[IndexOf(key)] = {key, dissection};
}

}  // namespace coppice::x86
