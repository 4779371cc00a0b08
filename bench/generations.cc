// Gives a stopped fleet a long history, through the journal of its host h0, for bench/month.py.
// Usage: bench-generations FLEET_FOLDER PAUSED_CLUSTER GENERATIONS [unspliced]
//
// Each generation is forked from the last and then pruned, with the usual upkeep in the background.
// None is given an input, so the last is the same machine as the first. Its id is printed. With
// `unspliced`, the history is left as a build that does not splice would leave it.

#include <cstdlib>

#include "base/file.h"
#include "tree/journal_fixture.h"

namespace coppice::tree {
namespace {

ClusterId Grow(const std::filesystem::path& folder, ClusterId last, int generations, bool spliced) {
  const std::string endpoints = Ok(ReadFile(folder / "etcd-endpoints"));
  const std::string address = endpoints.substr(0, endpoints.find_first_of(" \n"));
  const LocalEtcd etcd = LocalEtcd::InFolder(folder, {address}, 0);
  JournalOptions options{.etcd = {address}, .credentials = Ok(etcd.credentials())};
  options.host.set_name("h0");
  if (!spliced) options.splice_after = std::chrono::days(1);
  const std::unique_ptr<Journal> journal = Ok(Journal::Open(options));

  const Settings settings = Ok(journal->Get(last)).settings();
  const Position cut = Ok(journal->Horizon(last));
  std::vector<ClusterId> parents;
  for (int i = 1; i <= generations; ++i) {
    const ClusterId parent = std::exchange(last, NewClusterId());
    Ok(journal->Fork(
        {.parent = FirstLife(parent), .cut = cut, .members = {{last}}, .settings = settings}));
    parents.push_back(parent);
    if (i % 50 == 0 || i == generations) Ok(journal->Prune(std::exchange(parents, {}), {}));
  }
  return last;
}

}  // namespace
}  // namespace coppice::tree

int main(int argc, char** argv) {
  if (argc < 4) return EXIT_FAILURE;
  fmt::print("{}\n", coppice::tree::Grow(argv[1], argv[2], std::atoi(argv[3]), argc == 4));
}
