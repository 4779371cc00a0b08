// Files that don't compress, share no page with any of another seed, and can be checked.

#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <cstdint>

#include "probe.h"

namespace coppice::probe {
namespace {

struct alignas(4096) Mebibyte : std::array<uint64_t, (1 << 20) / sizeof(uint64_t)> {};

// SplitMix64.
uint64_t Next(uint64_t& state) {
  uint64_t bits = state += 0x9e3779b97f4a7c15;
  bits = (bits ^ bits >> 30) * 0xbf58476d1ce4e5b9;
  bits = (bits ^ bits >> 27) * 0x94d049bb133111eb;
  return bits ^ bits >> 31;
}

// Past the guest's cache where there is one, so that a file on disk is read from the disk.
int OpenDirect(const char* path, int flags) {
  int file = open(path, flags | O_DIRECT, 0600);
  if (file < 0) file = open(path, flags, 0600);
  Require(file >= 0, path);
  return file;
}

Mebibyte buffer;

}  // namespace

int WriteNoise(const char* path, size_t mebibytes, uint64_t seed) {
  const int file = OpenDirect(path, O_WRONLY | O_CREAT);
  for (uint64_t state = Next(seed); mebibytes-- > 0;) {
    for (uint64_t& word : buffer) word = Next(state);
    Require(write(file, &buffer, sizeof buffer) == sizeof buffer, "write");
  }
  return 0;
}

int VerifyNoise(const char* path, size_t mebibytes, uint64_t seed) {
  const int file = OpenDirect(path, O_RDONLY);
  uint64_t state = Next(seed);
  for (size_t mebibyte = 0; mebibyte < mebibytes; ++mebibyte) {
    Require(read(file, &buffer, sizeof buffer) == sizeof buffer, "read");
    uint64_t wrong_bits = 0;
    for (const uint64_t word : buffer) wrong_bits |= word ^ Next(state);
    if (wrong_bits == 0) continue;
    std::fprintf(stderr, "%s has wrong bytes in mebibyte %zu\n", path, mebibyte);
    return 1;
  }
  return 0;
}

}  // namespace coppice::probe
