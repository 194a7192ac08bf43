#pragma once

#include <asio/ip/address.hpp>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

// What the kernel says of this machine's network. Nothing here sends a packet.
namespace bellows::net {

/// One address of one interface.
struct OwnAddress {
  asio::ip::address address;
  std::string interface;
  bool is_running = true;     ///< The interface is up, and has a carrier.
  bool is_virtual = false;    ///< A bridge, a tunnel or loopback, which may lead nowhere.
  bool is_temporary = false;  ///< An IPv6 address that will be given up, or is not yet usable.
  std::optional<std::uint32_t> default_metric;  ///< Of the best default route by that interface.
};

/// In the kernel's order. Throws Error.
std::vector<OwnAddress> own_addresses();

/// The address that packets to `peer` would come from. Nothing if there is no route.
std::optional<asio::ip::address> source_for(const asio::ip::address& peer);

}  // namespace bellows::net
