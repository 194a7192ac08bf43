#pragma once

#include <functional>
#include <map>
#include <vector>

#include "protocol/channels.hpp"
#include "sim/world/random.hpp"
#include "sim/world/timeline.hpp"
#include "wire/message.pb.h"

namespace bellows::sim {

/// One node's Channels. Their faces cross on the halo lane, as messages without a number. They use
/// all the freedom that the interface leaves: faces overtake each other, and some that have arrived
/// are given back all the same.
class Channels final : public protocol::Channels {
 public:
  using Transmit = std::function<void(NodeId to, const wire::Message& message)>;

  /// `wake` has the node advance.
  Channels(Timeline& timeline, Random& random, Transmit transmit, Action wake)
      : timeline_(timeline),
        random_(random),
        transmit_(std::move(transmit)),
        wake_(std::move(wake)) {}

  static bool is_theirs(const wire::Message& message) {
    return message.has_inputs() && message.number() == 0;
  }
  /// Says whether the node is to advance.
  bool deliver(const wire::Message& message) const;
  /// Of the message whose `received` this was.
  void acknowledged(NodeId by, std::uint64_t batch);
  void broke(NodeId to);

  void deliver_to(Receiver receiver) override { receiver_ = std::move(receiver); }
  bool send(const wire::Peer& to, std::uint64_t era, std::vector<grid::Face>& faces) override;
  std::vector<Returned> take_back(bool all) override;

 private:
  struct Channel {
    Seconds open_from = 0;
    Seconds rest_s = 0;  ///< After the last time that it closed.
    std::map<std::uint64_t, Returned> unacknowledged;
  };

  void close(Channel& channel);

  Timeline& timeline_;
  Random& random_;
  Transmit transmit_;
  Action wake_;
  Receiver receiver_;
  std::map<NodeId, Channel> channels_;
  std::vector<Returned> returned_;
  std::uint64_t batches_ = 0;
};

}  // namespace bellows::sim
