// What one machine does to its code, its TLB or the shared store must show in no machine's results.

#include "machine/riscv/translator/runner.h"

#include <gtest/gtest.h>

#include "base/fault_point.h"
#include "machine/code_cache.h"
#include "machine/jit/translate.h"
#include "machine/machine.h"
#include "machine/riscv/translator/emitter.h"
#include "pages/blob.h"

namespace coppice::riscv::translator {
namespace {

using jit::CodePage;
using jit::CodeStore;

constexpr uint32_t kNop = 0x00000013;
constexpr uint32_t kSpin = 0x0000006f;     // j .
constexpr uint32_t kStore = 0x00b52023;    // sw a1, 0(a0)
constexpr uint32_t kAddOne = 0x00150513;   // addi a0, a0, 1
constexpr uint32_t kCopy = 0x00050593;     // mv a1, a0
constexpr uint32_t kLoadNothing = 0x0037;  // lui zero, 0
constexpr uint32_t kCallBy8 = 0x008000ef;  // jal ra, .+8
constexpr unsigned kA0 = 10, kA1 = 11;
constexpr size_t kWordsPerPage = kPageBytes / 4;

constexpr uint32_t SetA0(uint32_t value) { return value << 20 | 0x513; }
constexpr uint32_t JumpBy(int32_t bytes) {
  return (bytes & 0x100000) << 11 | (bytes & 0x7fe) << 20 | (bytes & 0x800) << 9 |
         (bytes & 0xff000) | kSpin;
}

// A hart with no devices and no paging, whose TLB the test can fill.
class BareHart final : private Bus {
 public:
  static constexpr uint64_t kPages = 100'000;

  BareHart(Pool& pool, CodeStore& store) : ram_(pool, kPages), store_(store) {}

  HartState& state() { return state_; }
  void EmptyTlb() { hart_.mmu().ForgetAll(); }

  void Put(uint64_t address, std::span<const uint32_t> words) {
    const Pool::Access access(ram_.pool());
    hart_.mmu().Write(address, std::as_bytes(words));
  }

  // Reads pages of the upper half of RAM.
  void ReadPages(uint64_t count) {
    const Pool::Access access(ram_.pool());
    for (; count > 0; --count) {
      const uint64_t page = kPages / 2 + pages_read_++ % (kPages / 2);
      hart_.mmu().Refill(kRamBase + page * kPageBytes, Access::kRead);
    }
  }

  void Run(uint64_t address, uint64_t count) {
    const CodeStore::Visit visit(store_);
    ASSERT_TRUE(visit.admitted());
    RunWithinVisit(address, count);
  }

  void RunWithinVisit(uint64_t address, uint64_t count) {
    const Pool::Access access(ram_.pool());
    runner_.Synchronize();
    state_.pc = address;
    runner_.Run(count);
  }

 private:
  std::optional<uint64_t> Load(uint64_t, unsigned) override { return {}; }
  bool Store(uint64_t, unsigned, uint64_t) override { return false; }
  void CallFirmware() override {}

  PageTree ram_;
  CodeStore& store_;
  HartState state_ = {};
  Hart hart_{state_, ram_, *this, Stalls()};
  Runner runner_{hart_, store_};
  uint64_t pages_read_ = 0;
};

class RunnerTest : public testing::Test {
 protected:
  // The function stores a1 at a0, and calls an instruction of its own page that sets a0.
  static constexpr uint64_t kFunction = 64, kCall = kFunction + 4, kCallee = kFunction + 12;
  static constexpr uint64_t kElsewhere = kRamBase + 1000 * kPageBytes;
  static constexpr uint32_t kWays = 8;

  void SetUp() override {
    if (CodeCache::Create({}) == nullptr) GTEST_SKIP() << "this host runs no translated code";
    GTEST_FLAG_SET(death_test_style, "threadsafe");
  }

  std::unique_ptr<BareHart> NewHart() { return std::make_unique<BareHart>(pool_, *store_); }

  // Each variant has a translation of its own. Returns the page's address.
  static uint64_t PutFunction(BareHart& hart, uint32_t variant, uint32_t answer = 2) {
    const uint64_t page = kRamBase + variant * kPageBytes;
    hart.Put(page, std::array{kSpin, variant});
    hart.Put(page + kFunction, std::array{kStore, kCallBy8, kSpin, SetA0(answer), kSpin});
    return page;
  }

  static uint64_t Call(BareHart& hart, uint64_t page, uint64_t where, uint32_t what) {
    hart.state().x[kA0] = where;
    hart.state().x[kA1] = what;
    hart.Run(page + kFunction, 10);
    return hart.state().x[kA0];
  }

  // Leaves the page with an entry for its translation and none for its bytes, in a full set whose
  // next victim is `way` places further on.
  static void CrowdTlb(BareHart& hart, uint64_t page, uint32_t way) {
    hart.Run(page, 1);
    hart.EmptyTlb();
    hart.ReadPages(10'000);
    hart.Run(page, 1);
    hart.ReadPages(way);
  }

  // Has each variant overwrite its callee while it runs, with code that is translated already.
  void Attack() {
    const auto attacker = NewHart();
    for (uint32_t way = 0; way < kWays; ++way) {
      attacker->Run(PutFunction(*attacker, way, 666) + kCallee, 10);
      const uint64_t page = PutFunction(*attacker, way);
      CrowdTlb(*attacker, page, way);
      EXPECT_EQ(Call(*attacker, page, page + kCallee, SetA0(666)), 666);
    }
  }

  Pool pool_;
  const std::unique_ptr<CodeStore> store_ = CodeStore::Create(4_MiB, /*eager=*/true);
};

TEST_F(RunnerTest, CodeSeesItsOwnStoreWhicheverEntryItsTranslationEvicted) {
  const auto hart = NewHart();
  for (uint32_t way = 0; way < kWays; ++way) {
    const uint64_t page = PutFunction(*hart, way);
    CrowdTlb(*hart, page, way);
    EXPECT_EQ(Call(*hart, page, page + kCall, SetA0(7)), 7) << "way " << way;
  }
}

TEST_F(RunnerTest, AMachineThatRewritesItsCodeLeavesOthersTheirs) {
  Attack();
  const auto victim = NewHart();
  for (uint32_t way = 0; way < kWays; ++way) {
    EXPECT_EQ(Call(*victim, PutFunction(*victim, way), kElsewhere, 0), 2) << "way " << way;
  }
}

TEST_F(RunnerTest, StaleCodeIsStoppedBeforeItIsLinkedToAnotherPage) {
  const PlantedBug plant("translator.unwatched_page");
  EXPECT_DEATH(Attack(), "link.page_number");
}

TEST_F(RunnerTest, APageIsTranslatedOnlyFromBytesWithItsHash) {
  const auto hart = NewHart();
  std::array<std::byte, kPageBytes> code = {std::byte{kSpin}};
  CodePage& page =
      *store_->FindOrAdd({HashOfBlob(NodeBlob(0, code)), Privilege::kUser, jit::Isa::kRiscv}, true);
  jit::Translate<Emitter>(*store_, page, code, 0);
  EXPECT_TRUE(page.IsTranslated(0));
  code.back() = std::byte{1};
  EXPECT_DEATH(jit::Translate<Emitter>(*store_, page, code, 4), "page.key.hash");
  EXPECT_DEATH(jit::TranslateApart<Emitter>(*store_, page, code, 0), "page.key.hash");
}

// A store is flushed only when its last visitor leaves, and a translation can take a millisecond.
TEST_F(RunnerTest, NothingIsTranslatedInVainWhileTheStoreIsFull) {
  constexpr uint32_t kLoad = 0x0005b003;      // ld zero, 0(a1)
  constexpr uint32_t kLoadNext = 0x0085b003;  // ld zero, 8(a1)
  const auto hart = NewHart();
  hart->Put(kRamBase, std::array{kLoad, kLoadNext, JumpBy(-8), kAddOne, JumpBy(-4)});
  hart->state().x[kA1] = kElsewhere;
  const CodeStore::Visit visit(*store_);
  hart->RunWithinVisit(kRamBase, 300);
  for (const auto warmth : {CodeStore::kHot, CodeStore::kCold}) {
    while (store_->Allocate(jit::Age::kYoung, warmth, CodeStore::kAlignment)) continue;
  }
  const uint64_t refusals = store_->refusals();

  hart->RunWithinVisit(kRamBase + 12, 200);
  EXPECT_EQ(hart->state().x[kA0], 100);
  EXPECT_EQ(store_->refusals(), refusals) << "by a loop that has no translation";

  hart->state().x[kA1] = kElsewhere - 8;
  hart->RunWithinVisit(kRamBase, 300);
  EXPECT_EQ(store_->refusals(), refusals) << "by loads that must be translated apart";
}

// `javac` adds a page of new code every million instructions or so, and a build runs it for
// minutes.
TEST_F(RunnerTest, AMachineThatKeepsCompilingCodeKeepsHavingItTranslated) {
  constexpr uint32_t kPages = 30'000;
  const auto store = CodeStore::Create(1_GiB, /*eager=*/false);
  const auto hart = std::make_unique<BareHart>(pool_, *store);
  for (uint32_t page = 0; page < kPages; ++page) {
    hart->Put(kRamBase + page * kPageBytes, std::array{kSpin, page});
    hart->Run(kRamBase + page * kPageBytes, 300);
    hart->state().now_cycles += 1'000'000;
  }
  EXPECT_GE(store->used_bytes(), kPages * CodePage::BytesOf(jit::Isa::kRiscv));
}

// The first young code lies at the top of the store. Each function here is a region of its own,
// whose last bytes are a jump that is not linked yet. They fill that chunk, after `longer` that are
// longer by one unit of alignment, so in one case a jump ends just where the largest store does.
TEST_F(RunnerTest, AJumpAtTheVeryEndOfTheLargestStoreCanBeLinked) {
  constexpr int kSlotWords = 10, kSlots = kWordsPerPage / kSlotWords, kPages = 25'000 / kSlots;
  for (int longer = 0; longer < 6; ++longer) {
    std::vector<uint32_t> code(kPages * kWordsPerPage, kNop);
    for (int slot = 0; slot < kSlots; ++slot) {
      for (int page = 0; page < kPages; ++page) {
        int at = page * kWordsPerPage + slot * kSlotWords;
        for (int i = 0; slot == 0 && page < longer && i < 4; ++i) code[at++] = kAddOne;
        for (const uint32_t word : {kAddOne, kCopy, kCopy, kCopy}) code[at++] = word;
        code[at++] = kLoadNothing | page << 12;  // No two pages are alike.
        const int next = page + 1 < kPages ? (page + 1) * kWordsPerPage + slot * kSlotWords
                                           : (slot + 1) % kSlots * kSlotWords;
        code[at] = JumpBy(4 * (next - at));
      }
    }
    MachineState state{PageTree(pool_, 1024), PageTree(pool_, 1), {}};
    state.memory.Write(0, std::as_bytes(std::span(code)));
    state.riscv().hart.pc = kRamBase;
    const auto cache = CodeCache::Create({.capacity_bytes = 1_GiB, .eager = true});
    Machine interpreted(state), translated(state, cache.get());
    for (Machine* machine : {&interpreted, &translated}) {
      machine->RunUntil(GuestTimeFromNs(500'000));
    }
    EXPECT_EQ(translated.fingerprint(), interpreted.fingerprint());
  }
}

}  // namespace
}  // namespace coppice::riscv::translator
