#pragma once

#include <map>
#include <optional>
#include <string>

#include "protocol/coordinator/office/office.hpp"
#include "protocol/coordinator/office/survey.hpp"
#include "protocol/coordinator/resize/pace.hpp"

namespace bellows::protocol {

/// Finds the newcomers that hold up a resize, and sets them aside for a while, so that the others
/// can join.
class Laggards {
 public:
  Laggards(Office& office, Survey& survey, const Pace& pace)
      : office_(office), survey_(survey), pace_(pace) {}

  /// Gives the reason, if the resize should be planned again.
  std::optional<std::string> review(const wire::Resize& resize);

  /// If the node has been found slow, sets it aside with a clean slate, as it may yet recover.
  bool try_again_later(NodeId node);

  /// For longer each time.
  void set_aside(NodeId node, Seconds first_time);
  bool is_set_aside(NodeId node) const;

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
  };
  struct Aside {
    Seconds until = 0;
    int times = 0;
  };

  bool is_crawling(const wire::Resize& resize, NodeId node) const;
  bool cannot_keep_up(const wire::Resize& resize, NodeId node);
  std::optional<std::string> find_stragglers(const wire::Resize& resize);
  bool must_make_do_with(const wire::Resize& resize, NodeId node) const;
  std::string blame(const wire::Resize& resize, NodeId node);

  Office& office_;
  Survey& survey_;
  const Pace& pace_;
  std::map<std::uint64_t, Progress> progress_;
  /// The longest that half of a resize's nodes have needed to be ready. It outlasts a plan, as
  /// those who keep their shadows are ready at once in the next.
  Seconds seeding_s_ = 0;
  std::map<NodeId, Aside> aside_;
  std::map<NodeId, Seconds> slow_at_;
};

}  // namespace bellows::protocol
