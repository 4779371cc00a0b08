// Nanoseconds for each floating-point operation, in integers and on the host's unit. From the root:
//   g++ -std=c++20 -O2 -Isrc journal/experiments/float_paths.cc src/machine/float/float.cc

#include <bit>
#include <chrono>
#include <cstdio>
#include <random>
#include <vector>

#include "machine/float/float.h"

using namespace coppice::fp;
using Double = Float<uint64_t>;

template <typename Operation>
void Time(const char* name, Operation operation) {
  std::mt19937_64 random(1);
  std::vector<uint64_t> values(4096);
  for (uint64_t& value : values) value = std::bit_cast<uint64_t>(std::exp((random() % 9999) / 1e3));
  std::printf("%s", name);
  for (const uint8_t flags : {uint8_t{0}, uint8_t{kInexact}}) {
    double best = 1e9;
    for (int round = 0; round < 200; ++round) {
      const auto start = std::chrono::steady_clock::now();
      for (size_t i = 2; i < values.size(); ++i) {
        Environment env = {Rounding::kNearestEven, flags};
        operation(values[i], values[i - 1], values[i - 2], env);
      }
      const std::chrono::duration<double, std::nano> took =
          std::chrono::steady_clock::now() - start;
      best = std::min(best, took.count() / values.size());
    }
    std::printf(" %.1f", best);
  }
  std::printf("\n");
}

int main() {
  Time("add", [](auto a, auto b, auto, auto& env) { Double::Add(a, b, env); });
  Time("multiply", [](auto a, auto b, auto, auto& env) { Double::Multiply(a, b, env); });
  Time("divide", [](auto a, auto b, auto, auto& env) { Double::Divide(a, b, env); });
  Time("root", [](auto a, auto, auto, auto& env) { Double::SquareRoot(a, env); });
  Time("fused", [](auto a, auto b, auto c, auto& env) { Double::MultiplyAdd(a, b, c, env); });
}
