#pragma once

#include <cstddef>
#include <deque>
#include <memory>

#include "protocol/core/context.hpp"

namespace bellows::protocol {

/// A record can be large, and must never be ahead of a cursor on its connection.
inline constexpr wire::Lane kNewsLane = wire::Lane::kHalo;

/// Sends news in order, and only a little at a time while the job steps. A long piece to a dozen
/// children at once would overflow the link's queue, and an order that is dropped there is late.
class Courier {
 public:
  explicit Courier(Context& context) : context_(context) {}

  void send(const wire::Peer& to, std::shared_ptr<const wire::Message> news);
  /// At the receiver, whether or not the news is of use.
  void sign_for(const wire::Peer& from, const wire::News& news);
  void signed_by(NodeId node);

  void advance();

 private:
  struct Waiting {
    wire::Peer to;
    std::shared_ptr<const wire::Message> news;
  };
  struct OnItsWay {
    NodeId to = 0;
    std::size_t bytes = 0;
    Seconds give_up_at = 0;
  };

  bool has_room() const;

  Context& context_;
  std::deque<Waiting> waiting_;
  std::deque<OnItsWay> on_its_way_;
};

}  // namespace bellows::protocol
