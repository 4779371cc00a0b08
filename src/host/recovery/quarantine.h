#pragma once

#include <deque>
#include <filesystem>
#include <set>

#include "host/rpc/loop.h"
#include "tree/tree_store.h"

namespace coppice {

// Keeps a cluster that crashes the engine from doing so for ever, here or on any other host.
//
// A cluster is a function of its inputs, so the replay that heals a crash is apt to repeat it. Once
// a cluster is quarantined, the journal says so, and no host recovers it until it is released. Its
// history is kept as any other's is.
class Quarantine {
 public:
  // A cluster is quarantined at the crash that is this many within the hour. Its siblings' count
  // too, since they were likely given the same commands, and there may be hundreds of them.
  static constexpr int kCrashes = 3;
  static constexpr std::chrono::hours kRememberedFor{1};

  // The crashes are kept in `file`, so that they still count after a restart.
  Quarantine(tree::TreeStore& journal, std::filesystem::path file);

  // The engine was running this cluster, or working on its cut, on the thread that crashed. Does
  // not wait.
  void Blame(const tree::ClusterId& id, const absl::Status& crash);
  // Also from the moment that this host has decided so, before the journal has it.
  bool Holds(const tree::Node& node) const;
  // The error for a request that needs a cluster that is held. It waits for the journal, and is OK
  // if the cluster turns out to have been released.
  absl::Status Refuse(const tree::ClusterId& id);

 private:
  struct Crash {
    int64_t unix_ms = 0;
    std::string group_id;
  };

  void SaveCrashes();
  void Record(const tree::Life& life, const std::string& why);

  tree::TreeStore& journal_;
  const std::filesystem::path file_;
  std::deque<Crash> crashes_;
  int unsaved_ = 0;  // Crashes since SaveCrashes began, if it is running.
  std::set<tree::ClusterId> unrecorded_;
  Condition recorded_;
};

// What a client is told. OK unless the journal has it in quarantine.
absl::Status CheckNotQuarantined(const tree::Node& node);

}  // namespace coppice
