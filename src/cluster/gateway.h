#pragma once

// The gateway is a hidden member that ends the machines' TCP and TLS connections to the outside. So
// all of their state is in the cut, and only whole requests and answers cross its edge.
//
// How fast a server answers must not show. Say that two requests leave the gateway, at 1.000 s and
// at 1.005 s. The clock runs on to 1.020 s, kAnswerDelay after the first, and is held there. Each
// answer is an input at that instant, in any order. With the last of them the gateway is given
// both, in the order of the requests, and the clock is free again. So siblings that get the same
// answers stay identical, and no guest's timeout runs while a server thinks.

#include <chrono>
#include <map>
#include <string>
#include <string_view>

#include "base/status.h"
#include "base/units.h"
#include "cluster/agent_state.h"
#include "cluster/messages.pb.h"

namespace coppice {

struct Cut;

// No machine can have this name, since it is no host name.
inline constexpr std::string_view kGatewayName = "outside_gateway";
inline constexpr GuestDuration kAnswerDelay = std::chrono::milliseconds(20);

// Adds a last member, which is about to boot with the first one's kernel, a copy of its disk, and
// `programs` by their names in /run/coppice. Requires a cut that no recorded history leads to.
absl::Status AddGateway(Cut& cut, const std::map<std::string, std::string>& programs,
                        const OutsideRules& rules);
// For a cut whose gateway has just had a member added after it. Exchanges their places.
void MoveGatewayToEnd(Cut& cut);

// The host's end of the gateway's port (protocol/gateway.h). Each function requires
// `channel.gateway`. They trust nothing that the gateway says, and do not look into requests.
namespace gateway_channel {

// `window_end` is that of the window in which the gateway said this.
void Receive(AgentState& channel, std::string_view bytes, GuestTime window_end,
             GuestDuration window);
// One that is refused changes nothing.
absl::Status Apply(AgentState& channel, const Input::Outside& input, GuestTime now);
// The instant that the clock must not pass, or GuestTime::max().
GuestTime HeldAt(const AgentState& channel);
// Whether a server has failed a guest since an agent began to act. It takes any member's channel.
bool HasFailedAgent(const AgentState& channel);
// Whether a saved state could be that of a cluster at `now`.
bool IsSound(const saved::Gateway& state, GuestTime now, GuestDuration window);

}  // namespace gateway_channel
}  // namespace coppice
