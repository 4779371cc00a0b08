// Paging, and the promise that no cache is visible: there is not one fence in this file.

#include "machine/testing/runtime/drivers.h"
#include "machine/tests/guests/attempt.h"
#include "machine/tests/guests/cases.h"
#include "machine/tests/guests/walk.h"

namespace bare {
namespace {

constexpr uint64_t kHere = 4 * kGigapage, kThere = 5 * kGigapage;
constexpr uint32_t kEbreak = 0x0010'0073;
constexpr uint32_t LoadImmediate(uint32_t value) { return value << 20 | 0x513; }  // li a0, value
constexpr int kHot = 200;  // Enough runs for code to be translated.

Outcome Load(uint64_t address) { return Attempt(CODE("ld a0, (a0)"), {address}); }
Outcome Store(uint64_t address, uint64_t value) {
  return Attempt(CODE("sd a1, (a0)"), {address, value});
}

uint64_t PageHolding(uint64_t value) {
  const uint64_t page = NewPage();
  At<uint64_t>(page) = value;
  return page;
}
uint64_t PageReturning(uint32_t value) {
  return PageHolding(uint64_t{kEbreak} << 32 | LoadImmediate(value));
}

struct ActiveSpace : AddressSpace {
  ActiveSpace() { Activate(); }
};

CASE(EveryPermissionInEveryMode) {
  ActiveSpace space;
  const uint64_t page = PageReturning(1);
  const struct {
    Access access;
    uint64_t code;
  } probes[] = {{Access::kFetch, 0},
                {Access::kLoad, CODE("lb a0, (a0)")},
                {Access::kLoad, CODE("lr.d a0, (a0)")},
                {Access::kStore, CODE("sb a0, 8(a0)")},
                {Access::kStore, CODE("amoor.d a0, zero, (a0)")}};
  for (int level = 0; level < 3; ++level) {
    const uint64_t within = page % (kPage << 9 * level);
    const uint64_t address = kHere + within;
    for (uint64_t step = 0; step < 256; ++step) {
      space.Map(address, page - within, step ^ step >> 1, level);  // One bit changes at a time.
      for (uint64_t status : {kAsSupervisor | kSum | kMxr, kAsSupervisor | kSum, kAsUser | kMxr,
                              kAsUser | kSum, kAsSupervisor | kMxr, kAsSupervisor}) {
        for (const auto& [access, code] : probes) {
          const uint64_t pc = !code ? address : status & kWasSupervisor ? code : ForUser(code);
          const uint64_t cause = Walk(address, access, status).cause;
          REQUIRE_EQ(Attempt(pc, {address}, status).cause, cause == kNoTrap ? kBreakpoint : cause);
        }
      }
    }
  }
}

CASE(MalformedEntriesFault) {
  ActiveSpace space;
  const uint64_t page = NewPage();
  for (int bit = 54; bit < 64; ++bit) {
    space.Map(kHere, page, kAll | uint64_t{1} << bit);
    REQUIRE_TRAP(Load(kHere), kLoadPageFault, kHere);
  }
  space.Map(kHere, kRam + kPage, kAll, 1);
  REQUIRE_TRAP(Load(kHere), kLoadPageFault, kHere);
  space.Map(kHere, kRam + kMegapage, kAll, 2);
  REQUIRE_TRAP(Load(kHere), kLoadPageFault, kHere);
  space.Map(kHere, kUart, kValid, 2);
  REQUIRE_TRAP(Store(kHere, 0), kStoreAccessFault, kHere);

  space.Map(-kPage, page, kAll);
  REQUIRE_RESULT(Load(-8), 0);
  for (int bit = 39; bit < 64; ++bit) {
    for (uint64_t canonical : {page, -kPage}) {
      const uint64_t address = canonical ^ uint64_t { 1 } << bit;
      REQUIRE_TRAP(Load(address), kLoadPageFault, address);
      REQUIRE_TRAP(Attempt(address), kFetchPageFault, address);
    }
  }
}

CASE(EditedEntryAppliesToTheNextInstruction) {
  ActiveSpace space;
  const uint64_t code = CODE("ld a3, (a0)\n sd a2, (a1)\n ld a0, (a0)");
  const uint64_t pages[] = {PageHolding(0), PageHolding(1)};
  const uint64_t entry = AddressOf(&space.EntryFor(kHere));
  space.Map(kThere, entry & -kPage, kAll);
  space.Map(kHere, pages[1], kAll);
  for (int i = 0; i < kHot; ++i) {
    const uint64_t way_in = i % 3 == 0 ? entry : kThere;
    REQUIRE_RESULT(Attempt(code, {kHere, way_in, Entry(pages[i % 2], kAll)}), i % 2);
  }
  // As Linux does when it ages pages.
  const Outcome aged = Attempt(CODE("ld a3, (a0)\n amoand.d zero, a2, (a1)\n ld a0, (a0)"),
                               {kHere, entry, ~kAccessed});
  REQUIRE_TRAP(aged, kLoadPageFault, kHere);
}

CASE(EditedUpperTableApplies) {
  ActiveSpace space;
  for (int level : {1, 2}) {
    space.Map(kHere, PageHolding(1), kAll);
    space.Map(kThere, PageHolding(2), kAll);
    REQUIRE_RESULT(Load(kHere), 1);
    space.EntryFor(kHere, level) = uint64_t{space.EntryFor(kThere, level)};
    REQUIRE_RESULT(Load(kHere), 2);
    space.EntryFor(kHere, level) = 0;
    REQUIRE_TRAP(Load(kHere), kLoadPageFault, kHere);
  }
}

CASE(SwitchedSpaceIsCurrent) {
  AddressSpace spaces[2];
  const uint64_t pages[] = {PageReturning(0), PageReturning(1), PageReturning(2)};
  for (int i = 0; i < kHot; ++i) {
    if (i < 2 || i % 5 == 0)
      spaces[i % 2].Map(kHere, pages[i % 3], kAll);  // While it is not in use.
    CSR_WRITE(satp, spaces[i % 2].satp() | uint64_t(i / 7 % 2) << 44);
    const uint64_t page = PhysicalOf(spaces[i % 2].EntryFor(kHere));
    REQUIRE_RESULT(Load(kHere), At<uint64_t>(page));
    REQUIRE_RESULT(Attempt(kHere), (page - pages[0]) / kPage);
  }
  CSR_WRITE(satp, 0);
  REQUIRE_EQ(Load(kHere).cause, kLoadAccessFault);
}

CASE(SumIsCheckedAtEachAccess) {
  ActiveSpace space;
  const uint64_t address = ForUser(NewPage());
  const uint64_t code = CODE("csrs sstatus, a1\n sd a0, (a0)\n csrc sstatus, a1\n ld a0, (a0)");
  for (int i = 0; i < kHot; ++i) {
    const Outcome outcome = Attempt(code, {address, kSum});
    REQUIRE_TRAP(outcome, kLoadPageFault, address);
    REQUIRE_EQ(outcome.pc, code + 12);
  }
}

// The first write moves a hole, or a page shared with the disk, to a frame of its own.
CASE(AliasesSeeAPageMove) {
  ActiveSpace space;
  for (uint64_t i = 1; i < 20; ++i) {
    const uint64_t page = i % 2 ? NewPage() : PageHolding(0);
    if (i % 2 == 0) WriteDisk(0, reinterpret_cast<void*>(page), kPage);
    space.Map(kHere, page, kAll);
    space.Map(kThere, page, kAll);
    REQUIRE_RESULT(Attempt(CODE("ld a3, (a0)\n sd a2, (a1)\n ld a0, (a0)"), {kHere, kThere, i}), i);
  }
}

CASE(AccessAcrossTwoPagesIsAllOrNothing) {
  ActiveSpace space;
  const uint64_t second = NewPage(), first = NewPage(), edge = kHere + kPage;
  space.Map(kHere, first, kAll);
  REQUIRE_TRAP(Store(edge - 3, -1), kStorePageFault, edge);
  REQUIRE_TRAP(Load(edge - 3), kLoadPageFault, edge);
  REQUIRE_TRAP(Load(kHere - 3), kLoadPageFault, kHere - 3);
  REQUIRE_EQ(At<uint64_t>(first + kPage - 8), 0);
  space.Map(edge, second, kAll);
  Store(edge - 3, 0x8877'6655'4433'2211);
  REQUIRE_EQ(At<uint64_t>(second), 0x88'7766'5544);
  REQUIRE_RESULT(Load(edge - 3), 0x8877'6655'4433'2211);
}

template <typename T>
void CheckEachSplitOf(uint64_t first, uint64_t second) {
  const auto byte_at = [&](int64_t from_edge) -> volatile uint8_t& {
    return At<uint8_t>(from_edge < 0 ? first + kPage + from_edge : second + from_edge);
  };
  constexpr int64_t kBytes = sizeof(T);
  for (int run = 0; run < kHot; ++run) {
    const int64_t start = -1 - run % (kBytes - 1);
    const auto value = static_cast<T>(0x8877'6655'4433'2211 * (2 * run + 1));
    for (int64_t i = -8; i < 8; ++i) byte_at(i) = 0xee;
    At<T>(kHere + kPage + start) = value;
    for (int64_t i = -8; i < 8; ++i) {
      const bool stored = i >= start && i < start + kBytes;
      REQUIRE_EQ(byte_at(i), stored ? uint8_t(value >> 8 * (i - start)) : 0xee);
    }
    REQUIRE_EQ(At<T>(kHere + kPage + start), value);
  }
}

CASE(RepeatedAccessAcrossTwoPagesTouchesOnlyItsBytes) {
  ActiveSpace space;
  for (int mapping = 0; mapping < 2; ++mapping) {
    const uint64_t second = NewPage(), first = NewPage();
    space.Map(kHere, first, kAll);
    space.Map(kHere + kPage, second, kAll);
    CheckEachSplitOf<uint16_t>(first, second);
    CheckEachSplitOf<int32_t>(first, second);
    CheckEachSplitOf<uint32_t>(first, second);
    CheckEachSplitOf<uint64_t>(first, second);
  }
  space.EntryFor(kHere + kPage) = space.EntryFor(kHere + kPage) & ~kWrite;
  REQUIRE_TRAP(Store(kHere + kPage - 3, 0), kStorePageFault, kHere + kPage);
}

CASE(InstructionAcrossTwoPages) {
  ActiveSpace space;
  const uint64_t first = NewPage(), edge = kHere + kPage;
  At<uint16_t>(first + kPage - 2) = uint16_t(LoadImmediate(0));
  space.Map(kHere, first, kAll);
  const Outcome outcome = Attempt(edge - 2);
  REQUIRE_TRAP(outcome, kFetchPageFault, edge);
  REQUIRE_EQ(outcome.pc, edge - 2);
  const uint64_t seconds[] = {NewPage(), NewPage()};
  for (uint32_t i = 0; i < 3 * kHot; i += kHot) {
    const uint64_t second = seconds[i != 0];
    At<uint64_t>(second) = At<uint64_t>(PageReturning(i)) >> 16;
    if (i <= kHot) space.Map(edge, second, kAll);
    for (int run = 0; run < kHot; ++run) REQUIRE_RESULT(Attempt(edge - 2), i);
  }
  // A compressed instruction at the very end does not touch the next page.
  At<uint16_t>(first + kPage - 2) = 0x9002;
  space.EntryFor(edge) = 0;
  REQUIRE_RESULT(Attempt(edge - 2), 0);
}

CASE(CodeMayRewriteItsNextInstruction) {
  ActiveSpace space;
  const uint64_t code = CODE("sw a2, 4(a1)\n li a0, 0");
  for (uint32_t i = 0; i < 2 * kHot; ++i) {
    const uint64_t target = i < kHot ? kFreeMemory + kMegapage : i % 2 ? code : ForUser(code);
    REQUIRE_RESULT(Attempt(code, {0, target, LoadImmediate(i)}, kAsSupervisor | kSum),
                   i < kHot ? 0 : i);
  }
}

CASE(CodeMayRemapItself) {
  ActiveSpace space;
  const uint64_t original = CODE("sd a2, (a1)\n li a0, 1");
  const uint64_t first = PageHolding(At<uint64_t>(original)), second = PageReturning(0);
  At<uint32_t>(second + 4) = LoadImmediate(2);
  for (uint64_t page : {first, second}) At<uint32_t>(page + 8) = kEbreak;
  const uint64_t entry = AddressOf(&space.EntryFor(kHere));
  space.Map(kHere, first, kAll);
  for (int i = 0; i < kHot; ++i) REQUIRE_RESULT(Attempt(kHere, {0, kFreeMemory + kMegapage}), 1);
  REQUIRE_RESULT(Attempt(kHere, {0, entry, Entry(second, kAll)}), 2);
  space.Map(kHere, first, kAll);
  REQUIRE_TRAP(Attempt(kHere, {0, entry, 0}), kFetchPageFault, kHere + 4);
}

CASE(JumpFollowsItsRemappedTarget) {
  ActiveSpace space;
  const uint64_t jump = PageHolding(At<uint32_t>(CODE("j . + 4096")));
  space.Map(kHere, jump, kAll);
  for (uint32_t version = 0; version < 3; ++version) {
    space.Map(kHere + kPage, PageReturning(version), kAll);
    for (int i = 0; i < kHot; ++i) REQUIRE_RESULT(Attempt(kHere), version);
  }
}

// Whole pages are shared with the disk, and sectors are copied.
CASE(DeviceMayOverwriteCodeAndTables) {
  ActiveSpace space;
  const auto copy_by_disk = [](uint64_t from, uint64_t to, uint32_t bytes) {
    REQUIRE_EQ(WriteDisk(0, reinterpret_cast<void*>(from), bytes), 0);
    REQUIRE_EQ(ReadDisk(0, reinterpret_cast<void*>(to), bytes), 0);
  };
  const uint64_t table = AddressOf(&space.EntryFor(kHere));
  for (uint32_t bytes : {kSectorBytes, uint32_t{kPage}}) {
    const uint64_t code = PageReturning(1);
    space.Map(kHere, code, kAll);
    for (int i = 0; i < kHot; ++i) REQUIRE_RESULT(Attempt(kHere), 1);
    copy_by_disk(PageReturning(2), code, bytes);
    for (int i = 0; i < kHot; ++i) REQUIRE_RESULT(Attempt(kHere), 2);
    copy_by_disk(PageHolding(Entry(PageReturning(3), kAll)), table, bytes);
    for (int i = 0; i < kHot; ++i) REQUIRE_RESULT(Attempt(kHere), 3);
  }
  ReportFree(PhysicalOf(At<uint64_t>(table)), kPage);
  REQUIRE_TRAP(Attempt(kHere), kIllegalInstruction, 0);
  ReportFree(table, kPage);
  REQUIRE_TRAP(Attempt(kHere), kFetchPageFault, kHere);
}

}  // namespace
}  // namespace bare
