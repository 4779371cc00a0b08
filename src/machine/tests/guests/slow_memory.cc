// Endless loops that miss the TLB, or that keep making it forget.

#include "machine/tests/guests/endless.h"

namespace bare {
namespace {

constexpr uint64_t kWindow = 8 * kGigapage;

// Maps `pages` from kWindow on, to memory from `physical` on that is `stride` bytes apart.
AddressSpace MapWindow(uint64_t pages, uint64_t physical, uint64_t stride) {
  AddressSpace space;
  for (uint64_t i = 0; i < pages; ++i) space.Map(kWindow + i * kPage, physical + i * stride, kAll);
  space.Activate();
  return space;
}

void ReadWindow(uint64_t pages) {
  for (uint64_t i = 0; i < pages; ++i) static_cast<void>(uint8_t{At<uint8_t>(kWindow + i * kPage)});
}

// Calls `touch` for eight pages at a time, at random.
[[noreturn]] void TouchAtRandom(uint64_t pages, auto touch) {
  Print("go");
  for (uint32_t x = 1;; x = x * 1664525 + 1013904223) {
    const uint64_t first = kWindow + ((x >> 12) & (pages / 2 - 1)) * kPage;
#pragma GCC unroll 8
    for (uint64_t i = 0; i < 8; ++i) touch(At<uint8_t>(first + 17 * i * kPage));
  }
}

constexpr auto kLoad = [](volatile uint8_t& byte) { static_cast<void>(uint8_t{byte}); };
constexpr auto kStore = [](volatile uint8_t& byte) { byte = 1; };

CASE(LoadAcrossPages) {
  MapWindow(2, kSpread, kPage);
  REPEAT_FOR_EVER("ld t0, (%0)", "r"(kWindow + kPage - 4));
}

CASE(StoreAcrossPages) {
  MapWindow(2, kSpread, kPage);
  REPEAT_FOR_EVER("sd %0, (%0)", "r"(kWindow + kPage - 4));
}

CASE(LoadsThatShareATlbSlot) {
  MapWindow(4097, kSpread, kPage);
  REPEAT_FOR_EVER("ld t0, (%0)\n ld t0, (%1)", "r"(kWindow), "r"(kWindow + 4096 * kPage));
}

CASE(LoadsFromAliasesOfOnePage) {
  MapWindow(SpreadPages(), kSpread, 0);
  TouchAtRandom(SpreadPages(), kLoad);
}

CASE(StoresToAliasesOfOnePage) {
  MapWindow(SpreadPages(), kSpread, 0);
  TouchAtRandom(SpreadPages(), kStore);
}

CASE(StoresAllOverMemory) {
  MapWindow(SpreadPages(), kSpread, kPage);
  for (uint64_t i = 0; i < SpreadPages(); ++i) At<uint8_t>(kWindow + i * kPage) = 1;
  TouchAtRandom(SpreadPages(), kStore);
}

// Every load waits for the host's own memory, as it would with no emulator.
CASE(PointerChaseAllOverMemory) {
  const uint64_t pages = SpreadPages();
  MapWindow(pages, kSpread, kPage);
  const auto cell = [](uint64_t page) { return kWindow + page * kPage + page % 61 * 64; };
  for (uint64_t i = 0; i < pages; ++i) At<uint64_t>(cell(i)) = cell((i * 1664525 + 12345) % pages);
  REPEAT_FOR_EVER("ld %0, (%0)", "r"(cell(0)));
}

CASE(JumpsOverAliasesOfOnePage) {
  const uint64_t pages = SpreadPages();
  At<uint32_t>(kSpread) = Jump(kPage);
  At<uint32_t>(kSpread + kPage) = kReturn;
  MapWindow(pages, kSpread, 0).Map(kWindow + pages * kPage, kSpread + kPage, kAll);
  Print("go");
  for (;;) Call(kWindow);
}

// With a full TLB, rewrites an entry at `level` of a table that a load keeps in use.
void RewriteEntry(int level) {
  constexpr uint64_t kOther = 16 * kGigapage, kPages = 4096;
  AddressSpace space = MapWindow(kPages, kSpread, kPage);
  space.Map(kOther, kSpread, kAll);
  ReadWindow(kPages);
  volatile uint64_t& entry = space.EntryFor(kOther, level);
  REPEAT_FOR_EVER("sd %1, (%0)\n ld t0, (%2)", "r"(&entry), "r"(uint64_t{entry}), "r"(kOther));
}

CASE(RewriteLeafEntry) { RewriteEntry(0); }
CASE(RewriteMiddleEntry) { RewriteEntry(1); }
CASE(RewriteRootEntry) { RewriteEntry(2); }

// The same, but the entry changes each time.
void FlipEntry(int level) {
  constexpr uint64_t kOther = 16 * kGigapage, kPages = 4096, kSoftwareBit = 256;
  AddressSpace space = MapWindow(kPages, kSpread, kPage);
  space.Map(kOther, kSpread, kAll);
  ReadWindow(kPages);
  volatile uint64_t& entry = space.EntryFor(kOther, level);
  REPEAT_FOR_EVER("sd %1, (%0)\n ld t0, (%3)\n sd %2, (%0)\n ld t0, (%3)", "r"(&entry),
                  "r"(entry | kSoftwareBit), "r"(uint64_t{entry}), "r"(kOther));
}

CASE(FlipLeafEntry) { FlipEntry(0); }
CASE(FlipMiddleEntry) { FlipEntry(1); }
CASE(FlipRootEntry) { FlipEntry(2); }

CASE(SwitchAddressSpaces) {
  const AddressSpace one, other;
  REPEAT_FOR_EVER("csrw satp, %0\n csrw satp, %1", "r"(one.satp()), "r"(other.satp()));
}

CASE(SwitchPagingOnAndOff) {
  REPEAT_FOR_EVER("csrw satp, %0\n csrw satp, x0", "r"(AddressSpace().satp()));
}

CASE(ToggleReadingOfCode) {
  AddressSpace().Activate();
  REPEAT_FOR_EVER("csrs sstatus, %0\n csrc sstatus, %0", "r"(kMxr));
}

CASE(ToggleUserMemory) {
  AddressSpace().Activate();
  REPEAT_FOR_EVER("csrs sstatus, %0\n ld t0, (%1)\n csrc sstatus, %0", "r"(kSum),
                  "r"(AddressSpace::kUserAlias));
}

}  // namespace
}  // namespace bare
