#include "image/ext4.h"

#include <ext2fs/ext2fs.h>

#include <memory>

#include "base/run_program.h"
#include "base/units.h"

namespace coppice::image {
namespace {

namespace fs = std::filesystem;

// All that would otherwise come from the host's clock, random numbers or defaults.
constexpr int64_t kCreatedSeconds = 1'767'225'600;
constexpr char kUuid[] = "c0991ce0-0000-4000-8000-000000000001";
constexpr char kFeatures[] =
    "none,64bit,dir_index,dir_nlink,ext_attr,extent,extra_isize,filetype,flex_bg,huge_file,"
    "large_file,resize_inode,sparse_super,uninit_bg";

absl::Status RunTool(const std::vector<std::string>& arguments) {
  const std::string time = fmt::format("E2FSPROGS_FAKE_TIME={}", kCreatedSeconds);
  return RunProgram(arguments, {.environment = {time}}).status();
}

absl::Status Check(errcode_t error) {
  return error == 0 ? absl::OkStatus() : absl::InternalError(error_message(error));
}

uint64_t DiskBytesFor(const Files& files) {
  constexpr uint64_t kGroupBytes = 128_MiB;
  uint64_t bytes = 0;
  for (const auto& [path, file] : files) bytes += file.content.size() + 16_KiB;
  return (bytes * 5 / 4 / kGroupBytes + 3) * kGroupBytes;
}

// Adds files to an unmounted file system.
class Writer {
 public:
  explicit Writer(ext2_filsys system) : system_(system) {}

  absl::Status Add(const fs::path& path, const File& file) {
    ASSIGN_OR_RETURN(const ext2_ino_t parent, Folder(path.parent_path()));
    ext2_ino_t number = 0;
    ext2_inode inode{};
    if (file.hard_link) {
      RETURN_IF_ERROR(Check(ext2fs_namei(system_, kRoot, kRoot, file.content.c_str(), &number)));
    } else {
      RETURN_IF_ERROR(Check(ext2fs_new_inode(system_, parent, 0, nullptr, &number)));
      RETURN_IF_ERROR(Create(parent, number, file));
    }
    RETURN_IF_ERROR(Check(ext2fs_read_inode(system_, number, &inode)));
    if (file.hard_link) {
      ++inode.i_links_count;
    } else {
      inode.i_mode = file.mode;
      inode.i_uid = file.owner;
      inode.i_gid = file.group;
      inode.i_mtime = file.modified_seconds != 0 ? file.modified_seconds : kCreatedSeconds;
    }
    RETURN_IF_ERROR(Check(ext2fs_write_inode(system_, number, &inode)));
    return Link(parent, path.filename(), number, inode.i_mode);
  }

 private:
  static constexpr ext2_ino_t kRoot = EXT2_ROOT_INO;

  absl::StatusOr<ext2_ino_t> Folder(const fs::path& path) {
    ext2_ino_t number = 0;
    const auto find = [&] {
      return ext2fs_namei_follow(system_, kRoot, kRoot, path.c_str(), &number);
    };
    if (find() == 0) return number;
    RETURN_IF_ERROR(Add(path, {.mode = S_IFDIR | 0755}));
    RETURN_IF_ERROR(Check(find()));
    return number;
  }

  absl::Status Create(ext2_ino_t parent, ext2_ino_t number, const File& file) {
    if (S_ISDIR(file.mode)) return Check(ext2fs_mkdir(system_, parent, number, nullptr));
    if (S_ISLNK(file.mode)) {
      return Check(ext2fs_symlink(system_, parent, number, nullptr, file.content.c_str()));
    }
    ext2_inode inode{};
    inode.i_mode = file.mode;
    inode.i_links_count = 1;
    ext2fs_inode_alloc_stats2(system_, number, 1, 0);
    ext2_extent_handle_t extents = nullptr;  // Opening them gives the inode an empty extent tree.
    RETURN_IF_ERROR(Check(ext2fs_extent_open2(system_, number, &inode, &extents)));
    ext2fs_extent_free(extents);
    RETURN_IF_ERROR(Check(ext2fs_write_new_inode(system_, number, &inode)));

    ext2_file_t open = nullptr;
    RETURN_IF_ERROR(Check(ext2fs_file_open(system_, number, EXT2_FILE_WRITE, &open)));
    const errcode_t written =
        ext2fs_file_write(open, file.content.data(), file.content.size(), nullptr);
    const errcode_t closed = ext2fs_file_close(open);
    return Check(written != 0 ? written : closed);
  }

  absl::Status Link(ext2_ino_t parent, const std::string& name, ext2_ino_t number, mode_t mode) {
    const int type = S_ISDIR(mode)   ? EXT2_FT_DIR
                     : S_ISLNK(mode) ? EXT2_FT_SYMLINK
                                     : EXT2_FT_REG_FILE;
    const errcode_t error = ext2fs_link(system_, parent, name.c_str(), number, type);
    if (error != EXT2_ET_DIR_NO_SPACE) return Check(error);
    RETURN_IF_ERROR(Check(ext2fs_expand_dir(system_, parent)));
    return Check(ext2fs_link(system_, parent, name.c_str(), number, type));
  }

  ext2_filsys system_;
};

}  // namespace

absl::Status WriteExt4(const Files& files, const fs::path& disk) {
  // Blocks are as large as pages, so that the disk and the guest's cache of it can share them.
  RETURN_IF_ERROR(RunTool({"/sbin/mke2fs", "-q", "-F", "-b", "4096", "-I", "256", "-i", "16384",
                           "-m", "0", "-O", kFeatures, "-U", kUuid, "-E",
                           fmt::format("hash_seed={},root_owner=0:0", kUuid), disk,
                           fmt::format("{}k", DiskBytesFor(files) / 1_KiB)}));
  initialize_ext2_error_table();
  ext2_filsys system = nullptr;
  RETURN_IF_ERROR(Check(
      ext2fs_open(disk.c_str(), EXT2_FLAG_RW | EXT2_FLAG_64BITS, 0, 0, unix_io_manager, &system)));
  system->now = kCreatedSeconds;
  absl::Status status = Check(ext2fs_read_bitmaps(system));
  for (const bool hard_links : {false, true}) {
    for (const auto& [path, file] : files) {
      if (!status.ok() || file.hard_link != hard_links) continue;
      status = WithContext(Writer(system).Add(path, file), "cannot add " + path);
    }
  }
  status.Update(Check(ext2fs_close_free(&system)));
  return status;
}

absl::Status FinishExt4(const fs::path& disk) {
  RETURN_IF_ERROR(RunTool({"/sbin/tune2fs", "-J", "size=32", disk}));
  return RunTool({"/sbin/e2fsck", "-f", "-n", disk});
}

}  // namespace coppice::image
