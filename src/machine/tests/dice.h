#pragma once

#include <bit>
#include <cstdint>
#include <initializer_list>

namespace coppice {

// Random choices that depend on the seed alone (SplitMix64), for hosts and bare-metal guests alike.
class Dice {
 public:
  explicit Dice(uint64_t seed) : state_(seed) { state_ = Bits(); }

  uint64_t Bits() {
    uint64_t z = state_ += 0x9e3779b97f4a7c15;
    z = (z ^ z >> 30) * 0xbf58476d1ce4e5b9;
    z = (z ^ z >> 27) * 0x94d049bb133111eb;
    return z ^ z >> 31;
  }
  uint64_t Below(uint64_t bound) { return Bits() % bound; }
  int64_t Between(int64_t low, int64_t high) { return low + int64_t(Below(high - low + 1)); }
  bool OneIn(uint64_t count) { return Below(count) == 0; }

  template <typename T>
  T Pick(std::initializer_list<T> choices) {
    return choices.begin()[Below(choices.size())];
  }

  // A number that leans toward those where arithmetic goes wrong: small ones, ones near a power of
  // two, and long runs of zeros and ones.
  uint64_t Edgy() {
    uint64_t value = Bits();
    switch (Below(6)) {
      case 0: return value;
      case 1: return Between(-2, 2);
      case 2: value >>= Below(64); break;
      case 3: value <<= Below(64); break;
      case 4: value = std::rotl(~uint64_t{0} >> value % 64, static_cast<int>(Below(64))); break;
      default:
        value = uint64_t{1} << (OneIn(2) ? value % 64 : Pick({31, 32, 63}));
        value += Between(-1, 1);
    }
    return OneIn(3) ? -value : value;
  }

 private:
  uint64_t state_;
};

}  // namespace coppice
