#include "host/cluster/commit_delay.h"

namespace coppice {

void CommitDelay::NoteFirstCommand(uint64_t cluster, WallClock::time_point now) {
  under_way_.emplace(cluster, now);
}

absl::Status CommitDelay::Sync(std::span<const uint64_t> clusters, WallClock::time_point now) {
  std::erase_if(under_way_,
                [&](const auto& entry) { return now - entry.second > options_.longest_command; });
  size_t first_results = 0;
  for (const uint64_t cluster : clusters) first_results += under_way_.erase(cluster);
  if (under_way_.empty()) changed_.Notify();
  if (first_results == 0) return sync_();
  if (open_batch_ == nullptr) {
    return under_way_.size() < options_.fewest_others ? sync_() : LeadBatch();
  }
  const std::shared_ptr<const Outcome> outcome = open_batch_;
  changed_.Await([&] { return outcome->has_value(); });
  return **outcome;
}

absl::Status CommitDelay::LeadBatch() {
  const std::shared_ptr<Outcome> outcome = open_batch_ = std::make_shared<Outcome>();
  changed_.AwaitFor(options_.longest_delay, [this] { return under_way_.empty(); });
  open_batch_ = nullptr;
  *outcome = sync_();
  changed_.Notify();
  return **outcome;
}

}  // namespace coppice
