#include "fuzz/machine/arena.h"

#include "fuzz/machine/listing.h"
#include "machine/riscv/cpu/csr.h"
#include "machine/tests/float_operands.h"

namespace coppice::riscv::arena {
namespace {

constexpr uint64_t kReadableAndWritable = 0x06;

void WriteTables(MachineState& state) {
  const auto set = [&](uint64_t table, uint64_t index, uint64_t entry) {
    Put(state, table * kPageBytes + index * sizeof entry, entry);
  };
  for (uint64_t space = 0; space < kSpaces; ++space) {
    set(kRoots + space, 0, EntryFor(kMiddles + space, kBranch));
    set(kRoots + space, 1, kLeaf);
    set(kRoots + space, 2, EntryFor(0, kLeaf));
    set(kRoots + space, 256, EntryFor(kMiddles + kSpaces, kBranch));
    set(kMiddles + space, 0, EntryFor(kLeaves + space, kBranch));
    set(kMiddles + space, 1, EntryFor(kLeaves + kSpaces, kBranch));
    set(kMiddles + space, 16, EntryFor(kLeaves, kBranch));
  }
  set(kMiddles + kSpaces, 0, EntryFor(kLeaves + kSpaces, kBranch));
  set(kMiddles + kSpaces, 1, EntryFor(0, kLeaf));
  for (uint64_t space = 0; space <= kSpaces; ++space) {
    std::array<uint64_t, kPages> entries;
    for (uint64_t page = 0; page < kPages; ++page) {
      uint64_t frame = page;
      if (page - kData < kDataPages && space % kSpaces != 0) {
        frame = kOtherData + (space - 1) * kDataPages + page - kData;
      }
      if (page - kCode < kCodePages && space == 2) frame = kOtherCode + page - kCode;
      entries[page] = EntryFor(frame, kLeaf | (space < kSpaces ? kForUser : 0));
    }
    entries[kOnlyRunnable] &= ~kReadableAndWritable;
    Put(state, (kLeaves + space) * kPageBytes, entries);
  }
}

std::string Handler(uint64_t start, uint64_t stack, uint64_t timer_period_ns) {
  constexpr uint32_t kA = kHandlers1, kB = kHandlers2;
  Listing code(0);
  const auto on = [&](Exception cause) {
    code.Set(kB, static_cast<uint64_t>(cause));
    return code.JumpAhead("beq", {.rs1 = kA, .rs2 = kB});
  };
  const auto return_to_b = [&] {
    code.WriteCsr(isa::kSepc, kB);
    code.EmitRaw(Listing::kSret);
  };
  const auto go_home_to_b = [&] {
    code.Set(kA, kHome);
    code.Op("add", kB, kB, kA);
    code.Set(kA, kStatusSpp);
    code.OpImmediate("csrrs", 0, kA, isa::kSstatus);
    return_to_b();
  };

  for (const unsigned csr : {isa::kStval, isa::kSepc, isa::kScause}) {
    code.ReadCsr(kA, csr);
    code.Op("sh1add", kChecksum, kChecksum, kA);
  }
  code.OpImmediate("rori", kChecksum, kChecksum, 11);
  const auto interrupt = code.JumpAhead("blt", {.rs1 = kA});
  const std::array homeward = {on(Exception::kFetchPage), on(Exception::kFetchAccess)};
  const auto call = on(Exception::kUserCall);
  code.ReadCsr(kB, isa::kStval);
  code.OpImmediate("addi", kA, kA, -static_cast<int64_t>(Exception::kIllegalInstruction));
  code.Op("or", kA, kA, kB);
  const auto lost = code.JumpAhead("beq", {.rs1 = kA});
  code.ReadCsr(kB, isa::kSepc);
  code.OpImmediate("addi", kB, kB, 4);
  return_to_b();

  code.Land(call);
  code.ReadCsr(kB, isa::kSepc);
  code.OpImmediate("addi", kB, kB, 4);
  code.WriteCsr(isa::kSepc, kB);
  for (const Listing::Leap& leap : homeward) code.Land(leap);
  code.ReadCsr(kB, isa::kSepc);
  code.OpImmediate("slli", kB, kB, 49);
  code.OpImmediate("srli", kB, kB, 49);
  go_home_to_b();

  code.Land(lost);
  code.Set(kSp, stack);
  code.Set(kB, start);
  go_home_to_b();

  code.Land(interrupt);
  code.ReadCsr(kA, isa::kTime);
  code.OpImmediate("addi", kA, kA, static_cast<int64_t>(timer_period_ns));
  code.WriteCsr(isa::kStimecmp, kA);
  code.WriteCsr(isa::kSip, 0);
  code.Set(kA, kExternalInterrupt);
  code.OpImmediate("csrrc", 0, kA, isa::kSie);
  code.EmitRaw(Listing::kSret);
  return code.bytes();
}

void FillWithNoise(MachineState& state, uint64_t first_page, uint64_t pages, Dice& dice) {
  for (uint64_t page = first_page; page < first_page + pages; ++page) {
    std::array<uint64_t, 16> edge;
    for (uint64_t& word : edge) word = dice.Edgy();
    Put(state, page * kPageBytes, edge);
    Put(state, (page + 1) * kPageBytes - sizeof edge, edge);
  }
}

}  // namespace

MachineState Make(Pool& pool, uint64_t start, Dice& dice) {
  MachineState state{PageTree(pool, PagesFor(kMinMemoryBytes)), PageTree(pool, kDiskPages + 1), {}};
  state.riscv().disk_capacity_bytes = kDiskPages * kPageBytes;
  state.riscv().boot = {{kRamBase, 0}, {kRamBase, 0}, {kRamBase, 1}, 0};
  WriteTables(state);
  FillWithNoise(state, kData, kDataPages, dice);
  FillWithNoise(state, kOtherData, 2 * kDataPages, dice);

  HartState& hart = state.riscv().hart;
  for (uint64_t& value : std::span(hart.x).subspan(1)) value = dice.Edgy();
  for (size_t i = 0; i + 3 <= std::size(hart.f); i += 3) {
    std::ranges::copy(dice.OneIn(2) ? SingleOperands(dice) : DoubleOperands(dice), &hart.f[i]);
  }
  // The stack is often about to cross into another page.
  hart.x[kSp] = dice.Pick({kHome, kUser, kKernel}) + (kStack + 1) * kPageBytes +
                16 * dice.Below(dice.OneIn(2) ? 16 : 200);
  hart.pc = kHome + start;
  hart.stvec = kHome;
  hart.satp = SatpFor(kRoots);
  hart.sstatus |= kStatusFloatDirty | kStatusSum | kStatusSie;
  hart.fflags = dice.Below(2);
  hart.sie = kSoftwareInterrupt | kTimerInterrupt;
  if (dice.OneIn(2)) hart.stimecmp = dice.Below(1000);

  const std::string handler = Handler(start, hart.x[kSp], dice.Between(60, 2000));
  state.memory.Write(0, std::as_bytes(std::span(handler)));
  return state;
}

}  // namespace coppice::riscv::arena
