#include "fuzz/fuzz.h"

extern "C" int LLVMFuzzerTestOneInput(const char* bytes, size_t size) {
  coppice::Fuzz({bytes, size});
  return 0;
}
