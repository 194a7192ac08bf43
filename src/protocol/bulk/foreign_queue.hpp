#pragma once

#include "protocol/core/tuning.hpp"

namespace bellows::protocol {

/// The queue that others keep on a path. Ordinary TCP fills any queue, so to give way to that one
/// helps no halo, and only starves the tiles. A window tolerates a multiple of it instead, which
/// leaves it to TCP to share the path.
///
/// It is the least delay over a time in which the job's own queues must have emptied. That of halos
/// does in every superstep, since the next one waits for them. That of tiles does in a *look*: a
/// moment, set by the clock, in which the windows of all jobs shrink at once.
class ForeignQueue {
 public:
  struct Terms {
    Seconds negligible = kNever;  ///< A queue that leaves tiles their way.
    Seconds patience = 0;         ///< For the halos' queue to empty.
  };

  /// How long the look has lasted at that Unix time. It is over after kLook.
  static Seconds time_in_look(Seconds unix_time);

  /// The delay that a window may cause beyond its target.
  Seconds tolerated(Seconds now) const;

  /// A chunk began to arrive `wait` after its grant, which was made `in_look` into the last look.
  void note(Seconds wait, Seconds in_look, Seconds now, const Terms& terms);

 private:
  Seconds tolerated_ = 0;
  Seconds judged_at_ = -kNever;
  // Since then.
  Seconds began_at_ = kNever;
  Seconds least_wait_ = kNever;
  bool has_looked_ = false;
};

}  // namespace bellows::protocol
