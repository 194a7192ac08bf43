#include "net/address.hpp"

#include <ifaddrs.h>
#include <net/if.h>
#include <netinet/in.h>

#include <asio/io_context.hpp>
#include <asio/ip/host_name.hpp>
#include <charconv>
#include <cstdint>
#include <cstring>
#include <memory>

#include "base/check.hpp"

namespace bellows::net {
namespace {

template <class Predicate>
std::optional<asio::ip::address> find_interface(Predicate is_wanted) {
  ifaddrs* first = nullptr;
  if (getifaddrs(&first) != 0) return std::nullopt;
  const std::unique_ptr<ifaddrs, decltype(&freeifaddrs)> list(first, freeifaddrs);
  for (const ifaddrs* at = first; at != nullptr; at = at->ifa_next) {
    if (!is_wanted(*at) || at->ifa_addr == nullptr || at->ifa_addr->sa_family != AF_INET) {
      continue;
    }
    sockaddr_in found{};
    std::memcpy(&found, at->ifa_addr, sizeof found);
    return asio::ip::address_v4(ntohl(found.sin_addr.s_addr));
  }
  return std::nullopt;
}

/// Debian's /etc/hosts gives a machine's own name an address that no other machine can call.
asio::ip::address reachable(const asio::ip::address& resolved) {
  if (resolved != asio::ip::make_address("127.0.1.1")) return resolved;
  const auto leads_out = [](const ifaddrs& one) {
    return (one.ifa_flags & (IFF_RUNNING | IFF_LOOPBACK)) == IFF_RUNNING;
  };
  return find_interface(leads_out).value_or(resolved);
}

asio::ip::address resolve(const std::string& host) {
  asio::io_context io;
  asio::error_code error;
  const auto found =
      asio::ip::tcp::resolver(io).resolve(host, "", asio::ip::tcp::resolver::flags(), error);
  if (error || found.empty()) {
    throw Error("cannot listen on '{}': give an IP address, interface or name of this machine",
                host);
  }
  for (const auto& entry : found) {
    if (entry.endpoint().address().is_v4()) return reachable(entry.endpoint().address());
  }
  return found.begin()->endpoint().address();
}

}  // namespace

asio::ip::address local_address(const std::string& host) {
  if (host.empty()) return asio::ip::address_v4::loopback();
  asio::error_code error;
  const asio::ip::address literal = asio::ip::make_address(host, error);
  if (!error) return literal.is_unspecified() ? resolve(asio::ip::host_name()) : literal;
  const auto is_named = [&](const ifaddrs& one) { return host == one.ifa_name; };
  if (const auto address = find_interface(is_named)) return *address;
  return resolve(host);
}

std::string format_endpoint(const Endpoint& endpoint) {
  const std::string host = endpoint.address().to_string();
  return fmt::format("{}:{}", endpoint.address().is_v6() ? "[" + host + "]" : host,
                     endpoint.port());
}

std::optional<Endpoint> endpoint_of(std::string_view address, wire::Lane lane) {
  if (const std::size_t comma = address.find(','); comma != std::string_view::npos) {
    address = lane == wire::Lane::kBulk ? address.substr(comma + 1) : address.substr(0, comma);
  }
  const std::size_t colon = address.rfind(':');
  if (colon == std::string_view::npos) return std::nullopt;
  std::string_view host = address.substr(0, colon);
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);

  std::uint16_t port = 0;
  const char* end = address.data() + address.size();
  const auto parsed = std::from_chars(address.data() + colon + 1, end, port);
  asio::error_code error;
  const asio::ip::address ip = asio::ip::make_address(std::string(host), error);
  if (error || parsed.ec != std::errc() || parsed.ptr != end) return std::nullopt;
  return Endpoint(ip, port);
}

}  // namespace bellows::net
