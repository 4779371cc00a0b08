#pragma once

#include <functional>
#include <optional>
#include <random>
#include <vector>

#include "base/mutex.h"
#include "pages/page_tree.h"

namespace coppice {

// A tree beside the plain array that it must agree with. Only each page's first and last words are
// ever written, and with few values, so that zero and equal pages are common.
struct ModelledTree {
  PageTree tree;
  std::vector<uint64_t> words;
};

// Fails the current test if any byte differs.
void ExpectAgrees(const ModelledTree& modelled);

// Threads that clone, write, read, hash and drop trees at random, and pass them to each other.
class ModelRun {
 public:
  // Called now and then, on any of the threads, with a tree that it may replace by an equal one.
  using Meddle = std::function<void(ModelledTree&, std::mt19937_64&)>;

  explicit ModelRun(Pool& pool, Meddle meddle = {}) : pool_(pool), meddle_(std::move(meddle)) {}

  void Run(int threads, int steps_each);
  // Those that the threads left to each other.
  std::vector<const PageTree*> trees();

 private:
  class Worker;

  Pool& pool_;
  const Meddle meddle_;
  Mutex mutex_;
  std::array<std::optional<ModelledTree>, 8> shelf_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace coppice
