#include "engine/budget.h"

#include <algorithm>

#include "base/fault_point.h"
#include "engine/reserved_bytes.h"

namespace coppice {
namespace {

constexpr auto kRelaxed = std::memory_order_relaxed;

// Few enough that a member in a write storm comes back within a fraction of a millisecond.
constexpr uint64_t kAllowancePages = 64;
// Pages on their way to and from the store need buffers in both processes, which no allowance
// covers, and need them just when the budget is full.
constexpr int64_t kBufferBytes = 48_MiB;
// Of what the budget leaves for pages, the rest is for those that clusters share.
constexpr double kReservablePart = 0.7;
// Buffers and caches come and go, and must not decide whether a modest load is admitted.
constexpr double kAlwaysReservablePart = 0.5;
// However far a cluster is over its share, it need leave no more than this part of the budget free.
constexpr double kMaxHeadroomPart = 0.25;
// A burst by unattended clusters takes half of the room at most, and the rest comes to them about
// as fast as pages can be spilled. So there is room for a cluster that someone starts to wait for.
constexpr double kReleasedBytesPerSecond = 512_MiB;

// Five members that each touch as many pages as they can in a step, after a long quiet.
constexpr uint64_t kLeastSpareBytes = 192_MiB;
// Loans take at most this part of what could still be reserved. But a few are always granted, so
// that a host which is fully reserved can advance paused clusters too.
constexpr double kLendablePart = 0.25;
constexpr int64_t kLeastLoans = 4;

// A test that counts the places on a host must not depend on the size of its processes, or on how
// long its clusters have rested.
bool IsRoomFixed() { return BugPlanted("budget.fixed_room"); }

int64_t MostReservable(int64_t limit_bytes, uint64_t other_bytes) {
  if (IsRoomFixed()) other_bytes = limit_bytes;
  const int64_t for_pages = limit_bytes - static_cast<int64_t>(other_bytes);
  return static_cast<int64_t>(
      std::max(for_pages * kReservablePart, limit_bytes * kAlwaysReservablePart));
}

std::string InMiB(int64_t bytes) { return fmt::format("{:.1f} MiB", bytes / double{1_MiB}); }

}  // namespace

Budget::Need Budget::Need::Of(const Cut& cut) { return Of(cut.members.size(), MemoryBytes(cut)); }

Budget::Need Budget::Need::Of(size_t machines, uint64_t memory_bytes) {
  return {ReservedBytes(machines, memory_bytes, /*paused=*/true),
          ReservedBytes(machines, memory_bytes, /*paused=*/false)};
}

uint64_t MemoryBytes(const Cut& cut) {
  uint64_t bytes = 0;
  for (const Cut::Member& member : cut.members) bytes += member.machine.memory.size_bytes();
  return bytes;
}

Budget::Budget(uint64_t limit_bytes)
    : limit_bytes_(limit_bytes),
      margin_bytes_(limit_bytes / 16),
      buffer_bytes_(std::min<int64_t>(kBufferBytes, limit_bytes / 8)),
      // The last part is for what grows between two measurements.
      usable_bytes_(limit_bytes - buffer_bytes_ - std::min(limit_bytes / 16, 128_MiB)),
      share_bytes_(usable_bytes_),
      room_bytes_(usable_bytes_) {}

// Not the margin, where a burst of buffers would land before the spares could be given back.
uint64_t Budget::RoomForSpares(const Usage& usage) const {
  const int64_t used = usage.pool_bytes + usage.other_bytes;
  return std::max<int64_t>(usable_bytes_ - margin_bytes_ / 2 - used, 0);
}

absl::StatusOr<Budget::Reservations> Budget::Reserve(int count, Need need, bool running,
                                                     bool unchecked) {
  const uint64_t bytes = running ? need.running_bytes : need.paused_bytes;
  Reservations reservations;
  Lock lock(mutex_);
  if (!unchecked) RETURN_IF_ERROR(Admit(count, count * bytes));
  for (int i = 0; i < count; ++i) {
    Resize(*reservations.emplace_back(std::make_unique<Reservation>(*this, need)), bytes);
  }
  return reservations;
}

absl::Status Budget::ReserveToRun(std::span<Reservation* const> reservations, bool unchecked) {
  Lock lock(mutex_);
  uint64_t more_bytes = 0;
  for (const Reservation* each : reservations)
    more_bytes += each->need_.running_bytes - each->entitled_bytes();
  if (!unchecked) RETURN_IF_ERROR(Admit(reservations.size(), more_bytes));
  for (Reservation* each : reservations) Resize(*each, each->need_.running_bytes);
  return absl::OkStatus();
}

absl::Status Budget::Admit(size_t count, uint64_t bytes) const {
  if (bytes <= Reservable()) return absl::OkStatus();
  // A disk that fails, unlike one that is full, may work again with nothing pruned.
  if (absl::IsUnavailable(stuck_) && std::cmp_less_equal(bytes, ReservableBySpilling())) {
    return WithContext(stuck_, "no room can be made for now");
  }
  return absl::ResourceExhaustedError(fmt::format(
      "{} clusters need {} reserved, and only {} can be: the budget is {}, with {} in use and {} "
      "reserved{}. Ask for fewer, prune or pause others, or give the host more memory",
      count, InMiB(bytes), InMiB(Reservable()), InMiB(limit_bytes_),
      InMiB(usage_.pool_bytes + usage_.other_bytes), InMiB(reserved_bytes_),
      stuck_.ok() ? "" : fmt::format(" ({})", std::string(stuck_.message()))));
}

// Pages in use do not count against a new cluster so long as they can be moved out of its way.
int64_t Budget::ReservableBySpilling() const {
  return MostReservable(limit_bytes_, usage_.other_bytes) - reserved_bytes_;
}

uint64_t Budget::Reservable() const {
  int64_t bytes = ReservableBySpilling();
  // What a heavy cluster has had to leave free is for those that were admitted already.
  if (!stuck_.ok()) bytes = std::min(bytes, margin_bytes_ / 2 - excess_bytes());
  return std::max<int64_t>(bytes, 0);
}

int64_t Budget::unpromised_bytes() const {
  return room_bytes_.load(kRelaxed) - promised_bytes_.load(kRelaxed) - margin_bytes_;
}

int64_t Budget::excess_bytes() const {
  return excess_for_light_bytes() + HeadroomFor(largest_bytes_.load(kRelaxed));
}

int64_t Budget::HeadroomFor(int64_t private_bytes) const {
  return std::clamp<int64_t>(private_bytes - share_bytes_.load(kRelaxed), 0,
                             limit_bytes_ * kMaxHeadroomPart);
}

// Among hundreds of clusters that mostly rest, any that is in use is over an equal share.
bool Budget::IsAmongLargest(const MemoryUse& use) const {
  return std::cmp_greater(use.footprint_bytes(), largest_bytes_.load(kRelaxed) / 2);
}

bool Budget::IsHeavy(const MemoryUse& use) const {
  return std::cmp_greater(use.footprint_bytes(), share_bytes_.load(kRelaxed)) &&
         IsAmongLargest(use);
}

// Heavy clusters are stopped while all that they have in RAM still fits on the disk, with some room
// left for the others. So their spills and checkpoints need not be refused, which would keep that
// RAM from the others. The sums are older than `use`.
bool Budget::IsOverDiskShare(const MemoryUse& use) const {
  if (use.spilled_bytes == 0 || !IsHeavy(use)) return false;
  const uint64_t in_ram = std::max(use.private_bytes(), heavy_private_bytes_.load(kRelaxed));
  const uint64_t spilled = std::max(use.spilled_bytes, heavy_spilled_bytes_.load(kRelaxed));
  const uint64_t for_others = std::min<uint64_t>(spilled, limit_bytes_ * kMaxHeadroomPart);
  return disk_room_bytes_.load(kRelaxed) < in_ram + for_others;
}

void Budget::NoteHeavy(uint64_t private_bytes, uint64_t spilled_bytes) {
  heavy_private_bytes_.store(private_bytes, kRelaxed);
  heavy_spilled_bytes_.store(spilled_bytes, kRelaxed);
}

void Budget::NoteLargest(uint64_t private_bytes) { largest_bytes_.store(private_bytes, kRelaxed); }

bool Budget::running_out() const { return room_bytes_.load(kRelaxed) < margin_bytes_ / 2; }

uint64_t Budget::RoomForGuesses() const {
  if (unpromised_bytes() < margin_bytes_ / 2) return 0;
  return std::min<uint64_t>(margin_bytes_ / 4, 256_MiB);
}

void Budget::NoteUsage(Usage usage) {
  Lock lock(mutex_);
  usage_ = usage;
  least_spare_bytes_.store(std::min(kLeastSpareBytes, RoomForSpares(usage) / 4), kRelaxed);
  least_other_bytes_ = std::min(least_other_bytes_, usage.other_bytes);
  // What grows outside the pool while memory is short is charged first to what is kept for buffers.
  // Otherwise a spill's buffers would take the margin of the clusters within their reservation.
  const int64_t other = usage.other_bytes;
  charged_other_bytes_ =
      excess_bytes() > 0 ? std::clamp(charged_other_bytes_, other - buffer_bytes_, other) : other;
  const int64_t room =
      usable_bytes_ - static_cast<int64_t>(usage.pool_bytes) - charged_other_bytes_;
  room_bytes_.store(room, kRelaxed);
  measure_at_bytes_.store(room - std::min<int64_t>(margin_bytes_ / 8, 16_MiB), kRelaxed);
  const int64_t for_clusters = std::max(usable_bytes_ - other - resting_bytes_, usable_bytes_ / 4);
  // Resting clusters may wake, so together they have one share. A hog then leaves them headroom.
  const int64_t sharers = running_count_ + (resting_bytes_ > 0 ? 1 : 0);
  const int64_t share = for_clusters / std::max<int64_t>(sharers, 1);
  // While no room can be made, what a pruned cluster leaves does not go to those that filled it.
  if (stuck_.ok() || share < share_bytes_) share_bytes_.store(share, kRelaxed);

  const auto now = std::chrono::steady_clock::now();
  const std::chrono::duration<double> passed = now - std::exchange(measured_, now);
  const double still_held = held_back_bytes_ - kReleasedBytesPerSecond * passed.count();
  held_back_bytes_.store(std::max({still_held, unpromised_bytes() / 2.0, 0.0}), kRelaxed);
}

void Budget::NoteStuck(absl::Status stuck) {
  Lock lock(mutex_);
  stuck_ = std::move(stuck);
}

void Budget::AwaitSpending(std::chrono::steady_clock::time_point deadline) {
  Lock lock(mutex_);
  if (room_bytes_.load(kRelaxed) > measure_at_bytes_.load(kRelaxed)) {
    lock.WaitUntil(spent_, deadline);
  }
}

Budget::Usage Budget::usage() const {
  Lock lock(mutex_);
  return usage_;
}

uint64_t Budget::reserved_bytes() const {
  Lock lock(mutex_);
  return reserved_bytes_;
}

uint64_t Budget::reservable_bytes_if_empty() const {
  Lock lock(mutex_);
  return MostReservable(limit_bytes_, std::min(least_other_bytes_, usage_.other_bytes));
}

uint64_t Budget::reservable_bytes() const {
  Lock lock(mutex_);
  return Reservable();
}

void Budget::Resize(Reservation& reservation, int64_t bytes, bool resting) {
  const int64_t before = reservation.bytes_.exchange(bytes);
  const bool was_resting = reservation.resting_.exchange(resting);
  const int64_t paused_bytes = reservation.need_.paused_bytes;
  reserved_bytes_ += bytes - before;
  resting_bytes_ += (resting ? bytes : 0) - (was_resting ? before : 0);
  running_count_ +=
      int{!resting && bytes > paused_bytes} - int{!was_resting && before > paused_bytes};
  const int64_t promised = std::max<int64_t>(bytes - reservation.allocated_bytes_, 0);
  promised_bytes_ += promised - reservation.promised_bytes_.exchange(promised);
}

void Budget::Reservation::ShrinkToPaused() {
  Lock lock(budget_.mutex_);
  budget_.Resize(*this, need_.paused_bytes);
}

void Budget::Reservation::ShrinkWhileResting(uint64_t held_bytes) {
  Lock lock(budget_.mutex_);
  if (entitled_bytes() != need_.running_bytes || IsRoomFixed()) return;
  const uint64_t least_bytes = LeastRestingBytes(need_.running_bytes);
  budget_.Resize(*this, std::clamp(held_bytes, least_bytes, need_.running_bytes), true);
}

void Budget::GrantLoans() {
  for (; !borrowers_.empty(); borrowers_.pop_front()) {
    Reservation& next = *borrowers_.front();
    const int64_t bytes = next.need_.running_bytes;
    if (loan_count_ >= kLeastLoans && lent_bytes_ + bytes > Reservable() * kLendablePart) break;
    ++loan_count_;
    lent_bytes_ += bytes;
    next.loan_ = Reservation::Loan::kHeld;
  }
  loans_are_wanted_ = !borrowers_.empty();
}

bool Budget::Reservation::Borrow() {
  if (loan_ == Loan::kHeld) return true;
  Lock lock(budget_.mutex_);
  if (loan_ == Loan::kNone) {
    loan_ = Loan::kWanted;
    budget_.borrowers_.push_back(this);
  }
  budget_.GrantLoans();
  return loan_ == Loan::kHeld;
}

void Budget::Reservation::Repay() {
  if (loan_ == Loan::kNone) return;
  Lock lock(budget_.mutex_);
  const Loan loan = loan_.exchange(Loan::kNone);
  if (loan == Loan::kWanted) std::erase(budget_.borrowers_, this);
  if (loan == Loan::kHeld) {
    --budget_.loan_count_;
    budget_.lent_bytes_ -= need_.running_bytes;
  }
  budget_.GrantLoans();
}

void Budget::Reservation::Release() {
  Repay();
  Lock lock(budget_.mutex_);
  budget_.Resize(*this, 0);
}

uint64_t Budget::Reservation::Allowance(Purpose purpose, const MemoryUse& use) const {
  // A replay only rebuilds what the cluster had, and a request waits for no more than one step.
  const bool may_grow = purpose == Purpose::kUnattended || purpose == Purpose::kCommand;
  if (may_grow && budget_.IsOverDiskShare(use)) return 0;
  int64_t floor = 0;
  if (budget_.IsHeavy(use)) {
    floor = budget_.margin_bytes_ / 2 + budget_.HeadroomFor(use.private_bytes());
  }
  if (purpose == Purpose::kUnattended && budget_.IsAmongLargest(use)) {
    floor = std::max(floor, budget_.held_back_bytes_.load(kRelaxed));
  }
  if (budget_.unpromised_bytes() > floor) return kAllowancePages;
  const uint64_t entitled = purpose == Purpose::kReplay ? need_.running_bytes : usable_bytes();
  const bool within = purpose == Purpose::kRequest || use.private_bytes() < entitled;
  return within && budget_.room_bytes_.load(kRelaxed) > 0 ? kAllowancePages : 0;
}

void Budget::Reservation::Spend(uint64_t pages) {
  if (pages == 0) return;
  if (resting_.load(kRelaxed)) {
    Lock lock(budget_.mutex_);
    if (resting_) budget_.Resize(*this, need_.running_bytes);
  }
  const int64_t bytes = pages * kPageBytes;
  allocated_bytes_.fetch_add(bytes, kRelaxed);

  int64_t promised = promised_bytes_.load(kRelaxed);
  while (promised > 0 &&
         !promised_bytes_.compare_exchange_weak(promised, std::max<int64_t>(promised - bytes, 0))) {
  }
  if (promised > 0) budget_.promised_bytes_.fetch_sub(std::min(promised, bytes), kRelaxed);

  const int64_t room = budget_.room_bytes_.fetch_sub(bytes, kRelaxed);
  const int64_t measure_at = budget_.measure_at_bytes_.load(kRelaxed);
  if (room > measure_at && room - bytes <= measure_at) {
    Lock lock(budget_.mutex_);
    budget_.spent_.notify_one();
  }
}

bool Budget::Reservation::IsOverReservation(const MemoryUse& use) const {
  Lock lock(budget_.mutex_);
  return !budget_.stuck_.ok() && use.private_bytes() >= usable_bytes();
}

std::string Budget::Reservation::WhyStalled(const MemoryUse& use) const {
  if (budget_.IsOverDiskShare(use)) {
    return fmt::format(
        "waiting for disk space: its part of the host's disk is full: it holds {} in RAM and {} on "
        "disk, over its reservation of {}, and the {} that are left are for heavy clusters' RAM "
        "and "
        "for other clusters; free some space, or prune clusters",
        InMiB(use.private_bytes()), InMiB(use.spilled_bytes), InMiB(entitled_bytes()),
        InMiB(budget_.disk_room_bytes_));
  }
  std::string cause = "nothing is left";
  if (use.private_bytes() >= entitled_bytes()) {
    cause =
        fmt::format("it holds {} in RAM and {} on disk, over its reservation of {}",
                    InMiB(use.private_bytes()), InMiB(use.spilled_bytes), InMiB(entitled_bytes()));
    if (budget_.IsHeavy(use)) cause += " and its share of " + InMiB(budget_.share_bytes_);
  }
  Lock lock(budget_.mutex_);
  return fmt::format(
      "waiting for memory: the host's budget of {} is {}, and {}; {}", InMiB(budget_.limit_bytes_),
      budget_.stuck_.ok() && budget_.unpromised_bytes() > 0 ? "filling fast" : "full", cause,
      budget_.stuck_.ok() ? "room is being made" : std::string(budget_.stuck_.message()));
}

}  // namespace coppice
