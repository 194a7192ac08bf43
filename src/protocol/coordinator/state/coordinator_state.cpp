#include "protocol/coordinator/state/coordinator_state.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "protocol/coordinator/state/cover.hpp"
#include "protocol/coordinator/tuning.hpp"
#include "wire/record_codec.hpp"

namespace bellows::protocol {
namespace {

/// What every order keeps to. `record` is the one that the nodes have been sent.
void check(const wire::Order& order, const wire::Record& record) {
  BELLOWS_CHECK(std::ranges::is_sorted(order.snapshots(), {}, &wire::Writing::step));
  if (!order.has_cursor()) return;
  // Nothing is computed under a layout that has not been committed.
  BELLOWS_CHECK(order.cursor().layout() > 0 && order.cursor().layout() <= record.layout().number());
  Step step = order.cursor().step();
  for_each_cursor(order, [&](const wire::Cursor& cursor) {
    BELLOWS_CHECK(cursor.step() == step++ && cursor.layout() == order.cursor().layout());
  });
  // No cut is of a step that tiles may not reach, or older than the one that it would replace.
  for (const auto* goal : goals_of(order)) BELLOWS_CHECK(goal->step() <= horizon_of(order));
  BELLOWS_CHECK(!order.has_next() || order.next().step() >= order.kept().step());
  BELLOWS_CHECK(!order.has_kept() || order.kept().has_cursor());
}

}  // namespace

CoordinatorState::CoordinatorState(Context& context, wire::Record record, wire::Order order,
                                   const wire::Arrears& arrears, RecordWriter::Hooks hooks)
    : context(context),
      event_log(context, record, arrears),
      changes(context, record),
      record_writer(context, event_log, changes, std::move(record), std::move(hooks)),
      safekeeping(*this, arrears.edition()),
      order_(std::move(order)) {
  order_.set_term(draft().term());
  saved_step = order_.saved_step();
}

wire::Order& CoordinatorState::edit_order() {
  order_edited_ = true;
  return order_;
}

std::optional<wire::Order> CoordinatorState::take_edited_order() {
  if (!std::exchange(order_edited_, false)) return std::nullopt;
  order_.set_serial(order_.serial() + 1);
  check(order_, context.record());
  const std::array listed{cut_of(order_.kept()), cut_of(order_.next()), cut_of(order_.for_disk()),
                          cut_of(order_.checkpoint())};
  if (order_.has_cursor()) catalog.forget_all_but(listed);
  return order_;
}

std::uint64_t CoordinatorState::next_id() {
  return (order_.term() << kTermShift) + context.unique_number();
}

const wire::Report& CoordinatorState::report_of(NodeId node) const {
  return report_in(draft().era(), node);
}

const wire::Report& CoordinatorState::report_under_order(NodeId node) const {
  return report_in(order_.era(), node);
}

const wire::Report& CoordinatorState::report_in(std::uint64_t era, NodeId node) const {
  const auto found = reports_.find(node);
  const bool is_current = found != reports_.end() && found->second.report.era() == era;
  return is_current ? found->second.report : wire::Report::default_instance();
}

const wire::Seeding& CoordinatorState::seeding_of(const wire::Resize& resize, NodeId node) const {
  const auto& seedings = report_of(node).seedings();
  const auto found = std::ranges::find(seedings, resize.id(), &wire::Seeding::resize);
  return found != seedings.end() ? *found : wire::Seeding::default_instance();
}

std::uint64_t CoordinatorState::bytes_done(const wire::Resize& resize) const {
  std::uint64_t bytes = 0;
  for (const NodeId node : resize.nodes()) bytes += seeding_of(resize, node).bytes_done();
  return bytes;
}

std::optional<Seconds> CoordinatorState::seeded_at(const wire::Resize& resize) const {
  const Seconds long_enough = tuning::kTimeToTell * release_within(context.settings());
  const Seconds elapsed = context.job_time() - resize.began_at();
  const auto done = static_cast<double>(bytes_done(resize));
  if (resize.awaits() != 0 || elapsed < long_enough ||
      (done == 0 && resize.tiles_size() > resize.nodes_size()))
    return std::nullopt;
  // Each receiver has a seed half way, which is not counted yet.
  const auto bytes = static_cast<double>(resize.bytes());
  const double on_the_wire = bytes * resize.nodes_size() / resize.tiles_size() / 2;
  return resize.began_at() + elapsed * bytes / std::min(bytes, done + on_the_wire);
}

bool CoordinatorState::has_just_reported(NodeId node) const {
  return reports_.contains(node) &&
         context.now() < reports_.at(node).at + 1.5 * context.heartbeat_interval();
}

void CoordinatorState::file(wire::Report report) {
  if (report.has_inventory() && report.era() == draft().era() && !draft().has_restore())
    catalog.take_stock(report.inventory());
  auto& filed = reports_[report.node()];
  if (report.serial() >= filed.report.serial()) filed = {std::move(report), context.now()};
}

void CoordinatorState::forget_old_reports() {
  const auto is_member = [&](NodeId node) { return context.view().member(node) != nullptr; };
  std::erase_if(reports_, [&](const auto& entry) { return !is_member(entry.first); });
  catalog.forget_all_but(is_member);
}

bool CoordinatorState::is_stranded() const {
  return record_writer.is_ledger_away() && order_.has_kept() &&
         order_.era() == context.record().era() && order_.era() != draft().era();
}

bool CoordinatorState::has_tree_formed() const {
  return total != nullptr && total->shape() == context.record().shape();
}

bool CoordinatorState::do_all_know_the_layouts() const {
  return has_tree_formed() && total->layout_known() == context.record().last_number();
}

bool CoordinatorState::can_switch() const {
  return !has_switched() && have_all_heard_of_commit();
}

void CoordinatorState::note_commit() {
  const auto& record = context.record();
  if (std::exchange(committed_, record.layout().number()) != record.layout().number())
    shape_at_commit_ = record.shape();
}

bool CoordinatorState::have_all_heard_of_commit() const {
  const auto& record = context.record();
  const auto shape = committed_ == record.layout().number() ? shape_at_commit_ : record.shape();
  return total != nullptr && total->shape() >= shape &&
         total->layout_known() >= record.layout().number();
}

bool CoordinatorState::has_switched() const {
  return order_.cursor().layout() == context.record().layout().number();
}

bool CoordinatorState::has_time_for_audits() const {
  const Seconds needed = tuning::kTimeLeftForAudits * release_within(context.settings());
  return std::ranges::none_of(draft().members(), [&](const wire::Member& member) {
    return member.working() && member.has_deadline() &&
           member.deadline() < context.job_time() + needed;
  });
}

Seconds CoordinatorState::last_moments() const {
  return tuning::kTimeToTell * release_within(context.settings());
}

bool CoordinatorState::is_a_leaver_due(Seconds within) const {
  return std::ranges::any_of(draft().members(), [&](const wire::Member& member) {
    return member.working() && member.has_deadline() &&
           member.last_deadline() < context.job_time() + within;
  });
}

const std::string& CoordinatorState::name_of(NodeId member) const {
  const auto* found = find_member(draft(), member);
  BELLOWS_CHECK(found != nullptr);
  return found->info().name();
}

bool CoordinatorState::are_saves_on() const {
  return !context.settings().has_save_every() || context.settings().save_every() > 0;
}

bool CoordinatorState::lacks_second_copies() const {
  const auto& goal = order_.kept();
  const Cut kept = cut_of(goal);
  const auto layout = context.layout(goal.layout());
  if (goal.is_met() && layout && layout->nodes_size() == 1) return false;
  if (catalog.cover(kept) < Cover::kTwo) return true;
  // A goal stays met only while all the nodes of its layout work.
  if (goal.is_met()) return false;
  // Those that a loss has left may lie anywhere.
  if (layout && is_repair(goal)) {
    // It is asked at every message, and takes milliseconds in a large job.
    const Grounds now(kept, goal.layout(), catalog.losses(), context.record().version(),
                      std::ranges::count_if(draft().members(), &wire::Member::working));
    if (were_apart_ != now && are_copies_apart(*this, kept, apartness_of(*layout)))
      were_apart_ = now;
    return were_apart_ != now;
  }
  return catalog.cover(kept, working_members(draft())) < Cover::kTwo;
}

bool CoordinatorState::is_exposed() const {
  const auto layout = context.layout(order_.kept().layout());
  return order_.has_kept() && (lacks_second_copies() || (layout && layout->nodes_size() == 1));
}

bool CoordinatorState::could_preemption_take_save() const {
  const auto layout = context.layout(order_.kept().layout());
  return layout && layout->nodes_size() > 1 && layout->is_preemptible() &&
         std::ranges::any_of(draft().members(), [](const wire::Member& member) {
           return member.working() && !member.has_deadline() && !member.info().preemptible();
         });
}

bool CoordinatorState::has_outgrown(std::uint64_t layout) const {
  const auto earlier = context.layout(layout);
  const auto& committed = (context.has_view() ? context.record() : draft()).layout();
  return earlier && layout < committed.number() && apartness_of(*earlier) < apartness_of(committed);
}

bool CoordinatorState::is_a_step_back(std::uint64_t layout) const {
  const auto next = context.layout(layout);
  const auto kept = context.layout(order_.kept().layout());
  return next && kept && apartness_of(*next) < apartness_of(*kept);
}

bool CoordinatorState::counts_as_saved() const {
  // A recovery may go back to a later save than that, which never had two copies.
  if (has_flawed_save() ||
      (is_exposed() && is_repair(order_.kept()) && order_.kept().step() > saved_step))
    return false;
  const auto layout = context.layout(order_.kept().layout());
  const bool was_given_up = order_.has_exposed_after() && order_.exposed_after() == saved_step;
  return !is_exposed() || (!was_given_up && !(layout && layout->nodes_size() == 1));
}

bool CoordinatorState::may_be_in(std::uint64_t layout, NodeId node) const {
  if (layout == 0) return false;
  const auto known = context.layout(layout);
  return !known || takes_part(*known, node);
}

Step CoordinatorState::step_in_memory() const {
  if (has_cursor()) return order_.kept().step();
  return stock.era == draft().era() ? stock.whole_save : std::max(saved_step, order_.kept().step());
}

void CoordinatorState::warn_of_unwritten(const std::string& what, const std::string& error) {
  event_log.remind("unwritten",
                   fmt::format("the job cannot end, as {} cannot be written; its nodes keep it and "
                               "go on trying, so make room in its folder or mend the disk (only "
                               "`bellows cancel` gives it up): {}",
                               what, error));
}

void CoordinatorState::suspend(const wire::Stop& stop) {
  // A ledger that was wiped has no layout either, though nodes may still hold a save.
  if (!draft().has_layout() && is_save_on_disk()) return end_job(stop);
  if (!draft().suspending()) changes.set_suspending(stop);
}

void CoordinatorState::end_job(const wire::Stop& stop) {
  if (has_ended(draft())) return;
  const bool is_worthless = stop.cause() == wire::CANCELLED || stop.cause() == wire::IN_DOUBT;
  BELLOWS_CHECK(is_worthless || !draft().has_layout() || is_on_disk(step_in_memory()));
  if (stop.cause() == wire::CANCELLED && !order_.has_cursor())
    return changes.end(stop, std::max(order_.saved_step(), order_.checkpoint_step()));
  const bool is_on_disk = stop.state() == wire::SUSPENDED || !order_.has_cursor();
  changes.end(stop, is_on_disk ? order_.checkpoint_step() : order_.cursor().step());
}

}  // namespace bellows::protocol
