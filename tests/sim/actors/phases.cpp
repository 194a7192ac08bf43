#include "sim/actors/phases.hpp"

#include <algorithm>
#include "protocol/copies/goal.hpp"

namespace bellows::sim {

PhaseSet Phases::now() const {
  const wire::Record& record = cluster_.record();
  const bool running = record.state() == wire::RUNNING;
  const bool current = order_.era() == record.era();
  const bool resizing = running && !record.resizes().empty();
  PhaseSet phases;
  const auto set = [&](Phase phase, bool holds) { phases[static_cast<int>(phase)] = holds; };
  set(Phase::kStarting, record.state() == wire::STARTING);
  set(Phase::kSeeding, resizing && !hashing_);
  set(Phase::kFollowing, resizing && hashing_);
  set(Phase::kCommitted, running && current && order_.has_cursor() &&
                             order_.cursor().layout() < record.layout().number());
  set(Phase::kReleasing, running && leavers_);
  set(Phase::kSaving, running && current && (order_.has_next() || order_.kept().is_open()));
  set(Phase::kCheckpointing, running && current && order_.has_checkpoint());
  set(Phase::kRecovering,
      record.state() == wire::RECOVERING || (running && current && protocol::is_repairing(order_)));
  set(Phase::kSteady, phases.none());
  return phases;
}

void Phases::on_message(const wire::Message& sent) {
  if (sent.has_pull() && !sent.pull().has_step()) hashing_ = false;
  if (!sent.inputs().hashes().empty()) hashing_ = true;
  const auto rank = [](const wire::Order& order) {
    return std::tuple(order.term(), order.serial());
  };
  if (sent.has_order() && rank(sent.order()) > rank(order_)) order_ = sent.order();
}

void Phases::on_record(const wire::Record& before, const wire::Record& written) {
  if (written.last_resize() != before.last_resize()) hashing_ = false;
  leavers_ = std::ranges::any_of(written.members(), &wire::Member::has_deadline);
}

}  // namespace bellows::sim
