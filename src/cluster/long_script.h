#pragma once

#include <string>
#include <vector>

#include "base/units.h"

namespace coppice {

// Of one argument or variable of a command: Linux's MAX_ARG_STRLEN, less the NUL.
inline constexpr size_t kMaxWordBytes = 128_KiB - 1;

// Rewrites `sh -c SCRIPT ...` or the like, if SCRIPT is too long for one word, so that the shell is
// given it in parts and joins them. Any other command is returned as it is.
std::vector<std::string> SplitLongScript(std::vector<std::string> words);

}  // namespace coppice
