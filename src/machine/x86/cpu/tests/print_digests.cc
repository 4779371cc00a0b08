// Prints a digest of what each instruction does on this host. To find where two processors make the
// interpreter differ, run it on both and compare.

#include <fmt/format.h>

#include "machine/x86/cpu/tests/sweep.h"

int main() {
  for (const auto& [mnemonic, digest] :
       coppice::x86::DigestsByMnemonic(/*seed=*/1, /*trials=*/500)) {
    fmt::print("{} {:08x}\n", mnemonic, static_cast<uint32_t>(digest));
  }
}
