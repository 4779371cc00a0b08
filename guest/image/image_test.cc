// The steps on the host, each checked by Debian's own tools. guest/tests boots what they make.

#include "image/image.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/run_program.h"
#include "image/ext4.h"
#include "image/packages.h"

namespace coppice::image {
namespace {

namespace fs = std::filesystem;
using ::testing::HasSubstr;

class ImageSteps : public ::testing::Test {
 protected:
  ImageSteps() { fs::create_directories(folder); }
  ~ImageSteps() override { fs::remove_all(folder); }

  std::string Shell(const std::string& script) {
    const auto output =
        RunProgram({"sh", "-ec", "PATH=$PATH:/sbin; " + script}, {.directory = folder});
    EXPECT_TRUE(output.ok()) << output.status();
    return output.value_or("");
  }

  // `script` fills the current folder with the package's files.
  fs::path MakeDeb(const std::string& name, const std::string& script) {
    Shell(fmt::format(R"(umask 022; mkdir -p {0}/DEBIAN; cd {0}
      printf 'Package: {0}\nVersion: 1\nArchitecture: riscv64\nMulti-Arch: same\n' >DEBIAN/control
      {1}
      dpkg-deb --root-owner-group --build . ../{0}.deb)",
                      name, script));
    return folder / (name + ".deb");
  }

  const fs::path folder = fs::path(::testing::TempDir()) / fmt::format("image_test.{}", getpid());
};

TEST_F(ImageSteps, UnpackLeavesADatabaseThatDpkgReads) {
  auto packages = ReadPackages({MakeDeb("tool", R"(
      mkdir -p etc usr/share/doc; echo a >etc/tool.conf; echo b >usr/share/doc/manual
      echo /etc/tool.conf >DEBIAN/conffiles; echo 'interest-noawait /usr/lib/x' >DEBIAN/triggers)")});
  ASSERT_TRUE(packages.ok()) << packages.status();
  const absl::StatusOr<Files> root = Unpack(*std::move(packages));
  ASSERT_TRUE(root.ok()) << root.status();
  EXPECT_EQ(root->at("/etc/tool.conf.dpkg-new").content, "a\n");
  EXPECT_EQ(root->at("/var/lib/dpkg/triggers/File").content, "/usr/lib/x tool:riscv64/noawait\n");
  EXPECT_FALSE(root->contains("/usr/share/doc/manual"));

  ASSERT_TRUE(WriteExt4(*root, folder / "disk").ok());
  EXPECT_EQ(Shell(R"(debugfs -R 'rdump /var/lib/dpkg .' disk
                     dpkg-query --admindir dpkg -W -f '${Status}\n' tool
                     dpkg-query --admindir dpkg -S /etc/tool.conf)"),
            "install ok unpacked\ntool:riscv64: /etc/tool.conf\n");
}

TEST_F(ImageSteps, UnpackRefusesTwoOwnersOfOneFile) {
  auto packages = ReadPackages({MakeDeb("one", "echo 1 >f"), MakeDeb("two", "echo 2 >f")});
  ASSERT_TRUE(packages.ok()) << packages.status();
  EXPECT_THAT(std::string(Unpack(*std::move(packages)).status().message()),
              HasSubstr("both provide /f"));
}

TEST_F(ImageSteps, ADamagedPackageIsAnError) {
  const fs::path deb = MakeDeb("tool", "head -c 100000 /dev/urandom >f");
  fs::resize_file(deb, 50'000);
  EXPECT_FALSE(ReadPackage(deb).ok());
  EXPECT_FALSE(ReadTar(Shell("tar -c -C tool f | head -c 50000")).ok());
}

TEST_F(ImageSteps, Ext4HoldsEveryKindOfFileAndIsReproducible) {
  Files files = {{"/a/link", {"/b/program", 0, 0, 0, 0, /*hard_link=*/true}},
                 {"/b/program", {std::string(100'000, 'x'), S_IFREG | 02755, 7, 42}},
                 {"/c", {"b", S_IFLNK | 0777}},
                 {"/c/through", {"the link\n"}}};
  for (int i = 0; i < 1000; ++i) files[fmt::format("/many/{:040}", i)] = {};
  for (const char* name : {"disk", "again"}) {
    ASSERT_TRUE(WriteExt4(files, folder / name).ok());
    EXPECT_EQ(FinishExt4(folder / name), absl::OkStatus());
  }
  Shell("cmp disk again");
  EXPECT_EQ(Shell("debugfs -R 'cat /b/through' disk"), "the link\n");
  EXPECT_THAT(Shell("debugfs -R 'ls -p /a' disk"), HasSubstr("/102755/7/42/link/100000/"));
}

TEST(BuildImage, RefusesWhatIsNotAPackagesName) {
  for (const char* name : {"", "--purge", "?essential", "systemd-", "a b"}) {
    EXPECT_TRUE(absl::IsInvalidArgument(BuildImage({{name}}).status())) << name;
  }
}

}  // namespace
}  // namespace coppice::image
