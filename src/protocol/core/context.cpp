#include "protocol/core/context.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/check.hpp"
#include "protocol/copies/goal.hpp"
#include "protocol/core/differences.hpp"
#include "protocol/core/writings.hpp"

namespace bellows::protocol {

Context::Context(World& world, NodeConfig config)
    : world_(world), config_(std::move(config)), job_time_offset_(world.unix_time() - world.now()) {
  report_.set_node(self());
}

Seconds Context::heartbeat_interval() const {
  return std::min(1.0, failure_timeout() / 8);
}

Seconds Context::repeat_interval(std::size_t bytes) const {
  return bytes > tuning::kLongestHeartbeatBytes ? failure_timeout() : 0;
}

void Context::hear_job_time(std::uint64_t term, Seconds job_time) {
  // A sample can only be late, so the least late is the best.
  const Seconds offset = job_time - now();
  // A coordinator that has heard no job time goes by its own clock, which may be behind.
  const bool is_set_back = term > job_time_term_ && offset < job_time_offset_ - failure_timeout();
  job_time_term_ = std::max(job_time_term_, term);
  job_time_offset_ = heard_job_time_ && !is_set_back
                         ? std::max(offset, job_time_offset_ - tuning::kClockDecay)
                         : offset;
  heard_job_time_ = true;
  const Seconds lateness = job_time_offset_ - offset;
  least_lateness_ = lateness > heartbeat_interval() ? std::min(least_lateness_, lateness) : kNever;
  const bool falls_behind = lateness > least_lateness_ + 3 * heartbeat_interval();
  orders_trickle_until_ =
      falls_behind ? now() + tuning::kLongestSpeedTest * failure_timeout() : -kNever;
}

bool Context::due(Seconds at) {
  if (has_passed(at)) return true;
  wake_at(at);
  return false;
}

Seconds Context::after(Seconds delay) {
  const Seconds at = now() + delay;
  wake_at(at);
  return at;
}

bool Context::every(Seconds interval, Seconds& next) {
  BELLOWS_CHECK(interval > 0);
  if (!due(next)) return false;
  next = after(interval);
  return true;
}

Seconds Context::take_alarm() {
  return std::exchange(alarm_, kNever);
}

void Context::set_view(std::shared_ptr<const View> view) {
  // A coordinator hears no order that would end it.
  if (view->record().coordinator() == self()) orders_trickle_until_ = -kNever;
  post_.view_changed(*view, view_.get());
  // An era names no older layout, and a ledger that went back may give out their numbers again.
  if (has_view() && view->record().era() != record().era()) layouts_.clear();
  const bool has_same_root = has_view() && view->record().term() == record().term();
  view_ = std::move(view);
  places_.view_changed(*view_);
  if (!has_same_root || !is_stepping()) places_.retire_before(record().shape());
  const auto share = [&](const wire::Layout& layout) {
    if (layout.number() == 0 || layouts_.contains(layout.number())) return;
    BELLOWS_CHECK(static_cast<TileId>(layout.owners_size()) == tile_count());
    layouts_[layout.number()] = std::shared_ptr<const wire::Layout>(view_, &layout);
  };
  share(record().layout());
  share(record().target());
  if (report_.era() != record().era()) {
    wire::Report fresh;
    fresh.set_node(self());
    fresh.set_serial(report_.serial());
    fresh.set_era(record().era());
    if (report_.has_leave_by()) fresh.set_leave_by(report_.leave_by());
    fresh.set_asked_at(report_.asked_at());
    fresh.set_memory_bytes(report_.memory_bytes());
    // A damaged frame goes with its tile.
    if (report_.has_fault() && report_.fault().kind() != wire::Fault::DAMAGE)
      *fresh.mutable_fault() = report_.fault();
    if (report_.has_difference()) *fresh.mutable_difference() = report_.difference();
    edit_report() = fresh;
  }
  if (report_.has_difference() && is_recorded(record(), self(), report_.difference()))
    edit_report().clear_difference();
  again();
}

void Context::remember(const wire::Layout& layout) {
  BELLOWS_CHECK(static_cast<TileId>(layout.owners_size()) == tile_count());
  layouts_.try_emplace(layout.number(), std::make_shared<const wire::Layout>(layout));
}

void Context::set_order(wire::Order order) {
  order_ = std::move(order);
  if (is_stepping()) {
    forget_old_layouts();
    places_.retire_before(order_.shape());
  }
  again();
}

void Context::set_arrears(wire::Arrears arrears) {
  if (arrears.edition() <= arrears_.edition()) return;
  arrears_ = std::move(arrears);
  again();
}

void Context::forget_old_layouts() {
  std::erase_if(layouts_, [&](const auto& entry) {
    const auto names_it = [&](const wire::Goal* goal) {
      return goal->layout() == entry.first || goal->source_layout() == entry.first;
    };
    return entry.first < order_.cursor().layout() &&
           std::ranges::none_of(goals_of(order_), names_it) &&
           !is_written_under(order_, entry.first);
  });
}

bool Context::is_stepping() const {
  return has_view() && order_.era() == record().era() && order_.has_cursor();
}

std::shared_ptr<const wire::Layout> Context::layout(std::uint64_t number) const {
  const auto found = layouts_.find(number);
  return found == layouts_.end() ? nullptr : found->second;
}

std::shared_ptr<const wire::Layout> Context::layout_in_force() const {
  return layout(is_stepping() ? order_.cursor().layout() : record().layout().number());
}

void Context::send(NodeId to, wire::Lane lane, wire::Message message) {
  if (const auto* member = view_->member(to)) send(peer_of(*member), lane, std::move(message));
}

void Context::send(const wire::Peer& to, wire::Lane lane, wire::Message message) {
  BELLOWS_CHECK(to.id != self());
  if (stopped_) return;
  if (has_view()) message.set_era(record().era());
  const bool is_in_job =
      has_view() && (view_->member(to.id) != nullptr ||
                     (post_.knows(to.id, lane) && !why_departed(record(), to.id)));
  if (!is_in_job) return world_.send(to, lane, message);
  post_.send(to, lane, std::move(message));
}

void Context::send_once(const wire::Peer& to, const wire::Message& message, wire::Lane lane) {
  if (!stopped_) world_.send(to, lane, message);
}

wire::Report& Context::edit_report() {
  report_.set_serial(report_.serial() + 1);
  again();
  return report_;
}

bool Context::has_failed() const {
  return report_.has_fault() && report_.fault().running_s() == 0;
}

void Context::report_fault(const grid::Thrown& error, Step step, std::optional<TileId> tile) {
  if (has_failed() && (grid::is_slip(report_.fault().kind()) || !grid::is_slip(error.kind))) return;
  auto& fault = *edit_report().mutable_fault() = {};
  fault.set_what(error.what);
  fault.set_kind(error.kind);
  fault.set_step(step);
  if (tile) fault.set_tile(*tile);
}

void Context::report_difference(const wire::Comparison& difference) {
  if (report_.has_difference() || is_recorded(record(), self(), difference)) return;
  *edit_report().mutable_difference() = difference;
}

std::shared_ptr<void> Context::expect_call(Seconds took) {
  auto token = std::make_shared<char>();
  expected_calls_.emplace_back(token, took);
  return token;
}

void Context::watch_calls() {
  auto call = world_.watch_calls();
  watch_tasks(call.has_value());
  if (has_failed()) return;
  Seconds ordinary_s = std::max(failure_timeout(), tuning::kStepsToReportCall * order_.step_s());
  // The world may go on showing a call for a moment after it has returned.
  if (!call || call->running_s() < ordinary_s)
    std::erase_if(expected_calls_, [](const auto& expected) { return expected.first.expired(); });
  for (const auto& [token, took] : expected_calls_)
    ordinary_s = std::max(ordinary_s, took / tuning::kShareThatAcquits);
  if (!call || (call->running_s() > 0 && call->running_s() < ordinary_s)) {
    if (report_.has_fault()) edit_report().clear_fault();
  } else if (!report_.has_fault() ||
             std::abs(call->running_s() - report_.fault().running_s()) > 1) {
    *edit_report().mutable_fault() = std::move(*call);
  }
}

/// A task is not blamed for a pause of the whole process, for the scratch disk, whose calls have a
/// limit of their own, or for a kernel that has its thread.
void Context::watch_tasks(bool is_in_a_call) {
  if (now() < tasks_watched_at_ + tuning::kProbeInterval) return;
  const Seconds gap = now() - std::exchange(tasks_watched_at_, now());
  const Seconds passed = std::min(gap, 2 * heartbeat_interval());
  const bool uses_scratch = config_.shelf->is_using_disk();
  // The coordinator first sees whether others hang too, and saves wait through that as well.
  const Seconds limit = std::max(tuning::kLongestTask, 2 * failure_timeout()) - tuning::kLasting +
                        static_cast<double>(engine().live_bytes(0)) / tuning::kSlowestBytesPerS;
  const bool had_hung = !std::exchange(hung_task_, {}).empty();
  hung_pools_.clear();
  for (const Pool pool : {Pool::kCopy, Pool::kPin, Pool::kCompute, Pool::kPlan}) {
    const bool is_excused =
        pool != Pool::kPlan && (uses_scratch || (pool == Pool::kCompute && is_in_a_call));
    if (!is_excused) world_.task_clock().add_time(pool, passed);
    const auto oldest = world_.task_clock().oldest(pool);
    const Seconds allowed = pool == Pool::kPlan ? tuning::kLongestPlan : limit;
    if (!oldest || oldest->age_s <= allowed) continue;
    hung_pools_.insert(pool);
    hung_task_ = fmt::format("its task '{}' has not ended in {:.0f} s", oldest->name, allowed);
  }
  if (had_hung || !hung_task_.empty()) report_chores();
}

void Context::tried_to(Chore chore, const std::string& error, bool is_out_of_room) {
  streaks_.note(chore, error, now(), is_out_of_room);
  report_chores();
}

void Context::report_chores() {
  const auto fault = hung_task_.empty() ? streaks_.lasting_fault() : hung_task_;
  if (fault == report_.keeps_failing()) return;
  edit_report().set_keeps_failing(fault);
  edit_report().set_cannot_be_drained(!hung_task_.empty() || streaks_.keeps_failing(Chore::kPack));
}

void Context::stop(Outcome outcome) {
  if (!std::exchange(stopped_, true)) world_.stop(std::move(outcome));
}

}  // namespace bellows::protocol
