#include "protocol/work/audit/rechecks.hpp"

#include <algorithm>
#include <utility>

namespace bellows::protocol {

/// The save goes to disk first, since a kernel may crash.
bool Rechecks::is_ready_to_halt() const {
  const auto& record = context_.record();
  if (!record.has_halt() || record.has_restore() || record.halt().cause() == wire::IN_DOUBT)
    return false;
  return context_.order().checkpoint_step() >=
         std::max(context_.order().saved_step(), copies_.inventory().kept_step());
}

/// What this node has computed wrongly may be the very cause of a halt, or of a kernel's throwing.
/// A leaver's own superstep goes first.
bool Rechecks::may_go_unjudged() const {
  const bool stops_alone =
      samples_.is_alone() && context_.is_stepping() && context_.order().audit().wants_deposits();
  return is_ready_to_halt() || has_thrown_ || stops_alone ||
         (samples_.leaves_unchecked() && (self_check_ || !is_computing_()));
}

void Rechecks::check_self() {
  if (!may_go_unjudged()) {
    self_check_.reset();
  } else if (!self_check_) {
    self_check_.emplace(context_, receiver_, samples_);
    context_.again();
  }
  const auto state = self_check_ ? self_check_->advance() : wire::Report::NOT_RECHECKED;
  if (context_.report().self_check() != state) context_.edit_report().set_self_check(state);
}

/// Nobody is left to compare a fingerprint when a job resumes from a checkpoint. So each node shows
/// meanwhile that it has not turned wrong since its last audit, if that holds up nobody.
void Rechecks::recheck_for_checkpoint() {
  const auto& order = context_.order();
  const auto& checkpoint = order.checkpoint();
  if (!context_.is_stepping() || !checkpoint.has_cursor() ||
      std::exchange(rechecked_for_, checkpoint.name()) == checkpoint.name())
    return;
  const bool has_time = !checkpoint.is_last() && order.release_by() == 0 && !self_check_ &&
                        !context_.record().restore().write_only();
  if (has_time && samples_.is_quick_to_recheck()) rechecker_.recheck(*samples_.kept().cargo);
}

bool Rechecks::is_checking_itself() const {
  return self_check_ ? context_.report().self_check() == wire::Report::UNDER_WAY
                     : may_go_unjudged();
}

}  // namespace bellows::protocol
