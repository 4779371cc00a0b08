#include "cli/transfer_channels.h"

namespace coppice::cli {

std::shared_ptr<grpc::Channel> TransferChannels::To(const std::string& address) {
  Lock lock(mutex_);
  if (ping_timeout_ == Credentials::kPingTimeout) return nullptr;
  std::shared_ptr<grpc::Channel>& channel = channels_[address];
  if (!channel) channel = credentials_.ConnectToHost(address, ping_timeout_);
  return channel;
}

void TransferChannels::NoteUnanswered(std::chrono::nanoseconds lasted) {
  constexpr int kGrowth = 8;
  Lock lock(mutex_);
  if (lasted < ping_timeout_ || ping_timeout_ > std::chrono::minutes(10)) return;
  ping_timeout_ *= kGrowth;
  channels_.clear();
}

}  // namespace coppice::cli
