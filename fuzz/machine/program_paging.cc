// The statements that change what addresses mean. None is followed by a fence, since the machine
// promises to need none.

#include "fuzz/machine/program.h"
#include "machine/riscv/cpu/csr.h"

namespace coppice::riscv {

using namespace arena;

// The offset in the arena of an entry that the program is likely to depend on.
uint64_t Program::SomeEntry() {
  const auto at = [](uint64_t table, uint64_t index) { return table * kPageBytes + 8 * index; };
  const uint64_t table = dice_.OneIn(2) ? dice_.Below(kSpaces + 1) : View() >> 63 ? kSpaces : 0;
  switch (dice_.Below(8)) {
    case 0: {
      const uint64_t root = kRoots + dice_.Below(kSpaces);
      return at(root, dice_.Pick({0, 256, 256, 511}));
    }
    case 1:
    case 2: return at(kMiddles + table, dice_.Pick({0, 0, 1, 16}));
    case 3:
    case 4: return at(kLeaves + table, kCode + dice_.Below(3));
    case 5: return at(kLeaves + table, kStack + dice_.Below(2));
    default: return at(kLeaves + table, Page());
  }
}

uint64_t Program::OtherEntry(uint64_t offset, uint64_t entry) {
  const uint64_t table = offset / kPageBytes;
  const uint64_t index = offset % kPageBytes / 8;
  switch (dice_.Below(12)) {
    case 0: return 0;
    case 1: return entry ^ uint64_t { 1 } << dice_.Below(64);
    case 2:
    case 3: return entry ^ uint64_t { 1 } << dice_.Below(8);
    case 4: return EntryFor(0, kLeaf | dice_.Below(2) * kForUser);
    case 5: {
      const uint64_t page = dice_.Between(kRoots, kOtherCode);
      return EntryFor(page, dice_.Pick({kBranch, kLeaf}));
    }
    default:
      if (table < kLeaves) {
        return EntryFor((table < kMiddles ? kMiddles : kLeaves) + dice_.Below(kSpaces + 1),
                        kBranch);
      }
      return EntryFor(index - kCode < kCodePages ? index - kCode + kOtherCode
                      : dice_.OneIn(2)           ? Page()
                                                 : kOtherData + dice_.Below(2 * kDataPages),
                      entry % 1024);
  }
}

void Program::Remap() {
  const uint64_t offset = SomeEntry();
  uint64_t entry;
  state_.memory.Read(offset, std::as_writable_bytes(std::span(&entry, 1)));
  const uint64_t other = OtherEntry(offset, entry);
  const uint64_t how = dice_.Below(8);
  if (how == 0) return Put(state_, offset, other);

  code_.Set(kT0, (dice_.OneIn(2) ? kHome : View()) + offset);
  if (how <= 3) {
    // To and fro, each time that it runs.
    code_.Set(kT1, entry ^ other);
    code_.Op("amoxor.d", 0, kT0, kT1);
  } else if (how <= 5) {
    code_.Set(kT1, entry ^ other);
    code_.OpImmediate("ld", kA0, kT0, 0);
    code_.Op("xor", kT1, kT1, kA0);
    code_.Store(dice_.Pick({"sd", "sd", "sw", "sh", "sb"}), kT1, kT0);
  } else {
    code_.Set(kT1, dice_.OneIn(2) ? entry : other);
    code_.Store("sd", kT1, kT0, dice_.OneIn(8) ? dice_.Between(-7, 7) : 0);
  }
  Mark();
}

// Many stores that change no mapping, as when a table has been freed and holds data.
void Program::ScribbleOnTable() {
  code_.Set(kT0, kHome + SomeEntry() / kPageBytes * kPageBytes + 8 * dice_.Pick({100, 400}));
  code_.Set(kT1, dice_.Between(1, 30));
  const uint64_t top = code_.here();
  code_.Store("sd", dice_.OneIn(2) ? 0U : kT1, kT0);
  code_.OpImmediate("addi", kT1, kT1, -1);
  code_.Jump("blt", {.rs2 = kT1}, top);
}

// As a kernel ends a process: it empties a table of the lower half, and then unlinks it. This may
// leave some entries, or stop before the second step.
void Program::TearDownTable() {
  const uint64_t space = dice_.Below(kSpaces);
  const bool is_last = dice_.OneIn(2);
  const uint64_t kept = dice_.Pick<uint64_t>({0, 0, 0, 1, kStack});
  code_.Set(kT0, kHome + ((is_last ? kLeaves : kMiddles) + space) * kPageBytes + 8 * kept);
  code_.Set(kT1, (is_last ? kPages : kSharedUser / 2_MiB + 1) - kept);
  const uint64_t top = code_.here();
  code_.Store("sd", 0U, kT0);
  code_.OpImmediate("addi", kT0, kT0, 8);
  code_.OpImmediate("addi", kT1, kT1, -1);
  code_.Jump("blt", {.rs2 = kT1}, top);
  if (dice_.OneIn(4)) return;
  code_.Set(kT0, kHome + ((is_last ? kMiddles : kRoots) + space) * kPageBytes);
  code_.Store("sd", 0U, kT0);
}

void Program::SwitchSpace() {
  constexpr int kAsidShift = 44;
  uint64_t satp = SatpFor(kRoots + dice_.Below(kSpaces));
  if (dice_.OneIn(4)) satp |= dice_.Below(1 << 16) << kAsidShift;
  if (dice_.OneIn(12)) satp = dice_.Pick({uint64_t{0}, SatpFor(Page()), dice_.Edgy()});
  code_.Set(kT0, satp);
  code_.WriteCsr(isa::kSatp, kT0);
}

void Program::SwitchStatus() {
  const uint64_t bit = dice_.Pick({kStatusSum, kStatusSum, kStatusMxr, kStatusSie, kStatusFs});
  code_.Set(kT0, bit);
  const bool set = dice_.OneIn(2);
  code_.OpImmediate(set ? "csrrs" : "csrrc", 0, kT0, isa::kSstatus);
  if (dice_.OneIn(2)) return;

  // The same load, before and after the bit flips again.
  code_.Set(kT1, bit == kStatusMxr ? View() + kOnlyRunnable * kPageBytes : Address());
  code_.OpImmediate("ld", kA0, kT1, 0);
  code_.OpImmediate(set ? "csrrc" : "csrrs", 0, kT0, isa::kSstatus);
  code_.OpImmediate("ld", kA0, kT1, 0);
  Fold(kA0);
}

}  // namespace coppice::riscv
