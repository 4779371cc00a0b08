// What translated code remembers between instructions: where calls return to, what a neighbouring
// page holds, and where the stack is. A guest can change each of those under its own feet.

#include "machine/tests/guests/attempt.h"
#include "machine/tests/guests/cases.h"

namespace bare {
namespace {

constexpr uint64_t kHere = 4 * kGigapage, kThere = 5 * kGigapage;
constexpr int kHot = 50;

// A new page that starts with a scrap of code.
uint64_t PageOf(uint64_t code) {
  const uint64_t page = NewPage();
  for (uint64_t offset = 0; offset < 64; offset += 4) {
    At<uint32_t>(page + offset) = At<uint32_t>(code + offset);
  }
  return page;
}

CASE(CalleeMayChangeItsCaller) {
  AddressSpace space;
  space.Activate();
  const uint64_t first = PageOf(CODE("jal . + 4096\n li a0, 1"));
  const uint64_t second = PageOf(CODE("nop\n li a0, 2"));
  const uint64_t harmless = NewPage(), entry = AddressOf(&space.EntryFor(kHere));
  space.Map(kHere + kPage, PageOf(CODE("sw a2, (a1)\n ret")), kAll);
  for (const auto& [address, value] :
       {std::pair{entry, Entry(second, kAll)}, {first + 4, uint64_t{At<uint32_t>(second + 4)}}}) {
    space.Map(kHere, first, kAll);
    for (int i = 0; i < kHot; ++i) REQUIRE_RESULT(Attempt(kHere, {0, harmless}), 1);
    REQUIRE_RESULT(Attempt(kHere, {0, address, value}), 2);
  }
}

CASE(ReturnGoesWhereItIsTold) {
  const uint64_t code = CODE(
      "jal 1f\n addi a0, a0, 1\n addi a0, a0, 2\n j 2f\n"
      "1: add ra, ra, a1\n ret\n 2:");
  for (int i = 0; i < 4 * kHot; ++i) {
    const uint64_t further = i < kHot ? 0 : i % 3 * 4;
    REQUIRE_RESULT(Attempt(code, {0, further + i % 2}), further == 0 ? 3 : further == 4 ? 2 : 0);
  }
  // With no call under way.
  for (int i = 0; i < kHot; ++i)
    REQUIRE_TRAP(Attempt(CODE("li ra, 1\n ret")), kFetchAccessFault, 0);
}

CASE(CallsNeedNeverReturn) {
  REQUIRE_RESULT(Attempt(CODE("1: addi a0, a0, -1\n beqz a0, 2f\n jal 1b\n 2:"), {1'000'000}), 0);
}

CASE(OneCallMayReachManyTargets) {
  AddressSpace space;
  space.Activate();
  const uint64_t callee = PageOf(CODE("auipc a0, 0\n ret\n auipc a0, 0\n ret"));
  // The last shares a slot of the TLB with the first.
  const uint64_t targets[] = {kHere, kHere + 8, kHere + kPage, kThere};
  for (const uint64_t target : targets) space.Map(target, callee, kAll);
  const uint64_t call = CODE("jalr a0\n jalr a1");
  for (const uint64_t target : targets) {
    for (int i = 0; i < kHot; ++i) REQUIRE_RESULT(Attempt(call, {target, target}), target);
  }
  space.EntryFor(kHere) = 0;
  REQUIRE_TRAP(Attempt(call, {kThere, kHere}), kFetchPageFault, kHere);
}

CASE(StackMayBeRemappedInMidFunction) {
  AddressSpace space;
  space.Activate();
  const uint64_t first = NewPage(), second = NewPage(), harmless = NewPage();
  At<uint64_t>(second + 72) = 2;
  const uint64_t code = CODE("mv sp, a0\n sd a3, 8(sp)\n sd a2, (a1)\n ld a0, 8(sp)");
  const uint64_t entry = AddressOf(&space.EntryFor(kThere));
  for (const uint64_t value : {Entry(second, kAll), uint64_t{0}}) {
    space.Map(kThere, first, kAll);
    for (int i = 0; i < kHot; ++i) REQUIRE_RESULT(Attempt(code, {kThere + 64, harmless, 0, 1}), 1);
    const Outcome outcome = Attempt(code, {kThere + 64, entry, value, 1});
    if (value != 0) REQUIRE_RESULT(outcome, 2);
    if (value == 0) REQUIRE_TRAP(outcome, kLoadPageFault, kThere + 72);
  }
}

CASE(StackMayCloseInMidFunction) {
  AddressSpace space;
  space.Activate();
  space.Map(kThere, NewPage(), kAll | kUser);
  const uint64_t code = CODE("mv sp, a0\n sd a2, (sp)\n csrc sstatus, a1\n ld a0, (sp)");
  constexpr uint64_t kOpen = kAsSupervisor | kSum;
  for (int i = 0; i < kHot; ++i) REQUIRE_RESULT(Attempt(code, {kThere, 0, 7}, kOpen), 7);
  REQUIRE_TRAP(Attempt(code, {kThere, kSum, 7}, kOpen), kLoadPageFault, kThere);
}

CASE(FrameMayLieAcrossTwoPages) {
  AddressSpace space;
  space.Activate();
  const uint64_t pages[] = {NewPage(), NewPage()}, edge = kThere + kPage;
  space.Map(kThere, pages[1], kAll);
  space.Map(edge, pages[0], kAll);
  const auto word = [&](uint64_t at) { return At<uint64_t>(pages[at < edge] + at % kPage); };
  for (const uint64_t code :
       {CODE("mv sp, a0\n sd a1, -16(sp)\n addi sp, sp, -16\n beqz a1, 1f\n sd a2, 24(sp)\n"
             "ld a0, (sp)\n 1:"),
        CODE("sd a1, -16(a0)\n addi a0, a0, -16\n beqz a1, 1f\n sd a2, 24(a0)\n ld a0, (a0)\n "
             "1:")}) {
    for (uint64_t i = 1; i < 4 * kHot; ++i) {
      const uint64_t base = edge - 40 + 8 * (i % 11);
      REQUIRE_RESULT(Attempt(code, {base, i, ~i}), i);
      REQUIRE_EQ(word(base - 16), i);
      REQUIRE_EQ(word(base + 8), ~i);
    }
  }
}

CASE(RunOfStoresMayRewriteTheCodeAfterIt) {
  const uint64_t code = PageOf(CODE("sw a2, (a1)\n sw a2, 4(a1)\n nop\n li a0, 1"));
  const uint64_t edge = (NewPage(), NewPage()), other = At<uint32_t>(CODE("li a0, 2"));
  for (int i = 0; i < 8 * kHot; ++i) REQUIRE_RESULT(Attempt(code, {0, edge - 4}), 1);
  REQUIRE_RESULT(Attempt(code, {0, code + 8, other}), 2);
}

CASE(RunOfLoadsMayBeBrokenByAnything) {
  const uint64_t page = NewPage();
  At<uint64_t>(page) = 7;
  for (const uint64_t code : {CODE("ld a1, (a0)\n ld a2, 8(a0)\n mulhu a1, a1, a1\n ld a0, (a0)"),
                              CODE("ld a1, (a0)\n ld a2, 8(a0)\n div a1, a1, a2\n ld a0, (a0)")}) {
    for (int i = 0; i < kHot; ++i) REQUIRE_RESULT(Attempt(code, {page}), 7);
  }
}

CASE(SharedTableChangesInEverySpace) {
  AddressSpace spaces[2];
  const uint64_t pages[] = {NewPage(), NewPage()};
  At<uint64_t>(pages[1]) = 1;
  spaces[0].Map(kHere, pages[0], kAll);
  spaces[1].EntryFor(kHere, 2) = +spaces[0].EntryFor(kHere, 2);
  // Only spaces that are seen to agree in their upper half keep their entries at a switch.
  for (AddressSpace& space : spaces) space.Map(-kGigapage, kRam, kAll, 2);
  for (int i = 0; i < 16; ++i) {
    spaces[i >> 1 & 1].Activate();
    (void)+At<uint64_t>(-kGigapage + kPage);
    spaces[0].Map(kHere, pages[i % 2], kAll);
    spaces[i >> 2 & 1].Activate();
    REQUIRE_RESULT(Attempt(CODE("ld a0, (a0)"), {kHere}), i % 2);
  }
}

}  // namespace
}  // namespace bare
