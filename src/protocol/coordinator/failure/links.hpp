#pragma once

#include <deque>
#include <map>
#include <optional>
#include <string>
#include <utility>

#include "protocol/coordinator/state/coordinator_state.hpp"
#include "protocol/core/contacts.hpp"

namespace bellows::protocol {

/// Tries the links that members complain of. A link is bad only if it goes on failing while both
/// its ends answer the coordinator quickly. Otherwise the fault is in one node, or the whole
/// network is slow, or the trouble is over.
class Links {
 public:
  /// The end of a bad link that has to leave the job.
  struct Sentence {
    NodeId node = 0;
    std::string why;
    wire::Departure::Why how = wire::Departure::LOST;
  };

  Links(CoordinatorState& state, Contacts& contacts) : state_(state), contacts_(contacts) {}

  void complain(NodeId accuser, const wire::Suspicion& suspicion);

  /// Keeps the coordinator's state's list of newcomers who are to be given no tiles for now.
  std::optional<Sentence> review();
  /// Just before its node is evicted.
  void carried_out(const Sentence& sentence);

  /// Nothing that the job is waiting for is in doubt.
  bool is_idle() const;

 private:
  using Ends = std::pair<NodeId, NodeId>;

  struct Trial {
    Seconds accused_at = 0;
    Seconds answering_since = kNever;  ///< Both ends, without a gap.
    Seconds next_ping = 0;
    NodeId likelier = 0;  ///< If it is chunks that are lost: the end that is not seen to work.
  };

  /// How long the link is known to have failed with both ends answering.
  Seconds try_link(const Ends& ends, Trial& trial);
  void note_failure(const Ends& ends);
  std::size_t failing_partners(NodeId node) const;
  NodeId common_end(const Ends& ends) const;
  NodeId choose_end(const Ends& ends) const;
  std::optional<Sentence> sentence(const Ends& ends);
  bool is_working(NodeId node) const;

  CoordinatorState& state_;
  Contacts& contacts_;
  std::map<Ends, Trial> trials_;
  std::map<Ends, Seconds> complaints_;  ///< Of late, of any kind, and when each was last made.
  /// When each link last failed its trial, by the names of its ends, both ways round.
  std::map<std::pair<std::string, std::string>, Seconds> failures_;
  std::deque<std::string> sentenced_;  ///< By name, as they come back under new ids.
};

}  // namespace bellows::protocol
