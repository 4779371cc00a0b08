#include "machine/devices/balloon.h"

#include "base/units.h"

namespace coppice {
namespace {

enum : unsigned { kInflateQueue, kDeflateQueue, kReportingQueue };

constexpr uint64_t kFeatureReporting = 1 << 5;
constexpr VirtioDevice::Identity kIdentity = {
    .id = 5, .features = kFeatureReporting, .queue_count = 3, .queue_size = 32};

// Linux reports up to 32 blocks of up to 4 MiB at once.
constexpr uint64_t kMaxRequestBytes = 128_MiB;

}  // namespace

BalloonDevice::BalloonDevice(VirtioState& state, GuestRam& ram)
    : VirtioDevice(kIdentity, state, ram) {}

uint64_t BalloonDevice::Notify(unsigned queue) {
  // No bytes move, so this costs the guest far less than a transfer of that size.
  constexpr uint64_t kDiscount = 32;
  const uint64_t transfer_cycles = Queue(queue).ServeAll(kMaxRequestBytes, [&](Request& request) {
    if (queue != kReportingQueue) return;
    while (const uint64_t count = request.out.WholePagesAhead()) {
      ram_.DiscardPages(*request.out.TakeWholePage(), count);
      request.out.Skip((count - 1) * kPageBytes);
      work_.reported_pages += count;
    }
  });
  return transfer_cycles / kDiscount;
}

}  // namespace coppice
