#include "cli/backup/meter.h"

#include <condition_variable>

#include "base/size.h"
#include "cli/output.h"

namespace coppice::cli {
namespace {

constexpr std::chrono::seconds kReportEvery{2};

}  // namespace

Meter::Meter()
    : reporter_([this](const std::stop_token& stop) {
        std::mutex unshared;
        std::unique_lock sleeping(unshared);
        std::condition_variable_any timer;
        while (
            !timer.wait_for(sleeping, stop, kReportEvery, [&] { return stop.stop_requested(); })) {
          const Lock lock(mutex_);
          if (!stage_.verb.empty()) Report();
        }
      }) {}

void Meter::BeginChecking(uint64_t total_bytes) {
  Begin({.verb = "Checked", .total_bytes = total_bytes});
}

void Meter::BeginCopying(std::string verb, size_t total_clusters) {
  Begin({.verb = std::move(verb), .total_clusters = total_clusters});
}

void Meter::Begin(Stage stage) {
  const Lock lock(mutex_);
  stage_ = std::move(stage);
  Report();
}

void Meter::AddBytes(uint64_t bytes) {
  const Lock lock(mutex_);
  stage_.bytes += bytes;
}

void Meter::AddClusters(size_t clusters) {
  const Lock lock(mutex_);
  stage_.clusters += clusters;
}

uint64_t Meter::bytes() const {
  const Lock lock(mutex_);
  return stage_.bytes;
}

void Meter::Report() {
  const std::string amount =
      stage_.total_bytes > 0
          ? fmt::format("{} of {}", FormatSize(stage_.bytes), FormatSize(stage_.total_bytes))
          : fmt::format("{} of {}, and copied {}", stage_.clusters,
                        Count(std::max(stage_.clusters, stage_.total_clusters), "cluster"),
                        FormatSize(stage_.bytes));
  const std::chrono::duration<double> elapsed = std::chrono::steady_clock::now() - began_;
  Progress(fmt::format("[{:5.1f} s] {} {}", elapsed.count(), stage_.verb, amount));
}

}  // namespace coppice::cli
