#pragma once

#include <map>
#include <optional>
#include <string>

#include "protocol/coordinator/office/office.hpp"
#include "protocol/coordinator/office/survey.hpp"

namespace bellows::protocol {

/// Finds the newcomers that hold up a resize, and sets them aside for a while, so that the others
/// can join.
class Laggards {
 public:
  Laggards(Office& office, Survey& survey) : office_(office), survey_(survey) {}

  /// Gives the reason, if the resize should be planned again.
  std::optional<std::string> review(const wire::Resize& resize);

  /// How long supersteps must take for the newcomers to keep up. They stay out of the barrier, so
  /// that one which dies or crawls costs no more than this.
  Seconds pace_for(const wire::Resize& resize);

  /// If the node has been found slow, sets it aside with a clean slate, as it may yet recover.
  bool try_again_later(NodeId node);

  /// For longer each time.
  void set_aside(NodeId node, Seconds first_time);
  bool is_set_aside(NodeId node) const;

  /// A newcomer that is much slower than the owners of its shadows, and so may be crawling.
  bool is_suspect(NodeId node) const;

  /// By how much a newcomer would make supersteps longer than the plan allows; usually zero.
  Seconds slowness(const wire::Resize& resize, NodeId node) const;

  /// It has just been found slow, so what it measured before then cannot be trusted.
  bool is_on_trial(NodeId node) const;

  void forget_old();

 private:
  /// A future owner that has its seeds.
  struct Follower {
    Seconds seeded_at = 0;
    Seconds gained_at = 0;  ///< When it was last seen to be catching up.
    Seconds behind_s = kNever;
  };
  struct Progress {
    std::map<NodeId, Follower> followers;
    std::optional<Seconds> most_ready_at;
    std::size_t suspects = 0;
    bool do_trusted_suffice = true;
    Seconds trusted_s = kNever;
    bool are_trusted_timed = false;
  };
  struct Aside {
    Seconds until = 0;
    int times = 0;
  };

  Seconds usual_step(const wire::Resize& resize) const;
  Seconds planned_for(const wire::Resize& resize, NodeId node) const;
  Seconds usual_step(const wire::Resize& resize, NodeId node) const;
  bool needs_its_suspects(const wire::Resize& resize) const;
  void time_the_trusted(const wire::Resize& drain);
  Seconds allowance(const wire::Resize& resize, NodeId node) const;
  bool is_failing(const wire::Resize& resize, NodeId node, const Follower& follower) const;
  bool must_make_do_with(const wire::Resize& resize, NodeId node) const;
  std::string blame(const wire::Resize& resize, NodeId node);

  Office& office_;
  Survey& survey_;
  std::map<std::uint64_t, Progress> progress_;
  std::map<NodeId, Aside> aside_;
  std::map<NodeId, Seconds> slow_at_;
};

}  // namespace bellows::protocol
