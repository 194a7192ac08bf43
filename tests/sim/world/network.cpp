#include "sim/world/network.hpp"

#include <algorithm>
#include <utility>

namespace bellows::sim {
namespace {

constexpr double kHeaderBytes = 80;
constexpr Seconds kLeastBackOff = 0.2;  ///< Of TCP, after a loss.
constexpr Seconds kLongestBackOff = 2;

bool has_faces(const wire::Message& message) {
  return !message.inputs().faces().empty();
}

}  // namespace

Port Network::add_port(std::uint32_t rack) {
  ports_.push_back({.rack = rack});
  return static_cast<Port>(ports_.size() - 1);
}

void Network::attach(const wire::Peer& peer, Port port, Endpoint& endpoint) {
  stations_[peer.id] = {peer, port, &endpoint};
}

void Network::close(NodeId node, bool crashed) {
  Station& station = stations_.at(node);
  station.state = Station::State::kClosed;
  for (const Key& key : station.connections) {
    Connection& connection = connections_.at(key);
    // A scheduler may take a machine away the moment that it is released.
    if (connection.from == &station &&
        (crashed ? random_.chance(0.5) : std::ranges::any_of(connection.queue, has_faces))) {
      drop(connection);
    }
    if (connection.to != &station || !connection.open || is_cut(station, *connection.from))
      continue;
    fail(connection, wire::Suspicion::GONE);
  }
}

void Network::silence(NodeId node) {
  Station& station = stations_.at(node);
  station.state = Station::State::kSilent;
  for (auto& [key, connection] : connections_) {
    if (connection.from == &station) drop(connection);
  }
}

void Network::send(NodeId from, NodeId to, wire::Lane lane, wire::Message message, Bytes chunk) {
  Connection& connection = this->connection(from, to, lane);
  if (message.has_chunk() && swallows_chunk(connection)) return;
  if (!chunk.empty() && chunks_to_corrupt_ > 0) {
    --chunks_to_corrupt_;
    char& byte = random_.pick(chunk);
    byte = static_cast<char>(byte ^ (1 << random_.below(8)));
  }
  const double bytes = wire_bytes(message);
  open(connection);
  Socket& source = ports_[connection.from->port];
  Seconds start = cross(source.out, fabric_.link_bytes_per_s, bytes, lane, timeline_.now());
  if (message.has_news())
    start = cross(source.news, fabric_.link_bytes_per_s, bytes, wire::Lane::kBulk, start);
  if (message.has_chunk()) connection.chunks.push_back(std::move(chunk));
  connection.queue.push_back(std::move(message));
  if (lane != wire::Lane::kBulk) return enter(connection, bytes, start - timeline_.now());
  // A receiver's link is booked only when the bytes get there, or a backlog at one sender would
  // hold up all the others.
  timeline_.at(start, [this, &connection, bytes, generation = connection.generation] {
    if (connection.generation == generation) enter(connection, bytes, 0);
  });
}

bool Network::swallows_chunk(Connection& connection) {
  const ChunkLoss at_source = ports_[connection.from->port].chunk_loss;
  if (at_source == ChunkLoss::kOutwardUnnoticed) return true;
  if (at_source != ChunkLoss::kOutward &&
      ports_[connection.to->port].chunk_loss != ChunkLoss::kInward)
    return false;
  if (std::exchange(connection.is_losing_chunks, true)) return true;
  timeline_.after(fabric_.timeout, [&connection] {
    connection.is_losing_chunks = false;
    if (connection.from->state == Station::State::kUp)
      connection.from->endpoint->chunks_lost(connection.to->peer.id);
  });
  return true;
}

void Network::open(Connection& connection) {
  if (!std::exchange(connection.open, true) && fabric_.handshake > 0)
    connection.last_arrival = timeline_.now() + fabric_.handshake;
}

void Network::disconnect(NodeId from, NodeId to) {
  for (const auto lane : {wire::Lane::kControl, wire::Lane::kHalo, wire::Lane::kBulk}) {
    const auto found = connections_.find({from, to, lane});
    if (found != connections_.end()) drop(found->second);
  }
}

std::size_t Network::most_open_connections(NodeId apart_from) const {
  constexpr Seconds kIdle = 60;  // After which the real transport closes one.
  std::unordered_map<const Station*, std::size_t> counts;
  std::size_t most = 0;
  for (const auto& [key, connection] : connections_) {
    if (!connection.open || connection.from->state != Station::State::kUp) continue;
    if (connection.last_arrival > 0 && timeline_.now() > connection.last_arrival + kIdle) continue;
    for (const Station* end : {connection.from, connection.to}) {
      if (end->peer.id != apart_from) most = std::max(most, ++counts[end]);
    }
  }
  return most;
}

Seconds Network::busy_until() const {
  Seconds last = 0;
  for (const Socket& port : ports_) last = std::max({last, port.out.free_at, port.in.free_at});
  for (const auto& [rack, uplink] : racks_)
    last = std::max({last, uplink.out.free_at, uplink.in.free_at});
  return last;
}

void Network::mend(Port from, Port to) {
  cuts_.erase(cuts_.find({from, to}));
  for (auto& [key, connection] : connections_) {
    if (!connection.stuck || connection.from->port != from || connection.to->port != to) continue;
    timeline_.after(random_.uniform(0, 0.2), [this, &connection] { deliver(connection); });
  }
}

NodeId Network::reset_one(NodeId node) {
  std::vector<Connection*> idle;
  std::vector<Connection*> busy;
  for (auto& [key, connection] : connections_) {
    if (std::get<0>(key) != node || !connection.open || connection.to->peer.address.empty())
      continue;
    (connection.queue.empty() ? idle : busy).push_back(&connection);
  }
  if (idle.empty() && busy.empty()) return 0;
  Connection& victim = *random_.pick(busy.empty() ? idle : busy);
  fail(victim, wire::Suspicion::RESET);
  return victim.to->peer.id;
}

Network::Connection& Network::connection(NodeId from, NodeId to, wire::Lane lane) {
  const auto [found, fresh] = connections_.try_emplace({from, to, lane});
  if (fresh) {
    found->second.from = &stations_.at(from);
    found->second.to = &stations_.at(to);
    found->second.lane = lane;
    found->second.from->connections.insert(found->first);
    found->second.to->connections.insert(found->first);
  }
  return found->second;
}

double Network::wire_bytes(const wire::Message& message) const {
  double bytes = kHeaderBytes + static_cast<double>(message.ByteSizeLong());
  bytes += fabric_.chunk_scale * static_cast<double>(message.chunk().size());
  for (const auto& face : message.inputs().faces()) {
    bytes += (fabric_.face_scale - 1) * static_cast<double>(face.cells().size());
  }
  return bytes;
}

/// Gives the time at which the first byte crosses. A backlog of bulk data waits in its senders'
/// buffers, so the other lanes meet only as much of it as the link's own queue holds.
Seconds Network::cross(Link& link, double bytes_per_s, double bytes, wire::Lane lane,
                       Seconds start) const {
  start += link.foreign_queue;
  const Seconds turn = std::max(link.free_at, start);
  link.free_at = turn + bytes / (link.share * bytes_per_s);
  return lane == wire::Lane::kBulk ? turn : std::min(turn, start + fabric_.queue);
}

void Network::enter(Connection& connection, double bytes, Seconds waited_to_leave) {
  Socket& source = ports_[connection.from->port];
  Socket& target = ports_[connection.to->port];
  const wire::Lane lane = connection.lane;
  Seconds time = timeline_.now();
  if (source.rack != target.rack) {
    time = cross(racks_[source.rack].out, fabric_.uplink_bytes_per_s, bytes, lane, time);
    time = cross(racks_[target.rack].in, fabric_.uplink_bytes_per_s, bytes, lane, time);
  }
  time = cross(target.in, fabric_.link_bytes_per_s, bytes, lane, time);
  time += waited_to_leave + bytes / fabric_.link_bytes_per_s;
  time += fabric_.latency * random_.uniform(0.5, 1.5);
  if (fabric_.late_faces > 0 && lane == wire::Lane::kHalo && has_faces(connection.queue.back()) &&
      random_.chance(fabric_.late_faces)) {
    constexpr Seconds kRetransmission = 0.6;
    time += kRetransmission;
  }
  if (fabric_.starves_halos && lane == wire::Lane::kBulk)
    source.halos_starve_until = std::max(source.halos_starve_until, time + kLeastBackOff);
  connection.last_arrival = std::max(connection.last_arrival, time);
  if (lane == wire::Lane::kHalo)
    connection.last_arrival += target.face_s * connection.queue.back().inputs().faces_size();
  timeline_.at(connection.last_arrival, [this, &connection, generation = connection.generation] {
    if (connection.generation != generation) return;
    ++connection.arrived;
    deliver(connection);
  });
}

void Network::deliver(Connection& connection) {
  if (!connection.open) return;
  const Station& from = *connection.from;
  const Station& to = *connection.to;
  if (refusals_.contains({from.port, to.port})) return fail(connection, wire::Suspicion::GONE);
  const bool closed = to.state == Station::State::kClosed;
  if (to.state == Station::State::kSilent || is_cut(from, to) || (closed && is_cut(to, from))) {
    return get_stuck(connection);
  }
  if (closed) return fail(connection, wire::Suspicion::GONE);
  connection.stuck = false;
  if (const Seconds until = ports_[from.port].halos_starve_until;
      connection.lane == wire::Lane::kHalo && timeline_.now() < until) {
    return timeline_.at(until, [this, &connection] { deliver(connection); });
  }
  while (connection.arrived > 0 && has_trickled_through(connection)) {
    --connection.arrived;
    wire::Message message = std::move(connection.queue.front());
    connection.queue.pop_front();
    if (!message.has_chunk()) {
      to.endpoint->receive(from.peer, std::move(message));
      continue;
    }
    Bytes bytes = std::move(connection.chunks.front());
    connection.chunks.pop_front();
    to.endpoint->land(from.peer, std::move(message), std::move(bytes));
  }
}

void Network::crawl(Port port, double bytes_per_s) {
  ports_[port].crawl_bytes_per_s = bytes_per_s;
  if (bytes_per_s > 0) {
    if (!std::exchange(ports_[port].is_trickling, true)) trickle(port);
    return;
  }
  for (Connection* connection : waiting_at(port)) {
    connection->trickled = -std::numeric_limits<double>::infinity();
    timeline_.after(random_.uniform(0, kLongestBackOff), [this, connection] {
      connection->trickled = 0;
      deliver(*connection);
    });
  }
}

bool Network::starves_a_call(Port port) {
  constexpr double kLeastBytesPerS = 1000;
  const double rate = ports_[port].crawl_bytes_per_s;
  return rate > 0 && rate < kLeastBytesPerS * static_cast<double>(waiting_at(port).size());
}

bool Network::has_trickled_through(Connection& connection) {
  const bool crawls = ports_[connection.from->port].crawl_bytes_per_s > 0 ||
                      ports_[connection.to->port].crawl_bytes_per_s > 0;
  const double bytes = crawls ? wire_bytes(connection.queue.front()) : 0;
  if (connection.trickled < bytes) return false;
  connection.trickled = connection.arrived > 1 ? connection.trickled - bytes : 0;
  return true;
}

std::vector<Network::Connection*> Network::waiting_at(Port port) {
  std::vector<Connection*> waiting;
  for (auto& [key, connection] : connections_) {
    const bool crosses = connection.from->port == port || connection.to->port == port;
    if (crosses && connection.arrived > 0 && !connection.stuck) waiting.push_back(&connection);
  }
  return waiting;
}

void Network::trickle(Port port) {
  constexpr Seconds kTurn = 0.025;
  Socket& socket = ports_[port];
  socket.is_trickling = socket.crawl_bytes_per_s > 0;
  if (!socket.is_trickling) return;
  timeline_.after(kTurn, [this, port] { trickle(port); });
  auto waiting = waiting_at(port);
  if (waiting.empty()) return;
  Connection& lucky = *random_.pick(waiting);
  lucky.trickled += kTurn * socket.crawl_bytes_per_s;
  deliver(lucky);
}

void Network::get_stuck(Connection& connection) {
  if (std::exchange(connection.stuck, true)) return;
  timeline_.after(fabric_.timeout, [this, &connection, count = ++connection.stuck_count] {
    if (!connection.stuck || connection.stuck_count != count) return;
    fail(connection, wire::Suspicion::UNREACHABLE);
  });
}

void Network::drop(Connection& connection) {
  ++connection.generation;
  connection.open = connection.stuck = false;
  connection.arrived = 0;
  connection.trickled = 0;
  connection.last_arrival = 0;
  connection.queue.clear();
  connection.chunks.clear();
}

void Network::fail(Connection& connection, wire::Suspicion::Sign sign) {
  drop(connection);
  timeline_.after(fabric_.latency * random_.uniform(1, 3), [&connection, sign] {
    if (connection.from->state != Station::State::kUp) return;
    connection.from->endpoint->link_failed(connection.to->peer.id, connection.lane, sign);
  });
}

std::vector<NodeId> Network::senders_in_mid_chunk(NodeId to) const {
  std::vector<NodeId> senders;
  for (const Key& key : stations_.at(to).connections) {
    if (std::get<2>(key) != wire::Lane::kBulk) continue;
    const Connection& connection = connections_.at(key);
    if (std::get<1>(key) != to) {
      // A real grant has a connection of its own, and would not wait for its node's own chunks.
      const auto is_grant = [](const wire::Message& message) { return message.has_grant(); };
      if (ports_[connection.from->port].out.free_at > timeline_.now() + fabric_.timeout &&
          std::ranges::any_of(connection.queue, is_grant))
        senders.push_back(std::get<1>(key));
      continue;
    }
    if (!connection.chunks.empty() && connection.last_arrival > timeline_.now() &&
        !are_parted(connection.from->port, connection.to->port))
      senders.push_back(std::get<0>(key));
  }
  return senders;
}

bool Network::are_parted(Port a, Port b) const {
  const auto bars = [&](const auto& ways) {
    return ways.contains({a, b}) || ways.contains({b, a});
  };
  return bars(cuts_) || bars(refusals_) || ports_[a].crawl_bytes_per_s > 0 ||
         ports_[b].crawl_bytes_per_s > 0;
}

bool Network::is_cut(const Station& from, const Station& to) const {
  return !cuts_.empty() && cuts_.contains({from.port, to.port});
}

}  // namespace bellows::sim
