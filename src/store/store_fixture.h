#pragma once

#include <gtest/gtest.h>

#include <random>

#include "base/temporary_folder.h"
#include "base/test_seed.h"
#include "base/units.h"
#include "pages/pager.h"
#include "store/store.h"

namespace coppice {

// A real store in a folder of its own, and a pool that pages from it.
class StoreFixture : public testing::Test {
 protected:
  StoreFixture() { Restart(); }

  // Forgets all that is not on disk. No tree may be left.
  void Restart(const Store::Options& options = {}) {
    EXPECT_EQ(pool_.node_count(), 0);
    pager_.reset();
    store_ = Store::Open(folder(), options).value();
    pager_.emplace(pool_, *store_);
  }

  std::filesystem::path folder() const { return root_.path() / "store"; }

  // Bytes that don't compress.
  std::string Noise(uint64_t size_bytes) {
    std::string bytes(size_bytes, '\0');
    for (char& byte : bytes) byte = static_cast<char>(random_());
    return bytes;
  }

  // A 4 GiB memory that starts with `bytes`, and some registers.
  StateFiles FilesOf(std::string_view bytes) {
    PageTree memory(pool_, PagesFor(4_GiB));
    memory.Write(0, AsBytes(bytes));
    return {{"memory", memory}, {"registers", std::string(bytes.substr(0, 100))}};
  }
  static PageTree& MemoryOf(StateFiles& files) { return std::get<PageTree>(files.at("memory")); }

  // Either it gives these bytes, or it says that it cannot.
  absl::Status ReadBack(const PageTree& memory, std::string_view expected) {
    std::string bytes(expected.size(), '\0');
    try {
      memory.Read(0, std::as_writable_bytes(std::span(bytes)));
    } catch (const PageUnavailable& unavailable) {
      return unavailable.status();
    }
    EXPECT_TRUE(bytes == expected) << "wrong bytes were served";
    return absl::OkStatus();
  }
  absl::Status ReadBack(const Hash& checkpoint, std::string_view expected) {
    ASSIGN_OR_RETURN(StateFiles files, pager_->Open(checkpoint));
    EXPECT_EQ(BytesOf(files.at("registers")), expected.substr(0, 100));
    return ReadBack(MemoryOf(files), expected);
  }

  absl::Status Collect(const std::vector<Hash>& roots) {
    return store_->Collect([&]() -> absl::StatusOr<std::vector<Hash>> {
      RETURN_IF_ERROR(pager_->KeepStored());
      return roots;
    });
  }

  // In the order written.
  std::vector<std::filesystem::path> Packs() const {
    std::vector<std::filesystem::path> packs(std::filesystem::directory_iterator(folder()), {});
    std::ranges::sort(packs);
    return packs;
  }
  uint64_t BytesOnDisk() const {
    uint64_t bytes = 0;
    for (const auto& pack : Packs()) bytes += std::filesystem::file_size(pack);
    return bytes;
  }

  const TemporaryFolder root_;
  std::mt19937_64 random_{TestSeed()};
  Pool pool_;
  std::unique_ptr<Store> store_;
  std::optional<Pager> pager_;
};

}  // namespace coppice
