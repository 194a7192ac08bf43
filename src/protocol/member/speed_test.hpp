#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "protocol/core/contacts.hpp"
#include "protocol/core/context.hpp"
#include "protocol/core/tasks.hpp"

namespace bellows::protocol {

/// Finds out whether this node's own link crawls, and if so reports it.
///
/// A link that crawls still passes heartbeats, so it is no silence. And late faces alone prove
/// nothing: the peer's link may be the slow one, or this one may be full, or the whole network may
/// be slow. So a node whose faces are late bounces a sample off two other nodes, its witnesses, and
/// has them time the same sample between themselves. It blames itself only if both its samples
/// take far longer than all its traffic would have taken at the witnesses' rate.
///
/// Every node answers others' tests. A coordinator that blames itself can neither tell the others
/// in good time, nor ask who has the copies of its tiles. So its witness watches the ledger, and
/// takes the role from it.
class SpeedTest {
 public:
  SpeedTest(Context& context, const Contacts& contacts) : context_(context), contacts_(contacts) {}

  void receive(const wire::Peer& from, wire::Echo echo);
  void receive(NodeId from, const wire::Timing& timing);
  void advance();
  /// Also for a node that is out of the job: its samples are dropped, and would pass for slow ones.
  void end();

  /// The ledger says that the coordinator, whose witness this node is, has retired for its link.
  bool has_coordinator_confessed() const;

 private:
  /// How long a sample has taken, and the bytes that this node's link had to carry meanwhile.
  struct Lap {
    Seconds seconds = 0;
    std::uint64_t bytes = 0;
  };
  struct Witness {
    NodeId id = 0;
    Seconds sent_at = 0;        ///< Of the sample that is on its way.
    std::uint64_t carried = 0;  ///< The part of Post::traffic() that had crossed by then.
    Lap last;
  };
  struct Test {
    std::array<Witness, 2> witnesses;
    std::uint64_t sample_bytes = 0;
    Seconds began_at = 0;
    Seconds looked_at = 0;
    std::optional<Seconds> reference_s;  ///< What the sample last took between the witnesses.
    Seconds next_timing = 0;
    Seconds next_confession = 0;
    Seconds slow_since = kNever;  ///< By every timing, and leaving out silences.
  };

  void watch_ledger();
  void watch_faces();
  void begin();
  std::optional<std::array<Witness, 2>> choose_witnesses() const;
  void send_sample(Witness& witness);
  /// Returns the time by which it is known when it comes back.
  Seconds send_echo(NodeId to, std::uint64_t bytes, NodeId timed_for);
  void sample_returned(Witness& witness);
  Lap lap_so_far(const Witness& witness) const;
  bool is_slow(const Lap& lap) const;
  void judge(Seconds reference_s);
  void confess();

  Context& context_;
  const Contacts& contacts_;
  Seconds next_look_ = 0;
  Seconds echo_sent_at_ = kNever;  ///< Of an empty one that follows the faces, until it is back.
  std::optional<Test> test_;
  std::size_t tests_ = 0;
  Seconds witnesses_until_ = -kNever;  ///< For the coordinator.
  Seconds next_ledger_look_ = 0;
  std::uint64_t confessed_in_ = 0;  ///< A term.
  Tasks tasks_{context_.world()};
};

/// Whether the record's coordinator has retired itself because its link crawls.
bool does_coordinator_crawl(const wire::Record& record);

}  // namespace bellows::protocol
