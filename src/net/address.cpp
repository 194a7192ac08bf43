#include "net/address.hpp"

#include <net/if.h>

#include <algorithm>
#include <array>
#include <asio/io_context.hpp>
#include <asio/ip/host_name.hpp>
#include <charconv>
#include <cstdint>
#include <tuple>

#include "base/check.hpp"

namespace bellows::net {
namespace {

using Address = asio::ip::address;

bool is_link_local(const Address& address) {
  constexpr std::uint32_t kNetwork = 0xa9fe;  // 169.254
  return address.is_v6() ? address.to_v6().is_link_local()
                         : address.to_v4().to_uint() >> 16 == kNetwork;
}

/// Containers, virtual machines and management controllers have networks that end at this machine,
/// often with the same address on every one. Only their usual names give them away.
bool is_internal(const OwnAddress& own) {
  constexpr std::array kPrefixes{"br-",    "cali",  "cilium",  "cni",   "docker", "flannel",
                                 "idrac",  "incus", "kube-",   "lxc",   "lxd",    "nodelocaldns",
                                 "podman", "usb",   "vboxnet", "virbr", "vmnet"};
  return !own.default_metric &&
         std::ranges::any_of(kPrefixes, [&](auto one) { return own.interface.starts_with(one); });
}

std::vector<Address> resolve(const std::string& host) {
  asio::io_context io;
  asio::error_code unknown;
  std::vector<Address> found;
  for (const auto& entry :
       asio::ip::tcp::resolver(io).resolve(host, "", asio::ip::tcp::resolver::flags(), unknown))
    found.push_back(entry.endpoint().address());
  std::ranges::stable_partition(found, &Address::is_v4);
  return found;
}

bool is_own_name(const std::string& host) {
  const auto first_label = [](const std::string& name) { return name.substr(0, name.find('.')); };
  return first_label(host) == first_label(asio::ip::host_name()) &&
         first_label(host) != "localhost";
}

bool can_listen_on(const Address& address) {
  asio::io_context io;
  asio::ip::tcp::socket socket(io);
  const Endpoint endpoint(address, 0);
  asio::error_code error;
  socket.open(endpoint.protocol(), error);
  if (!error) socket.bind(endpoint, error);
  return error.value() != EADDRNOTAVAIL && error.value() != EAFNOSUPPORT;
}

/// A machine with no network can still run a job by itself.
Address outward_address(const Clues& clues) {
  std::vector<OwnAddress> own = own_addresses();
  std::erase_if(own, [](const auto& one) { return !one.is_running || one.address.is_loopback(); });
  return best_address(own, clues).value_or(asio::ip::address_v4::loopback());
}

std::optional<Address> address_of_interface(const std::string& name, const Clues& clues) {
  // The kernel would cut a longer name short.
  if (name.size() >= IFNAMSIZ || if_nametoindex(name.c_str()) == 0) return std::nullopt;
  std::vector<OwnAddress> own = own_addresses();
  std::erase_if(own, [&](const auto& one) { return one.interface != name; });
  if (const auto best = best_address(own, clues)) return best;
  throw Error("cannot listen on {}: that interface has {}; choose another from `ip address`", name,
              own.empty() ? "no address" : "only a link-local address");
}

}  // namespace

std::optional<Address> best_address(std::vector<OwnAddress> own, const Clues& clues) {
  // Such an address holds the number of an interface, which means nothing on another machine.
  std::erase_if(own, [](auto& one) { return one.address.is_v6() && is_link_local(one.address); });
  if (own.empty()) return std::nullopt;
  const auto towards_job = std::ranges::find(own, clues.towards_job, &OwnAddress::address);
  const auto merit = [&](const OwnAddress& one) {
    const bool is_ordinary = !is_internal(one) && !is_link_local(one.address);
    const bool is_named = is_ordinary && std::ranges::count(clues.of_host_name, one.address) > 0;
    const bool leads_to_job = towards_job != own.end() && one.interface == towards_job->interface &&
                              one.address.is_v6() == towards_job->address.is_v6();
    return std::tuple(
        is_named && clues.wanted == Clues::Wanted::kHostName, leads_to_job, !is_internal(one),
        is_ordinary, !one.is_temporary, one.address == clues.towards_job,
        clues.wanted == (one.address.is_v6() ? Clues::Wanted::kV6 : Clues::Wanted::kV4), is_named,
        one.default_metric.has_value(), UINT32_MAX - one.default_metric.value_or(0),
        !one.is_virtual, one.address.is_v4());
  };
  return std::ranges::max_element(own, {}, merit)->address;
}

Address local_address(const std::string& host, const std::optional<Address>& peer) {
  if (host.empty()) return asio::ip::address_v4::loopback();
  Clues clues{.towards_job = peer ? source_for(*peer) : std::nullopt};
  asio::error_code is_a_name;
  const Address literal = asio::ip::make_address(host, is_a_name);
  if (!is_a_name && literal.is_unspecified()) {
    clues.wanted = literal.is_v6() ? Clues::Wanted::kV6 : Clues::Wanted::kV4;
    clues.of_host_name = resolve(asio::ip::host_name());
    return outward_address(clues);
  }
  if (const auto address = is_a_name ? address_of_interface(host, clues) : std::nullopt)
    return *address;
  const std::vector<Address> found = is_a_name ? resolve(host) : std::vector{literal};
  // /etc/hosts often gives the machine's own name a loopback address. Debian's is 127.0.1.1.
  const Address debians = asio::ip::make_address("127.0.1.1");
  if (is_a_name && (is_own_name(host) || std::ranges::count(found, debians) > 0)) {
    clues.of_host_name = found;
    return outward_address(clues);
  }
  if (const auto ours = std::ranges::find_if(found, can_listen_on); ours != found.end())
    return *ours;
  throw Error("cannot listen on '{}': {}; give an IP address, interface or name of this machine",
              host,
              found.empty() ? "there is no such interface or host"
                            : "no interface here has the address " + found[0].to_string());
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
