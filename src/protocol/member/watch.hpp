#pragma once

#include <functional>
#include <map>

#include "protocol/core/contacts.hpp"
#include "protocol/core/context.hpp"

namespace bellows::protocol {

/// Notices silent neighbours in the tree and broken connections, and tells the coordinator.
class Watch {
 public:
  using Accuse = std::function<void(const wire::Suspicion&)>;

  Watch(Context& context, Contacts& contacts, Accuse accuse)
      : context_(context), contacts_(contacts), accuse_(std::move(accuse)) {}

  void view_changed();
  void link_failed(NodeId node, wire::Suspicion::Sign sign);
  void advance();

  /// While this is so, the coordinator should be doing something about it.
  bool sees_trouble() const { return !suspects_.empty(); }

 private:
  struct Suspect {
    wire::Suspicion::Sign sign = wire::Suspicion::QUIET;
    Seconds since = 0;
    Seconds next_accusation = 0;
  };

  Context& context_;
  Contacts& contacts_;
  Accuse accuse_;
  std::map<NodeId, Seconds> neighbours_since_;
  std::map<NodeId, Suspect> suspects_;
  std::uint64_t era_ = 0;
};

}  // namespace bellows::protocol
