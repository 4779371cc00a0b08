#include "tree/disuse.h"

#include <spdlog/spdlog.h>

#include "tree/plans.h"

namespace coppice::tree {

void Disuse::Observe() {
  const auto now = std::chrono::steady_clock::now();
  Since environments;
  Since hosts;
  mirror_.Read([&](const Tree& tree) {
    for (const auto& [key, environment] : tree.environments()) {
      if (tree.UseOf(environment.name()).clusters > 0) continue;
      const std::string& name = environment.name();
      environments[name] = environments_.try_emplace(name, now).first->second;
    }
    for (const auto& [name, host] : tree.hosts()) {
      if (HasDeparted(tree, name)) hosts[name] = hosts_.try_emplace(name, now).first->second;
    }
  });
  environments_ = std::move(environments);
  hosts_ = std::move(hosts);
}

absl::Status Disuse::ForgetOverdue() {
  const auto latest = std::chrono::steady_clock::now() - limit_;
  for (const auto& entry : environments_) {
    if (entry.second > latest) continue;
    RETURN_IF_ERROR(writer_.Commit([&](const Tree& tree, Writes& writes) {
      return Planner{host_, tree, writes}.RemoveEnvironment(entry.first, "", 0).status();
    }));
    spdlog::info("forgot environment {}, which has long had no cluster", entry.first);
  }
  for (const auto& entry : hosts_) {
    if (entry.second > latest) continue;
    RETURN_IF_ERROR(writer_.Commit([&](const Tree& tree, Writes& writes) {
      return Planner{host_, tree, writes}.RemoveHost(entry.first, "", 0).status();
    }));
    spdlog::info("forgot host {}, which has long been drained and down", entry.first);
  }
  return absl::OkStatus();
}

}  // namespace coppice::tree
