#include "protocol/coordinator/resizer.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "plan/planner.hpp"
#include "protocol/coordinator/roster.hpp"

namespace bellows::protocol {

Resizer::Resizer(Office& office, Survey& survey)
    : office_(office), survey_(survey), laggards_(office, survey), tasks_(office.context.world()) {}

void Resizer::nodes_changed() {
  last_change_ = office_.context.now();
  first_change_ = std::min(first_change_, last_change_);
  balance_pause_ = next_balance_ = 0;
}

void Resizer::recovered(bool is_uneven) {
  fault_.reset();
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
  return member != nullptr && !member->has_deadline();
}

void Resizer::review() {
  if (office_.order().cursor().finished() || office_.draft().suspending()) return;
  set_pace();
  turns_.review();
  // From here on the view can stand for the draft.
  if (busy_ || !office_.scribe.is_settled() || abort_on_mismatch()) return;
  laggards_.forget_old();
  if (!fault_) find_fault();
  if (!fault_) commit_if_ready();
  if (busy_ || !office_.scribe.is_settled()) return;

  const auto aim = choose_aim();
  const bool stops = office_.context.settings().move_by() == wire::MOVE_BY_STOPPING;
  waits_for_boundary_ = aim && stops && !office_.next_cursor;
  if (aim == Aim::kWave && !fault_ && stops && has_stood_long()) return;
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
  if (fault_ && !office_.has_switched() && office_.do_all_know_the_layouts()) return false;
  return office_.context.settings().move_by() == wire::MOVE_BY_STOPPING &&
         (waits_for_boundary_ || busy_ || !office_.draft().resizes().empty() ||
          !office_.context.record().resizes().empty() ||
          (!office_.has_switched() && !office_.do_all_know_the_layouts()));
}

// ---- Resizes under way.

/// Within a superstep it only rises, since a newcomer that says it is ready has counted on it.
void Resizer::set_pace() {
  const Seconds braked = brake_.pace();
  for (const auto& resize : office_.context.record().resizes()) {
    const Seconds pace = std::max(laggards_.pace_for(resize), braked);
    if (pace > 1.03 * office_.order().pace_s()) office_.edit_order().set_pace_s(pace);
  }
}

bool Resizer::abort_on_mismatch() {
  for (const auto& resize : office_.context.record().resizes()) {
    for (const NodeId node : resize.nodes()) {
      const auto& seeding = office_.report_of(node).seeding();
      if (seeding.resize() != resize.id() || seeding.mismatch().empty()) continue;
      office_.chronicle.warn("a resize was aborted: " + seeding.mismatch());
      office_.abort_resizes(seeding.mismatch());
      fault_.reset();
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

void Resizer::find_fault() {
  const auto& view = office_.context.view();
  for (const auto& resize : view.record().resizes()) {
    for (const NodeId node : resize.nodes()) {
      const auto* member = view.member(node);
      if (member == nullptr) fault_ = "a node that was to receive tiles has gone";
      if (member != nullptr && member->has_deadline()) {
        fault_ = fmt::format("node {} was reclaimed", member->info().name());
      }
    }
    const bool needs_pace =
        !resize.wave() &&
        !std::ranges::all_of(resize.nodes(), [&](NodeId node) { return view.is_working(node); });
    if (!fault_ && needs_pace && resize.step_s() == 0 && survey_.censuses() > 0) {
      fault_ = "it was planned before any superstep had been timed";
    }
    if (!fault_) fault_ = laggards_.review(resize);
    if (fault_) return;
  }
}

void Resizer::commit_if_ready() {
  if (office_.context.settings().move_by() == wire::MOVE_BY_HANDOVER) return cut_slice();
  for (const auto& resize : office_.context.record().resizes()) {
    const bool is_ready = std::ranges::all_of(resize.nodes(), [&](NodeId node) {
      const auto& seeding = office_.report_of(node).seeding();
      // A node that wakes from a pause repeats what it said before, until it has caught up on news.
      const bool is_informed = seeding.as_of() > office_.order().cursor().issued_at() - 1;
      return seeding.resize() == resize.id() && seeding.ready() && is_informed &&
             office_.has_just_reported(node) && !laggards_.is_on_trial(node);
    });
    if (!is_ready) continue;
    if (!resize.wave()) return commit(resize.id(), resize.target());
    busy_ = true;
    const auto work = [situation = survey_.situation(), resize] {
      return layout_after(situation, resize);
    };
    tasks_.run(Pool::kPlan, "plan", {}, work, [this, resize, made_for = premise()](auto layout) {
      busy_ = false;
      const auto available = [this](NodeId node) { return is_available(node); };
      if (made_for != premise() || !std::ranges::all_of(resize.nodes(), available)) return;
      layout.value.value().set_number(office_.next_layout_number());
      commit(resize.id(), std::move(*layout.value));
    });
    return;
  }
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

// ---- The next resize.

bool Resizer::are_leavers_left_with_tiles() const {
  const auto& record = office_.draft();
  const bool has_target = !record.resizes().empty() && !record.resizes(0).wave();
  const auto& layout = has_target ? record.resizes(0).target() : record.layout();
  return std::ranges::any_of(layout.nodes(), [&](NodeId node) {
    const auto* member = office_.context.view().member(node);
    return member != nullptr && member->has_deadline();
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

std::optional<Aim> Resizer::choose_aim() {
  if (!office_.context.due(not_before_) || !has_settled() || !survey_.is_informed()) return {};
  const auto& record = office_.draft();
  const auto& resizes = record.resizes();
  const bool has_leavers = std::ranges::any_of(record.layout().nodes(), [&](NodeId node) {
    return office_.context.view().member(node)->has_deadline();
  });
  if (has_leavers) {
    if (!fault_ && !are_leavers_left_with_tiles()) return {};
    return office_.has_switched() ? std::optional(Aim::kDrain) : std::nullopt;
  }
  if (fault_) return Aim::kWave;

  constexpr int kDefaultWaves = 4;
  const int max_waves = static_cast<int>(office_.context.settings().max_waves());
  const bool has_room =
      resizes.empty() ||
      (resizes[0].wave() && resizes.size() < (max_waves > 0 ? max_waves : kDefaultWaves));
  if (has_room && !waiting_newcomers().empty()) return Aim::kWave;

  const auto workers = std::ranges::count_if(record.members(), [](const auto& member) {
    return member.working() && !member.has_deadline();
  });
  const bool has_reason = is_uneven_ || workers > record.layout().nodes_size() ||
                          !office_.context.settings().no_balancing();
  const bool may_balance =
      has_reason && resizes.empty() && office_.has_switched() && survey_.is_current();
  if (may_balance && survey_.censuses() != balanced_census_ && office_.context.due(next_balance_)) {
    return Aim::kBalance;
  }
  return {};
}

Situation Resizer::situation_for(Aim aim) const {
  auto situation = survey_.situation([&](const wire::Member& member) {
    if (member.working()) return true;
    return aim != Aim::kBalance && !member.has_deadline() &&
           !laggards_.is_set_aside(member.info().id());
  });
  // A slow node is better than suspending the job.
  if (aim == Aim::kDrain && !plan::fits(situation.problem)) situation = survey_.situation();
  auto& problem = situation.problem;
  if (aim == Aim::kDrain || fault_) {
    replace_resizes(situation, office_.draft().resizes());
  } else {
    add_to_waves(situation, office_.draft().resizes());
  }
  // A survivor would compute both the tiles that it gives and those that it gets, and stall the
  // job.
  if (aim == Aim::kDrain) forbid_trades(problem);
  if (aim != Aim::kWave) return situation;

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
  const auto work = [situation = situation_for(aim), aim] { return propose(situation, aim); };
  const auto done = [this, aim, made_for = standing(), newcomers = waiting_newcomers()](auto made) {
    busy_ = false;
    office_.needs_review = true;
    auto& proposal = made.value.value();
    if (made_for.premise != premise() || !office_.is_running()) return;
    const auto available = [this](NodeId node) { return is_available(node); };
    if (proposal && !std::ranges::all_of(proposal->resize.nodes(), available)) return;
    const bool moves_nothing = !proposal || proposal->resize.tiles().empty();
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
  if (aim == Aim::kDrain || fault_) {
    office_.abort_resizes(fault_.value_or("a reclaim overrides it"));
    fault_.reset();
  }
  if (!proposal || proposal->resize.tiles().empty()) return;
  if (aim != Aim::kBalance || is_worth_balancing(*proposal)) begin(std::move(*proposal));
}

bool Resizer::is_worth_balancing(const Proposal& proposal) {
  const double gain = 1 - proposal.step_after / proposal.step_before;
  const bool is_noticeable = gain * office_.order().step_s() > 0.02;
  // Whoever granted a node expects to see it used, and costs are only estimates.
  const bool employs = proposal.resize.to_count() > proposal.resize.from_count() && gain > -0.05;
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
  resize.set_in_turns(resize.wave() && turns_.are_needed(resize));
  resize.set_began_at(office_.context.job_time());
  if (!resize.wave()) resize.mutable_target()->set_number(office_.next_layout_number());
  if (survey_.censuses() > 0)
    resize.set_step_s(std::max(proposal.step_before, proposal.step_after));

  auto event = office_.chronicle.event("resize_begin");
  event.set_resize(resize.id());
  event.set_from(resize.from_count());
  event.set_to(resize.to_count());
  event.set_bytes(resize.bytes());
  office_.scribe.announce(std::move(event));
}

}  // namespace bellows::protocol
