#pragma once

#include <cstdint>
#include <deque>
#include <list>
#include <map>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "protocol/core/view.hpp"
#include "protocol/world.hpp"

namespace bellows::protocol {

/// Makes a broken connection lose nothing. Messages are numbered for each peer and lane, and kept
/// until the peer has counted them. After a break they wait until it answers a probe, and are then
/// sent again from where it stands.
class Post {
 public:
  Post(World& world, Seconds failure_timeout) : world_(world), failure_timeout_(failure_timeout) {}

  /// Arrives once and in order, unless either end leaves the job. But of the orders, or tallies of
  /// one shape, that are held back only the newest is sent, or they would pile up for as long as
  /// the trouble lasts. They are also held back from a peer that is far behind in counting.
  ///
  /// A long control message goes in fragments, a few at a time. Each is a sign of life, and pings
  /// and acks pass between them, so its length cannot make a node seem silent.
  void send(const wire::Peer& to, wire::Lane lane, wire::Message message);
  /// Whether control messages to that node are waiting for a long one to cross.
  bool is_backed_up(NodeId node) const;
  /// Whether that node has yet to count a message of that kind.
  bool is_sending(NodeId node, wire::Lane lane, wire::Message::KindCase kind) const;

  /// Whether it has sent numbered messages, and so counts on the answers.
  bool knows(NodeId node, wire::Lane lane) const { return lines_.contains({node, lane}); }

  /// Returns whether the message is one to act on: not a repeat, out of turn, or a mere ack.
  bool admit(const wire::Peer& from, const wire::Message& message);
  /// For one that has been admitted. Returns the message once it is whole.
  std::optional<wire::Message> assemble(const wire::Peer& from, const wire::Fragment& fragment);

  void link_failed(NodeId node, wire::Lane lane, wire::Suspicion::Sign sign);

  /// Gives up on those who have left.
  void view_changed(const View& view, const View* previous);

  /// Returns the time by which it must be called again.
  Seconds advance();

  /// The peers to whom messages have not got through for a failure timeout, and still do not.
  /// A resend that is only slow does not count.
  std::vector<NodeId> out_of_reach() const;

  /// When the peer last counted a new message on the control lane. Like the answer to a ping, that
  /// shows that the way there works, and not only the way back.
  std::optional<Seconds> counted_at(NodeId node) const;

  /// What has been sent on a lane, and may still be on its way.
  struct Backlog {
    std::uint64_t bytes = 0;
    std::optional<wire::Peer> mostly_to;
  };
  Backlog backlog(wire::Lane lane) const;
  /// The bytes of all numbered messages and chunks so far, sent or received.
  std::uint64_t traffic() const { return traffic_; }
  /// Chunks go by the carrier, but over the same link.
  void count_chunk(std::uint64_t bytes) { traffic_ += bytes; }
  /// They have connections of their own, which can fail while every message gets through. A peer
  /// whose chunks are lost again and again, with none coming in between, is out of reach too.
  void chunks_lost_from(NodeId node, Seconds since);
  void chunk_came_from(NodeId node);
  /// Nothing, unless that node's are being lost.
  std::optional<bool> gets_chunks_besides(NodeId node) const;

 private:
  using Key = std::pair<NodeId, wire::Lane>;

  /// Both directions of one lane to one peer.
  struct Line {
    wire::Peer peer;
    wire::Lane lane = wire::Lane::kControl;
    std::uint64_t received = 0;
    std::uint64_t sent = 0;
    std::uint64_t transmitted = 0;  ///< Later ones have been held back.
    std::deque<wire::Message> kept;
    std::deque<std::size_t> sizes_on_their_way;  ///< Of the kept ones that have been transmitted.
    std::size_t bytes_on_their_way = 0;
    std::size_t unasked_bytes = 0;  ///< Sent since an ack last came or was asked for.
    std::optional<Seconds> counted_at;
    Bytes outgoing;  ///< A long message, whose fragments have been numbered up to `cut_at`.
    std::size_t cut_at = 0;
    wire::Message::KindCase outgoing_kind = wire::Message::KIND_NOT_SET;
    std::list<wire::Message> behind;  ///< Those that follow it. They have no numbers yet.
    Bytes incoming;
  };
  /// Lasts from a break until a message that was sent again has arrived.
  struct Trouble {
    Seconds since = 0;
    Seconds next_probe = 0;
    bool is_resent = false;
    int strikes = 0;  ///< For resends that failed in their turn.
  };

  struct Losses {
    Seconds first = 0;
    Seconds last = 0;
    bool have_others_come = false;
  };

  Line& line_to(const wire::Peer& peer, wire::Lane lane);
  void keep(Line& line, wire::Message message);
  void send_fragments(Line& line);
  void send_held(Line& line);
  void transmit(Line& line, wire::Message& message);
  void send_ack(const Line& line, wire::Ack::Why why);
  void count_off(Line& line, const wire::Message& message);

  World& world_;
  const Seconds failure_timeout_;
  std::map<Key, Line> lines_;
  std::map<Key, Trouble> troubles_;
  std::map<NodeId, Losses> chunk_losses_;
  /// Asked for in this turn. A chunk's is usually carried by the grant that answers it.
  std::set<Key> owed_acks_;
  std::uint64_t total_sent_ = 0;
  std::uint64_t traffic_ = 0;
};

}  // namespace bellows::protocol
