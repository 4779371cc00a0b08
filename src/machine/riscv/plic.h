#pragma once

#include <array>
#include <cstdint>

namespace coppice::riscv {

// The interrupt controller, with level-triggered sources and one context: the hart's supervisor.
// `lines` has a bit for each source that is asserting its interrupt now.
class Plic {
 public:
  static constexpr unsigned kSources = 32;  // Source 0 means none.

  uint32_t Load(uint64_t offset, uint32_t lines);
  void Store(uint64_t offset, uint32_t value);

  bool Interrupting(uint32_t lines) const { return MostUrgent(lines) != 0; }

 private:
  unsigned MostUrgent(uint32_t lines) const;

  std::array<uint8_t, kSources> priority_ = {};
  uint32_t enabled_ = 0;
  uint32_t claimed_ = 0;
  uint64_t threshold_ = 0;
};

}  // namespace coppice::riscv
