// Stands in for libFuzzer in ordinary builds.
//
//   fuzz-NAME PATH...                   runs those files, and the files in those folders
//   fuzz-NAME --random SECONDS FILE     runs random inputs, each of which it first puts in FILE
//   fuzz-NAME --seeds FIRST COUNT       runs the inputs that are those numbers, of eight bytes each

#include <chrono>
#include <filesystem>
#include <random>
#include <set>
#include <span>

#include "base/file.h"
#include "fuzz/fuzz.h"

namespace coppice {
namespace {

namespace fs = std::filesystem;

void Replay(std::span<char*> paths) {
  std::set<fs::path> inputs;
  for (const char* path : paths) {
    if (fs::is_directory(path)) {
      inputs.insert(fs::directory_iterator(path), {});
    } else {
      inputs.insert(path);
    }
  }
  Require(!inputs.empty(), "there is no input; name files or folders");
  for (const fs::path& path : inputs) {
    fmt::print(stderr, "{}\n", path.string());
    Fuzz(ReadFile(path).value());
  }
}

void RunRandom(std::chrono::seconds duration, const fs::path& file) {
  std::mt19937_64 random(std::random_device{}());
  uint64_t count = 0;
  for (const auto end = std::chrono::steady_clock::now() + duration;
       std::chrono::steady_clock::now() < end; ++count) {
    const size_t longest = 16 << random() % 7;
    std::string input(random() % longest, '\0');
    for (char& byte : input) byte = static_cast<char>(random());
    Require(WriteFile(file, input).ok(), "cannot write {}", file.string());
    Fuzz(input);
  }
  fmt::print(stderr, "Done {} runs in {} second(s)\n", count, duration.count());
}

void RunSeeds(uint64_t first, uint64_t count) {
  for (uint64_t seed = first; seed - first < count; ++seed) {
    fmt::print(stderr, "seed {}\n", seed);
    Fuzz({reinterpret_cast<const char*>(&seed), sizeof seed});
  }
}

}  // namespace
}  // namespace coppice

int main(int argc, char** argv) {
  if (argc == 4 && std::string_view(argv[1]) == "--random") {
    coppice::RunRandom(std::chrono::seconds(std::atoi(argv[2])), argv[3]);
  } else if (argc == 4 && std::string_view(argv[1]) == "--seeds") {
    coppice::RunSeeds(std::stoull(argv[2]), std::stoull(argv[3]));
  } else {
    coppice::Replay(std::span(argv + 1, argc - 1));
  }
}
