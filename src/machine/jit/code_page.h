#pragma once

#include <array>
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

// What is known about one page of guest code, run at one privilege. It starts as zeros.
// It has room only for instructions that start at even offsets.
struct CodePage {
  // An entry below this counts how often the interpreter has started there. The store begins with
  // as many bytes that lead back to the interpreter, so translated code need not tell the two
  // apart.
  static constexpr CodeOffset kFirstCode = 64;
  // Low, since every sibling profits from a translation, but enough to leave out what runs once.
  static constexpr CodeOffset kHot = 4;
  // The count goes on from here inside a trace. Interrupts return anywhere, so if a few runs were
  // enough there, every hot instruction would come to start a trace of its own.
  static constexpr CodeOffset kInsideTrace = kHot + 1;
  static constexpr bool IsDue(CodeOffset count) { return count == kHot || count == kFirstCode - 1; }

  std::atomic<CodeOffset>& EntryAt(uint64_t offset) { return entries[offset / 2]; }
  CodeOffset ValueAt(uint64_t offset) { return EntryAt(offset).load(std::memory_order_acquire); }
  bool IsTranslated(uint64_t offset) { return ValueAt(offset) >= kFirstCode; }

  // A door is kDoorBytes of code just before an entry, through which other pages can jump straight
  // to it. It checks that the address which they want is this one.
  static constexpr CodeOffset kDoorBytes = 56;
  bool HasDoor(uint64_t offset) const { return doors[offset / 128] >> offset / 2 % 64 & 1; }
  void NoteDoor(uint64_t offset) { doors[offset / 128] |= uint64_t{1} << offset / 2 % 64; }

  // `user` tells one machine from another, and is above zero.
  void NoteUser(uint64_t user) {
    const uint64_t before = users.load(std::memory_order_relaxed);
    if (before == user || before == kManyUsers) return;
    users.store(before == 0 ? user : kManyUsers, std::memory_order_relaxed);
  }
  bool IsShared() const { return users.load(std::memory_order_relaxed) == kManyUsers; }
  static constexpr uint64_t kManyUsers = UINT64_MAX;

  std::array<std::atomic<CodeOffset>, kPageBytes / 2> entries;
  std::array<std::atomic<uint64_t>, kPageBytes / 128> doors;
  Hash hash;
  Privilege privilege;
  std::atomic<uint64_t> users;  // The only one so far, or kManyUsers.
  Age age;                      // Of the page, and of all its code.
  std::atomic<bool> being_translated;
};

}  // namespace coppice::jit
