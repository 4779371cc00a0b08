#pragma once

#include "base/units.h"
#include "machine/memory/squeeze.h"
#include "machine/tests/dice.h"

namespace coppice {

inline Squeeze AnySqueeze(Dice& dice) {
  return {.set_mask = dice.Pick({0U, 0U, 1U, 3U, ~0U}),
          .ways = dice.Pick({1U, 2U, 3U, 4U, 5U, 8U, 8U}),
          .chain_mask = dice.Pick({0U, 1U, ~0U}),
          .slot_bits = dice.Pick({1U, 2U, 13U}),
          .evictions_before_growth = dice.Pick<uint64_t>({0, 30, UINT64_MAX}),
          .search_credit = dice.Pick<uint64_t>({0, 12, 100, UINT64_MAX}),
          .watched_tables = dice.Pick<uint64_t>({1, 2, 3, 4, 6, UINT64_MAX, UINT64_MAX}),
          .blocks_before_hashing = dice.Pick({1U, 1U, 4U, ~0U}),
          .instructions_at_once = dice.Pick<uint64_t>({128, 300, UINT64_MAX}),
          .store_bytes = dice.Pick<uint64_t>({128_KiB, 128_KiB, 192_KiB, 256_KiB, UINT64_MAX}),
          .ration_factor = dice.Pick<uint64_t>({0, 0, 1, 2000})};
}

}  // namespace coppice
