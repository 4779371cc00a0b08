// A few pages that are page tables, code, data and disk buffers all at once, used at random. Single
// loads and stores are checked against Walk. Whatever else happens is printed as a checksum, which
// must not depend on where the host clones the machine or how it runs the code.

#include "machine/testing/runtime/drivers.h"
#include "machine/tests/dice.h"
#include "machine/tests/guests/attempt.h"
#include "machine/tests/guests/cases.h"
#include "machine/tests/guests/walk.h"

namespace bare {
namespace {

class Tangle {
 public:
  Tangle() {
    CSR_WRITE(sie, kTimerInterrupt);
    spaces_[0].Activate();
    for (int i = 0; i < 50; ++i) Rebuild();
  }

  void Step() {
    status_ = dice_.Pick({kAsSupervisor, kAsSupervisor, kAsUser}) |
              dice_.Pick({kSum, kSum, kSum | kMxr, uint64_t{0}});
    switch (dice_.Below(16)) {
      case 0 ... 4: return Load();
      case 5 ... 7: return Store();
      case 8 ... 11: return Execute();
      case 12 ... 13: return Rebuild();
      case 14: CSR_WRITE(satp, spaces_[dice_.Below(2)].satp() | dice_.Below(2) << 44); return;
      default: return UseDevice();
    }
  }

  void Report() const {
    PrintHex(checksum_);
    // A tangle in which everything faulted would prove nothing.
    REQUIRE(accesses_ > 50 && long_runs_ > 5);
  }

 private:
  static constexpr uint64_t kFirstPage = kFreeMemory + kMegapage;
  static constexpr uint64_t kEntries = 2;  // How many are used in each table.
  static constexpr uint64_t kCodeOffset = 64;

  void Load() {
    const uint64_t address = Address() & ~7;
    const Translation expected = Walk(address, Access::kLoad, status_);
    const Outcome outcome = Attempt(InMode(CODE("ld a0, (a0)")), {address}, status_);
    if (expected.cause != kNoTrap) return RequireFault(outcome, expected, address);
    REQUIRE_RESULT(outcome, At<uint64_t>(expected.physical));
    ++accesses_;
  }

  void Store() {
    const uint64_t address = Address() & ~7, value = Value();
    const Translation expected = Walk(address, Access::kStore, status_);
    const uint64_t code = dice_.Pick({CODE("sd a1, (a0)"), CODE("amoswap.d zero, a1, (a0)")});
    const Outcome outcome = Attempt(InMode(code), {address, value}, status_);
    if (expected.cause != kNoTrap) return RequireFault(outcome, expected, address);
    REQUIRE_EQ(At<uint64_t>(expected.physical), value);
    ++accesses_;
  }

  void Execute() {
    uint64_t pc = 0;
    for (int tries = 0; tries < 8; ++tries) {
      pc = VirtualPage() + (dice_.OneIn(4) ? kPage - 2 * dice_.Between(1, 4) : kCodeOffset);
      if (Walk(pc, Access::kFetch, status_).cause == kNoTrap) break;
    }
    const std::initializer_list<uint64_t> arguments = {Writable(), Writable(), Writable(), pc,
                                                       Value(),    Value(),    Value(),    Value()};
    SetTimer(Now() + dice_.Between(500, 3000));
    const Outcome outcome = Attempt(pc, arguments, status_ | kInterruptsWereOn);
    SetTimer(kNever);
    for (uint64_t word : {outcome.cause, outcome.value, outcome.pc, outcome.a0}) {
      checksum_ = std::rotl(checksum_, 7) * 31 + word;
    }
    long_runs_ += outcome.cause == kTimer && outcome.pc != pc;
  }

  // Random stores wear the tables and code down, so this builds one path and one loop up again.
  void Rebuild() {
    const uint64_t address = VirtualPage();
    const uint64_t middle = Below(spaces_[0].EntryFor(address, 2));
    const uint64_t last = Below(At<uint64_t>(middle + 8 * (address >> 21 & 511))), leaf = Page();
    // The spaces mostly share their upper half, as a kernel's do.
    const bool shared = int64_t(address) < 0 && !dice_.OneIn(8);
    const uint64_t chosen = dice_.Below(2);
    for (uint64_t i : {chosen, chosen ^ shared}) spaces_[i].Map(address, middle, kValid, 2);
    At<uint64_t>(middle + 8 * (address >> 21 & 511)) = Entry(last, kValid);
    At<uint64_t>(last + 8 * (address >> 12 & 511)) = Entry(leaf, LeafFlags());

    const int length = dice_.Between(1, 12);
    for (int i = 0; i < length; ++i) At<uint32_t>(leaf + kCodeOffset + 4 * i) = Instruction();
    At<uint32_t>(leaf + kCodeOffset + 4 * length) = 0x0006'8067;  // jr a3
    At<uint64_t>(leaf + kPage - 8) = Instructions() >> dice_.Pick({0, 16}) << dice_.Pick({0, 16});
  }

  void UseDevice() {
    auto* const page = reinterpret_cast<void*>(Page());
    const uint32_t bytes = dice_.Pick<uint32_t>({kSectorBytes, kPage});
    const uint64_t sector = 8 * dice_.Below(4);
    if (dice_.OneIn(10)) return ReportFree(AddressOf(page), kPage);
    REQUIRE_EQ(dice_.OneIn(2) ? ReadDisk(sector, page, bytes) : WriteDisk(sector, page, bytes), 0);
  }

  static void RequireFault(const Outcome& outcome, const Translation& expected, uint64_t address) {
    REQUIRE_TRAP(outcome, expected.cause, address);
  }
  uint64_t InMode(uint64_t code) const { return status_ & kWasSupervisor ? code : ForUser(code); }

  uint64_t Page() { return kFirstPage + kPage * dice_.Below(pages_); }
  // The table that an entry points to, or now and then another.
  uint64_t Below(uint64_t entry) {
    const bool ours = PhysicalOf(entry) - kFirstPage < pages_ * kPage;
    return ours && !dice_.OneIn(4) ? PhysicalOf(entry) : Page();
  }
  uint64_t VirtualPage() {
    const uint64_t high = dice_.Pick({4, -4}), middle = dice_.Below(kEntries);
    return high * kGigapage + middle * kMegapage + dice_.Below(kEntries) * kPage;
  }
  uint64_t Address() {
    const uint64_t page = VirtualPage();
    return page + dice_.Pick({8 * dice_.Below(kEntries), kCodeOffset + 4 * dice_.Below(8),
                              kPage - dice_.Between(1, 8)});
  }
  uint64_t Writable() {
    const uint64_t address = Address();
    if (dice_.OneIn(3)) {
      const uint64_t middle = Below(spaces_[0].EntryFor(address, 2));
      return InMode(Below(At<uint64_t>(middle)) + 8 * dice_.Below(kEntries));
    }
    if (Walk(address, Access::kStore, status_).cause == kNoTrap) return address;
    return InMode(Page() + address % kPage);
  }

  uint64_t LeafFlags() {
    const uint64_t flags = dice_.Pick({kAll, kAll, kAll | kUser});
    return dice_.OneIn(4) ? flags ^ 1 << dice_.Below(8) : flags;
  }
  uint64_t Value() {
    if (dice_.OneIn(2)) return Instructions();
    if (dice_.OneIn(8)) return Entry(kFirstPage, LeafFlags());  // It may be a megapage.
    const uint64_t page = Page();
    return Entry(page, dice_.OneIn(2) ? kValid : LeafFlags());
  }

  // Addresses are in a0 to a3, and values in a4 to a7.
  uint32_t Instruction() {
    const uint32_t address = dice_.Between(10, 12), value = dice_.Between(14, 17);
    const uint32_t other = dice_.Between(14, 17), width = dice_.Pick({2, 3, 3});
    return dice_.Pick<uint32_t>({
        value << 20 | address << 15 | width << 12 | 0x23,                         // A store.
        address << 15 | width << 12 | value << 7 | 0x03,                          // A load.
        1 << 27 | value << 20 | address << 15 | width << 12 | other << 7 | 0x2f,  // A swap.
        value << 20 | 5 << 15 | 5 << 7 | 0x33,  // add t0, t0, value
        1 << 20 | 6 << 15 | 6 << 7 | 0x13,      // addi t1, t1, 1
        0x0305'0285,                            // Two c.addi.
    });
  }
  uint64_t Instructions() {
    const uint64_t first = Instruction();
    return uint64_t{Instruction()} << 32 | first;
  }

  coppice::Dice dice_{NumberArgument("seed")};
  const uint64_t pages_ = dice_.Pick({12, 40, 300});  // The fewer, the more roles each has.
  AddressSpace spaces_[2];
  uint64_t status_ = kAsSupervisor;
  uint64_t checksum_ = 0, accesses_ = 0, long_runs_ = 0;
};

HOSTED_CASE(TangleMemory) {
  Tangle tangle;
  for (int i = 0; i < 2000; ++i) tangle.Step();
  tangle.Report();
}

}  // namespace
}  // namespace bare
