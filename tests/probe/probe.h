#pragma once

// The probe runs inside guests, and checks from there what a fork must keep true.

#include <cstdio>
#include <cstdlib>
#include <span>

namespace coppice::probe {

using Arguments = std::span<char*>;

// packets.cc
int ExchangePackets(Arguments self_and_peers);
int SettlePackets();

// storms.cc
int RewriteMemory(size_t mebibytes);
int RewriteDisk(const char* path, size_t mebibytes);
int Flood(const char* peer);

inline void Require(bool succeeded, const char* what) {
  if (succeeded) return;
  std::perror(what);
  std::exit(2);
}

}  // namespace coppice::probe
