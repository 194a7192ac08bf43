#pragma once

#include <map>

#include "protocol/coordinator/office/office.hpp"
#include "protocol/coordinator/office/survey.hpp"
#include "protocol/coordinator/resize/brake.hpp"

namespace bellows::protocol {

/// Sets the pace: the least that a superstep may take, so that shadows keep up.
///
/// Future owners ask for it, but a newcomer may be crawling. So each gets no more than a promised
/// stall beyond the undisturbed superstep, and a newcomer's own word for that counts only as far as
/// the plan, or the other nodes, bear it out.
class Pace {
 public:
  Pace(Office& office, Survey& survey) : office_(office), survey_(survey) {}

  void step_ended(const wire::StepTally& tally) { brake_.step_ended(tally); }
  void review();
  /// What a node that is ready has counted on, and has not been granted; usually zero.
  Seconds shortfall(const wire::Resize& resize, NodeId node) const;

  /// A newcomer that is much slower than the owners of its shadows, and so may be crawling.
  bool is_suspect(NodeId node) const;
  /// A drain whose other nodes cannot hold the tiles.
  bool needs_its_suspects(const wire::Resize& resize) const;

  /// The longest superstep that a newcomer may have, and not be slower than the plan took it to be.
  Seconds allowance(const wire::Resize& resize, NodeId node) const;
  /// By how much it exceeds that; usually zero.
  Seconds slowness(const wire::Resize& resize, NodeId node) const;

 private:
  /// What is known of a drain's nodes that are not suspect.
  struct Trusted {
    std::uint64_t drain = 0;
    std::size_t suspects = 0;
    bool suffice = true;
    bool are_timed = false;
    Seconds step_s = kNever;
  };

  /// When a newcomer first had all its seeds.
  struct Seeded {
    std::uint64_t wave = 0;
    Seconds time = 0;
  };

  void time_the_trusted(const wire::Resize& drain);
  Seconds planned_step(const wire::Resize& resize, NodeId node) const;
  Seconds usual_step(const wire::Resize& resize, NodeId node) const;
  bool is_worth_waiting_for(const wire::Resize& resize, NodeId node);
  Seconds pace_for(const wire::Resize& resize, NodeId node) const;

  Office& office_;
  Survey& survey_;
  Brake brake_{office_};
  Trusted trusted_;
  std::map<NodeId, Seeded> seeded_at_;
};

}  // namespace bellows::protocol
