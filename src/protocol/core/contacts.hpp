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

/// When each peer was last heard from, and which refuse connections.
class Contacts {
 public:
  explicit Contacts(Context& context) : context_(context) {}

  void heard(NodeId node) { contacts_[node].heard_at = context_.now(); }
  void heard_pong(NodeId node, const wire::Pong& pong);
  void found_gone(NodeId node);

  Seconds heard_at(NodeId node) const { return find(node).heard_at; }
  /// When it last answered a ping: this shows that the way there works, and not only the way back.
  Seconds answered_at(NodeId node) const { return find(node).answered_at; }
  /// When the newest ping that it has answered was sent. This is recent only if it answers quickly,
  /// while a link that crawls still brings a steady stream of late answers.
  Seconds asked_at(NodeId node) const { return find(node).asked_at; }
  Seconds coordinated_at(NodeId node) const { return find(node).coordinated_at; }
  /// When it last answered a request to join with a pong, which says that it cannot grant it.
  Seconds put_off_at(NodeId node) const { return find(node).put_off_at; }
  /// It refuses connections. Most likely it is dead, but that is only this node's view.
  bool is_gone(NodeId node) const { return find(node).refused_at != -kNever; }
  /// An older refusal may have been the fault of this node's own link, which has healed.
  bool has_refused_since(NodeId node, Seconds since) const {
    return find(node).refused_at >= since;
  }
  /// Its first refusal since it last answered.
  Seconds refusing_since(NodeId node) const { return find(node).refusing_since; }
  /// Beyond doubt.
  bool is_dead(const wire::Member& member) const {
    return context_.world().has_died(member.info());
  }
  /// It has answered a ping that was sent since then, and is not gone.
  bool has_answered(NodeId node, Seconds since) const {
    return !is_gone(node) && asked_at(node) >= since;
  }

  void ping(const wire::Peer& peer);
  void pong(const wire::Peer& peer, bool is_coordinating, const wire::Ping* ping = nullptr);

  /// Pings working members other than `suspect`: all, or in a large job some from all over the
  /// tree. Only those that are dead beyond doubt have no vote.
  Sample ping_sample(const wire::Record& record, NodeId suspect);

  /// The votes on this node's side, by those who have answered a ping that was sent since then.
  std::uint32_t support(const Sample& sample, Seconds since) const;

  /// By how many votes this node's side is larger than the other.
  int lead(const Sample& sample, Seconds since) const;
  /// If not, the fault may well be this node's own.
  bool is_in_touch(const Sample& sample, Seconds since) const { return lead(sample, since) >= 0; }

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
    Seconds put_off_at = -kNever;
    Seconds refused_at = -kNever;  ///< Unless it has answered since.
    Seconds refusing_since = kNever;
  };

  Contact find(NodeId node) const;

  Context& context_;
  std::map<NodeId, Contact> contacts_;
  Seconds last_ran_ = -kNever;
  Seconds running_since_ = -kNever;
};

}  // namespace bellows::protocol
