#include "tree/space_keeper.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/size.h"
#include "base/units.h"
#include "tree/keys.h"

namespace coppice::tree {
namespace {

using namespace std::chrono_literals;

constexpr auto kRecheckEvery = 60s;
constexpr auto kRetryEvery = 2s;
constexpr auto kStepInAfter = 60s;
// The quota is on etcd's page of metrics, which stops all of its threads for a moment.
constexpr auto kSparingRecheckDelay = 540s;
constexpr auto kMeasureSparinglyEvery = 3s;
constexpr uint64_t kAmpleBytes = 1_GiB;  // Far more than etcd can write in that time.

constexpr uint64_t kMaxMarginBytes = 16_MiB;
constexpr uint64_t kBallastKeyBytes = 256_KiB;
// An etcd that is further than this from half full is spared the ballast.
constexpr uint64_t kBallastLeadBytes = 256_MiB;

}  // namespace

EtcdSpace SpaceKeeper::space() const {
  Lock lock(mutex_);
  return space_;
}

absl::Status SpaceKeeper::Measure(bool sparingly) {
  EtcdSpace now = space();
  sparingly &= !now.alarm && now.used_bytes + kAmpleBytes < now.quota_bytes / 2;
  if (sparingly && Clock::now() < measured_ + kMeasureSparinglyEvery) return absl::OkStatus();
  ASSIGN_OR_RETURN(const etcdserverpb::StatusResponse status, etcd_.Status());
  measured_ = Clock::now();
  now.used_bytes = status.used_bytes();
  now.alarm = HasSpaceAlarm(status);
  if (!now.alarm) last_without_alarm_ = Clock::now();
  // An operator who finds it full may raise the quota at any moment.
  if (now.alarm || now.is_tight()) quota_due_ = std::min(quota_due_, Clock::now() + kRetryEvery);
  if (Clock::now() >= quota_due_ + (sparingly ? kSparingRecheckDelay : 0s)) {
    const absl::StatusOr<uint64_t> quota = etcd_.Quota();
    now.quota_bytes = quota.value_or(now.quota_bytes);
    quota_due_ = Clock::now() + (quota.ok() ? kRecheckEvery : kRetryEvery);
  }
  Lock lock(mutex_);
  if (now.room_bytes() == 0 && space_.room_bytes() > 0) {
    spdlog::warn("{}", std::string(now.CheckRoom().message()));
  }
  space_ = now;
  return absl::OkStatus();
}

absl::Status SpaceKeeper::Maintain(bool responsible) {
  const Clock::time_point began = Clock::now();
  if (!space().alarm) return responsible && began >= ballast_due_ ? LayBallast() : absl::OkStatus();
  if (began < answer_due_ || (!responsible && began < last_without_alarm_ + kStepInAfter)) {
    return absl::OkStatus();
  }
  absl::Status answered = AnswerAlarm();
  if (!answered.ok()) spdlog::error("etcd is still full: {}", std::string(answered.message()));
  // A member serves nobody while it is defragmented, so attempts that fail must be few.
  answer_due_ = Clock::now() + kRetryEvery + (answered.ok() ? 0 : 5) * (Clock::now() - began);
  ballast_due_ = {};
  return answered;
}

absl::Status SpaceKeeper::LayBallast() {
  const EtcdSpace now = space();
  if (now.used_bytes + kBallastLeadBytes < now.quota_bytes / 2) return absl::OkStatus();
  KeyRange range = KeyRange::Under(keys::kBallast);
  range.keys_only = true;
  ASSIGN_OR_RETURN(const Etcd::Snapshot laid, etcd_.Read(range));
  const uint64_t wanted = now.ballast_bytes() / kBallastKeyBytes;
  const uint64_t missing = wanted - std::min<uint64_t>(wanted, laid.records.size());
  if (missing * kBallastKeyBytes > now.room_bytes() / 2) return absl::OkStatus();
  for (uint64_t i = wanted - missing; i < wanted; ++i) {
    Writes writes;
    writes.puts[fmt::format("{}{}", keys::kBallast, i)].resize(kBallastKeyBytes);
    RETURN_IF_ERROR(etcd_.Transact(writes.ToRequest()).status());
  }
  ballast_due_ = Clock::now() + kRecheckEvery;
  return absl::OkStatus();
}

absl::Status SpaceKeeper::AnswerAlarm() {
  const uint64_t quota_bytes = space().quota_bytes;
  spdlog::warn("etcd has reached its quota of {}. Making room.", FormatSize(quota_bytes));
  ASSIGN_OR_RETURN(const int64_t revision, etcd_.Delete(KeyRange::Under(keys::kBallast)));
  RETURN_IF_ERROR(etcd_.Compact(revision, /*wait=*/true));
  uint64_t largest = 0;
  for (const std::string& address : members_) {
    Etcd member({address}, credentials_);
    // One that is down either rejoins with a new file, or raises the alarm again.
    absl::StatusOr<etcdserverpb::StatusResponse> status = member.Status();
    if (!status.ok()) continue;
    if (status->file_bytes() > quota_bytes / 2) {
      RETURN_IF_ERROR(member.Defragment());
      ASSIGN_OR_RETURN(*status, member.Status());
    }
    largest = std::max(largest, status->file_bytes());
  }
  if (largest > quota_bytes - std::min(quota_bytes / 64, kMaxMarginBytes)) {
    return absl::ResourceExhaustedError(
        fmt::format("its keys alone take {} of its quota of {}. Delete those of other programs, or "
                    "restart its members with a larger quota",
                    FormatSize(largest), FormatSize(quota_bytes)));
  }
  RETURN_IF_ERROR(etcd_.DisarmSpaceAlarms());
  spdlog::info("etcd takes writes again, and holds {}.", FormatSize(largest));
  return Measure();
}

}  // namespace coppice::tree
