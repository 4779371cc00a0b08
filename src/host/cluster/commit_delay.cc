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
  if (first_results == 0) return TimeSync();
  if (open_batch_ == nullptr) return under_way_.empty() ? TimeSync() : LeadBatch();
  const std::shared_ptr<const Outcome> outcome = open_batch_;
  changed_.Await([&] { return outcome->has_value(); });
  return **outcome;
}

absl::Status CommitDelay::LeadBatch() {
  const std::shared_ptr<Outcome> outcome = open_batch_ = std::make_shared<Outcome>();
  const bool are_many = under_way_.size() >= options_.fewest_others;
  changed_.AwaitFor(are_many ? std::max(usual_write_, options_.least_delay) : usual_write_,
                    [this] { return under_way_.empty(); });
  open_batch_ = nullptr;
  *outcome = TimeSync();
  changed_.Notify();
  return **outcome;
}

absl::Status CommitDelay::TimeSync() {
  constexpr int kWritesRemembered = 4;
  const WallClock::time_point began = WallClock::now();
  absl::Status status = sync_();
  const WallClock::duration took = std::min(WallClock::now() - began, options_.longest_write);
  usual_write_ += (took - usual_write_) / kWritesRemembered;
  return status;
}

}  // namespace coppice
