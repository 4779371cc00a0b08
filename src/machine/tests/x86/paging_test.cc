#include "machine/tests/x86/fixture.h"

namespace coppice::x86 {
namespace {

constexpr uint64_t kWindow = Arena::kWindow, kLeaf = Arena::kWindowEntries[0];

class Paging : public ArenaTest {
 protected:
  // Bits of a page fault's error code.
  static constexpr uint64_t kPresent = 1, kWrite = 2, kUser = 4, kReserved = 8, kFetch = 16;

  uint64_t MarksAt(uint64_t entry) { return arena.Get(entry) & (P::kAccessed | P::kDirty); }
  void Flip(uint64_t entry, uint64_t bits) { arena.Put(entry, arena.Get(entry) ^ bits); }
  void ExpectPageFault(uint64_t error_code, uint64_t address = kWindow) {
    EXPECT_EQ(Finish(), kPf);
    EXPECT_EQ(frame.error_code, error_code);
    EXPECT_EQ(system().cr2, address);
  }
};

TEST_F(Paging, ALoadMarksEveryLevelAccessedAndAStoreOnlyItsLeafDirty) {
  mov(rax, ptr[At(kWindow)]);
  mov(ptr[At(kWindow + kPageBytes)], rax);
  ASSERT_EQ(Finish(), kDone);
  for (const uint64_t entry : Arena::kWindowEntries) EXPECT_EQ(MarksAt(entry), P::kAccessed);
  EXPECT_EQ(MarksAt(kLeaf + 8), P::kAccessed | P::kDirty);
  EXPECT_EQ(MarksAt(kLeaf + 16), 0);
}

TEST_F(Paging, AStoreAfterALoadMarksThePageDirty) {
  mov(rax, ptr[At(kWindow)]);
  mov(ptr[rbp], rax);
  ASSERT_EQ(Finish(), kDone);
  EXPECT_EQ(MarksAt(kLeaf), P::kAccessed | P::kDirty);
}

TEST_F(Paging, MarksThatAreClearedComeBackWithoutAFlush) {
  for (const uint64_t entry : Arena::kWindowEntries) {
    StartAgain();
    mov(ptr[At(kWindow)], rax);
    and_(byte[At(entry)], ~uint32_t{P::kAccessed | P::kDirty});
    mov(rbx, ptr[At(entry)]);
    mov(ptr[At(kWindow)], rax);
    ASSERT_EQ(Finish(), kDone);
    EXPECT_FALSE(cpu().gpr[kRbx] & P::kAccessed);
    EXPECT_EQ(MarksAt(entry), P::kAccessed | (entry == kLeaf ? P::kDirty : 0));
  }
}

// The first load has the second access's walk begin at the last table.
TEST_F(Paging, AnyLevelCanWithholdARight) {
  for (const uint64_t entry : Arena::kWindowEntries) {
    SCOPED_TRACE(entry);
    StartAgain();
    Flip(entry, P::kWritable);
    mov(rax, ptr[At(kWindow)]);
    mov(ptr[rbp], rax);
    ExpectPageFault(kPresent | kWrite);
    EXPECT_EQ(MarksAt(kLeaf), P::kAccessed);

    StartAgain();
    Flip(entry, P::kNoExecute);
    mov(rax, ptr[At(kWindow)]);
    jmp(rbp);
    ExpectPageFault(kPresent | kFetch);

    for (const auto& [bit, code] : {std::pair{P::kUser, kPresent | kUser},
                                    {P::kPresent, kUser},
                                    {uint64_t{1} << 45, kPresent | kUser | kReserved}}) {
      StartAgain();
      arena.EnterRing3();
      Flip(entry, bit);
      mov(rax, ptr[At(kWindow)]);
      ExpectPageFault(code);
      EXPECT_EQ(MarksAt(kLeaf), 0);
    }
  }
}

TEST_F(Paging, ControlBitsApplyAtOnceToPagesInUse) {
  Flip(kLeaf, P::kWritable);
  SetControl(0, cpu().cr0 & ~kCr0WriteProtect);
  mov(byte[At(kWindow)], 1);
  SetControl(0, cpu().cr0);
  mov(byte[rbp], 2);
  ExpectPageFault(kPresent | kWrite);
  EXPECT_EQ(arena.Get(Arena::kData), 1);

  StartAgain();
  mov(byte[At(kWindow)], 0xc3);  // ret
  call(rbp);
  SetControl(4, cpu().cr4 | kCr4Smep);
  call(rbp);
  ExpectPageFault(kPresent | kFetch);
  EXPECT_TRUE(cpu().cr4 & kCr4Smep);

  StartAgain();
  Flip(kLeaf, P::kNoExecute);
  mov(rax, ptr[At(kWindow)]);
  SetMsr(0xc000'0080, system().efer & ~kEferNoExecute);
  mov(rax, ptr[rbp]);
  ExpectPageFault(kPresent | kReserved);
  EXPECT_FALSE(system().efer & kEferNoExecute);
}

TEST_F(Paging, AStoreThatFaultsOnItsSecondPageWritesNothing) {
  Flip(kLeaf + 8, P::kPresent);
  mov(qword[At(kWindow + kPageBytes - 4)], -1);
  ExpectPageFault(kWrite, kWindow + kPageBytes);
  EXPECT_EQ(arena.Get(Arena::kData + kPageBytes - 4), 0);
}

TEST_F(Paging, AStringStoreThatUnmapsItselfEndsItsChunk) {
  arena.Put(kLeaf, kLeaf | P::kPresent | P::kWritable);
  mov(rdi, kWindow), mov(ecx, 100), xor_(eax, eax);
  rep(), stosb();
  ExpectPageFault(kWrite, kWindow + 64);
  EXPECT_EQ(cpu().gpr[kRcx], 36);
  EXPECT_EQ(arena.Get(kLeaf + 56), 0);
}

TEST_F(Paging, AStringCopyReadsADeviceByElements) {
  mov(esi, kVirtioRegion.base), mov(edi, Arena::kData), mov(ecx, 2);
  rep(), movsd();
  ASSERT_EQ(Finish(), kDone);
  EXPECT_EQ(arena.Get(Arena::kData), 0x2'7472'6976);  // "virt", and version 2.
}

TEST_F(Paging, ALargePageMustBeAlignedButForItsPatBit) {
  arena.Put(Arena::kData, 77);
  arena.Put(Arena::kWindowEntries[1], P::kPresent | P::kLarge | 1 << 12);
  mov(rbx, ptr[At(kWindow + Arena::kData)]);
  bts(qword[At(Arena::kWindowEntries[1])], 13);
  mov(rax, ptr[At(kWindow)]);
  ExpectPageFault(kPresent | kReserved);
  EXPECT_EQ(cpu().gpr[kRbx], 77);
}

// A TLB's tag has 16 bits for the address space, and these roots are 2^16 pages apart.
TEST_F(Paging, AddressSpacesShareNothingWhereverTheirRootsLie) {
  constexpr uint64_t kOtherRoot = Arena::kRoot + 256_MiB;
  arena = Arena(pool, 512_MiB);
  for (const uint64_t half : {0, 2048})
    arena.Put(kOtherRoot + half, arena.Get(Arena::kRoot + half));
  mov(rax, ptr[At(kWindow)]);
  SetControl(3, kOtherRoot);
  mov(rax, ptr[rbp]);
  ExpectPageFault(0);
  EXPECT_EQ(system().cr3, kOtherRoot);
}

TEST_F(Paging, DevicesHideOnlyTheRamUnderThem) {
  arena = Arena(pool, 5_GiB);
  for (const uint64_t address : {kDeviceHole.base - 8, kDeviceHole.end() - 8, kDeviceHole.end()}) {
    mov(qword[At(address)], 7);
  }
  mov(ebx, ptr[At(kVirtioRegion.base)]);
  mov(rcx, ptr[At(5_GiB)]);
  ASSERT_EQ(Finish(), kDone);
  EXPECT_EQ(arena.Get(kDeviceHole.base - 8), 7);
  EXPECT_EQ(arena.Get(kDeviceHole.end() - 8), 0);
  EXPECT_EQ(arena.Get(kDeviceHole.end()), 7);
  EXPECT_EQ(cpu().gpr[kRbx], 0x74726976);  // "virt"
  EXPECT_EQ(cpu().gpr[kRcx], UINT64_MAX);
}

}  // namespace
}  // namespace coppice::x86
