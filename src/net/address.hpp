#pragma once

#include <asio/ip/tcp.hpp>
#include <optional>
#include <string>
#include <string_view>

#include "wire/peer.hpp"

namespace bellows::net {

using Endpoint = asio::ip::tcp::endpoint;

// A node's address is IP:PORT, then ",IP:PORT" if its bulk lane has an interface of its own.

/// The address of this machine that `host` stands for: it is an IP address, an interface or a host
/// name, or empty for loopback. For a wildcard it is the host name's. Throws Error.
asio::ip::address local_address(const std::string& host);

std::string format_endpoint(const Endpoint& endpoint);

/// Gives nothing if the address is malformed.
std::optional<Endpoint> endpoint_of(std::string_view address, wire::Lane lane);

}  // namespace bellows::net
