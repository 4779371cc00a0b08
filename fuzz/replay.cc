// Stands in for libFuzzer in ordinary builds: runs a target on the files and folders that it is
// given.

#include <filesystem>
#include <set>
#include <span>

#include "base/file.h"
#include "fuzz/fuzz.h"

int main(int argc, char** argv) {
  namespace fs = std::filesystem;
  std::set<fs::path> inputs;
  for (const char* path : std::span(argv + 1, argc - 1)) {
    if (fs::is_directory(path)) {
      inputs.insert(fs::directory_iterator(path), {});
    } else {
      inputs.insert(path);
    }
  }
  coppice::Require(!inputs.empty(), "there is no input; name files or folders");
  for (const fs::path& path : inputs) {
    fmt::print(stderr, "{}\n", path.string());
    coppice::Fuzz(coppice::ReadFile(path).value());
  }
}
