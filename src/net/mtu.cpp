#include "net/mtu.hpp"

#include <netinet/in.h>
#include <sys/socket.h>

#include <algorithm>
#include <asio/ip/udp.hpp>
#include <chrono>
#include <cstddef>
#include <future>
#include <set>
#include <thread>

#include "base/clock.hpp"
#include "net/address.hpp"
#include "net/client.hpp"
#include "net/interfaces.hpp"

namespace bellows::net {
namespace {

constexpr std::size_t kMostEchoBytes = 20'000;  // Over two jumbo frames.
constexpr int kSmallSegmentBytes = 536;         // Every network carries these.
constexpr Seconds kGlance = 1;
// Longer than the kernel's own search for the MTU takes, where a site has turned that on.
constexpr Seconds kTrial = 5;
constexpr std::chrono::milliseconds kControlGap{200};
constexpr int kLeastControls = 3;
constexpr std::size_t kWitnesses = 2;

std::optional<std::size_t> mtu_towards(const asio::ip::address& peer) {
  asio::io_context io;
  asio::ip::udp::socket socket(io);
  asio::error_code error;
  socket.connect({peer, 1}, error);
  int mtu = 0;
  socklen_t size = sizeof mtu;
  if (error || getsockopt(socket.native_handle(), peer.is_v4() ? IPPROTO_IP : IPPROTO_IPV6,
                          peer.is_v4() ? IP_MTU : IPV6_MTU, &mtu, &size) != 0)
    return std::nullopt;
  return mtu;
}

class Paths {
 public:
  Paths(const Credentials& credentials, const wire::Settings& settings)
      : full_(credentials, settings), small_(credentials, settings, kSmallSegmentBytes) {}

  bool is_sound(const Endpoint& to) { return echoes(full_, to, kGlance); }

  /// A refusal comes at once, and a lost packet as silence. So does a full link, but that is as
  /// slow for small packets. Hundreds may join at once, and must not then add to what fills it.
  bool is_suspect(const Endpoint& to) {
    const auto is_lost = [&] {
      const Seconds began = steady_seconds();
      return !echoes(full_, to, kGlance) && steady_seconds() > began + kGlance / 2;
    };
    return is_lost() && echoes(small_, to, kGlance) && is_lost() && echoes(small_, to, kGlance);
  }

  /// Small packets must pass all the while, or it may be a pause, a partition or a busy link.
  bool drops_only_large_packets(const Endpoint& to) {
    if (!echoes(small_, to, kTrial)) return false;
    auto large = std::async(std::launch::async, [&] { return echoes(full_, to, kTrial); });
    int controls = 0;
    for (; large.wait_for(kControlGap) == std::future_status::timeout; ++controls) {
      if (!echoes(small_, to, kTrial / kLeastControls)) return false;
    }
    return !large.get() && controls >= kLeastControls;
  }

  /// Whether the node at `address` answers all the while, but never on its bulk lane's network.
  bool lacks_bulk_network(const std::string& address, Seconds patience) {
    const auto control = endpoint_of(address, wire::Lane::kControl);
    const auto bulk = endpoint_of(address, wire::Lane::kBulk);
    if (!control || !bulk || control->address() == bulk->address()) return false;
    for (const Seconds until = steady_seconds() + patience; steady_seconds() < until;) {
      if (echoes(small_, *bulk, patience) || !echoes(small_, *control, kGlance)) return false;
      std::this_thread::sleep_for(kControlGap);
    }
    return true;
  }

  std::optional<wire::JobStatus> status(const wire::Peer& coordinator) {
    wire::Request request;
    request.set_id(1);
    request.mutable_status();
    const auto reply = small_.ask(coordinator, request, kGlance);
    return reply && reply->has_status() ? std::optional(reply->status()) : std::nullopt;
  }

 private:
  static bool echoes(Client& client, const Endpoint& to, Seconds timeout) {
    wire::Request request;
    request.set_id(1);
    // Enough to fill one packet.
    const auto bytes = std::min(mtu_towards(to.address()).value_or(kMostEchoBytes), kMostEchoBytes);
    request.set_echo(std::string(bytes, 'e'));
    return client.ask({.address = format_endpoint(to)}, request, timeout).has_value();
  }

  Client full_;
  Client small_;
};

/// One path that works clears this machine.
std::optional<MtuFault> try_members(Paths& paths, const wire::JobStatus& job, wire::Lane lane,
                                    bool loses_all) {
  MtuFault fault{.loses_all = loses_all};
  std::set<asio::ip::address> machines;
  for (const auto& node : job.nodes()) {
    const auto at = endpoint_of(node.info().address(), lane);
    if (!at || node.tiles() == 0 || source_for(at->address()) == at->address()) continue;
    if (!machines.insert(at->address()).second) continue;
    if (!(loses_all ? paths.lacks_bulk_network(node.info().address(), 2 * kTrial)
                    : paths.drops_only_large_packets(*at)))
      return std::nullopt;
    if (fault.nodes.empty()) fault.address = at->address().to_string();
    fault.nodes.push_back(node.info().name());
    if (fault.nodes.size() == kWitnesses) break;
  }
  return fault.nodes.empty() ? std::nullopt : std::optional(fault);
}

}  // namespace

bool has_sound_path(const Credentials& credentials, const wire::Settings& settings,
                    const std::string& address) {
  const auto control = endpoint_of(address, wire::Lane::kControl);
  const auto bulk = endpoint_of(address, wire::Lane::kBulk);
  if (!control || !bulk || source_for(control->address()) == control->address()) return false;
  Paths paths(credentials, settings);
  return paths.is_sound(*control) && (*bulk == *control || paths.is_sound(*bulk));
}

std::optional<MtuFault> find_mtu_fault(const Credentials& credentials,
                                       const wire::Settings& settings,
                                       const wire::Peer& coordinator) {
  Paths paths(credentials, settings);
  std::set<Endpoint> tried;
  for (const wire::Lane lane : {wire::Lane::kControl, wire::Lane::kBulk}) {
    const auto at = endpoint_of(coordinator.address, lane);
    if (!at || !tried.insert(*at).second) continue;
    const bool loses_all =
        lane == wire::Lane::kBulk && paths.lacks_bulk_network(coordinator.address, kGlance);
    if (!loses_all && !paths.is_suspect(*at)) continue;
    // Only nodes that compute together are known to have sound paths between them.
    const auto job = paths.status(coordinator);
    if (!job || job->state() != wire::RUNNING) return std::nullopt;
    if (auto fault = try_members(paths, *job, lane, loses_all)) return fault;
  }
  return std::nullopt;
}

}  // namespace bellows::net
