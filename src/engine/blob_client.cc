#include "engine/blob_client.h"

#include <absl/cleanup/cleanup.h>

#include "base/watchdog.h"
#include "engine/scheduler.h"
#include "engine/wire.h"

namespace coppice {
namespace {

engine::BlobCall About(engine::BlobCall::Kind kind, std::span<const Hash> hashes) {
  engine::BlobCall call;
  call.set_kind(kind);
  call.set_hashes(hashes.data(), hashes.size_bytes());
  return call;
}

thread_local uint64_t reads_waited_for = 0;

}  // namespace

uint64_t BlobClient::reads_by_this_thread() { return reads_waited_for; }

BlobClient::BlobClient(std::vector<FileDescriptor> sockets, WallDuration keep_slot)
    : keep_slot_(keep_slot) {
  for (size_t i = 0; i < sockets.size(); ++i) {
    (i % 4 == 0 ? writes_ : reads_).Add(std::make_unique<Channel>(std::move(sockets[i])));
  }
}

absl::StatusOr<std::vector<std::string>> BlobClient::Get(std::span<const Hash> hashes) {
  return GetNear(hashes, {});
}

absl::StatusOr<std::vector<std::string>> BlobClient::GetNear(std::span<const Hash> hashes,
                                                             std::span<const Hash> neighbours) {
  engine::BlobCall call = About(engine::BlobCall::GET, hashes);
  call.set_neighbours(std::string(HashesBytes(neighbours)));
  call.set_eager(Scheduler::CallerMaySpin());
  ++reads_waited_for;
  ASSIGN_OR_RETURN(engine::BlobAnswer answer, reads_.Call(call, WallClock::now() + keep_slot_));
  return TakeBlobs(*answer.mutable_blobs());
}

absl::StatusOr<std::vector<bool>> BlobClient::Has(std::span<const Hash> hashes) {
  ASSIGN_OR_RETURN(const engine::BlobAnswer answer,
                   writes_.Call(About(engine::BlobCall::HAS, hashes)));
  return std::vector<bool>(answer.has().begin(), answer.has().end());
}

absl::StatusOr<std::vector<bool>> BlobClient::Gather(std::span<const Hash> hashes) {
  ASSIGN_OR_RETURN(const engine::BlobAnswer answer,
                   writes_.Call(About(engine::BlobCall::GATHER, hashes)));
  return std::vector<bool>(answer.has().begin(), answer.has().end());
}

absl::Status BlobClient::Put(std::span<const std::string> blobs) {
  engine::BlobCall call;
  call.set_kind(engine::BlobCall::PUT);
  // The message only borrows the blobs, since a copy would be megabytes of fresh memory.
  for (const std::string& blob : blobs) {
    call.mutable_blobs()->UnsafeArenaAddAllocated(const_cast<std::string*>(&blob));
  }
  const absl::Cleanup give_back = [&] {
    call.mutable_blobs()->UnsafeArenaExtractSubrange(0, call.blobs_size(), nullptr);
  };
  return writes_.Call(call).status();
}

absl::StatusOr<std::vector<uint32_t>> BlobClient::StoredSizes(std::span<const Hash> hashes) {
  ASSIGN_OR_RETURN(const engine::BlobAnswer answer,
                   writes_.Call(About(engine::BlobCall::STORED_SIZES, hashes)));
  return std::vector<uint32_t>(answer.stored_sizes().begin(), answer.stored_sizes().end());
}

void BlobClient::Lines::Add(std::unique_ptr<Channel> channel) {
  Lock lock(mutex_);
  free_.push_back(std::move(channel));
  added_.notify_one();
}

std::unique_ptr<Channel> BlobClient::Lines::Take(std::optional<WallTime> deadline) {
  Lock lock(mutex_);
  while (free_.empty()) {
    if (deadline && WallClock::now() >= *deadline) return nullptr;
    deadline ? void(lock.WaitUntil(added_, *deadline)) : lock.Wait(added_);
  }
  std::unique_ptr<Channel> channel = std::move(free_.back());
  free_.pop_back();
  return channel;
}

absl::StatusOr<engine::BlobAnswer> BlobClient::Lines::Call(const engine::BlobCall& call,
                                                           WallTime lend_at) {
  const OutsideWait for_the_daemon;
  std::optional<Scheduler::Blocked> blocked;
  std::unique_ptr<Channel> channel = Take(lend_at);
  if (channel == nullptr) {
    blocked.emplace();
    channel = Take(std::nullopt);
  }
  channel->SendAndWait(call);
  if (call.eager()) channel->Expect();
  if (!blocked && !channel->AwaitMessage(lend_at)) blocked.emplace();
  engine::BlobAnswer answer;
  const absl::Status received = channel->Receive(answer);
  Add(std::move(channel));
  RETURN_IF_ERROR(received);
  RETURN_IF_ERROR(ToStatus(answer.error()));
  return answer;
}

}  // namespace coppice
