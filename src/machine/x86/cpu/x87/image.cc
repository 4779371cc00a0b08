#include "machine/x86/cpu/x87/image.h"

namespace coppice::x86::x87 {
namespace {

enum Tag : uint32_t { kValid, kZero, kSpecial, kEmpty };

Tag TagOf(Float80 value) { return IsNormal(value) ? kValid : IsZero(value) ? kZero : kSpecial; }

}  // namespace

Image Image::Of(const X87State& unit) {
  constexpr uint32_t kReserved = 0xffff0000;
  Image image = {
      {kReserved | unit.control, kReserved | unit.status, kReserved, 0, 0, 0, kReserved}};
  for (unsigned i = 0; i < 8; ++i) {
    image.environment[kTags] |= (unit.occupied >> i & 1 ? TagOf(unit.registers[i]) : kEmpty)
                                << 2 * i;
    std::memcpy(image.stack[i], &unit.registers[Physical(unit, i)], kFloat80Bytes);
  }
  return image;
}

void Image::RestoreEnvironment(X87State& unit) const {
  LoadWords(unit, environment[kControl], environment[kStatus]);
  unit.occupied = 0;
  for (unsigned i = 0; i < 8; ++i)
    unit.occupied |= ((environment[kTags] >> 2 * i & 3) != kEmpty) << i;
}

void Image::Restore(X87State& unit) const {
  RestoreEnvironment(unit);
  for (unsigned i = 0; i < 8; ++i) Stack(unit, i) = LoadFloat80(stack[i]);
}

}  // namespace coppice::x86::x87
