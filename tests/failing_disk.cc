// Preloaded, it makes one kind of file operation go wrong for a range of paths. The file that
// $FAILING_DISK names says which and how, and may change at any time: see failing_disk.py.

#undef _FORTIFY_SOURCE

#include <dirent.h>
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <climits>
#include <cstdarg>
#include <cstdio>
#include <cstdlib>
#include <cstring>

namespace {

enum Operation {
  kNone,
  kOpen,
  kRead,
  kWrite,
  kSync,
  kRename,
  kUnlink,
  kList,
  kStat,
  kSpace,
  kMake
};
enum Fault {
  kSound,
  kError,
  kShort,
  kDelay,
  kNothing,
  kWrongBytes,
  kNoSuchFile,
  kNoRoom,
  kGarbled,
  kUnsupported
};

struct Orders {
  std::atomic<Operation> operation;
  Fault fault;
  int every;  // Of each thread's calls.
  int max_hits;
  std::atomic<int> hits;
  char first_path[512];
  char last_path[512];
};
Orders* orders = nullptr;

[[gnu::constructor]] void MapOrders() {
  const char* path = std::getenv("FAILING_DISK");
  const int file = path == nullptr ? -1 : syscall(SYS_open, path, O_RDWR);
  if (file < 0) return;
  void* mapped = mmap(nullptr, sizeof(Orders), PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  if (mapped != MAP_FAILED) orders = static_cast<Orders*>(mapped);
  close(file);
}

// A delay is served here, and then the call is sound.
Fault FaultFor(Operation operation, const char* path) {
  thread_local int calls = 0;
  if (orders == nullptr || orders->operation != operation) return kSound;
  if (std::strcmp(path, orders->first_path) < 0 || std::strcmp(path, orders->last_path) > 0 ||
      calls++ % orders->every != 0 || orders->hits >= orders->max_hits) {
    return kSound;
  }
  ++orders->hits;
  const Fault fault = orders->fault;
  if (fault != kDelay) return fault;
  while (orders->operation == operation) usleep(10'000);
  return kSound;
}

Fault FaultFor(Operation operation, int file) {
  if (orders == nullptr || orders->operation != operation) return kSound;
  char link[32];
  char path[PATH_MAX] = {};
  std::snprintf(link, sizeof link, "/proc/self/fd/%d", file);
  return readlink(link, path, sizeof path - 1) > 0 ? FaultFor(operation, path) : kSound;
}

bool Fails(Fault fault) {
  switch (fault) {
    case kError: errno = EIO; return true;
    case kNoSuchFile: errno = ENOENT; return true;
    case kNoRoom: errno = ENOSPC; return true;
    case kUnsupported: errno = EINVAL; return true;
    default: return false;
  }
}

template <typename Call>
ssize_t Transfer(Operation operation, int file, const void* bytes, size_t size, Call call) {
  const Fault fault = FaultFor(operation, file);
  if (Fails(fault)) return -1;
  if (fault == kNothing) return 0;
  const ssize_t done = call(fault == kShort ? (size + 1) / 2 : size);
  if (fault == kWrongBytes && done > 0) static_cast<char*>(const_cast<void*>(bytes))[done / 2] ^= 1;
  for (ssize_t i = 0; fault == kGarbled && i < done; ++i) {
    static_cast<char*>(const_cast<void*>(bytes))[i] ^= 1;
  }
  return done;
}

}  // namespace

#define REAL(name)                                                                       \
  [] {                                                                                   \
    static const auto real = reinterpret_cast<decltype(&name)>(dlsym(RTLD_NEXT, #name)); \
    return real;                                                                         \
  }()
#define OR_FAIL(operation, target, call) Fails(FaultFor(operation, target)) ? -1 : call

// NOLINTBEGIN
extern "C" {

int open(const char* path, int flags, ...) {
  va_list rest;
  va_start(rest, flags);
  const mode_t mode = va_arg(rest, mode_t);
  va_end(rest);
  return OR_FAIL(kOpen, path, syscall(SYS_open, path, flags, mode));
}

// The allocator reads files while it starts, when dlsym cannot be called.
ssize_t read(int file, void* bytes, size_t size) {
  return Transfer(kRead, file, bytes, size,
                  [&](size_t part) { return syscall(SYS_read, file, bytes, part); });
}
ssize_t pread(int file, void* bytes, size_t size, off_t offset) {
  return Transfer(kRead, file, bytes, size,
                  [&](size_t part) { return syscall(SYS_pread64, file, bytes, part, offset); });
}
ssize_t write(int file, const void* bytes, size_t size) {
  return Transfer(kWrite, file, bytes, size,
                  [&](size_t part) { return syscall(SYS_write, file, bytes, part); });
}
ssize_t pwrite(int file, const void* bytes, size_t size, off_t offset) {
  return Transfer(kWrite, file, bytes, size,
                  [&](size_t part) { return syscall(SYS_pwrite64, file, bytes, part, offset); });
}

int fsync(int file) { return OR_FAIL(kSync, file, REAL(fsync)(file)); }
int rename(const char* from, const char* to) noexcept {
  return OR_FAIL(kRename, from, REAL(rename)(from, to));
}
int renameat2(int from_at, const char* from, int to_at, const char* to, unsigned flags) noexcept {
  return OR_FAIL(kRename, from, REAL(renameat2)(from_at, from, to_at, to, flags));
}
int unlink(const char* path) noexcept { return OR_FAIL(kUnlink, path, REAL(unlink)(path)); }

dirent* readdir(DIR* folder) {
  const Fault fault = FaultFor(kList, dirfd(folder));
  if (Fails(fault)) return nullptr;
  if (fault == kShort) REAL(readdir)(folder);
  return REAL(readdir)(folder);
}

int stat(const char* path, struct stat* status) noexcept {
  return OR_FAIL(kStat, path, REAL(stat)(path, status));
}
int fstat(int file, struct stat* status) noexcept {
  return OR_FAIL(kStat, file, REAL(fstat)(file, status));
}
int statvfs(const char* path, struct statvfs* status) noexcept {
  return OR_FAIL(kSpace, path, REAL(statvfs)(path, status));
}

int mkdir(const char* path, mode_t mode) noexcept {
  return OR_FAIL(kMake, path, REAL(mkdir)(path, mode));
}
int ftruncate(int file, off_t size) noexcept {
  return OR_FAIL(kMake, file, REAL(ftruncate)(file, size));
}

}  // extern "C"
// NOLINTEND
