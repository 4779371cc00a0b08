#pragma once

#include <boost/asio/ip/address.hpp>

namespace coppice {

using IpAddress = boost::asio::ip::address;

// False for every address that IANA's registries set aside: loopback, private, link-local, shared,
// multicast and so on. It is false too for an IPv6 address that leads to such an IPv4 one.
bool IsPublicAddress(const IpAddress& address);

}  // namespace coppice
