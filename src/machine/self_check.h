#pragma once

#include <string>

#include "base/status.h"

namespace coppice {

// Runs a short program in amd64 machines, interpreted and translated, to learn whether this host
// may run them. An error says why it may not. Otherwise the result is the host's signature: its
// processor's vendor, and a digest of what the program computed, such as "AuthenticAMD/0123abcd".
// Only hosts with one signature are trusted to give a guest one future.
absl::StatusOr<std::string> CheckAmd64Host();

}  // namespace coppice
