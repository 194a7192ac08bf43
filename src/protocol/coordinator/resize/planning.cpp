#include "protocol/coordinator/resize/planning.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <numeric>
#include <utility>

#include "plan/planner.hpp"
#include "protocol/coordinator/record/roster.hpp"
#include "protocol/coordinator/resize/tuning.hpp"
#include "protocol/core/differences.hpp"

namespace bellows::protocol {

void Planning::nodes_changed() {
  last_change_ = state_.context.now();
  first_change_ = std::min(first_change_, last_change_);
  balancing_.start_afresh();
}

void Planning::recovered() {
  flaw_.reset();
  balancing_.start_afresh();
}

void Planning::pause(Seconds time) {
  not_before_ = state_.context.now() + time;
  no_drain_before_ = state_.context.now() + std::min(time, tuning::kPause);
}

// ---- What to plan next.

bool Planning::are_leavers_left_with_tiles() const {
  return has_tiles_on_leavers(state_.context.view(), next_layout(state_.draft()));
}

std::set<NodeId> Planning::waiting_newcomers() const {
  const auto& record = state_.draft();
  const bool are_spares_known = spares_standing_ == standing();
  std::set<NodeId> waiting;
  for (const auto& member : record.members()) {
    const NodeId node = member.info().id();
    if (member.working() || member.has_deadline() || laggards_.is_set_aside(node)) continue;
    if (is_distrusted(record, member) || awaits_verdict(record, member)) continue;
    if (!are_spares_known || !spares_.contains(node)) waiting.insert(node);
  }
  for (const auto& resize : record.resizes()) {
    for (const NodeId node : resize.nodes()) waiting.erase(node);
  }
  return waiting;
}

bool Planning::should_take_on_newcomers(const wire::Resize& resize) const {
  const auto is_new = [&](NodeId node) {
    return find_member(state_.draft(), node)->joined_at() > resize.began_at();
  };
  if (!wants_newcomers(resize) || std::ranges::none_of(waiting_newcomers(), is_new)) return false;
  // A stream of them must leave each drain some time to get on.
  return !has_tiles_on_leavers(state_.context.view(), state_.draft().layout()) ||
         state_.context.job_time() > resize.began_at() + stall_budget(state_.context.settings());
}

/// Its newcomers would get far more than their share among all who have come since. They would be
/// the last to start, and then the slowest, and could pass nothing on until their switch.
bool Planning::is_outgrown(const wire::Resize& wave) const {
  const auto& record = state_.draft();
  const double seeded = static_cast<double>(state_.bytes_done(wave)) / wave.bytes();
  if (has_target(record) || seeded > tuning::kNearlySeeded) return false;
  const auto planned =
      std::ranges::max_element(record.resizes(), {}, &wire::Resize::to_count)->to_count();
  const double present =
      std::min<double>(planned + waiting_newcomers().size(), state_.context.tile_count());
  const auto left_out = left_out_.find(wave.id());
  return present >= tuning::kGrowthThatOutdatesAWave *
                        (wave.to_count() + (left_out != left_out_.end() ? left_out->second : 0));
}

/// Balancing gives way to them. A drain takes them on, if it is short of receivers and has far to
/// go.
bool Planning::wants_newcomers(const wire::Resize& resize) const {
  if (resize.wave()) return is_outgrown(resize);
  const auto& view = state_.context.view();
  const auto is_sender = [&](NodeId node) { return is_draining(*view.member(node)); };
  const auto senders = std::ranges::count_if(view.record().layout().nodes(), is_sender);
  if (senders == 0) return true;
  return resize.nodes_size() < senders && 2 * state_.bytes_done(resize) <= resize.bytes();
}

/// A new coordinator learns the costs only after a superstep, and a drain cannot wait for that.
bool Planning::was_misjudged(const wire::Resize& resize) {
  if (resize.wave() || resize.step_s() > 0 || survey_.censuses() == 0) return false;
  if (std::exchange(judged_, resize.id()) == resize.id()) return false;
  const auto situation = survey_.situation();
  const auto& problem = situation.problem;
  auto owners = problem.owners;
  for_each_move(resize, [&](TileId tile, NodeId to) { owners[tile] = situation.index_of(to); });
  double speed = 0;
  for (const auto node : std::set(owners.begin(), owners.end())) speed += problem.nodes[node].speed;
  const Seconds even = std::reduce(problem.work.begin(), problem.work.end()) / speed;
  return plan::step_time(problem, owners) >
         even + tuning::kMostLeftOver * stall_budget(state_.context.settings());
}

bool Planning::has_settled() const {
  return state_.context.has_passed(
      std::min(last_change_ + tuning::kQuiet, first_change_ + tuning::kLongestBurst));
}

/// A wave's seeds take from any link that they share with a drain's, so that must have shown by its
/// rate that it needs little of its time.
bool Planning::has_room_beside(const wire::Resize& drain) const {
  const Seconds age = state_.context.job_time() - drain.began_at();
  const Seconds quick = tuning::kTimeInHand * (state_.order().release_by() - drain.began_at());
  const double done = static_cast<double>(state_.bytes_done(drain)) / drain.bytes();
  return !wants_newcomers(drain) && age < done * quick;
}

/// The more waves are under way, the longer the next one gathers. A steady trickle of newcomers so
/// waits a little each, where a bare limit would have some wait for a whole wave to end.
bool Planning::has_room_for_wave() const {
  const auto& resizes = state_.draft().resizes();
  if (resizes.empty()) return true;
  const int max_waves = static_cast<int>(state_.context.settings().max_waves());
  const bool may_join = resizes[0].wave() || has_room_beside(resizes[0]);
  return may_join && resizes.size() < (max_waves > 0 ? max_waves : tuning::kWaves) &&
         state_.context.job_time() >
             resizes.rbegin()->began_at() + tuning::kGatheringForEach * resizes.size();
}

std::optional<Aim> Planning::choose_aim() {
  if (!state_.context.has_passed(no_drain_before_) || !has_settled() || !survey_.is_informed())
    return {};
  const auto& record = state_.draft();
  if (has_tiles_on_leavers(state_.context.view(), record.layout()) &&
      (flaw_ || are_leavers_left_with_tiles()))
    return state_.has_switched() ? std::optional(Aim::kDrain) : std::nullopt;
  if (!state_.context.has_passed(not_before_)) return {};
  if (flaw_) return Aim::kWave;

  // Leavers that have had their wait let the waves under way end, but no more begin.
  const auto holds_up_queue = [&](const wire::Member& it) { return is_ahead(record, it); };
  if (std::ranges::any_of(record.members(), &wire::Member::queued) &&
      std::ranges::none_of(record.members(), holds_up_queue))
    return {};
  // A shadow that differs aborts every resize, and with it any drain.
  const bool is_draining = has_tiles_on_leavers(state_.context.view(), record.layout());
  if (is_draining && has_open_dispute(record)) return {};
  if (has_room_for_wave() && !waiting_newcomers().empty()) {
    return uplinks_.may_have_room() ? std::optional(Aim::kWave) : std::nullopt;
  }

  if (keeper_placement_.is_due()) return Aim::kPart;
  return balancing_.is_due() ? std::optional(Aim::kBalance) : std::nullopt;
}

// ---- From an aim to a resize.

Situation Planning::situation_for(Aim aim) const {
  if (aim == Aim::kPart) return keeper_placement_.situation();
  const bool takes_newcomers = aim != Aim::kBalance;
  auto situation = survey_.situation([&](const wire::Member& member) {
    if (member.working()) return true;
    if (is_distrusted(state_.draft(), member) || awaits_verdict(state_.draft(), member))
      return false;
    if (aim == Aim::kWave && receives_in_drain(state_.draft(), member.info().id())) return true;
    return takes_newcomers && !is_draining(member) && !laggards_.is_set_aside(member.info().id());
  });
  // A slow node is better than suspending the job.
  if (aim == Aim::kDrain && !plan::fits(situation.problem)) {
    situation = survey_.situation([&](const wire::Member& member) {
      return !state_.cut_off.contains(member.info().id()) &&
             (member.working() || !is_distrusted(state_.draft(), member));
    });
  }
  auto& problem = situation.problem;
  for (const auto& member : state_.draft().members()) {
    const auto node = situation.index_of(member.info().id());
    if (member.queued() && node != plan::kNobody) problem.nodes[node].leaving = false;
  }
  if (aim == Aim::kDrain || flaw_) {
    replace_resizes(situation, state_.draft().resizes());
  } else {
    add_to_waves(situation, state_.draft().resizes());
  }
  // A survivor would compute both the tiles it gives and those it gets, and stall the job.
  if (aim == Aim::kDrain) plan::forbid_trades(problem);
  if (aim != Aim::kWave) return situation;

  const bool carries_on = uplinks_.recall_plan(situation, waiting_newcomers());
  if (!carries_on && !flaw_) allow_for_later_arrivals(problem, state_.draft().resizes());
  for (std::size_t node = 0; node < problem.nodes.size(); ++node) {
    if (state_.context.view().is_working(situation.ids[node]))
      problem.nodes[node].may_receive = false;
  }
  // Tiles that are about to change owner cannot be seeded until they have.
  const auto in_force = state_.context.layout(state_.order().cursor().layout());
  problem.frozen.resize(problem.owners.size());
  for (TileId tile = 0; tile < problem.owners.size(); ++tile) {
    const NodeId owner = owner_of(state_.draft().layout(), tile);
    if (owner_of(*in_force, tile) != owner) problem.frozen[tile] = true;
  }
  return situation;
}

void Planning::plan(Aim aim) {
  busy_ = true;
  first_change_ = kNever;
  if (aim == Aim::kBalance) balancing_.planning();
  auto situation = situation_for(aim);
  auto ration = aim == Aim::kWave ? uplinks_.ration(situation) : std::nullopt;
  auto turns = aim == Aim::kWave ? turns_in(state_, situation) : Turns();
  const auto work = [situation = std::move(situation), aim, ration = std::move(ration),
                     turns = std::move(turns), budget = stall_budget(state_.context.settings())] {
    return propose(situation, aim, ration, budget, turns);
  };
  const auto done = [this, aim, made_for = standing(), newcomers = waiting_newcomers()](auto made) {
    busy_ = false;
    state_.needs_review = true;
    auto& proposal = made.value.value();
    if (made_for.premise != Premise(state_.draft()) || !state_.has_cursor()) return;
    if (proposal && !are_receivers_staying(state_.draft(), proposal->resize)) return;
    const bool moves_nothing =
        !proposal || (proposal->resize.tiles().empty() && proposal->put_off.empty());
    uplinks_.planned(proposal ? std::move(proposal->put_off) : Moves{});
    if (aim == Aim::kWave && moves_nothing) note_spares(newcomers, made_for);
    planned(aim, std::move(proposal));
  };
  tasks_.run(Pool::kPlan, "plan", {}, work, done);
}

void Planning::note_spares(std::set<NodeId> newcomers, Standing made_for) {
  std::erase_if(newcomers, [&](NodeId node) { return laggards_.try_again_later(node); });
  const bool are_new = !std::ranges::includes(spares_, newcomers);
  if (std::exchange(spares_standing_, made_for) != made_for) spares_.clear();
  spares_.merge(newcomers);
  if (!are_new || !state_.has_switched() || !state_.draft().resizes().empty()) return;
  state_.event_log.warn(fmt::format(
      "spare nodes for now: {}; none of the job's {} tiles would gain by moving to them",
      spares_.size(), state_.context.tile_count()));
}

/// With no tile to move there is nothing to wait for. That is also the drain of a mere keeper.
void Planning::change_keepers(Aim aim, wire::Resize resize) {
  if (resize.wave() || state_.is_ending()) return;
  if (!keeper_placement_.accepts(resize.target())) return pause(tuning::kProbeInterval);
  if (aim == Aim::kPart) {
    keeper_placement_.planned();
    if (apartness_of(resize.target()) <= apartness_of(state_.draft().layout())) return;
  }
  state_.changes.begin_resize(std::move(resize));
  const wire::Resize begun = state_.draft().resizes(0);
  state_.changes.commit_resize(begun, begun.target(), state_.order().cursor().step());
}

void Planning::planned(Aim aim, std::optional<Proposal> proposal) {
  if (aim == Aim::kDrain && !proposal) {
    pause(tuning::kPause);
    // If the last suspension came to nothing, this one may too, and would drop the save under way.
    if (std::exchange(has_tried_to_suspend_, true) && has_urgent_save(state_.order())) return;
    return state_.suspend(wire::suspension("it does not fit on the nodes that remain"));
  }
  has_tried_to_suspend_ = false;
  if (aim == Aim::kDrain || flaw_) {
    state_.changes.abort_resizes(flaw_.value_or("a reclaim overrides it"));
    flaw_.reset();
    balancing_.put_off();
  }
  if (!proposal || (aim == Aim::kBalance && !balancing_.accept(*proposal))) return;
  if (proposal->resize.tiles().empty()) return change_keepers(aim, std::move(proposal->resize));
  if (survey_.censuses() > 0)
    proposal->resize.set_step_s(std::max(proposal->step_before, proposal->step_after));
  state_.changes.begin_resize(std::move(proposal->resize));
  left_out_.erase(left_out_.begin(), left_out_.lower_bound(state_.draft().resizes(0).id()));
  left_out_[state_.draft().last_resize()] = proposal->left_out;
}

}  // namespace bellows::protocol
