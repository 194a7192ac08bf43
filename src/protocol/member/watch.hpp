#pragma once

#include <functional>
#include <map>

#include "protocol/core/contacts.hpp"
#include "protocol/core/context.hpp"

namespace bellows::protocol {

/// Notices neighbours in the tree that are silent, and members that are dead or out of reach, and
/// tells the coordinator for as long as that lasts.
class Watch {
 public:
  using Accuse = std::function<void(const wire::Suspicion&)>;

  Watch(Context& context, Contacts& contacts, Accuse accuse)
      : context_(context), contacts_(contacts), accuse_(std::move(accuse)) {}

  void view_changed();
  void found_gone(NodeId node);
  void advance();

  /// While this is so, the coordinator should be doing something about it.
  bool sees_trouble() const { return !suspects_.empty(); }
  /// The coordinator is this node's parent, and its heartbeats are late. If this node's own link is
  /// the cause, it must find that out now: when the timeout is up, the link may be well again.
  bool misses_coordinator() const;
  /// Three heartbeats have failed to come from there.
  bool misses_parent() const;

 private:
  using Suspects = std::map<NodeId, wire::Suspicion::Sign>;

  Suspects find_suspects();

  Context& context_;
  Contacts& contacts_;
  Accuse accuse_;
  std::map<NodeId, Seconds> neighbours_since_;
  std::map<NodeId, Seconds> gone_since_;
  Suspects suspects_;
  Seconds next_accusation_ = 0;
};

}  // namespace bellows::protocol
