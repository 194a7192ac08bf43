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
namespace {

bool is_deep(const CoordinatorState& state) {
  return is_deep_drain(state.context.view(), state.draft().layout());
}

std::ptrdiff_t newcomers_in(const View& view, const wire::Resize& resize) {
  return std::ranges::count_if(resize.nodes(), [&](NodeId node) { return !view.is_working(node); });
}

std::set<NodeId> senders_in(const wire::Record& record, const wire::Resize& resize) {
  std::set<NodeId> senders;
  for (const TileId tile : resize.tiles()) senders.insert(owner_of(record.layout(), tile));
  return senders;
}

std::ptrdiff_t tiles_of(const wire::Layout& layout, const std::set<NodeId>& nodes) {
  return std::ranges::count_if(layout.owners(), [&](auto owner) {
    return nodes.contains(layout.nodes(static_cast<int>(owner)));
  });
}

bool is_leaving(const View& view, NodeId node) {
  const auto* member = view.member(node);
  return member != nullptr && is_draining(*member);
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

/// Those that own tiles, and send none in any of these drains.
std::set<NodeId> new_leavers(const View& view, const auto& resizes) {
  std::set<NodeId> leavers;
  for (const NodeId node : owners_in(view.record().layout())) {
    if (is_leaving(view, node)) leavers.insert(node);
  }
  for (const wire::Resize& resize : resizes) {
    if (!resize.drain()) continue;
    for (const NodeId node : senders_in(view.record(), resize)) leavers.erase(node);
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
           (other.id() == resize.id() || (other.wave() && resize.wave()));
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
  return !resize.drain() ||
         (newcomers_in(state_.context.view(), resize) == 0 && !is_deep(state_)) ||
         state_.context.job_time() > resize.began_at() + stall_budget(state_.context.settings());
}

/// Its newcomers would get far more than their share among all who have come since. They would be
/// the last to start, and then the slowest, and could pass nothing on until their switch.
bool Planning::is_outgrown(const wire::Resize& wave) const {
  const auto& record = state_.draft();
  const double seeded = static_cast<double>(state_.bytes_done(wave)) / wave.bytes();
  if (record.has_target() || seeded > tuning::kNearlySeeded) return false;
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
  if (!resize.drain()) return !has_drains(view.record());
  if (2 * state_.bytes_done(resize) > resize.bytes()) return false;
  const auto senders = std::ssize(senders_in(view.record(), resize));
  if (is_deep(state_)) return resize.nodes_size() < senders;
  if (2 * resize.tiles_size() < tiles_of(view.record().layout(), senders_in(view.record(), resize)))
    return false;
  // Tiles that go straight to a leaver's replacement move once, and load no survivor meanwhile.
  const Seconds age = state_.context.job_time() - resize.began_at();
  return newcomers_in(view, resize) < senders &&
         age < tuning::kTimeToTakeOnNewcomers * (first_deadline(view, resize) - resize.began_at());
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
  if (!drain.drain()) return !wants_newcomers(drain);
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
  const auto unreplaced =
      std::ssize(new_leavers(view, view.record().resizes())) - std::ssize(waiting_newcomers());
  return static_cast<double>(from_leavers) > tuning::kMostTakenFromWave * wave.tiles_size() ||
         (wave.nodes_size() <= 2 * unreplaced && 2 * state_.bytes_done(wave) <= wave.bytes());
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
      auto part = part_of(resize, [&](TileId tile, NodeId to) {
        return view.member(to) != nullptr && !is_draining(*view.member(to)) &&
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
  for (const NodeId node : new_leavers(view, going_on))
    threads += view.member(node)->info().threads();
  std::multimap<Seconds, const wire::Member*> by_age;
  for (const auto& member : view.record().members()) {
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
  // A survivor would compute both the tiles it gives and those it gets, and stall the job.
  if (aim == Aim::kDrain) plan::forbid_trades(problem);
  // A newcomer is put to work by one resize, which has its whole share.
  for (const auto& resize : going_on) {
    for (const NodeId node : resize.nodes()) {
      const auto index = situation.index_of(node);
      if (index != plan::kNobody && !state_.context.view().is_working(node))
        problem.nodes[index].may_receive = false;
    }
  }
  if (aim == Aim::kBalance && has_drains(state_.draft()))
    relieve_only(problem, stall_budget(state_.context.settings()));
  if (aim != Aim::kWave) return situation;

  const bool carries_on = uplinks_.recall_plan(situation, waiting_newcomers());
  if (!carries_on && !replaces) allow_for_later_arrivals(problem, state_.draft().resizes());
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
  const Resizes going_on = going_on_beside(aim);
  auto members = members_for(aim, going_on);
  auto situation = situation_for(aim, members, going_on);
  auto ration = aim == Aim::kWave ? uplinks_.ration(situation) : std::nullopt;
  auto turns = aim == Aim::kWave ? turns_in(state_, situation) : Turns();
  const auto work = [members = std::move(members), going_on, situation = std::move(situation), aim,
                     ration = std::move(ration), turns = std::move(turns),
                     budget = stall_budget(state_.context.settings())] {
    auto proposal = propose(situation, aim, ration, budget, turns);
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

/// Tiles that earlier leavers could not send to a later one get a drain of their own, so that they
/// do not wait for all of the later one's.
void Planning::begin(wire::Resize resize, const Resizes& going_on) {
  const auto& layout = state_.draft().layout();
  const auto later = new_leavers(state_.context.view(), going_on);
  auto rest =
      part_of(resize, [&](TileId tile, NodeId) { return later.contains(owner_of(layout, tile)); });
  if (resize.drain() && !rest.tiles().empty() && rest.tiles_size() < resize.tiles_size()) {
    state_.changes.begin_resize(part_of(
        resize, [&](TileId tile, NodeId) { return !later.contains(owner_of(layout, tile)); }));
    resize = std::move(rest);
  }
  state_.changes.begin_resize(std::move(resize));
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
  begin(std::move(proposal->resize), going_on);
  if (proposal->target) state_.changes.set_target(std::move(proposal->target));
  left_out_.erase(left_out_.begin(), left_out_.lower_bound(state_.draft().resizes(0).id()));
  left_out_[state_.draft().last_resize()] = proposal->left_out;
}

}  // namespace bellows::protocol
