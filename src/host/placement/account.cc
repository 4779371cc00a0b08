#include "host/placement/account.h"

#include <algorithm>
#include <cmath>

#include "pages/page.h"

namespace coppice {
namespace {

// A new cluster counts as the CPU that it was expected to need. By twice this time in use it counts
// as what it is seen to use.
constexpr double kNewForSeconds = 10;
// One that has not grown as expected after this long in use never will.
constexpr double kGrowsForSeconds = 600;
// A child is expected to go on growing as its parent does for about the length of a rollout,
// unless its family's forks have ended sooner.
constexpr double kInheritedGrowthSeconds = 60;
constexpr double kShortestRolloutSeconds = 2;
// A parent that costs this many times what its family's forks do is unlike them.
constexpr double kUnlikeItsFamily = 2;

double Seconds(uint64_t nanoseconds) { return static_cast<double>(nanoseconds) / 1e9; }

bool HasStartedAgain(const Account::Meters& before, const Account::Meters& now) {
  return now.instant_ns < before.instant_ns || now.work_ns < before.work_ns ||
         now.spun_ns < before.spun_ns || now.queued_ns < before.queued_ns ||
         now.stored_page_bytes < before.stored_page_bytes ||
         now.stored_input_bytes < before.stored_input_bytes;
}

}  // namespace

std::optional<CpuAccount::Interval> Account::Update(const Meters& now, double wall_seconds) {
  const double footprint_before = footprint_bytes();
  const uint64_t written_before = written_bytes();
  const Meters before = std::exchange(last_, now);
  largest_footprint_bytes_ = std::max(largest_footprint_bytes_, footprint_bytes());
  if (!std::exchange(measured_, true) || HasStartedAgain(before, now)) {
    checkpoints_.clear();
    return std::nullopt;
  }

  const CpuAccount::Interval interval{
      .cpu_seconds = Seconds(now.work_ns - before.work_ns),
      .guest_seconds = Seconds(now.instant_ns - before.instant_ns),
      .wall_seconds = wall_seconds,
      .ran_a_command = now.command_windows != before.command_windows,
      .spun_seconds = Seconds(now.spun_ns - before.spun_ns),
      .lagging = now.lagging,
      .queued_seconds = Seconds(now.queued_ns - before.queued_ns)};
  cpu_.Add(interval);
  if (in_use()) {
    seconds_in_use_ += wall_seconds;
    cpu_seconds_in_use_ += interval.cpu_seconds;
    measured_seconds_in_use_ +=
        live_ ? std::min(interval.guest_seconds, wall_seconds) : interval.unqueued_seconds();
  }
  if (!interval.ran_a_command) {
    brief_growth_.Add(footprint_bytes() - footprint_before, interval.guest_seconds);
    lasting_growth_.Add(footprint_bytes() - footprint_before, interval.guest_seconds);
  }
  disk_writes_.Add(static_cast<double>(written_bytes() - written_before), wall_seconds);
  return interval;
}

void Account::NoteCheckpoints(uint64_t first_ns, uint64_t last_ns) {
  if (checkpoints_.empty() || checkpoints_.back().instant_ns < last_ns) {
    checkpoints_.push_back({last_ns, written_bytes()});
  }
  while (checkpoints_.size() > 1 && checkpoints_.front().instant_ns < first_ns) {
    checkpoints_.pop_front();
  }
}

bool Account::is_new() const { return seconds_in_use_ < kNewForSeconds; }

double Account::claimed_cores() const {
  return std::min(cores(), kLargestClaimCores) * (live_ ? last_.chance_of_more_use : 1);
}

double Account::ChargedCores() const {
  if (in_use()) return std::max(claimed_cores(), cpu_.used_cores());
  return live_ && state_ == State::kUnused ? cpu_.used_cores() : 0;
}

double Account::stored_ratio() const {
  return last_.stored_page_bytes / std::max<double>(last_.stored_pages * kPageBytes, 1);
}

// The first checkpoint, or a spill, holds at most one version of each page. All that was written
// after the first checkpoint may still be needed.
double Account::disk_bytes() const {
  const uint64_t later_bytes = checkpoints_.empty()
                                   ? last_.stored_input_bytes
                                   : written_bytes() - checkpoints_.front().written_bytes;
  return std::min<double>(written_bytes(), largest_footprint_bytes_ * stored_ratio() + later_bytes);
}

peer::Demand Account::Attained() const {
  peer::Demand attained;
  attained.set_cores(measured_seconds_in_use_ > 0 ? cpu_seconds_in_use_ / measured_seconds_in_use_
                                                  : 0);
  attained.set_bytes(footprint_bytes());
  attained.set_disk_bytes(disk_bytes());
  return attained;
}

double Account::UnlivedSeconds() const {
  return std::max(kShortestRolloutSeconds - seconds_in_use_, 0.0);
}

double Account::AddedCores(double inherited_cores) const {
  const double lived_part = 1 - UnlivedSeconds() / kShortestRolloutSeconds;
  return lived_part * std::max(Attained().cores() - inherited_cores, 0.0);
}

peer::Demand Account::Growth() const {
  peer::Demand growth;
  if (!in_use() || seconds_in_use_ > kGrowsForSeconds) return growth;
  growth.set_bytes(std::max(expected_.bytes() - footprint_bytes(), 0.0));
  growth.set_disk_bytes(std::max(expected_.disk_bytes() - disk_bytes(), 0.0));
  return growth;
}

peer::Demand Account::Demand() const {
  double cores = state_ == State::kStopped ? 0 : cpu_.used_cores();
  if (in_use()) {
    const double newness = std::clamp(2 - seconds_in_use_ / kNewForSeconds, 0.0, 1.0);
    cores = std::max({cores, this->cores(), newness * expected_.cores()});
  }
  peer::Demand demand = Growth();
  demand.set_cores(std::min<double>(cores, machines_));
  demand.set_bytes(demand.bytes() + static_cast<double>(last_.resident_bytes));
  return demand;
}

peer::Demand Account::Need() const {
  peer::Demand need = Growth();
  if (!in_use()) return need;
  need.set_cores(std::min<double>(live_ ? cpu_.recent_cores() : cpu_.used_cores(), machines_));
  need.set_bytes(footprint_bytes());
  return need;
}

// A child goes on with whatever its parent does between commands. Its own commands are likelier to
// resemble those of earlier forks than those that set its parent up. A wrong guess of CPU only
// spreads a group, so without earlier forks the parent's commands count. A wrong guess of size can
// get a fork refused, so there they do not.
peer::Demand Account::ExpectedOfChild(const std::optional<peer::Demand>& earlier_forks,
                                      std::optional<double> lifetime_seconds) const {
  peer::Demand child = earlier_forks.value_or(peer::Demand());
  const double cores = earlier_forks ? earlier_forks->cores() : cpu_.cores_at_wall_pace();
  child.set_cores(std::min<double>(std::max(cores, cpu_.background_cores()), machines_));

  const double rate = std::min(brief_growth_.per_second(), lasting_growth_.per_second());
  const double seconds = std::min(lifetime_seconds.value_or(HUGE_VAL), kInheritedGrowthSeconds);
  const double bytes = std::clamp(rate * seconds, 0.0, footprint_bytes());
  child.set_bytes(std::max(child.bytes(), bytes));
  child.set_disk_bytes(
      std::max(child.disk_bytes(), std::min(bytes * stored_ratio(), disk_bytes())));
  return child;
}

// Work that began during a command, such as a crash loop, is not known to be background until the
// cluster has run on for a while. So a running parent that costs far more than its family is taken
// at its own cost. If that was only its set-up, the figure soon fades, since its clock is running.
bool Account::IsUnlikeItsFamily(double command_cores) const {
  const bool runs = live_ && state_ != State::kStopped;
  return runs && cores() > kUnlikeItsFamily * (cpu_.background_cores() + command_cores);
}

// A young cluster's account still leans on what it was expected to cost. Its own mean does not.
double Account::CoresOfLiveChild(double command_cores) const {
  if (!IsUnlikeItsFamily(command_cores)) return cpu_.background_cores() + command_cores;
  return std::max(cores(), is_new() ? 0 : Attained().cores()) + command_cores;
}

v1::Account Account::Describe() const {
  v1::Account account;
  account.set_cpu_seconds(Seconds(last_.work_ns + last_.spun_ns));
  account.set_cores(cores());
  account.set_background_cores(cpu_.background_cores());
  account.set_resident_bytes(last_.resident_bytes);
  account.set_compressed_bytes(last_.compressed_bytes);
  account.set_spilled_bytes(last_.spilled_bytes);
  account.set_received_bytes(last_.client_received_bytes);
  account.set_sent_bytes(last_.client_sent_bytes);
  account.set_disk_bytes(std::llround(disk_bytes()));
  account.set_disk_written_bytes(written_bytes());
  account.set_disk_bytes_per_second(std::round(disk_writes_.per_second()));
  account.set_peer_sent_bytes(last_.peer_sent_bytes);
  account.set_peer_fetched_bytes(peer_fetched_bytes_);
  return account;
}

}  // namespace coppice
