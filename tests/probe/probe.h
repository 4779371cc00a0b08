#pragma once

// The probe runs inside guests, and checks from there what a fork must keep true.

#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <span>

namespace coppice::probe {

using Arguments = std::span<char*>;

// code.cc
int RewriteCode();

// frames.cc
int AnswerInTinyFrames(uint64_t command, size_t kibibytes);

// noise.cc
int WriteNoise(const char* path, size_t mebibytes, uint64_t seed);
int VerifyNoise(const char* path, size_t mebibytes, uint64_t seed);

// packets.cc
int ExchangePackets(Arguments self_and_peers);
int SettlePackets();

// storms.cc
int RewriteMemory(size_t mebibytes);
int RewriteMemoryInBursts(size_t mebibytes, unsigned quiet_ms);
int RewriteDisk(const char* path, size_t mebibytes);
int Flood(const char* peer);

inline void Require(bool succeeded, const char* what) {
  if (succeeded) return;
  std::perror(what);
  std::exit(2);
}

}  // namespace coppice::probe
