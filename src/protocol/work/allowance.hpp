#pragma once

#include <optional>
#include <string>

#include "protocol/bulk/link_load.hpp"
#include "protocol/core/context.hpp"
#include "protocol/work/tiles/replicas.hpp"

namespace bellows::protocol {

/// How long a node's link is taken up in one superstep.
struct LinkTimes {
  Seconds halos_s = 0;
  Seconds forwarded_s = 0;  ///< By faces for shadows.
  Seconds seeds_s = 0;
};

/// Whether more seeds would stall a superstep in which the node computes for `busy_s`.
bool is_link_spent(const LinkTimes& link, Seconds busy_s, Seconds stall_budget_s);

/// Bounds what a resize's transfers add to each superstep of this node. It measures what they have
/// taken from its kernels and its halos, and past an allowance it holds them back until the next
/// superstep. When a deadline no longer leaves time for that, it lets them go on, and says so.
class Allowance {
 public:
  /// What the node is doing just now.
  struct Doing {
    bool computes = false;
    bool pins = false;
    Seconds spilling_s = 0;  ///< How long tiles have waited for a save to spill, ever.
  };

  Allowance(Context& context, const Replicas& replicas) : context_(context), replicas_(replicas) {}

  /// `busy_s` is what the node computed in the last one.
  void start_step(Seconds busy_s);
  void advance(const Doing& doing);

  /// Transfers of this purpose are to wait, and so are all that are less urgent.
  std::optional<wire::Purpose> held_back() const { return held_back_; }

 private:
  /// As of the superstep's beginning, or of the resize's if that was later.
  struct Mark {
    Seconds at = 0;
    Seconds taken_s = 0;
    Seconds spilling_s = 0;
  };

  bool is_moving() const;
  Seconds taken_s() const;
  Seconds slack_s() const;
  bool are_kernels_short(bool pins) const;
  bool are_halos_short() const;
  double link_bytes_per_s() const;
  void report(const std::string& stall);

  Context& context_;
  const Replicas& replicas_;
  std::optional<Mark> mark_;
  wire::Traffic sent_before_ = context_.sent();
  wire::Traffic sent_in_last_;
  Seconds began_at_ = context_.now();
  Seconds busy_s_ = 0;
  double best_step_bytes_per_s_ = 0;  ///< Of all that it sent in a superstep.
  LinkLoad chunks_{context_.config().info.link_bytes_per_s()};
  Seconds next_review_ = 0;
  bool are_kernels_short_ = false;
  std::optional<wire::Purpose> held_back_;
};

}  // namespace bellows::protocol
