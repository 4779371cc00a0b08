#include "agent/unpack.h"

#include <fcntl.h>
#include <sys/sysmacros.h>
#include <tar.h>

#include <algorithm>
#include <csignal>
#include <cstdio>
#include <cstring>
#include <span>
#include <thread>

#include "agent/paths.h"
#include "agent/staged_file.h"
#include "protocol/messages.h"

namespace coppice::agent {
namespace {

namespace fs = std::filesystem;

constexpr size_t kBlockBytes = 512;
constexpr char kLongName = 'L';
constexpr char kLongTarget = 'K';

struct Header {
  char name[100], mode[8], owner[8], group[8], size[12], time[12], checksum[8];
  char type;
  char target[100], magic[8], owner_name[32], group_name[32], major[8], minor[8], unused[167];
};
static_assert(sizeof(Header) == kBlockBytes);

struct Entry {
  char type = REGTYPE;
  std::string name;
  std::string target;  // Of a link.
  mode_t mode = 0;
  uint64_t size = 0;
  dev_t device = 0;
};

[[noreturn]] void Quit(const std::string& why) {
  fprintf(stderr, "%.4000s\n", why.c_str());
  exit(1);
}

void Require(bool succeeded, const fs::path& path) {
  if (succeeded) return;
  const char* why = strerror(errno);
  Quit("cannot write " + path.native() + ": " + why);
}

void ReadExactly(char* to, size_t size) {
  if (fread(to, 1, size, stdin) != size) Quit("the folder's archive is cut short");
}

// Gives `take` an entry's content in pieces, and skips the padding after it.
void ReadContent(uint64_t size, const auto& take) {
  static char piece[128 * kBlockBytes];
  while (size > 0) {
    const size_t wanted = std::min<uint64_t>(size, sizeof(piece));
    ReadExactly(piece, (wanted + kBlockBytes - 1) / kBlockBytes * kBlockBytes);
    take(std::string_view(piece, wanted));
    size -= wanted;
  }
}

// Octal, or base 256 after a first byte of 0x80.
uint64_t Number(std::span<const char> field) {
  if (field[0] != '\x80') {
    return strtoull(std::string(field.data(), field.size()).c_str(), nullptr, 8);
  }
  uint64_t number = 0;
  for (const char byte : field.subspan(1)) number = number << 8 | static_cast<uint8_t>(byte);
  return number;
}

std::string Text(std::span<const char> field) {
  return {field.begin(), std::ranges::find(field, '\0')};
}

// Leaves the input at the entry's content. Null at the archive's end.
std::optional<Entry> NextEntry() {
  for (Entry entry;;) {
    Header header{};
    ReadExactly(reinterpret_cast<char*>(&header), sizeof(header));
    if (header.name[0] == '\0') return std::nullopt;
    entry.size = Number(header.size);
    if (header.type == kLongName || header.type == kLongTarget) {
      std::string& text = header.type == kLongName ? entry.name : entry.target;
      ReadContent(entry.size, [&](std::string_view piece) { text += Text(piece); });
      continue;
    }
    entry.type = header.type;
    if (entry.name.empty()) entry.name = Text(header.name);
    if (entry.name.ends_with('/')) entry.name.pop_back();
    if (entry.target.empty()) entry.target = Text(header.target);
    entry.mode = Number(header.mode) & ALLPERMS;
    entry.device = makedev(Number(header.major), Number(header.minor));
    return entry;
  }
}

fs::path Resolved(const fs::path& path) {
  fs::path resolved = Resolve(path);
  Require(!resolved.empty(), path);
  return resolved;
}

bool LeadsToFolder(const fs::path& path) {
  std::error_code missing;
  return fs::is_directory(Resolve(path), missing);
}

void WriteFile(const fs::path& path, const Entry& entry) {
  StagedFile staged(path, entry.mode | protocol::kKeepMode);
  FileDescriptor in_place;
  if (!staged.file().valid() && errno == EOPNOTSUPP) {  // As on NFS, which has no nameless files.
    const int creates = access(path.c_str(), F_OK) == 0 ? 0 : O_CREAT;  // As in FileWrite.
    in_place = FileDescriptor(
        open(path.c_str(), O_WRONLY | creates | O_TRUNC | O_NOFOLLOW | O_CLOEXEC, entry.mode));
  }
  const FileDescriptor& file = in_place.valid() ? in_place : staged.file();
  Require(file.valid(), path);
  ReadContent(entry.size, [&](std::string_view piece) {
    while (!piece.empty()) {
      const ssize_t written = write(file.get(), piece.data(), piece.size());
      Require(written > 0, path);
      piece.remove_prefix(written);
    }
  });
  while (!in_place.valid() && !staged.Publish(StagedFile::Durability::kWholeOrAbsent)) {
    Require(errno == EAGAIN, path);
    std::this_thread::sleep_for(StagedFile::kRetryAfter);
  }
}

// `path` has no link in it, unless at its end.
void Make(const fs::path& path, const Entry& entry, const fs::path& folder) {
  if (entry.type == REGTYPE) return WriteFile(path, entry);
  if (entry.type == DIRTYPE && LeadsToFolder(path)) return;
  const char* name = path.c_str();
  Require(unlink(name) == 0 || errno == ENOENT, path);
  switch (entry.type) {
    case DIRTYPE: return Require(mkdir(name, 0700) == 0 && chmod(name, entry.mode) == 0, path);
    case SYMTYPE: return Require(symlink(entry.target.c_str(), name) == 0, path);
    case LNKTYPE: {
      const fs::path first = folder / entry.target;
      const fs::path found = Resolved(first.parent_path()) / first.filename();
      return Require(link(found.c_str(), name) == 0, path);
    }
    case FIFOTYPE: return Require(mkfifo(name, entry.mode) == 0, path);
    case CHRTYPE: return Require(mknod(name, S_IFCHR | entry.mode, entry.device) == 0, path);
    case BLKTYPE: return Require(mknod(name, S_IFBLK | entry.mode, entry.device) == 0, path);
    default: Quit(entry.name + " is of no known kind");
  }
}

}  // namespace

void Unpack(const fs::path& folder, mode_t mode) {
  signal(SIGIO, SIG_IGN);  // It is sent when a process opens a mounted file that is being written.
  std::error_code error;
  const fs::path top = Resolved(folder);
  if (fs::create_directories(top, error)) chmod(top.c_str(), mode);
  errno = error.value();
  Require(!error, folder);
  umask(0);

  fs::path parent, resolved_parent = top;  // Most entries are in the same folder as the last.
  while (const std::optional<Entry> entry = NextEntry()) {
    const fs::path name = entry->name;
    if (name.parent_path() != parent) {
      parent = name.parent_path();
      resolved_parent = Resolved(top / parent);
    }
    Make(resolved_parent / name.filename(), *entry, top);
  }
}

}  // namespace coppice::agent
