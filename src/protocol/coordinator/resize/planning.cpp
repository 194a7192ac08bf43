#include "protocol/coordinator/resize/planning.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

#include "plan/planner.hpp"
#include "protocol/coordinator/record/roster.hpp"
#include "protocol/coordinator/resize/tuning.hpp"
#include "protocol/coordinator/save/tuning.hpp"
#include "protocol/coordinator/tuning.hpp"
#include "protocol/core/differences.hpp"

namespace bellows::protocol {
namespace {

bool is_deep(const CoordinatorState& state) {
  return is_deep_drain(state.context.view(), state.draft().layout());
}

std::ptrdiff_t newcomers_in(const View& view, const wire::Resize& resize) {
  return std::ranges::count_if(resize.nodes(), [&](NodeId node) { return !view.is_working(node); });
}

bool is_leaving(const View& view, NodeId node) {
  const auto* member = view.member(node);
  return member != nullptr && is_draining(*member);
}

std::set<NodeId> leavers_in(const View& view, const wire::Resize& resize) {
  std::set<NodeId> senders;
  for (const TileId tile : resize.tiles()) senders.insert(owner_of(view.record().layout(), tile));
  std::erase_if(senders, [&](NodeId node) { return !is_leaving(view, node); });
  return senders;
}

bool receives_in(std::span<const wire::Resize> resizes, NodeId node) {
  return std::ranges::any_of(resizes, [&](const auto& it) { return gives_tiles_to(it, node); });
}

/// The record's target, once a resize has begun beside these. A wave leaves it as it is.
std::optional<wire::Layout> target_after(const Situation& members,
                                         std::vector<wire::Resize> resizes,
                                         const wire::Resize& begun) {
  if (begun.wave()) return std::nullopt;
  std::erase_if(resizes, [](const wire::Resize& resize) { return resize.wave(); });
  resizes.push_back(begun);
  return layout_after(members, resizes);
}

/// Those that own a good part of a share which none of these drains was to move.
std::set<NodeId> new_leavers(const View& view, const Survey& survey, const auto& resizes) {
  const auto& record = view.record();
  std::vector<bool> moves(record.layout().owners().size());
  for (const wire::Resize& whole : record.resizes()) {
    if (!whole.drain() || std::ranges::count(resizes, whole.id(), &wire::Resize::id) == 0) continue;
    for (const TileId tile : whole.tiles()) moves[tile] = true;
  }
  std::map<NodeId, double> left;
  double all = 0;
  for (TileId tile = 0; tile < moves.size(); ++tile) {
    const double work = survey.censuses() > 0 ? survey.kernel_s(tile) : 1;
    all += work;
    if (!moves[tile]) left[owner_of(record.layout(), tile)] += work;
  }
  std::set<NodeId> leavers;
  for (const auto& [node, work] : left) {
    if (is_leaving(view, node) &&
        work >= tuning::kWorthANewcomer * all / owner_count(record.layout()))
      leavers.insert(node);
  }
  return leavers;
}

}  // namespace

void Planning::nodes_changed() {
  last_change_ = state_.context.now();
  first_change_ = std::min(first_change_, last_change_);
  balancing_.start_afresh();
}

bool Planning::is_replacing(const wire::Resize& resize) const {
  return std::ranges::any_of(state_.draft().resizes(), [&](const wire::Resize& other) {
    return flaws_.contains(other.id()) &&
           (other.id() == resize.id() || other.id() == resize.awaits() ||
            (other.wave() && resize.wave()));
  });
}

void Planning::recovered() {
  flaws_.clear();
  balancing_.start_afresh();
}

void Planning::pause(Seconds time) {
  not_before_ = state_.context.now() + time;
  no_drain_before_ = state_.context.now() + std::min(time, tuning::kPause);
}

// ---- What to plan next.

bool Planning::are_leavers_left_with_tiles() const {
  return !are_all_drains_planned(state_.context.view(), state_.draft());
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
    return state_.member(node)->joined_at() > resize.began_at();
  };
  if (!wants_newcomers(resize) || std::ranges::none_of(waiting_newcomers(), is_new)) return false;
  // A stream of them must leave each drain some time to get on.
  return !resize.drain() ||
         (newcomers_in(state_.context.view(), resize) == 0 && !is_deep(state_)) ||
         state_.context.job_time() > resize.began_at() + stall_budget(state_.context.settings());
}

/// How many there will be by the time that a newcomer could pass tiles on, if they keep coming as
/// they have of late, up to the job's largest size. If fewer come, balancing tops up their shares.
/// See journal/regrowing.md.
double Planning::nodes_in_regrow() const {
  const Seconds now = state_.context.job_time();
  // Only long supersteps let many come meanwhile. Shares stay small as the regrow shortens them.
  if (state_.tempo.usual_s() <= tuning::kLongStep && now > regrew_at_ + tuning::kArrivingOfLate)
    return 0;
  std::vector<Seconds> arrivals;
  for (const auto& member : state_.draft().members()) {
    if (member.joined_at() > now - tuning::kArrivingOfLate) arrivals.push_back(member.joined_at());
  }
  if (arrivals.empty()) return 0;
  const auto [first, last] = std::ranges::minmax(arrivals);
  const double per_s = last < first + tuning::kLongestBurst
                           ? 0
                           : static_cast<double>(arrivals.size() - 1) / (now - first);
  const Seconds ahead_s = tuning::kStepsOfArrivals * state_.tempo.usual_s();
  const double largest = std::max<double>(state_.context.settings().nodes(), most_owners_);
  const double expected = std::max(state_.draft().members_size() + per_s * ahead_s,
                                   tuning::kLeastRegrowth * owner_count(state_.draft().layout()));
  return std::min({expected, largest, static_cast<double>(state_.context.tile_count())});
}

/// Its newcomers would get far more than their share among all who have come since. They would be
/// the last to start, and then the slowest, and could pass nothing on until their switch.
bool Planning::is_outgrown(const wire::Resize& wave) const {
  const auto& record = state_.draft();
  const double seeded = static_cast<double>(state_.bytes_done(wave)) / wave.bytes();
  if (record.has_target() || seeded > tuning::kNearlySeeded) return false;
  const auto planned =
      std::ranges::max_element(record.resizes(), {}, &wire::Resize::to_count)->to_count();
  const double expected =
      std::min<double>(std::max<double>(planned + waiting_newcomers().size(), nodes_in_regrow()),
                       state_.context.tile_count());
  const auto planned_for = planned_for_.find(wave.id());
  return expected >=
         tuning::kGrowthThatOutdatesAWave *
             (planned_for != planned_for_.end() ? planned_for->second : wave.to_count());
}

/// Balancing gives way to them. A drain takes them on, if it is short of receivers and has far to
/// go.
bool Planning::wants_newcomers(const wire::Resize& resize) const {
  if (resize.wave()) return is_outgrown(resize);
  if (resize.awaits() != 0) return false;
  const auto& view = state_.context.view();
  if (!resize.drain()) return !has_drains(view.record());
  if (2 * state_.bytes_done(resize) > resize.bytes()) return false;
  const auto senders = std::ssize(leavers_in(view, resize));
  if (senders == 0) return false;
  if (is_deep(state_)) return resize.nodes_size() < senders;
  // Tiles that go straight to a leaver's replacement move once, and load no survivor meanwhile.
  const Seconds asked_at =
      std::min(resize.began_at(),
               first_last_deadline(view, resize) - release_within(state_.context.settings()));
  return newcomers_in(view, resize) < senders &&
         state_.context.job_time() <
             std::lerp(asked_at, first_deadline(view, resize), tuning::kTimeToTakeOnNewcomers);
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
  const Seconds step_s = plan::step_time(problem, owners);
  if (step_s > even + tuning::kMostLeftOver * stall_budget(state_.context.settings())) return true;
  // Its cut may yet be made early, but only if the supersteps to come are known.
  if (resize.drain() && resize.from_count() >= tuning::kShrinkWithIdleLinks * resize.to_count())
    state_.changes.set_step_s(resize.id(), step_s);
  return false;
}

bool Planning::has_settled() const {
  return state_.context.has_passed(
      std::min(last_change_ + tuning::kQuiet, first_change_ + tuning::kLongestBurst));
}

/// A wave's seeds take from any link that they share with a drain's, so that must have shown by its
/// rate that it needs little of its time.
bool Planning::has_room_beside(const wire::Resize& drain) const {
  if (!drain.drain() || drain.awaits() != 0) return !wants_newcomers(drain);
  const Seconds age = state_.context.job_time() - drain.began_at();
  const Seconds quick =
      tuning::kTimeInHand * (first_deadline(state_.context.view(), drain) - drain.began_at());
  const double done = static_cast<double>(state_.bytes_done(drain)) / drain.bytes();
  const Seconds usual = tuning::kTimeInHand * release_within(state_.context.settings());
  return !wants_newcomers(drain) && age < done * (is_deep(state_) ? quick : std::max(quick, usual));
}

/// The more waves are under way, the longer the next one gathers. A steady trickle of newcomers so
/// waits a little each, where a bare limit would have some wait for a whole wave to end.
bool Planning::has_room_for_wave() const {
  const auto& resizes = state_.draft().resizes();
  if (resizes.empty()) return true;
  const int max_waves = static_cast<int>(state_.context.settings().max_waves());
  const bool may_join = std::ranges::all_of(resizes_in_target(state_.draft()),
                                            [&](const auto& it) { return has_room_beside(it); });
  return may_join && resizes.size() < (max_waves > 0 ? max_waves : tuning::kWaves) &&
         state_.context.job_time() >
             resizes.rbegin()->began_at() + tuning::kGatheringForEach * resizes.size();
}

std::optional<Aim> Planning::choose_aim() {
  if (!state_.context.has_passed(no_drain_before_) || !has_settled() || !survey_.is_informed())
    return {};
  const auto& record = state_.draft();
  const auto has_flaw = [&](const wire::Resize& resize) { return flaws_.contains(resize.id()); };
  const auto is_flawed_drain = [&](const wire::Resize& it) {
    return !it.wave() && has_flaw(it) && has_drains(record);
  };
  if (are_leavers_left_with_tiles() || std::ranges::any_of(record.resizes(), is_flawed_drain))
    return state_.has_switched() || !is_deep(state_) ? std::optional(Aim::kDrain) : std::nullopt;
  if (!state_.context.has_passed(not_before_)) return {};
  if (std::ranges::any_of(record.resizes(), has_flaw)) return Aim::kWave;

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

/// Its newcomers are better used for the leavers' tiles: it would lose many of its moves to the
/// drain anyway, or it has only begun and can take the leavers' place.
bool Planning::is_absorbed_by_drain(const wire::Resize& wave) const {
  const auto& view = state_.context.view();
  const auto from_leavers = std::ranges::count_if(wave.tiles(), [&](TileId tile) {
    return is_leaving(view, owner_of(view.record().layout(), tile));
  });
  if (static_cast<double>(from_leavers) > tuning::kMostTakenFromWave * wave.tiles_size())
    return true;
  const auto& resizes = view.record().resizes();
  auto unreplaced =
      std::ssize(new_leavers(view, survey_, resizes)) - std::ssize(waiting_newcomers());
  // The latest have the least to lose, and no more are taken than are needed.
  for (auto later = resizes.rbegin(); later != resizes.rend(); ++later) {
    const bool is_taken = later->wave() && later->nodes_size() <= 2 * unreplaced &&
                          2 * state_.bytes_done(*later) <= later->bytes();
    if (later->id() == wave.id()) return is_taken;
    if (is_taken) unreplaced -= later->nodes_size();
  }
  return false;
}

/// The resizes that a new one leaves to go on. A drain takes from them only the moves that are of
/// no more use: those to a leaver, and those from one that no deadline hurries.
Planning::Resizes Planning::going_on_beside(Aim aim) const {
  const auto& view = state_.context.view();
  const auto& record = view.record();
  if (aim == Aim::kDrain &&
      (is_deep(state_) || is_short_of_room_ || record.resizes_size() >= 2 * tuning::kWaves))
    return {};
  Resizes going_on;
  for (const auto& resize : record.resizes()) {
    if (is_replacing(resize)) continue;
    if (aim != Aim::kDrain) {
      going_on.push_back(resize);
    } else if (!resize.wave() || !is_absorbed_by_drain(resize)) {
      std::set<NodeId> receivers(resize.nodes().begin(), resize.nodes().end());
      std::erase_if(receivers, [&](NodeId node) { return !may_still_receive(view, resize, node); });
      auto part = part_of(resize, [&](TileId tile, NodeId to) {
        return receivers.contains(to) &&
               (resize.drain() || !is_leaving(view, owner_of(record.layout(), tile)));
      });
      if (!part.tiles().empty()) going_on.push_back(std::move(part));
    }
  }
  return going_on;
}

/// A shallow drain takes only enough to replace its leavers, the oldest first. More would each get
/// a sliver, and could not be in a wave.
std::set<NodeId> Planning::newcomers_for_drain(const Resizes& going_on) const {
  const auto& view = state_.context.view();
  std::int64_t threads = 0;
  for (const NodeId node : new_leavers(view, survey_, going_on))
    threads += view.member(node)->info().threads();
  std::multimap<Seconds, const wire::Member*> by_age;
  // By the draft: a join that has a drain planned again may not have been written yet.
  for (const auto& member : state_.draft().members()) {
    if (!member.working() && may_be_given_tiles(member) &&
        !receives_in(going_on, member.info().id()))
      by_age.emplace(member.joined_at(), &member);
  }
  std::set<NodeId> newcomers;
  for (const auto& [joined_at, member] : by_age) {
    if (threads <= 0 && !is_deep(state_) && !is_short_of_room_) break;
    newcomers.insert(member->info().id());
    threads -= member->info().threads();
  }
  return newcomers;
}

bool Planning::may_be_given_tiles(const wire::Member& newcomer) const {
  return !is_distrusted(state_.draft(), newcomer) && !awaits_verdict(state_.draft(), newcomer) &&
         !is_draining(newcomer) && !laggards_.is_set_aside(newcomer.info().id());
}

/// The committed layout, among the members that may have a part in the next.
Situation Planning::members_for(Aim aim, const Resizes& going_on) const {
  if (aim == Aim::kPart) return keeper_placement_.situation();
  std::set<NodeId> newcomers =
      aim == Aim::kDrain ? newcomers_for_drain(going_on) : std::set<NodeId>();
  for (const auto& resize : going_on)
    newcomers.insert(resize.nodes().begin(), resize.nodes().end());
  auto situation = survey_.situation([&](const wire::Member& member) {
    return member.working() || newcomers.contains(member.info().id()) ||
           (aim == Aim::kWave && may_be_given_tiles(member));
  });
  // A slow node is better than suspending the job.
  if (aim == Aim::kDrain && !plan::fits(situation.problem)) {
    situation = survey_.situation([&](const wire::Member& member) {
      const NodeId node = member.info().id();
      return (!going_on.empty() && newcomers.contains(node)) ||
             (!state_.cut_off.contains(node) &&
              (member.working() || !is_distrusted(state_.draft(), member)));
    });
  }
  for (const auto& member : state_.draft().members()) {
    const auto node = situation.index_of(member.info().id());
    if (member.queued() && node != plan::kNobody) situation.problem.nodes[node].leaving = false;
  }
  return situation;
}

Situation Planning::situation_for(Aim aim, Situation situation, const Resizes& going_on) const {
  if (aim == Aim::kPart) return situation;
  auto& problem = situation.problem;
  const bool replaces = aim == Aim::kDrain || std::ssize(going_on) < state_.draft().resizes_size();
  if (replaces) note_shadows(situation, state_.draft().resizes());
  assume_moves(situation, going_on);
  // A newcomer is put to work by one resize, which has its whole share.
  for (const auto& resize : going_on) {
    for (const NodeId node : resize.nodes()) {
      const auto index = situation.index_of(node);
      if (index != plan::kNobody && !state_.context.view().is_working(node))
        problem.nodes[index].may_receive = false;
    }
  }
  if (aim != Aim::kWave) return situation;

  const bool carries_on = uplinks_.recall_plan(situation, waiting_newcomers());
  problem.expected_nodes = nodes_in_regrow();
  if (!problem.expects_more() && !carries_on && !replaces)
    allow_for_later_arrivals(problem, state_.draft().resizes());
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
  const Seconds step_s = state_.tempo.usual_s();
  const Seconds until_told =
      state_.context.job_time() + tuning::kPlanToOwners - state_.order().cursor().issued_at();
  if (step_s > tuning::kLongStep && until_told < tuning::kLastToBeChecked * step_s)
    freeze_what_has_run(problem, until_told / step_s, waiting_newcomers().size());
  return situation;
}

/// In each, some node sends about a share. The latest leaver is the one that this plan is for.
bool Planning::has_time_for_two_rounds() const {
  const auto& context = state_.context;
  Seconds due_at = -kNever;
  for (const auto& member : state_.draft().members()) {
    if (is_draining(member)) due_at = std::max(due_at, member.deadline());
  }
  const double share = static_cast<double>(context.engine().whole_bytes(0)) * context.tile_count() /
                       owner_count(state_.draft().layout());
  const Seconds round_s =
      share / survey_.link_bytes_per_s() + (tuning::kStepsToLeave + 1) * state_.tempo.usual_s();
  return context.job_time() + 2 * round_s < due_at;
}

void Planning::plan(Aim aim) {
  busy_ = true;
  first_change_ = kNever;
  most_owners_ = std::max<int>(most_owners_, owner_count(state_.draft().layout()));
  if (aim == Aim::kBalance) balancing_.planning();
  const Resizes going_on = going_on_beside(aim);
  auto members = members_for(aim, going_on);
  auto situation = situation_for(aim, members, going_on);
  if (situation.problem.expects_more()) regrew_at_ = state_.context.job_time();
  Terms terms{.stall_budget_s = stall_budget(state_.context.settings()),
              .is_sparing = aim == Aim::kDrain ? state_.requests.are_a_stream() && !is_deep(state_)
                                               : has_drains(state_.draft())};
  if (aim == Aim::kDrain) terms.has_time_for_two_rounds = has_time_for_two_rounds();
  if (aim == Aim::kWave) {
    terms.ration = uplinks_.ration(situation);
    terms.turns = turns_in(state_, situation);
  }
  const auto work = [members = std::move(members), going_on, situation = std::move(situation), aim,
                     terms = std::move(terms)] {
    auto proposal = propose(situation, aim, terms);
    if (proposal) proposal->target = target_after(members, going_on, proposal->resize);
    return proposal;
  };
  const auto done = [this, aim, going_on, made_for = standing(),
                     newcomers = waiting_newcomers()](auto made) {
    busy_ = false;
    state_.needs_review = true;
    auto& proposal = made.value.value();
    if (made_for.premise != Premise(state_.draft()) || !state_.has_cursor()) return;
    if (proposal && !are_receivers_staying(state_.draft(), proposal->resize)) return;
    const bool moves_nothing =
        !proposal || (proposal->resize.tiles().empty() && proposal->put_off.empty());
    uplinks_.planned(proposal ? std::move(proposal->put_off) : Moves{});
    if (aim == Aim::kWave && moves_nothing) note_spares(newcomers, made_for);
    planned(aim, going_on, std::move(proposal));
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
void Planning::change_keepers(Aim aim, Proposal proposal) {
  if (!proposal.target || state_.is_ending()) return;
  const wire::Layout& target = *proposal.target;
  if (!keeper_placement_.accepts(target)) return pause(tuning::kProbeInterval);
  if (aim == Aim::kPart) {
    keeper_placement_.planned();
    if (apartness_of(target) <= apartness_of(state_.draft().layout())) return;
  }
  state_.changes.begin_resize(std::move(proposal.resize));
  state_.changes.commit_resizes({*state_.draft().resizes().rbegin()}, target,
                                state_.order().cursor().step());
}

/// The tiles of earlier leavers get a drain of their own, so that they do not wait for the latest.
void Planning::begin(const Proposal& proposal) {
  const auto& view = state_.context.view();
  const auto deadline_of = [&](TileId tile) {
    const auto* owner = view.member(owner_of(view.record().layout(), tile));
    return owner != nullptr && is_draining(*owner) ? owner->deadline() : kNever;
  };
  Seconds first = kNever;
  Seconds last = -kNever;
  for (const TileId tile : proposal.resize.tiles()) {
    first = std::min(first, deadline_of(tile));
    if (deadline_of(tile) != kNever) last = std::max(last, deadline_of(tile));
  }
  const bool splits =
      proposal.resize.drain() && !is_deep(state_) && last > first + tuning::kLongestBurst;
  const auto waits = [&](TileId tile) { return proposal.second_round.contains(tile); };
  const auto is_early = [&](TileId tile) {
    return splits && deadline_of(tile) < last - tuning::kLongestBurst;
  };
  std::uint64_t begun = 0;
  const auto begin_part = [&](std::uint64_t after, const auto& has) {
    auto part = part_of(proposal.resize, [&](TileId tile, NodeId) { return has(tile); });
    if (part.tiles().empty()) return;
    part.set_awaits(after);
    state_.changes.begin_resize(std::move(part));
    if (after == 0) begun = state_.draft().last_resize();
  };
  begin_part(0, [&](TileId tile) { return !waits(tile) && is_early(tile); });
  begin_part(0, [&](TileId tile) { return !waits(tile) && !is_early(tile); });
  begin_part(begun, [&](TileId tile) { return waits(tile) && is_early(tile); });
  begin_part(begun, [&](TileId tile) { return waits(tile) && !is_early(tile); });
}

void Planning::planned(Aim aim, const Resizes& going_on, std::optional<Proposal> proposal) {
  if (aim == Aim::kDrain && !proposal && !is_deep(state_) &&
      !std::exchange(is_short_of_room_, true))
    return;
  is_short_of_room_ = false;
  if (aim == Aim::kDrain && !proposal) {
    pause(tuning::kPause);
    // If the last suspension came to nothing, this one may too, and would drop the save under way.
    if (std::exchange(has_tried_to_suspend_, true) && has_urgent_save(state_.order())) return;
    return state_.suspend(wire::suspension("it does not fit on the nodes that remain"));
  }
  has_tried_to_suspend_ = false;
  if (aim == Aim::kDrain || std::ssize(going_on) < state_.draft().resizes_size()) {
    const auto is_under_way = [&](const auto& flaw) {
      return std::ranges::count(state_.draft().resizes(), flaw.first, &wire::Resize::id) > 0;
    };
    const auto flaw = std::ranges::find_if(flaws_, is_under_way);
    state_.changes.keep_resizes(going_on,
                                flaw != flaws_.end() ? flaw->second : "a reclaim overrides it");
    balancing_.put_off();
  }
  flaws_.clear();
  if (!proposal || (aim == Aim::kBalance && !balancing_.accept(*proposal))) return;
  if (proposal->resize.tiles().empty()) {
    if (!state_.draft().has_target()) return change_keepers(aim, std::move(*proposal));
    if (proposal->target) state_.changes.set_target(std::move(proposal->target));
    return;
  }
  if (survey_.censuses() > 0)
    proposal->resize.set_step_s(std::max(proposal->step_before, proposal->step_after));
  begin(*proposal);
  if (proposal->target) state_.changes.set_target(std::move(proposal->target));
  planned_for_.erase(planned_for_.begin(),
                     planned_for_.lower_bound(state_.draft().resizes(0).id()));
  planned_for_[state_.draft().last_resize()] = proposal->planned_for;
}

}  // namespace bellows::protocol
