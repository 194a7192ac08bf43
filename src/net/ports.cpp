#include "net/ports.hpp"

#include <algorithm>
#include <numeric>
#include <random>

namespace bellows::net {
namespace {

constexpr int kBacklog = 4096;

}  // namespace

std::optional<PortRange> ports_of(const wire::Settings& settings) {
  if (settings.highest_port() == 0) return std::nullopt;
  return PortRange{static_cast<std::uint16_t>(settings.lowest_port()),
                   static_cast<std::uint16_t>(settings.highest_port())};
}

std::vector<std::uint16_t> ports_to_try(PortRange range) {
  std::vector<std::uint16_t> ports(range.highest - range.lowest + 1);
  std::iota(ports.begin(), ports.end(), range.lowest);
  std::random_device random;
  std::ranges::rotate(ports, ports.begin() + static_cast<std::ptrdiff_t>(random() % ports.size()));
  return ports;
}

asio::error_code listen_at(asio::ip::tcp::acceptor& acceptor,
                           const asio::ip::tcp::endpoint& endpoint) {
  asio::error_code error;
  acceptor.close(error);
  acceptor.open(endpoint.protocol(), error);
  if (!error) acceptor.set_option(asio::socket_base::reuse_address(endpoint.port() != 0), error);
  if (!error) acceptor.bind(endpoint, error);
  if (!error) acceptor.listen(kBacklog, error);
  return error;
}

}  // namespace bellows::net
