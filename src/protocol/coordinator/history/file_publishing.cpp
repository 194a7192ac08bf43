#include "protocol/coordinator/history/file_publishing.hpp"

#include <algorithm>
#include <utility>

#include "base/check.hpp"
#include "protocol/coordinator/history/tuning.hpp"
#include "protocol/copies/goal.hpp"

namespace bellows::protocol {
namespace {

store::Outlook outlook_of(const wire::Order& order) {
  if (!order.has_cursor()) return {};
  store::Outlook outlook{.settled = order.cursor().step()};
  if (order.has_checkpoint()) outlook.points.push_back(order.checkpoint().step());
  for (const wire::Goal* goal : goals_of(order)) {
    if (goal->cut() != 0) outlook.points.push_back(goal->step());
  }
  return outlook;
}

}  // namespace

void FilePublishing::wake() {
  if (!publisher_)
    publisher_ = std::make_shared<store::Publisher>(context_.config().job_disk, term_);
  wanted_ = asked_ = Round::kRoutine;
}

void FilePublishing::insist_on(Round round) {
  if (!publisher_ || asked_ >= round) return;
  wanted_ = asked_ = round;
  next_round_ = 0;
  context_.again();
}

void FilePublishing::advance() {
  if (is_busy_ && !is_slow_ && context_.due(began_at_ + tuning::kSlowPublishing)) {
    is_slow_ = true;
    warn_("the program's files are slow to be published, and the job cannot finish without them");
  }
  if (is_busy_ || !wanted_ || !context_.due(next_round_)) return;
  const Round round = *std::exchange(wanted_, std::nullopt);
  is_busy_ = true;
  began_at_ = context_.now();
  tasks_.run(
      Pool::kPublish, "publish files", {},
      [publisher = publisher_, round, outlook = outlook_of(context_.order())] {
        return publisher->catch_up(round, outlook);
      },
      [this, round](auto result) { end_round(round, std::move(result)); });
}

void FilePublishing::end_round(Round round, Result<store::Publisher::Report> result) {
  BELLOWS_CHECK(is_busy_);
  is_busy_ = is_slow_ = false;
  if (result.value) {
    for (std::string& note : result.value->notes) warn_(std::move(note));
    refusal_ = std::move(result.value->refusal);
    result.error = std::move(result.value->shortfall);
  }
  const bool has_succeeded = result.value && result.error.empty();
  // A round that is slow leaves the disk to others for as long.
  const Seconds pause =
      std::max(result.took, has_succeeded ? tuning::kBetweenPublishings : tuning::kRetry);
  const bool is_awaited = has_succeeded && wanted_ > Round::kRoutine;
  next_round_ = is_awaited ? 0 : context_.after(pause);
  if (has_succeeded) {
    error_.clear();
    failing_since_ = kNever;
    return;
  }
  if (error_.empty())
    warn_("cannot publish the program's files, and goes on trying: " + result.error);
  error_ = std::move(result.error);
  failing_since_ = std::min(failing_since_, context_.now());
  wanted_ = wanted_.value_or(round);
}

}  // namespace bellows::protocol
