#pragma once

#include <cstdint>
#include <map>

#include "sim/world/cluster.hpp"

namespace bellows::sim {

/// The command line: asks whoever the history names as coordinator, until it gets an answer.
class Client : public Endpoint {
 public:
  explicit Client(Cluster& cluster, bool polls_layout = true);

  /// A request with no id is given one.
  wire::Request ask(wire::Request request);

  /// Whether a request other than a poll is still unanswered.
  bool waiting() const { return !open_.empty(); }

  void receive(const wire::Peer& from, wire::Message message) override;
  void link_failed(NodeId /*node*/, wire::Lane /*lane*/, wire::Suspicion::Sign /*sign*/) override {}

 private:
  struct Open {
    wire::Request request;
    Seconds asked_at = 0;
  };

  void keep_asking(std::uint64_t id);
  void keep_polling();
  void send(const wire::Request& request);

  Cluster& cluster_;
  std::map<std::uint64_t, Open> open_;
  Open poll_;
};

}  // namespace bellows::sim
