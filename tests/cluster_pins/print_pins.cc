// print-cluster-pins VERSION: prints what this build gives for the file version-VERSION.txt.

#include <cstdlib>

#include "cluster_pins/workloads.h"

int main(int argc, char** argv) {
  using namespace coppice::pins;
  const uint32_t version = argc == 2 ? std::atoi(argv[1]) : 0;
  if (version == 0) {
    fmt::print(stderr, "usage: print-cluster-pins VERSION\n");
    return EXIT_FAILURE;
  }
  fmt::print("{}", ToText(RunVariedClusters({.version = version})));
}
