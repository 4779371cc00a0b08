// Prints what the clusters' pages are. Reclaimer::Watch called it every 100 s, at commit 2899357.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <map>

#include "engine/budget.h"
#include "engine/cluster_task.h"
#include "engine/roster.h"
#include "pages/blob.h"

namespace coppice {

inline void PrintCensus(Roster<ClusterTask>& tenants, Budget& budget, uint16_t tick) {
  struct Use {
    int cluster;
    bool disk;
    bool shared = false;
  };
  const Budget::Usage usage = budget.usage();
  std::vector<std::vector<PageTree>> clusters;
  for (const auto& each : tenants.All())
    clusters.push_back(ClusterTask::Hold(*each).pilot().ClonePages());
  if (clusters.empty()) return;
  Pool& pool = clusters[0][0].pool();
  const uint64_t frames = pool.frame_count();
  absl::flat_hash_map<Node*, Use> pages;
  const auto walk = [&](const auto& self, Node* node, Use use) -> void {
    if (node == nullptr || !node->IsResident()) return;
    if (node->level == 0) {
      Use& first = pages.try_emplace(node, use).first->second;
      first.shared |= first.cluster != use.cluster;
      return;
    }
    const HeldChildren children(pool, node);
    for (uint64_t slot = 0; slot < kFanout; ++slot) self(self, children[slot], use);
  };
  for (int i = 0; i < std::ssize(clusters); ++i) {
    for (size_t t = 0; t < clusters[i].size(); ++t)
      walk(walk, clusters[i][t].root(), {i, t % 2 == 1});
  }
  std::map<std::string, uint64_t> counts;
  absl::flat_hash_map<size_t, Use> seen;
  for (const bool shared : {true, false}) {
    for (const auto& [node, use] : pages) {
      if (use.shared != shared) continue;
      const Pool::Access access(pool);
      const std::string_view bytes(reinterpret_cast<char*>(pool.FrameOf(*node)), kPageBytes);
      const auto [first, is_new] = seen.try_emplace(std::hash<std::string_view>()(bytes), use);
      const int age_s = std::max<int16_t>(tick - node->used_at, 0) / 10;
      const char* kind = shared                                       ? "shared"
                         : IsAllZero(std::as_bytes(std::span(bytes))) ? "zero"
                         : is_new               ? (use.disk ? "unique-disk" : "unique-memory")
                         : first->second.shared ? "equals-shared"
                         : first->second.cluster == use.cluster ? "equals-own"
                                                                : "equals-sibling";
      const int bucket = age_s < 10    ? 0
                         : age_s < 30  ? 10
                         : age_s < 60  ? 30
                         : age_s < 130 ? 60
                                       : 130;
      ++counts[fmt::format("{} unused>={:03}s", kind, bucket)];
    }
  }
  std::string text =
      fmt::format("census: {} clusters, MiB: pool {} frames {} reachable {} other {} spare {}\n",
                  clusters.size(), usage.pool_bytes >> 20, frames >> 8, pages.size() >> 8,
                  usage.other_bytes >> 20, usage.spare_bytes >> 20);
  for (const auto& [name, count] : counts) text += fmt::format("census: {} {}\n", name, count >> 8);
  std::fputs(text.c_str(), stderr);
}

}  // namespace coppice
