#pragma once

#include "base/fault_point.h"
#include "host/rpc/loop.h"

namespace coppice {

// How long a transfer waits for a shortcut, such as a scout or a relay, before it does without. A
// test that counts what the shortcuts save allows far longer, so that a busy machine loses none.
inline WallClock::duration ShortcutLimit(WallClock::duration usual) {
  return BugPlanted("data.patient") ? 100 * usual : usual;
}

}  // namespace coppice
