// Work that dirties as much state as it can. Each returns once it is under way.

#include <arpa/inet.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <array>
#include <cstdint>

#include "probe.h"

namespace coppice::probe {
namespace {

constexpr size_t kPageWords = 4096 / sizeof(uint64_t);

// Every page that any machine writes is different, so that none can be merged with another.
uint64_t FreshSeed() {
  uint64_t seed = 0;
  Require(getentropy(&seed, sizeof seed) == 0, "getentropy");
  return seed;
}

std::span<volatile uint64_t> Allocate(size_t bytes) {
  void* memory = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  Require(memory != MAP_FAILED, "mmap");
  return {static_cast<uint64_t*>(memory), bytes / sizeof(uint64_t)};
}

// One store a page is the fastest way to dirty pages, and so the hardest on copy-on-write.
void Dirty(std::span<volatile uint64_t> words, uint64_t& counter) {
  for (size_t i = 0; i < words.size(); i += kPageWords) words[i] = ++counter;
}

}  // namespace

int RewriteMemory(size_t mebibytes) {
  const std::span<volatile uint64_t> words = Allocate(mebibytes << 20);
  uint64_t counter = FreshSeed();
  Dirty(words, counter);
  Require(daemon(0, 0) == 0, "daemon");
  for (;;) Dirty(words, counter);
}

int RewriteMemoryInBursts(size_t mebibytes, unsigned quiet_ms) {
  const std::span<volatile uint64_t> words = Allocate(mebibytes << 20);
  uint64_t counter = FreshSeed();
  Dirty(words, counter);
  Require(daemon(0, 0) == 0, "daemon");
  for (;; Dirty(words, counter)) usleep(1000 * quiet_ms);
}

int RewriteDisk(const char* path, size_t mebibytes) {
  constexpr size_t kWriteBytes = 64 << 10;
  const int file = open(path, O_WRONLY | O_CREAT | O_DIRECT, 0600);
  Require(file >= 0, path);
  const std::span<volatile uint64_t> words = Allocate(kWriteBytes);
  uint64_t counter = FreshSeed();
  for (size_t writes = 0;; ++writes) {
    Dirty(words, counter);
    const auto offset = static_cast<off_t>(writes * kWriteBytes % (mebibytes << 20));
    Require(pwrite(file, const_cast<uint64_t*>(words.data()), kWriteBytes, offset) > 0, "pwrite");
    if (writes == 0) Require(daemon(0, 0) == 0, "daemon");
  }
}

int Flood(const char* peer) {
  constexpr uint16_t kDiscardPort = 9;
  sockaddr_in address{.sin_family = AF_INET, .sin_port = htons(kDiscardPort)};
  Require(inet_pton(AF_INET, peer, &address.sin_addr) == 1, peer);
  const int udp = socket(AF_INET, SOCK_DGRAM, 0);
  Require(udp >= 0 && daemon(0, 0) == 0, "socket");
  for (std::array<uint64_t, 128> payload{FreshSeed()};; ++payload[0]) {
    sendto(udp, &payload, sizeof payload, 0, reinterpret_cast<sockaddr*>(&address), sizeof address);
  }
}

}  // namespace coppice::probe
