#pragma once

#include <cstdint>

namespace coppice {

// Upper limits on the machine's caches. fuzz-squeeze makes them tiny, so that a short program
// overflows every cache, which no guest may be able to tell. In any other program they are
// constants that limit nothing. Change them only while no machine and no code cache exists.
struct Squeeze {
  unsigned set_mask = ~0U;    // Of the back of the TLB.
  unsigned ways = 8;          // Of each set.
  unsigned chain_mask = ~0U;  // Of the chains that find mappings by their page.
  unsigned slot_bits = 13;    // Of the front. At least 1.
  uint64_t evictions_before_growth = UINT64_MAX;
  uint64_t search_credit = UINT64_MAX;
  uint64_t watched_tables = UINT64_MAX;
  uint32_t blocks_before_hashing = UINT32_MAX;
  uint64_t instructions_at_once = UINT64_MAX;  // At least 128.
  uint64_t store_bytes = UINT64_MAX;           // A multiple of 4 KiB, and 128 KiB or more.
  uint64_t ration_factor = 1;                  // By which all that is rationed costs more.
};

// Gain: the fuzzer reaches evictions that programs of its size otherwise never would. How much
// sooner was not measured. Off because the limits are then variables on the machine's hottest
// paths. Only the library that fuzz-squeeze links turns it on
// (journal/bugs/l01-stale-translations.md).
#ifdef COPPICE_SQUEEZE
inline Squeeze squeeze;
#else
inline constexpr Squeeze squeeze;
#endif

}  // namespace coppice
