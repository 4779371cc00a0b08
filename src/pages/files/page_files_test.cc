#include "page_files/page_files.h"

#include <gtest/gtest.h>
#include <sys/stat.h>

#include "base/temporary_folder.h"
#include "base/units.h"

namespace coppice {
namespace {

class PageFilesTest : public testing::Test {
 protected:
  const TemporaryFolder root_;
  const std::filesystem::path folder_ = root_.path() / "files";
  Pool pool_;
};

TEST_F(PageFilesTest, RoundTripsAndKeepsHoles) {
  PageTree memory(pool_, PagesFor(4_GiB));
  memory.Write(1_GiB - 3, AsBytes(std::string(1_MiB, 'a')));
  memory.Write(3_GiB, AsBytes("b"));
  const StateFiles files = {{"m0/memory", memory},
                            {"m0/registers", "abc"},
                            {"m0/network", ""},
                            {"a page of text", std::string(kPageBytes, 'c')}};
  ASSERT_EQ(WriteStateFiles(files, folder_), absl::OkStatus());

  struct stat status;
  ASSERT_EQ(stat((folder_ / "m0/memory").c_str(), &status), 0);
  EXPECT_EQ(status.st_size, 4_GiB);
  EXPECT_LT(status.st_blocks * 512, 8_MiB);

  const auto read = ReadStateFiles(pool_, folder_);
  ASSERT_EQ(read.status(), absl::OkStatus());
  EXPECT_EQ(Digest(*read), Digest(files));
}

TEST_F(PageFilesTest, RefusesBadNamesAndMissingFiles) {
  EXPECT_TRUE(absl::IsInvalidArgument(WriteStateFiles({{"a/../../b", ""}}, folder_)));
  EXPECT_TRUE(absl::IsNotFound(ReadStateFiles(pool_, folder_).status()));
  EXPECT_TRUE(absl::IsInvalidArgument(LoadTree(pool_, "/").status()));
}

}  // namespace
}  // namespace coppice
