#pragma once

#include <map>
#include <vector>

#include "protocol/core/context.hpp"

namespace bellows::protocol {

/// Those who were asked whether it is this node or its suspect that is cut off.
struct Sample {
  std::vector<NodeId> nodes;
  // Only working members have a vote.
  bool has_own_vote = false;
  bool has_suspect_a_vote = false;
};

/// When each peer was last heard from, and which are certainly dead.
class Contacts {
 public:
  explicit Contacts(Context& context) : context_(context) {}

  void heard(NodeId node) { contacts_[node].heard_at = context_.now(); }
  void heard_pong(NodeId node, const wire::Pong& pong);
  void found_gone(NodeId node) { contacts_[node].gone = true; }

  Seconds heard_at(NodeId node) const { return find(node).heard_at; }
  /// When it last answered a ping: this shows that the way there works, and not only the way back.
  Seconds answered_at(NodeId node) const { return find(node).answered_at; }
  /// When the newest ping that it has answered was sent. This is recent only if it answers quickly,
  /// while a link that crawls still brings a steady stream of late answers.
  Seconds asked_at(NodeId node) const { return find(node).asked_at; }
  Seconds coordinated_at(NodeId node) const { return find(node).coordinated_at; }
  bool is_gone(NodeId node) const { return find(node).gone; }

  void ping(const wire::Peer& peer);
  void pong(const wire::Peer& peer, bool is_coordinating, const wire::Ping* ping = nullptr);

  /// Pings working members other than `suspect`: all, or in a large job some from all over the
  /// tree.
  Sample ping_sample(const wire::Record& record, NodeId suspect);

  /// The votes on this node's side, by those who have answered a ping that was sent since then.
  std::uint32_t support(const Sample& sample, Seconds since) const;

  /// Whether this node's side is no smaller than the other.
  /// If it is, the fault may well be this node's own.
  bool is_in_touch(const Sample& sample, Seconds since) const;

  /// Whether what comes with every heartbeat has been missed, beyond doubt.
  bool is_overdue(Seconds last_heartbeat) const;

  /// Time during which this node did not run is no evidence against anyone else.
  void note_running();
  Seconds running_since() const { return running_since_; }

  void forget_strangers();

 private:
  struct Contact {
    Seconds heard_at = -kNever;
    Seconds answered_at = -kNever;
    Seconds asked_at = -kNever;
    Seconds coordinated_at = -kNever;
    bool gone = false;
  };

  Contact find(NodeId node) const;

  Context& context_;
  std::map<NodeId, Contact> contacts_;
  Seconds last_ran_ = -kNever;
  Seconds running_since_ = -kNever;
};

}  // namespace bellows::protocol
