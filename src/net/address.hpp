#pragma once

#include <asio/ip/tcp.hpp>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "net/interfaces.hpp"
#include "wire/peer.hpp"

namespace bellows::net {

using Endpoint = asio::ip::tcp::endpoint;

// A node's address is IP:PORT, then ",IP:PORT" if its bulk lane has an interface of its own.

/// The address of this machine that `host` stands for: it is an IP address, an interface or a host
/// name, or empty for loopback. A wildcard, or the machine's own name, stands for the address that
/// other machines are likeliest to reach. `peer` is one of them, if any is known. Throws Error.
asio::ip::address local_address(const std::string& host,
                                const std::optional<asio::ip::address>& peer = std::nullopt);

/// What speaks for one of a machine's addresses, beside its interface and its routes.
struct Clues {
  enum class Wanted : std::uint8_t { kHostName, kV4, kV6 };
  Wanted wanted = Wanted::kHostName;
  std::vector<asio::ip::address> of_host_name;
  std::optional<asio::ip::address> towards_job;  ///< The kernel's choice, for packets to a peer.
};

/// The one that other machines are likeliest to reach, or the first of equals.
std::optional<asio::ip::address> best_address(std::vector<OwnAddress> own, const Clues& clues);

std::string format_endpoint(const Endpoint& endpoint);

/// Gives nothing if the address is malformed.
std::optional<Endpoint> endpoint_of(std::string_view address, wire::Lane lane);

}  // namespace bellows::net
