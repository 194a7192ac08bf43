#pragma once

#include <cstdint>
#include <map>
#include <memory>

#include "protocol/core/context.hpp"

namespace bellows::protocol {

/// Passes the *arrears* on to every working member: the events that the history's disk has refused.
/// So whoever holds a copy of a save also holds all that was printed and reported before it.
class Arrears {
 public:
  explicit Arrears(Context& context) : context_(context) {}

  void receive(wire::Arrears arrears);
  void send_to(const wire::Peer& peer);
  void advance();

 private:
  Context& context_;
  std::shared_ptr<const View> view_;      ///< When the children were last looked at,
  std::uint64_t edition_ = 0;             ///< and what there was to send then.
  std::map<NodeId, std::uint64_t> sent_;  ///< To each of them.
};

}  // namespace bellows::protocol
