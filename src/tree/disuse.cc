#include "tree/disuse.h"

#include <spdlog/spdlog.h>

#include "tree/plans.h"

namespace coppice::tree {

void Disuse::Observe() {
  const auto now = std::chrono::steady_clock::now();
  DueAt environments;
  DueAt hosts;
  mirror_.Read([&](const Tree& tree) {
    for (const auto& [key, environment] : tree.environments()) {
      if (tree.UseOf(environment.name()).clusters > 0) continue;
      const std::string& name = environment.name();
      environments[name] = environments_.try_emplace(name, now + limit_).first->second;
    }
    for (const auto& [name, host] : tree.hosts()) {
      if (!HasDeparted(tree, name)) continue;
      const auto due_at = now + (host.ephemeral() ? ephemeral_limit_ : limit_);
      hosts[name] = hosts_.try_emplace(name, due_at).first->second;
    }
  });
  environments_ = std::move(environments);
  hosts_ = std::move(hosts);
}

absl::Status Disuse::ForgetOverdue() {
  const auto now = std::chrono::steady_clock::now();
  for (const auto& entry : environments_) {
    if (entry.second > now) continue;
    RETURN_IF_ERROR(writer_.Commit([&](const Tree& tree, Writes& writes) {
      return Planner{host_, tree, writes}.RemoveEnvironment(entry.first, "", 0).status();
    }));
    spdlog::info("forgot environment {}, which has long had no cluster", entry.first);
  }
  for (const auto& entry : hosts_) {
    if (entry.second > now) continue;
    RETURN_IF_ERROR(writer_.Commit([&](const Tree& tree, Writes& writes) {
      return Planner{host_, tree, writes}.RemoveHost(entry.first, "", 0).status();
    }));
    spdlog::info("forgot host {}, which is down and whose disk is not needed", entry.first);
  }
  return absl::OkStatus();
}

}  // namespace coppice::tree
