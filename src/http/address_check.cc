#include "http/address_check.h"

#include <algorithm>
#include <array>

namespace coppice {
namespace {

template <size_t kSize>
struct Network {
  std::array<uint8_t, kSize> prefix;
  size_t bits;

  bool Has(const std::array<uint8_t, kSize>& address) const {
    for (size_t bit = 0; bit < bits; ++bit) {
      if (((prefix[bit / 8] ^ address[bit / 8]) & (0x80 >> bit % 8)) != 0) return false;
    }
    return true;
  }
};

constexpr Network<4> kSetAsideV4[] = {
    {{0}, 8},
    {{10}, 8},
    {{100, 64}, 10},
    {{127}, 8},
    {{168, 63, 129, 16}, 32},  // Azure serves each virtual machine's own secrets here.
    {{169, 254}, 16},
    {{172, 16}, 12},
    {{192, 0, 0}, 24},
    {{192, 0, 2}, 24},
    {{192, 88, 99}, 24},
    {{192, 168}, 16},
    {{198, 18}, 15},
    {{198, 51, 100}, 24},
    {{203, 0, 113}, 24},
    {{224}, 3}};

constexpr Network<16> kGlobalUnicast = {{0x20}, 3};
constexpr Network<16> kSetAsideV6[] = {{{0x20, 0x01}, 23},  // Teredo is among these.
                                       {{0x20, 0x01, 0x0d, 0xb8}, 32},
                                       {{0x20, 0x02}, 16},  // 6to4.
                                       {{0x3f, 0xff}, 20}};
// A network that has only IPv6 reaches an IPv4 address by putting it after this.
constexpr Network<16> kNat64 = {{0x00, 0x64, 0xff, 0x9b}, 96};

bool IsPublic(const std::array<uint8_t, 4>& address) {
  return std::ranges::none_of(kSetAsideV4, [&](const auto& each) { return each.Has(address); });
}

}  // namespace

bool IsPublicAddress(const IpAddress& address) {
  if (address.is_v4()) return IsPublic(address.to_v4().to_bytes());
  const std::array<uint8_t, 16> bytes = address.to_v6().to_bytes();
  if (kNat64.Has(bytes)) return IsPublic({bytes[12], bytes[13], bytes[14], bytes[15]});
  return kGlobalUnicast.Has(bytes) &&
         std::ranges::none_of(kSetAsideV6, [&](const auto& each) { return each.Has(bytes); });
}

}  // namespace coppice
