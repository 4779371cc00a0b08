#include "cluster/pending_digest.h"

namespace coppice {

bool PendingDigest::IsHashed(const MachineState& machine) {
  return machine.memory.IsHashed() && machine.disk.IsHashed();
}

void PendingDigest::Add(const MachineState& machine) {
  for (const PageTree* tree : {&machine.memory, &machine.disk}) {
    if (tree->IsHashed()) {
      roots_.push_back(tree->RootHash());
      continue;
    }
    places_.push_back(roots_.size());
    unhashed_.push_back(*tree);
    roots_.emplace_back();
  }
}

PendingDigest::Value PendingDigest::Finish() const {
  std::vector<Hash> roots = roots_;
  for (size_t i = 0; i < unhashed_.size(); ++i) roots[places_[i]] = unhashed_[i].RootHash();
  const auto hash_of_every_other = [&](size_t first) {
    std::vector<Hash> chosen;
    for (size_t i = first; i < roots.size(); i += 2) chosen.push_back(roots[i]);
    return Sha256(std::as_bytes(std::span(chosen)));
  };
  return {.memory = hash_of_every_other(0), .disks = hash_of_every_other(1)};
}

}  // namespace coppice
