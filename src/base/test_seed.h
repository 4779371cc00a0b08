#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <cstdlib>
#include <random>

namespace coppice {

// The seed of a randomized test: $COPPICE_SEED, or else a new one. It is printed, so that a failure
// can be had again.
inline uint64_t TestSeed() {
  static const uint64_t seed = [] {
    const char* given = std::getenv("COPPICE_SEED");
    const uint64_t chosen = given ? std::strtoull(given, nullptr, 10) : std::random_device()();
    fmt::print(stderr, "COPPICE_SEED={}\n", chosen);
    return chosen;
  }();
  return seed;
}

}  // namespace coppice
