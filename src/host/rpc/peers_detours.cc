// How calls find their way round a cut link, and back once it is mended.

#include <spdlog/spdlog.h>

#include <algorithm>
#include <random>

#include "host/rpc/peers.h"
#include "host/rpc/tunnel.h"

namespace coppice {
namespace {

constexpr std::chrono::seconds kRouteAnswersWithin{2};
constexpr std::chrono::seconds kTryRoutesEvery{2};
// In one search. Every host makes one when another dies, for as long as its lease lasts.
constexpr size_t kMaxCarriersTried = 3;

}  // namespace

std::string Peers::CarrierTo(const std::string& host) const {
  const Lock lock(mutex_);
  const auto found = detours_.find(host);
  return found == detours_.end() ? "" : found->second.carrier;
}

void Peers::NoteBrokenLink(const std::string& host) {
  if (const Lock lock(mutex_); !detours_.try_emplace(host).second) return;
  Post([this, host] {
    Spawn([this, host] {
      KeepDetour(host);
      Sleep(kTryRoutesEvery);
      const Lock lock(mutex_);
      detours_.erase(host);
    });
  });
}

// The direct link is tried last, or a host that has only just woken would seem to lack one.
void Peers::KeepDetour(const std::string& host) {
  const auto is_cut = [&] {
    return journal_.Read([&](const tree::Tree& tree) { return tree.IsAlive(host); }) &&
           !AnswersAfresh(host, nullptr);
  };
  std::optional<Detour> found = FindDetour(host);
  if (!found || !is_cut()) return;
  do {
    if (found) {
      spdlog::warn("the link to {} is cut, so calls go through {}", host, found->carrier);
      SetDetour(host, *std::move(found));
    }
    Sleep(kTryRoutesEvery);
    found = Answers(host, kRouteAnswersWithin) ? std::nullopt : FindDetour(host);
  } while (is_cut());
  spdlog::info("calls to {} go directly again", host);
  SetDetour(host, {});
}

std::optional<Peers::Detour> Peers::FindDetour(const std::string& host) {
  std::vector<std::string> carriers = Others();
  if (std::erase(carriers, host) == 0) return std::nullopt;
  std::erase_if(carriers, [&](const std::string& each) { return !CarrierTo(each).empty(); });
  std::ranges::shuffle(carriers, std::minstd_rand(std::random_device()()));
  std::optional<Detour> quickest;
  InParallel(std::min(carriers.size(), kMaxCarriersTried), [&](size_t i) {
    const auto place = Locate(carriers[i]);
    if (!place.ok()) return;
    // Each has a connection of its own, so that lanes stay apart. The inner one has the pings.
    const auto dial = [this, carrier = carriers[i], address = place->first](auto& context) {
      AddressTo(carrier, context);
      return peer::Peer::NewStub(credentials_.Connect(address))->Tunnel(&context);
    };
    auto opened = TunnelEntrance::Open(host, dial);
    if (!opened.ok()) return;
    Detour detour{carriers[i], *std::move(opened)};
    if (AnswersAfresh(host, detour.tunnel) && !quickest) quickest = std::move(detour);
  });
  return quickest;
}

bool Peers::AnswersAfresh(const std::string& host, std::shared_ptr<const TunnelEntrance> tunnel) {
  const auto place = Locate(host);
  if (!place.ok()) return false;
  Exchange exchange(
      *this, host, {.limit = kRouteAnswersWithin},
      NewLink(place->first, place->second, Credentials::kPingTimeout, std::move(tunnel)));
  return CallIn(exchange, &PeerStub::AsyncEcho, {}).ok();
}

void Peers::SetDetour(const std::string& host, Detour detour) {
  const Lock lock(mutex_);
  detours_[host] = std::move(detour);
  std::erase_if(links_, [&](const auto& link) { return link.first.first == host; });
  health_.ForgetSilence(host);
}

}  // namespace coppice
