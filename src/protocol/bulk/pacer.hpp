#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <utility>

#include "protocol/bulk/link_load.hpp"
#include "protocol/bulk/link_meter.hpp"
#include "protocol/bulk/right_of_way.hpp"
#include "protocol/bulk/window.hpp"
#include "protocol/core/context.hpp"

namespace bellows::protocol {

/// Says when a receiver may grant each transfer's next chunk, and how large. It keeps a window for
/// each flow, chooses the delay that each may cause and the floor that it keeps, and holds them all
/// to what the link carries, and each purpose to its share of that.
class Pacer {
 public:
  explicit Pacer(Context& context) : context_(context) {}

  /// From the pull until the tile is handed on or given up.
  void open(NodeId source, const wire::Pull& pull);
  void close(std::uint64_t transfer);
  void view_changed();
  void advance();

  /// The size of a chunk that is hereby granted, or zero if there is no room for one.
  std::uint64_t grant(std::uint64_t transfer, std::uint64_t most_bytes);
  /// False if it is not a chunk that was granted.
  bool arrived(std::uint64_t transfer, const wire::Chunk& chunk);

  bool awaits_chunks(std::uint64_t transfer) const {
    return !transfers_.at(transfer).grants.empty();
  }

  const LinkMeter& meter() const { return meter_; }
  const LinkLoad& load() const { return load_; }
  const RightOfWay& right_of_way() const { return right_of_way_; }
  /// As Sender::reserve_for_seeds().
  void reserve_for(wire::Purpose purpose) { right_of_way_.started(purpose, context_.now()); }
  std::uint64_t window_bytes() const;

 private:
  /// One for each purpose, as a sender may sit on the grants of the less urgent.
  struct Flow {
    NodeId source = 0;
    wire::Purpose purpose = wire::SAVE;
    auto operator<=>(const Flow&) const = default;
  };
  struct Grant {
    std::uint64_t offset = 0;
    std::uint64_t bytes = 0;
    Seconds at = 0;
  };
  struct Transfer {
    Flow flow;
    std::deque<Grant> grants;
    std::uint64_t granted_bytes = 0;
  };

  Window& window_of(const Flow& flow);
  Seconds usual_delay(NodeId source) const;
  Seconds target_delay(const Flow& flow, bool is_oldest) const;
  bool gives_way_on_uplink(const Flow& flow) const;
  double floor_share(const Flow& flow) const;
  Seconds time_in_look() const;
  Window::Aim aim_of(const Flow& flow, bool is_oldest, const wire::Chunk& chunk) const;
  Seconds common_queue() const;
  Seconds link_full_until() const;

  Context& context_;
  LinkMeter meter_;
  RightOfWay right_of_way_;
  LinkLoad halos_{0};
  std::size_t largest_rack_ = 1;  ///< In members.
  LinkLoad load_{context_.config().info.link_bytes_per_s()};
  std::map<std::uint64_t, Transfer> transfers_;  ///< Oldest first.
  std::map<Flow, Window> windows_;
};

/// Whether what comes from that member crosses a rack's uplink.
bool is_in_other_rack(const Context& context, NodeId node);

}  // namespace bellows::protocol
