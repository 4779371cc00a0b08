#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>

namespace coppice::gateway {

// The reply to a DNS query, or nothing if it deserves none. Every name that could be a public one
// has `address`.
std::string AnswerQuery(std::string_view query, std::array<uint8_t, 4> address);

}  // namespace coppice::gateway
