#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include <memory>
#include <vector>

#include "base/mutex.h"
#include "base/status.h"
#include "engine/work_queue.h"

namespace coppice {

// Clusters, or cuts, by their ids. Whoever lets go of one last, it is destroyed on the `reaper`,
// because freeing its pages takes time in proportion to them. Thread-safe.
template <typename T>
class Roster {
 public:
  Roster(std::string_view noun, WorkQueue& reaper) : noun_(noun), reaper_(reaper) {}

  // Takes charge of an object, without listing it.
  std::shared_ptr<T> Adopt(std::unique_ptr<T> object) {
    ++*alive_;
    return {object.release(), [reaper = &reaper_, alive = alive_](T* unused) {
              reaper->Post([unused, alive] {
                delete unused;
                --*alive;
              });
            }};
  }

  absl::Status CheckUnused(uint64_t id) const {
    if (id != 0 && !Find(id).ok()) return absl::OkStatus();
    return absl::AlreadyExistsError(fmt::format("{} cannot be a new {}'s id", id, noun_));
  }

  void Add(uint64_t id, std::shared_ptr<T> object) {
    Lock lock(mutex_);
    listed_[id] = std::move(object);
  }

  absl::StatusOr<std::shared_ptr<T>> Find(uint64_t id) const {
    Lock lock(mutex_);
    if (auto found = listed_.find(id); found != listed_.end()) return found->second;
    return absl::NotFoundError(fmt::format("the engine has no {} {}", noun_, id));
  }

  // Null if there was none.
  std::shared_ptr<T> Remove(uint64_t id) {
    Lock lock(mutex_);
    auto entry = listed_.extract(id);
    return entry ? std::move(entry.mapped()) : nullptr;
  }

  std::vector<std::shared_ptr<T>> All() const {
    std::vector<std::shared_ptr<T>> all;
    Lock lock(mutex_);
    for (const auto& [id, object] : listed_) all.push_back(object);
    return all;
  }

  // Flagging some lets recurring work pass over the rest, however many those are.
  void Flag(uint64_t id) {
    Lock lock(mutex_);
    flagged_.insert(id);
  }
  // Those that are flagged and for which `stays_flagged` holds. The others lose their flags.
  std::vector<std::shared_ptr<T>> Flagged(absl::FunctionRef<bool(const T&)> stays_flagged) {
    std::vector<std::pair<uint64_t, std::shared_ptr<T>>> candidates;
    {
      Lock lock(mutex_);
      for (const uint64_t id : std::exchange(flagged_, {})) {
        if (const auto found = listed_.find(id); found != listed_.end())
          candidates.push_back(*found);
      }
    }
    std::vector<std::shared_ptr<T>> flagged;
    for (auto& [id, object] : candidates) {
      if (!stays_flagged(*object)) continue;
      Flag(id);
      flagged.push_back(std::move(object));
    }
    return flagged;
  }

  size_t size() const {
    Lock lock(mutex_);
    return listed_.size();
  }
  // Includes those that are not listed, and have yet to be destroyed.
  size_t alive() const { return *alive_; }

 private:
  const std::string_view noun_;
  WorkQueue& reaper_;
  const std::shared_ptr<std::atomic<size_t>> alive_ = std::make_shared<std::atomic<size_t>>();

  mutable Mutex mutex_;
  absl::flat_hash_map<uint64_t, std::shared_ptr<T>> listed_ ABSL_GUARDED_BY(mutex_);
  absl::flat_hash_set<uint64_t> flagged_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace coppice
