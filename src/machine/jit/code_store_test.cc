#include "machine/jit/code_store.h"

#include <gtest/gtest.h>

#include <cstring>

#include "base/units.h"

namespace coppice::jit {
namespace {

class CodeStoreTest : public testing::Test {
 protected:
  void SetUp() override {
    if (!store_->Map()) GTEST_SKIP() << "this host forbids making code";
    store_->KeepRoutines(CodePage::kFirstCode);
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

  const std::unique_ptr<CodeStore> store_ = std::make_unique<CodeStore>(4_MiB, /*eager=*/false);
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

TEST_F(CodeStoreTest, ASharedPageIsKeptUntilOldCodeFillsTheStore) {
  const auto find = [&](uint8_t name, bool may_add) {
    Hash hash = {};
    std::memcpy(hash.data(), &name, sizeof name);
    return store_->FindOrAdd(hash, Privilege::kUser, may_add);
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

}  // namespace
}  // namespace coppice::jit
