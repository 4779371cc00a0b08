#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "host/rpc/loop.h"

namespace coppice {

// Lets fibers that want the same kind of work done share one run of it.
//
// Say that five fibers bring items under one key, a millisecond apart, and that a run takes 10 ms.
// The first runs at once, alone. The other four wait for that run to end, and the earliest of them
// then runs all four. So a lone item never waits, and a run begins after all of its items came.
template <typename Item>
class Batcher {
 public:
  using Run = absl::FunctionRef<void(std::span<Item* const> items)>;

  // A batch waits for those before it only for `longest_wait`, so that one which hangs stops no
  // other.
  Batcher(size_t most_items, WallClock::duration longest_wait)
      : most_items_(most_items), longest_wait_(longest_wait) {}

  // Returns once `item` has been through a run: this fiber's `run`, or that of another fiber with
  // the same key.
  void Join(const std::string& key, Item& item, Run run) {
    Line& line = lines_[key];
    const bool leads = line.forming == nullptr;
    if (leads) line.forming = std::make_shared<Batch>();
    const std::shared_ptr<Batch> batch = line.forming;
    batch->items.push_back(&item);
    if (batch->items.size() == most_items_) {
      line.forming = nullptr;
      line.changed.Notify();
    }
    if (!leads) return batch->ended.Await([&] { return batch->has_ended; });

    ++line.leaders;
    Yield();  // Others may have come in the same turn of the loop.
    line.changed.AwaitFor(longest_wait_, [&] { return line.runs == 0 || line.forming != batch; });
    if (line.forming == batch) line.forming = nullptr;
    ++line.runs;
    run(batch->items);
    --line.runs;
    batch->has_ended = true;
    batch->ended.Notify();
    line.changed.Notify();
    if (--line.leaders == 0) lines_.erase(key);
  }

 private:
  struct Batch {
    std::vector<Item*> items;
    bool has_ended = false;
    Condition ended;
  };
  struct Line {
    std::shared_ptr<Batch> forming;  // Null if no batch is taking items.
    int leaders = 0;                 // Of the batches that are waiting or running.
    int runs = 0;
    Condition changed;
  };

  const size_t most_items_;
  const WallClock::duration longest_wait_;
  std::map<std::string, Line> lines_;
};

}  // namespace coppice
