#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <limits>
#include <map>
#include <set>
#include <tuple>
#include <unordered_map>
#include <vector>

#include "sim/world/random.hpp"
#include "sim/world/timeline.hpp"
#include "wire/message.pb.h"
#include "wire/peer.hpp"

namespace bellows::sim {

/// Where a node is plugged in. It outlasts the node's incarnations, and so do its bad cables.
using Port = std::uint32_t;

struct Fabric {
  Seconds latency = 1e-4;
  double link_bytes_per_s = 9e6;
  double uplink_bytes_per_s = std::numeric_limits<double>::infinity();  ///< Of each rack.
  bool is_uplink_per_host = false;  ///< Then it stands for the link that a host's nodes share.
  Seconds queue = 0.05;  ///< The longest that bulk traffic can hold up the other lanes at one link.
  double chunk_scale = 1;  ///< Each byte of a Chunk's data costs this many on the wire.
  double face_scale = 1;   ///< The same for the cells of a Face.
  double late_faces = 0;   ///< The chance that a message with faces has to be sent again.
  Seconds handshake = 0;   ///< A new connection carries nothing for this long.
  Seconds timeout = 10;    ///< A connection that makes no headway for this long fails.
  /// As behind a short queue, which drops packets: no halo leaves a port while its chunks do.
  bool starves_halos = false;
};

/// A node or a client, as the network sees it.
class Endpoint {
 public:
  virtual ~Endpoint() = default;
  virtual void receive(const wire::Peer& from, wire::Message message) = 0;
  /// A chunk, with its bytes. Only nodes are sent those.
  virtual void land(const wire::Peer& /*from*/, wire::Message /*header*/, Bytes /*bytes*/) {}
  virtual void link_failed(NodeId node, wire::Lane lane, wire::Suspicion::Sign sign) = 0;
  virtual void chunks_lost(NodeId /*node*/) {}
};

/// Connections that keep order, over links with a rate and a queue, and the ways they fail.
class Network {
 public:
  Network(Timeline& timeline, Random& random, Fabric fabric)
      : timeline_(timeline), random_(random), fabric_(fabric) {}

  Port add_port(std::uint32_t rack);
  void attach(const wire::Peer& peer, Port port, Endpoint& endpoint);

  /// The process exits. What it had sent still arrives, unless it `crashed`.
  void close(NodeId node, bool crashed);
  /// The machine loses power: nothing comes back, not even a refusal.
  void silence(NodeId node);

  /// `chunk` holds the bytes that a Chunk heads.
  void send(NodeId from, NodeId to, wire::Lane lane, wire::Message message, Bytes chunk = {});
  void disconnect(NodeId from, NodeId to);

  /// At the node that has the most, whichever end opened them.
  std::size_t most_open_connections(NodeId apart_from = 0) const;

  /// From a message's first byte to its last, on a link that is free.
  Seconds crossing_s(const wire::Message& message) const {
    return wire_bytes(message) / fabric_.link_bytes_per_s;
  }

  /// When all that has been sent will have crossed.
  Seconds busy_until() const;

  /// Cuts nest, and are one-way.
  void cut(Port from, Port to) { cuts_.insert({from, to}); }
  void mend(Port from, Port to);

  /// Connections that way are refused, as by a firewall, so that a living peer looks gone. These
  /// nest too.
  void refuse(Port from, Port to) { refusals_.insert({from, to}); }
  void admit(Port from, Port to) { refusals_.erase(refusals_.find({from, to})); }

  /// Whether a cut, a refusal or a crawl comes between the two, either way.
  bool are_parted(Port a, Port b) const;
  bool has_refusals() const { return !refusals_.empty(); }
  std::vector<NodeId> senders_in_mid_chunk(NodeId to) const;

  /// Each face then takes a connection to this port so long, as behind a thin link.
  void throttle_faces(Port to, Seconds each) { ports_[to].face_s = each; }

  /// The port's link carries only this much from now on, to one connection at a time, so that some
  /// starve while others get through. At zero it is well again, and each connection resumes when
  /// its own back-off ends.
  void crawl(Port port, double bytes_per_s);
  /// Whether a crawl keeps a call to the ledger from being answered in time.
  bool starves_a_call(Port port);

  /// Breaks one of a node's connections, losing what is in it. Gives the other end, or zero.
  NodeId reset_one(NodeId node);

  /// As with a wrong MTU, messages get through and chunks never do. Their sender notices after a
  /// timeout, unless it is its own thread that hangs.
  enum class ChunkLoss : std::uint8_t { kNone, kInward, kOutward, kOutwardUnnoticed };
  void lose_chunks(Port port, ChunkLoss loss) { ports_[port].chunk_loss = loss; }

  /// So many of the next chunks arrive with a bit flipped.
  void corrupt_chunks(int count) { chunks_to_corrupt_ = count; }

  /// From now on others' TCP keeps a queue this long on the rack's uplink, both ways. It takes all
  /// that the job leaves, and leaves it `share` at most. Zero and one end that.
  void share_uplink(std::uint32_t rack, Seconds queue, double share) {
    for (Link* link : {&racks_[rack].out, &racks_[rack].in}) *link = {link->free_at, queue, share};
  }

  /// The port's link carries only that share of its rate from now on, both ways.
  void narrow(Port port, double share) { ports_[port].in.share = ports_[port].out.share = share; }

  void set_chunk_scale(double scale) { fabric_.chunk_scale = scale; }

 private:
  /// One direction of a cable. Everything that crosses it queues up, in order.
  struct Link {
    Seconds free_at = 0;
    Seconds foreign_queue = 0;
    double share = 1;
  };
  struct Socket {
    std::uint32_t rack = 0;
    Link out, in;
    Link news;  ///< It is not paced, so unlike bulk data it waits for all of its own kind.
    Seconds halos_starve_until = 0;
    Seconds face_s = 0;
    double crawl_bytes_per_s = 0;
    bool is_trickling = false;
    ChunkLoss chunk_loss = ChunkLoss::kNone;
  };
  using Key = std::tuple<NodeId, NodeId, wire::Lane>;
  struct Station {
    enum class State : std::uint8_t { kUp, kClosed, kSilent };
    wire::Peer peer;
    Port port = 0;
    Endpoint* endpoint = nullptr;
    State state = State::kUp;
    std::set<Key> connections;  ///< From it and to it.
  };
  struct Connection {
    Station* from = nullptr;
    Station* to = nullptr;
    wire::Lane lane = wire::Lane::kControl;
    bool open = false;
    bool stuck = false;
    bool is_losing_chunks = false;
    std::uint64_t generation = 0;  ///< Counts breaks, which void all that was scheduled before.
    std::uint64_t stuck_count = 0;
    Seconds last_arrival = 0;
    std::size_t arrived = 0;  ///< How many at the front of the queue wait only for a cut to mend.
    std::deque<wire::Message> queue;
    std::deque<Bytes> chunks;  ///< The bytes of those in the queue.
    double trickled = 0;       ///< The bytes at the front that a crawling link has let through.
  };

  Connection& connection(NodeId from, NodeId to, wire::Lane lane);
  bool swallows_chunk(Connection& connection);
  void open(Connection& connection);
  double wire_bytes(const wire::Message& message) const;
  Seconds cross(Link& link, double bytes_per_s, double bytes, wire::Lane lane, Seconds start) const;
  void enter(Connection& connection, double bytes, Seconds waited_to_leave);
  void deliver(Connection& connection);
  bool has_trickled_through(Connection& connection);
  std::vector<Connection*> waiting_at(Port port);
  void trickle(Port port);
  void get_stuck(Connection& connection);
  void drop(Connection& connection);
  void fail(Connection& connection, wire::Suspicion::Sign sign);
  bool is_cut(const Station& from, const Station& to) const;

  Timeline& timeline_;
  Random& random_;
  Fabric fabric_;
  std::deque<Socket> ports_;
  std::map<std::uint32_t, Socket> racks_;
  std::unordered_map<NodeId, Station> stations_;
  std::map<Key, Connection> connections_;
  std::multiset<std::pair<Port, Port>> cuts_;
  std::multiset<std::pair<Port, Port>> refusals_;
  int chunks_to_corrupt_ = 0;
};

}  // namespace bellows::sim
