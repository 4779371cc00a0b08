#include "cli/host_watch.h"

#include <absl/random/random.h>
#include <absl/status/statusor.h>

#include <algorithm>
#include <chrono>
#include <condition_variable>
#include <mutex>

namespace coppice::cli {
namespace {

constexpr std::chrono::milliseconds kAskWitnessEvery{250};

absl::StatusOr<bool> SaysIsSilent(v1::Coppice::Stub& witness, const std::string& address,
                                  const std::stop_token& stop) {
  grpc::ClientContext context;
  context.set_deadline(std::chrono::system_clock::now() + kAskWitnessEvery);
  const std::stop_callback cancel(stop, [&] { context.TryCancel(); });
  v1::HostsRequest request;
  request.set_silent_only(true);
  v1::HostsReply reply;
  if (!witness.Hosts(&context, request, &reply).ok()) return absl::UnavailableError("no answer");
  return std::ranges::any_of(reply.hosts(), [&](const v1::Host& host) {
    return !host.serving() && host.address() == address;
  });
}

}  // namespace

std::jthread CancelIfSilent(grpc::ClientContext& call, std::string address,
                            std::vector<std::shared_ptr<v1::Coppice::Stub>> witnesses) {
  if (witnesses.empty()) return {};
  return std::jthread([&call, address = std::move(address),
                       witnesses = std::move(witnesses)](const std::stop_token& stop) {
    std::mutex mutex;
    std::condition_variable_any stopped;
    std::unique_lock lock(mutex);
    size_t next = absl::Uniform(absl::BitGen(), size_t{0}, witnesses.size());
    while (!stopped.wait_for(lock, stop, kAskWitnessEvery, [&] { return stop.stop_requested(); })) {
      const auto is_silent = SaysIsSilent(*witnesses[next % witnesses.size()], address, stop);
      if (!is_silent.ok()) ++next;
      if (is_silent.value_or(false)) return call.TryCancel();
    }
  });
}

}  // namespace coppice::cli
