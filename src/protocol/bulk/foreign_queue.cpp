#include "protocol/bulk/foreign_queue.hpp"

#include <algorithm>
#include <cmath>

#include "protocol/bulk/tuning.hpp"

namespace bellows::protocol {

Seconds ForeignQueue::time_in_look(Seconds unix_time) {
  return unix_time - tuning::kBetweenLooks * std::floor(unix_time / tuning::kBetweenLooks);
}

Seconds ForeignQueue::tolerated(Seconds now) const {
  return now < judged_at_ + tuning::kPathMemory ? tolerated_ : 0;
}

void ForeignQueue::note(Seconds wait, Seconds in_look, Seconds now, const Terms& terms) {
  began_at_ = std::min(began_at_, now);
  least_wait_ = std::min(least_wait_, wait);
  if (in_look < tuning::kLook) {
    // Early in a look, the tiles' queue has yet to drain.
    has_looked_ = has_looked_ || in_look > tuning::kLook / 3;
    return;
  }
  if (!has_looked_ || now < began_at_ + terms.patience) return;
  tolerated_ = least_wait_ <= terms.negligible
                   ? 0
                   : std::min(tuning::kTimesForeignQueue * least_wait_, tuning::kMostTolerated);
  judged_at_ = began_at_ = now;
  least_wait_ = kNever;
  has_looked_ = false;
}

}  // namespace bellows::protocol
