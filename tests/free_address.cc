// Prints an address for a daemon that a test starts by itself.

#include "tree/daemon.h"

int main() {
  const absl::StatusOr<std::string> address = coppice::FreeLoopbackAddress();
  if (!address.ok()) {
    fmt::print(stderr, "{}\n", address.status().ToString());
    return 1;
  }
  fmt::print("{}\n", *address);
}
