#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "protocol/coordinator/failure/recovery.hpp"
#include "protocol/coordinator/office/office.hpp"
#include "protocol/coordinator/save/checkpointer.hpp"
#include "protocol/core/contacts.hpp"

namespace bellows::protocol {

/// Looks into suspicions, and removes the nodes that are dead or cannot be worked with.
class Detector {
 public:
  Detector(Office& office, Contacts& contacts, Recovery& recovery, Checkpointer& checkpointer)
      : office_(office), contacts_(contacts), recovery_(recovery), checkpointer_(checkpointer) {}

  void receive(NodeId accuser, const wire::Suspicion& suspicion);

  /// Finds out whether a member is alive, giving it the whole failure timeout to answer.
  void probe(NodeId node);

  void review();
  bool is_idle() const { return cases_.empty() && bad_links_.empty(); }

 private:
  struct Case {
    Seconds opened_at = 0;
    Seconds verdict_at = 0;
    Seconds next_ping = 0;
    std::optional<std::vector<NodeId>> sample;
    Seconds sampled_at = 0;
    bool was_in_touch = false;
    std::map<NodeId, wire::Suspicion::Sign> accusers;  ///< Those who lost messages in `era`.
    std::uint64_t era = 0;
  };
  struct Link {
    NodeId a = 0;
    NodeId b = 0;
    Seconds at = 0;
    bool timed_out = false;
    std::uint64_t era = 0;
  };

  Case& open(NodeId node, Seconds patience);
  /// Returns whether the case is closed.
  bool review(NodeId node, Case& open_case);
  void note(const Link& link);
  bool may_convict(NodeId node, Case& open_case);
  std::vector<NodeId> silent_neighbours_on_host(NodeId node, Seconds since) const;
  std::vector<NodeId> sample_for(NodeId node);
  void judge_links();
  void cut_off(NodeId node, const std::string& why);
  bool fell_silent(NodeId end, const Link& link) const;
  NodeId choose_end(const Link& link) const;
  void evict(NodeId node, const std::string& why, wire::Departure::Why how);

  Office& office_;
  Contacts& contacts_;
  Recovery& recovery_;
  Checkpointer& checkpointer_;
  Seconds ledger_away_at_ = -kNever;
  std::map<NodeId, Case> cases_;
  std::vector<Link> bad_links_;  ///< Between nodes that both answer, and not yet dealt with.
  std::deque<Link> past_links_;
  std::deque<Link> silences_;  ///< `a` has missed the heartbeats of `b`.
  std::deque<std::string> cut_off_names_;
};

}  // namespace bellows::protocol
