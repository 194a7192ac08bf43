#include "protocol/coordinator/resize/resizer.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "protocol/coordinator/office/roster.hpp"

namespace bellows::protocol {

Resizer::Resizer(Office& office, Survey& survey)
    : office_(office), survey_(survey), tasks_(office.context.world()) {}

void Resizer::nodes_changed() {
  last_change_ = office_.context.now();
  first_change_ = std::min(first_change_, last_change_);
  balance_pause_ = next_balance_ = 0;
}

void Resizer::recovered(bool is_uneven) {
  flaw_.reset();
  is_uneven_ = is_uneven;
  balance_pause_ = next_balance_ = 0;
}

Resizer::Premise Resizer::premise() const {
  const auto& draft = office_.draft();
  Premise premise{draft.era(), draft.layout().number()};
  for (const auto& resize : draft.resizes()) premise.resizes.push_back(resize.id());
  return premise;
}

bool Resizer::is_available(NodeId node) const {
  const auto* member = find_member(office_.draft(), node);
  return member != nullptr && !is_draining(*member);
}

void Resizer::review() {
  pace_.review();
  if (office_.order().cursor().finished() || office_.draft().suspending()) return;
  uplinks_.review();
  // From here on the view can stand for the draft.
  if (busy_ || !office_.scribe.is_settled() || abort_on_mismatch()) return;
  laggards_.forget_old();
  if (!flaw_) find_flaw();
  if (!flaw_) commit_if_ready();
  if (busy_ || !office_.scribe.is_settled()) return;

  const auto aim = choose_aim();
  const bool stops = office_.context.settings().move_by() == wire::MOVE_BY_STOPPING;
  waits_for_boundary_ = aim && stops && !office_.next_cursor;
  if (aim == Aim::kWave && !flaw_ && stops && has_stood_long()) return;
  if (aim && !waits_for_boundary_) plan(*aim);
}

/// Those who come later wait for the next stop, or a trickle of them would keep the job standing.
bool Resizer::has_stood_long() const {
  constexpr Seconds kGathering = 1.5;
  const auto& order = office_.order();
  const bool has_moves = !office_.draft().resizes().empty() || !office_.has_switched();
  return office_.next_cursor && has_moves &&
         office_.context.job_time() > order.cursor().issued_at() + order.step_s() + kGathering;
}

bool Resizer::wants_job_stopped() const {
  // A plan that has gone wrong may have to wait for the switch before it can be replaced.
  if (flaw_ && !office_.has_switched() && office_.do_all_know_the_layouts()) return false;
  return office_.context.settings().move_by() == wire::MOVE_BY_STOPPING &&
         (waits_for_boundary_ || busy_ || !office_.draft().resizes().empty() ||
          !office_.context.record().resizes().empty() ||
          (!office_.has_switched() && !office_.do_all_know_the_layouts()));
}

// ---- Resizes under way.

bool Resizer::abort_on_mismatch() {
  for (const auto& resize : office_.context.record().resizes()) {
    for (const NodeId node : resize.nodes()) {
      const auto& seeding = office_.seeding_of(resize, node);
      if (seeding.mismatch().empty()) continue;
      office_.chronicle.warn("a resize was aborted: " + seeding.mismatch());
      office_.abort_resizes(seeding.mismatch());
      flaw_.reset();
      if (!office_.context.view().is_working(node)) laggards_.set_aside(node, 30);
      constexpr int kMaxDoublings = 7;
      not_before_ = office_.context.now() + (2 << std::min(mismatches_, kMaxDoublings));
      // Leavers cannot wait for ever, and a checkpoint needs no replay.
      constexpr int kMaxDrainAttempts = 3;
      if (++mismatches_ >= kMaxDrainAttempts && are_leavers_left_with_tiles()) {
        office_.suspend("its tiles cannot be moved, as the kernel is impure");
      }
      return true;
    }
  }
  return false;
}

void Resizer::find_flaw() {
  const auto& view = office_.context.view();
  for (const auto& resize : view.record().resizes()) {
    for (const NodeId node : resize.nodes()) {
      const auto* member = view.member(node);
      if (member == nullptr) flaw_ = "a node that was to receive tiles has gone";
      if (member != nullptr && is_draining(*member)) {
        flaw_ = fmt::format("node {} was reclaimed", member->info().name());
      }
      if (member != nullptr && office_.cut_off.contains(node)) {
        flaw_ = fmt::format("a link of node {} fails", member->info().name());
      }
    }
    // There is no time left for another plan.
    if (!flaw_ && !is_last_chance(resize, stall_at_switch(resize).value_or(-kNever)))
      flaw_ = laggards_.review(resize);
    if (flaw_) return;
  }
}

/// Zero if all its nodes are ready, and nothing if it must not be committed at any price.
std::optional<Seconds> Resizer::stall_at_switch(const wire::Resize& resize) const {
  Seconds stall = 0;
  for (const NodeId node : resize.nodes()) {
    const auto& seeding = office_.seeding_of(resize, node);
    // A node that wakes from a pause repeats what it said before, until it has caught up on news.
    const bool is_informed = seeding.as_of() > office_.order().cursor().issued_at() - 1;
    if (!is_informed || !office_.has_just_reported(node) ||
        (resize.wave() && laggards_.is_on_trial(node))) {
      return std::nullopt;
    }
    if (!seeding.ready() && (!seeding.seeded() || !seeding.checked())) return std::nullopt;
    const Seconds slowness = resize.wave() ? 0 : pace_.slowness(resize, node);
    stall = std::max(stall, slowness + (seeding.ready() ? 0 : std::max(seeding.behind_s(), 0.1)));
  }
  return stall;
}

/// A leaver that misses its deadline is killed with its tiles, which is worse than any stall. If
/// this boundary is let pass, there must be time left to reach the next and to replay what was
/// missed.
bool Resizer::is_last_chance(const wire::Resize& resize, Seconds stall) const {
  constexpr Seconds kMargin = 2;
  const auto& order = office_.order();
  if (resize.wave() || !do_leavers_own_tiles() || order.release_by() == 0) return false;
  // A node that crawls may yet recover, and would then be done much sooner.
  constexpr Seconds kMostForSuspect = 10;
  const auto is_suspect = [this](NodeId node) { return pace_.is_suspect(node); };
  if (std::ranges::any_of(resize.nodes(), is_suspect)) stall = std::min(stall, kMostForSuspect);
  const Seconds step_s = std::max(order.step_s(), order.pace_s());
  const Seconds boundary =
      std::max(office_.context.job_time(), order.cursor().issued_at() + step_s);
  return boundary + step_s + stall + kMargin > order.release_by();
}

void Resizer::warn_of_stall(const wire::Resize& resize, Seconds stall) {
  auto event = office_.chronicle.event("warning");
  stalls_in_ = resize.target().number();
  event.set_layout(stalls_in_);
  event.set_why(fmt::format(
      "a deadline cannot be met gently, so the next superstep may stall for {:.1f} s", stall));
  office_.scribe.announce(std::move(event));
}

void Resizer::commit_if_ready() {
  // A commit changes the tree, and a switch needs it to hold still for a moment.
  if (!office_.has_tree_formed()) return;
  // A commit that waited behind a write would make a rollback of any loss in the meantime.
  if (office_.scribe.is_writing()) return;
  // A stall was announced for a layout, so that must be the one which comes into force.
  if (!office_.has_switched() && office_.draft().layout().number() == stalls_in_) return;
  if (prepared_) return commit_prepared_wave();
  if (office_.context.settings().move_by() == wire::MOVE_BY_HANDOVER) return cut_slice();
  for (const auto& resize : office_.context.record().resizes()) {
    const auto stall = stall_at_switch(resize);
    if (!stall || (*stall > 0 && !is_last_chance(resize, *stall))) continue;
    if (*stall > 0) warn_of_stall(resize, *stall);
    if (!resize.wave()) return commit(resize.id(), resize.target());
    busy_ = true;
    const auto work = [situation = survey_.situation(), resize] {
      return layout_after(situation, resize);
    };
    tasks_.run(Pool::kPlan, "plan", {}, work, [this, resize, made_for = premise()](auto layout) {
      busy_ = false;
      prepared_ = {resize, made_for, std::move(layout.value.value())};
      office_.needs_review = true;
    });
    return;
  }
}

/// In a review, so that it is written at once. A node that was lost between its commit and the
/// write would cost a rollback.
void Resizer::commit_prepared_wave() {
  auto [resize, made_for, layout] = *std::exchange(prepared_, std::nullopt);
  const auto available = [this](NodeId node) {
    // Its readiness may flicker, but not by this much.
    constexpr Seconds kFarBehind = 1.2;
    const auto& seeding = office_.report_of(node).seeding();
    return is_available(node) && office_.has_just_reported(node) &&
           (seeding.ready() || (seeding.checked() && seeding.behind_s() < kFarBehind));
  };
  if (made_for != premise() || !std::ranges::all_of(resize.nodes(), available)) return;
  layout.set_number(office_.next_layout_number());
  commit(resize.id(), std::move(layout));
}

void Resizer::commit(std::uint64_t id, wire::Layout layout) {
  auto& record = office_.scribe.edit();
  auto& resizes = *record.mutable_resizes();
  const auto resize = std::find_if(resizes.begin(), resizes.end(),
                                   [&](const auto& other) { return other.id() == id; });
  for (const NodeId node : resize->nodes()) find_member(record, node)->set_working(true);
  // Waves that overlap can each take only from what the others leave.
  is_uneven_ = is_uneven_ || resizes.size() > 1;
  resizes.erase(resize);
  mismatches_ = 0;

  auto event = office_.chronicle.event("resize_commit");
  event.set_resize(id);
  event.set_layout(layout.number());
  event.set_step(office_.order().cursor().step());
  office_.scribe.announce(std::move(event));
  *record.mutable_layout() = std::move(layout);
}

}  // namespace bellows::protocol
