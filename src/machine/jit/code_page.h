#pragma once

#include <atomic>
#include <cstdint>

#include "machine/memory/access.h"
#include "pages/page.h"

namespace coppice::jit {

// A position in the code store.
using CodeOffset = uint32_t;

// The store drops its young code whenever it fills, and its old code only when that fills most of
// it.
enum class Age : uint8_t { kYoung, kOld };

enum class Isa : uint8_t { kRiscv, kX86 };
inline constexpr unsigned kIsaCount = 2;

// Instructions start at multiples of two to this power.
constexpr unsigned AlignmentShift(Isa isa) { return isa == Isa::kRiscv ? 1 : 0; }

// All that a translation depends on.
struct CodeKey {
  Hash hash;
  Privilege privilege;
  Isa isa;
  uint8_t mode = 0;  // Any other state of the CPU. Its meaning is the architecture's.

  bool operator==(const CodeKey&) const = default;
};

// What is known about one page of guest code. It starts as zeros, and is followed in memory by an
// entry for each offset at which an instruction can start, and then by a bit for each.
struct alignas(64) CodePage {
  static constexpr uint64_t EntriesOf(Isa isa) { return kPageBytes >> AlignmentShift(isa); }
  static constexpr uint64_t BytesOf(Isa isa) {
    return sizeof(CodePage) + EntriesOf(isa) * sizeof(CodeOffset) + EntriesOf(isa) / 8;
  }

  // An entry below this counts how often the interpreter has started there.
  static constexpr CodeOffset kFirstCode = 64;
  // Low, since every sibling profits from a translation, but enough to leave out what runs once.
  static constexpr CodeOffset kHot = 4;
  // The count goes on from here inside a trace. Interrupts return anywhere, so if a few runs were
  // enough there, every hot instruction would come to start a trace of its own.
  static constexpr CodeOffset kInsideTrace = kHot + 1;
  static constexpr bool IsDue(CodeOffset count) { return count == kHot || count == kFirstCode - 1; }

  std::atomic<CodeOffset>& EntryAt(uint64_t offset) { return entries()[IndexOf(offset)]; }
  CodeOffset ValueAt(uint64_t offset) { return EntryAt(offset).load(std::memory_order_acquire); }
  bool IsTranslated(uint64_t offset) { return ValueAt(offset) >= kFirstCode; }

  // A checked entry is the code just before a plain one, through which other pages can jump
  // straight to it. It checks that the address which they want is this one.
  bool HasCheckedEntry(uint64_t offset) {
    return checked_entries()[IndexOf(offset) / 64] >> IndexOf(offset) % 64 & 1;
  }
  void NoteCheckedEntry(uint64_t offset) {
    checked_entries()[IndexOf(offset) / 64] |= uint64_t{1} << IndexOf(offset) % 64;
  }

  // `user` tells one machine from another, and is above zero.
  void NoteUser(uint64_t user) {
    const uint64_t before = users.load(std::memory_order_relaxed);
    if (before == user || before == kManyUsers) return;
    users.store(before == 0 ? user : kManyUsers, std::memory_order_relaxed);
  }
  bool IsShared() const { return users.load(std::memory_order_relaxed) == kManyUsers; }
  static constexpr uint64_t kManyUsers = UINT64_MAX;

  CodeKey key;
  std::atomic<uint64_t> users;  // The only one so far, or kManyUsers.
  Age age;                      // Of the page, and of all its code.
  std::atomic<bool> being_translated;

 private:
  uint64_t IndexOf(uint64_t offset) const { return offset >> AlignmentShift(key.isa); }
  std::atomic<CodeOffset>* entries() {
    return reinterpret_cast<std::atomic<CodeOffset>*>(this + 1);
  }
  std::atomic<uint64_t>* checked_entries() {
    return reinterpret_cast<std::atomic<uint64_t>*>(entries() + EntriesOf(key.isa));
  }
};

}  // namespace coppice::jit
