#include "host/rpc/jobs.h"

#include <spdlog/spdlog.h>

#include "base/invariant.h"

namespace coppice {

using namespace std::chrono_literals;

constexpr auto kRestAfterFailure = 2s;  // So that a job that keeps failing does not spin.

void Jobs::Repeat(std::string name, WallClock::duration rest, std::function<absl::Status()> job) {
  INVARIANT(IsOnLoop());
  Spawn([this, name = std::move(name), rest, job = std::move(job)] {
    for (absl::Status last; !is_stopping_; Sleep(last.ok() ? rest : kRestAfterFailure)) {
      const absl::Status status = job();
      if (!status.ok() && status.code() != last.code()) {
        spdlog::warn("{} failed, and will be tried again: {}", name, std::string(status.message()));
      }
      last = status;
    }
  });
}

}  // namespace coppice
