#include "net/interfaces.hpp"

#include <fmt/format.h>
#include <ifaddrs.h>
#include <linux/ethtool.h>
#include <linux/if_addr.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <net/route.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <algorithm>
#include <asio/io_context.hpp>
#include <asio/ip/udp.hpp>
#include <cerrno>
#include <cstring>
#include <fstream>
#include <iterator>
#include <map>
#include <memory>
#include <set>
#include <sstream>
#include <string_view>

#include "base/check.hpp"

namespace bellows::net {
namespace {

using Row = std::vector<std::string>;

/// The lines of a table in /proc that have so many columns.
std::vector<Row> read_table(const char* path, std::size_t columns) {
  std::vector<Row> rows;
  std::ifstream table(path);
  for (std::string line; std::getline(table, line);) {
    std::istringstream words(line);
    Row row(std::istream_iterator<std::string>(words), {});
    if (row.size() == columns) rows.push_back(std::move(row));
  }
  return rows;
}

std::map<std::string, std::uint32_t> default_metrics() {
  std::map<std::string, std::uint32_t> metrics;
  const auto note = [&](const std::string& interface, const std::string& flags, auto metric) {
    if ((std::stoul(flags, nullptr, 16) & RTF_REJECT) != 0) return;
    std::uint32_t& least = metrics.try_emplace(interface, UINT32_MAX).first->second;
    least = std::min(least, static_cast<std::uint32_t>(metric));
  };
  for (const Row& row : read_table("/proc/net/route", 11)) {
    const std::string& mask = row[7];
    if (mask == "00000000") note(row[0], row[3], std::stoul(row[6]));
  }
  for (const Row& row : read_table("/proc/net/ipv6_route", 10)) {
    const std::string& prefix_length = row[1];
    if (prefix_length == "00") note(row[9], row[8], std::stoul(row[5], nullptr, 16));
  }
  return metrics;
}

/// Each as 32 hexadecimal digits.
std::set<std::string> temporary_addresses() {
  constexpr unsigned kFlags = IFA_F_TEMPORARY | IFA_F_DEPRECATED | IFA_F_TENTATIVE;
  std::set<std::string> addresses;
  for (const Row& row : read_table("/proc/net/if_inet6", 6)) {
    if ((std::stoul(row[4], nullptr, 16) & kFlags) != 0) addresses.insert(row[0]);
  }
  return addresses;
}

/// It asks the driver, since /sys may show the interfaces of another network namespace.
bool is_virtual(const ifaddrs& interface) {
  if ((interface.ifa_flags & (IFF_LOOPBACK | IFF_POINTOPOINT)) != 0) return true;
  ethtool_drvinfo info{.cmd = ETHTOOL_GDRVINFO};
  ifreq request{};
  std::string_view(interface.ifa_name).copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_data = reinterpret_cast<char*>(&info);
  const int any = socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0);
  ioctl(any, SIOCETHTOOL, &request);
  close(any);
  const std::string_view driver = info.driver;
  return driver == "bridge" || driver == "dummy" || driver == "tun";
}

std::optional<asio::ip::address> address_of(const ifaddrs& interface) {
  const int family = interface.ifa_addr == nullptr ? AF_UNSPEC : interface.ifa_addr->sa_family;
  if (family != AF_INET && family != AF_INET6) return std::nullopt;
  asio::ip::udp::endpoint endpoint;
  std::memcpy(endpoint.data(), interface.ifa_addr,
              family == AF_INET ? sizeof(sockaddr_in) : sizeof(sockaddr_in6));
  return endpoint.address();
}

}  // namespace

std::vector<OwnAddress> own_addresses() {
  ifaddrs* first = nullptr;
  if (getifaddrs(&first) != 0) {
    throw Error("cannot list this machine's interfaces: {}; give --listen an IP address",
                std::strerror(errno));
  }
  const std::unique_ptr<ifaddrs, decltype(&freeifaddrs)> list(first, freeifaddrs);
  const auto metrics = default_metrics();
  const auto temporary = temporary_addresses();
  std::vector<OwnAddress> all;
  for (const ifaddrs* at = first; at != nullptr; at = at->ifa_next) {
    const auto address = address_of(*at);
    if (!address) continue;
    OwnAddress own{*address, at->ifa_name, (at->ifa_flags & IFF_RUNNING) != 0, is_virtual(*at)};
    own.is_temporary =
        address->is_v6() &&
        temporary.contains(fmt::format("{:02x}", fmt::join(address->to_v6().to_bytes(), "")));
    if (metrics.contains(own.interface)) own.default_metric = metrics.at(own.interface);
    all.push_back(std::move(own));
  }
  return all;
}

// To connect a datagram socket only looks up the route.
std::optional<asio::ip::address> source_for(const asio::ip::address& peer) {
  asio::io_context io;
  asio::ip::udp::socket socket(io);
  asio::error_code error;
  socket.connect({peer, 1}, error);
  return error ? std::nullopt : std::optional(socket.local_endpoint().address());
}

}  // namespace bellows::net
