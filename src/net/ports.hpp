#pragma once

#include <asio/ip/tcp.hpp>
#include <cstdint>
#include <optional>
#include <vector>

#include "wire/job.pb.h"

namespace bellows::net {

/// Ports that may be listened on, with both ends included. Port 0 is the kernel's choice.
struct PortRange {
  std::uint16_t lowest = 0;
  std::uint16_t highest = 0;
};

/// The job's `--ports`, if it has any.
std::optional<PortRange> ports_of(const wire::Settings& settings);

/// All of them, from a random one on, so that processes which start together seldom collide.
std::vector<std::uint16_t> ports_to_try(PortRange range);

/// Opens `acceptor` afresh and listens. A port whose last connections still linger counts as free.
asio::error_code listen_at(asio::ip::tcp::acceptor& acceptor,
                           const asio::ip::tcp::endpoint& endpoint);

}  // namespace bellows::net
