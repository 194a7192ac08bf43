// The part of Resizer that chooses the next resize, has it planned, and begins it.

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "plan/planner.hpp"
#include "protocol/coordinator/resize/resizer.hpp"

namespace bellows::protocol {

bool Resizer::do_leavers_own_tiles() const {
  return std::ranges::any_of(office_.draft().layout().nodes(), [&](NodeId node) {
    return is_draining(*office_.context.view().member(node));
  });
}

bool Resizer::are_leavers_left_with_tiles() const {
  const auto& record = office_.draft();
  const bool has_target = !record.resizes().empty() && !record.resizes(0).wave();
  const auto& layout = has_target ? record.resizes(0).target() : record.layout();
  return std::ranges::any_of(layout.nodes(), [&](NodeId node) {
    const auto* member = office_.context.view().member(node);
    return member != nullptr && is_draining(*member);
  });
}

std::set<NodeId> Resizer::waiting_newcomers() const {
  const auto& record = office_.draft();
  const bool are_spares_known = spares_standing_ == standing();
  std::set<NodeId> waiting;
  for (const auto& member : record.members()) {
    const NodeId node = member.info().id();
    if (member.working() || member.has_deadline() || laggards_.is_set_aside(node)) continue;
    if (!are_spares_known || !spares_.contains(node)) waiting.insert(node);
  }
  for (const auto& resize : record.resizes()) {
    for (const NodeId node : resize.nodes()) waiting.erase(node);
  }
  return waiting;
}

bool Resizer::has_settled() {
  constexpr Seconds kQuiet = 0.15;
  constexpr Seconds kLongestWait = 1.5;
  return office_.context.due(std::min(last_change_ + kQuiet, first_change_ + kLongestWait));
}

/// The more waves are under way, the longer the next one gathers. A steady trickle of newcomers so
/// waits a little each, where a bare limit would have some wait for a whole wave to end.
bool Resizer::has_room_for_wave() const {
  constexpr int kDefaultWaves = 16;
  constexpr Seconds kGatheringForEach = 0.2;
  const auto& resizes = office_.draft().resizes();
  if (resizes.empty()) return true;
  const int max_waves = static_cast<int>(office_.context.settings().max_waves());
  return resizes[0].wave() && resizes.size() < (max_waves > 0 ? max_waves : kDefaultWaves) &&
         office_.context.job_time() >
             resizes.rbegin()->began_at() + kGatheringForEach * resizes.size();
}

std::optional<Aim> Resizer::choose_aim() {
  if (!office_.context.due(not_before_) || !has_settled() || !survey_.is_informed()) return {};
  const auto& record = office_.draft();
  const auto& resizes = record.resizes();
  if (do_leavers_own_tiles()) {
    if (!flaw_ && !are_leavers_left_with_tiles()) return {};
    return office_.has_switched() ? std::optional(Aim::kDrain) : std::nullopt;
  }
  if (flaw_) return Aim::kWave;
  if (std::ranges::any_of(record.members(), &wire::Member::queued)) return {};

  if (has_room_for_wave() && !waiting_newcomers().empty()) {
    return uplinks_.may_have_room() ? std::optional(Aim::kWave) : std::nullopt;
  }

  const auto workers = std::ranges::count_if(record.members(), [](const auto& member) {
    return member.working() && !member.has_deadline();
  });
  const bool has_reason = is_uneven_ || workers > record.layout().nodes_size() ||
                          !office_.context.settings().no_balancing();
  // Its seeds would take the links from a save that leavers are waiting for.
  const bool may_balance = has_reason && office_.order().release_by() == 0 && resizes.empty() &&
                           office_.has_switched() && survey_.is_current();
  if (may_balance && survey_.censuses() != balanced_census_ && office_.context.due(next_balance_)) {
    return Aim::kBalance;
  }
  return {};
}

Situation Resizer::situation_for(Aim aim) const {
  auto situation = survey_.situation([&](const wire::Member& member) {
    if (member.working()) return true;
    return aim != Aim::kBalance && !is_draining(member) &&
           !laggards_.is_set_aside(member.info().id());
  });
  // A slow node is better than suspending the job.
  if (aim == Aim::kDrain && !plan::fits(situation.problem)) {
    situation = survey_.situation(
        [&](const wire::Member& member) { return !office_.cut_off.contains(member.info().id()); });
  }
  auto& problem = situation.problem;
  for (const auto& member : office_.draft().members()) {
    const auto node = situation.index_of(member.info().id());
    if (member.queued() && node != plan::kNobody) problem.nodes[node].leaving = false;
  }
  if (aim == Aim::kDrain || flaw_) {
    replace_resizes(situation, office_.draft().resizes());
  } else {
    add_to_waves(situation, office_.draft().resizes());
  }
  // A survivor would compute both the tiles it gives and those it gets, and stall the job.
  if (aim == Aim::kDrain) forbid_trades(problem);
  if (aim != Aim::kWave) return situation;

  const bool carries_on = uplinks_.recall_plan(situation, waiting_newcomers());
  if (!carries_on && !flaw_) allow_for_later_arrivals(problem, office_.draft().resizes());
  for (std::size_t node = 0; node < problem.nodes.size(); ++node) {
    if (office_.context.view().is_working(situation.ids[node]))
      problem.nodes[node].may_receive = false;
  }
  // Tiles that are about to change owner cannot be seeded until they have.
  const auto in_force = office_.context.layout(office_.order().cursor().layout());
  problem.frozen.resize(problem.owners.size());
  for (TileId tile = 0; tile < problem.owners.size(); ++tile) {
    if (owner_of(*in_force, tile) != owner_of(office_.draft().layout(), tile)) {
      problem.frozen[tile] = true;
    }
  }
  return situation;
}

void Resizer::plan(Aim aim) {
  busy_ = true;
  first_change_ = kNever;
  if (aim == Aim::kBalance) balanced_census_ = survey_.censuses();
  auto situation = situation_for(aim);
  auto ration = aim == Aim::kWave ? uplinks_.ration(situation) : std::nullopt;
  const auto work = [situation = std::move(situation), aim, ration = std::move(ration)] {
    return propose(situation, aim, ration);
  };
  const auto done = [this, aim, made_for = standing(), newcomers = waiting_newcomers()](auto made) {
    busy_ = false;
    office_.needs_review = true;
    auto& proposal = made.value.value();
    if (made_for.premise != premise() || !office_.is_running()) return;
    const auto available = [this](NodeId node) { return is_available(node); };
    if (proposal && !std::ranges::all_of(proposal->resize.nodes(), available)) return;
    const bool moves_nothing =
        !proposal || (proposal->resize.tiles().empty() && proposal->put_off.empty());
    uplinks_.planned(proposal ? std::move(proposal->put_off) : Moves{});
    if (aim == Aim::kWave && moves_nothing) note_spares(newcomers, made_for);
    planned(aim, std::move(proposal));
  };
  tasks_.run(Pool::kPlan, "plan", {}, work, done);
}

void Resizer::note_spares(std::set<NodeId> newcomers, Standing made_for) {
  std::erase_if(newcomers, [&](NodeId node) { return laggards_.try_again_later(node); });
  const bool are_new = !std::ranges::includes(spares_, newcomers);
  if (std::exchange(spares_standing_, made_for) != made_for) spares_.clear();
  spares_.merge(newcomers);
  if (!are_new || !office_.has_switched() || !office_.draft().resizes().empty()) return;
  office_.chronicle.warn(fmt::format(
      "spare nodes for now: {}; none of the job's {} tiles would gain by moving to them",
      spares_.size(), office_.context.tile_count()));
}

void Resizer::planned(Aim aim, std::optional<Proposal> proposal) {
  if (aim == Aim::kDrain && !proposal) {
    not_before_ = office_.context.now() + 5;
    return office_.suspend("it does not fit on the nodes that remain");
  }
  if (aim == Aim::kDrain || flaw_) {
    office_.abort_resizes(flaw_.value_or("a reclaim overrides it"));
    flaw_.reset();
    next_balance_ = office_.context.now() + balance_pause_;
  }
  if (!proposal || proposal->resize.tiles().empty()) return;
  if (aim != Aim::kBalance || is_worth_balancing(*proposal)) begin(std::move(*proposal));
}

bool Resizer::is_worth_balancing(const Proposal& proposal) {
  const double gain = 1 - proposal.step_after / proposal.step_before;
  const bool is_noticeable = gain * office_.order().step_s() > 0.02;
  // Whoever granted a node expects to see it used, and costs are only estimates.
  const bool employs = proposal.resize.to_count() > proposal.resize.from_count();
  if (!employs && (gain < 0.05 || (!std::exchange(is_uneven_, false) && !is_noticeable)))
    return false;
  // If the measurements are noise, each round brings the next; so each waits longer than the last.
  constexpr Seconds kLongestPause = 600;
  next_balance_ = office_.context.now() + balance_pause_;
  balance_pause_ = std::clamp(3 * balance_pause_, 5.0, kLongestPause);
  return true;
}

void Resizer::begin(Proposal proposal) {
  auto& record = office_.scribe.edit();
  auto& resize = *record.add_resizes() = std::move(proposal.resize);
  record.set_last_resize(record.last_resize() + 1);
  resize.set_id(record.last_resize());
  resize.set_began_at(office_.context.job_time());
  if (!resize.wave()) resize.mutable_target()->set_number(office_.next_layout_number());
  if (survey_.censuses() > 0) {
    resize.set_step_s(std::max(proposal.step_before, proposal.step_after));
    resize.set_step_before_s(std::min(proposal.step_before, office_.barrier_s));
  }

  auto event = office_.chronicle.event("resize_begin");
  event.set_resize(resize.id());
  event.set_from(resize.from_count());
  event.set_to(resize.to_count());
  event.set_bytes(resize.bytes());
  office_.scribe.announce(std::move(event));
}

}  // namespace bellows::protocol
