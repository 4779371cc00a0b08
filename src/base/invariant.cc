#include "base/invariant.h"

#include <cstdio>
#include <cstdlib>

namespace coppice {

void InvariantBroken(const char* condition, const char* file, int line) {
  std::fprintf(stderr, "%s:%d: invariant broken: %s\n", file, line, condition);
  std::abort();
}

}  // namespace coppice
