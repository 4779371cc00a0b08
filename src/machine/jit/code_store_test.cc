#include "machine/jit/code_store.h"

#include <gtest/gtest.h>

#include <cstring>

#include "base/units.h"

namespace coppice::jit {
namespace {

class CodeStoreTest : public testing::Test {
 protected:
  void SetUp() override {
    if (store_ == nullptr) GTEST_SKIP() << "this host forbids making code";
  }

  CodeOffset NewCode(Age age) { return store_->Allocate(age, CodeStore::kHot, 16).value_or(0); }

  CodeOffset TargetOfJump(CodeOffset end) const {
    CodeOffset distance;
    std::memcpy(&distance, store_->executable(end - 4), sizeof distance);
    return end + distance;
  }

  void FillWith(Age age) {
    const CodeStore::Visit visit(*store_);
    while (store_->Allocate(age, CodeStore::kCold, 64_KiB)) continue;
  }

  const std::unique_ptr<CodeStore> store_ = CodeStore::Create(4_MiB, /*eager=*/false);
};

TEST_F(CodeStoreTest, AJumpToDroppedCodeLeadsWhereItDidBefore) {
  const CodeOffset jump_end = NewCode(Age::kOld) + 8, stub = NewCode(Age::kOld);
  store_->Redirect(jump_end, stub);
  for (int racing_thread = 0; racing_thread < 2; ++racing_thread) {
    const CodeOffset young = NewCode(Age::kYoung);
    store_->Redirect(jump_end, young);
    EXPECT_EQ(TargetOfJump(jump_end), young);
  }
  FillWith(Age::kYoung);
  EXPECT_EQ(TargetOfJump(jump_end), stub);
}

TEST_F(CodeStoreTest, CodeInHugePagesIsStillWrittenThroughTheOtherView) {
  const auto store = CodeStore::Create(64_MiB, /*eager=*/false);
  for (const std::byte mark : {std::byte{1}, std::byte{2}}) {
    const CodeStore::Visit visit(*store);
    const CodeOffset code = store->Allocate(Age::kYoung, CodeStore::kHot, 64_KiB).value_or(0);
    EXPECT_EQ(*store->executable(code), std::byte{0});
    *store->writable(code) = mark;
    store->MoveToHugePages();
    *store->writable(code + 32_KiB) = mark;
    EXPECT_EQ(*store->executable(code), mark);
    EXPECT_EQ(*store->executable(code + 32_KiB), mark);
    while (store->Allocate(Age::kYoung, CodeStore::kCold, 1_MiB)) continue;
  }
  EXPECT_EQ(store->generation(), 2);
}

TEST_F(CodeStoreTest, ASharedPageIsKeptUntilOldCodeFillsTheStore) {
  const auto find = [&](uint8_t name, bool may_add) {
    Hash hash = {};
    std::memcpy(hash.data(), &name, sizeof name);
    return store_->FindOrAdd({hash, Privilege::kUser, Isa::kRiscv}, may_add);
  };
  for (int flush = 0; flush < 2; ++flush) {
    for (const uint64_t user : {1, 2}) {
      find('s', true)->NoteUser(user);
      find('p', true)->NoteUser(1);
    }
    FillWith(Age::kYoung);
  }
  EXPECT_NE(find('s', false), nullptr);
  EXPECT_EQ(find('p', false), nullptr);

  FillWith(Age::kOld);
  EXPECT_EQ(find('s', false), nullptr);
  EXPECT_FALSE(find('s', true)->IsShared());
  EXPECT_LT(store_->used_bytes(), 1_MiB);
}

TEST_F(CodeStoreTest, ArchitecturesShareItsCapacityAndNoPage) {
  std::vector<CodeKey> keys;
  for (const Isa isa : {Isa::kRiscv, Isa::kX86}) {
    for (const uint8_t mode : {0, 1}) keys.push_back({{}, Privilege::kUser, isa, mode});
  }
  for (int flush = 0; flush < 2; ++flush) {
    for (CodeOffset i = 0; i < keys.size(); ++i) {
      CodePage& page = *store_->FindOrAdd(keys[i], true);
      for (const uint64_t user : {1, 2}) page.NoteUser(user);
      page.EntryAt(kPageBytes - 1) = i;
      page.NoteCheckedEntry(kPageBytes - 1);
    }
    FillWith(Age::kYoung);
  }
  for (CodeOffset i = 0; i < keys.size(); ++i) {
    CodePage* page = store_->FindOrAdd(keys[i], false);
    ASSERT_NE(page, nullptr);
    EXPECT_EQ(page->ValueAt(kPageBytes - 1), i);
    EXPECT_EQ(page->HasCheckedEntry(kPageBytes - 2), keys[i].isa == Isa::kRiscv);
  }
}

}  // namespace
}  // namespace coppice::jit
