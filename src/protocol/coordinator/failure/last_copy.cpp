#include "protocol/coordinator/failure/last_copy.hpp"

#include <algorithm>
#include <unordered_set>
#include <utility>

#include "protocol/coordinator/failure/tuning.hpp"
#include "protocol/coordinator/state/cover.hpp"

namespace bellows::protocol {

bool LastCopy::is_at_stake() const {
  const auto& record = state_.draft();
  // A coordinator that has just been elected knows of the last save only from the history.
  if (!record.has_restore() && !state_.order().has_cursor() && !state_.event_log.has_been_read())
    return true;
  if (record.has_restore() && !state_.has_cursor() &&
      record.restore().source() != wire::Restore::MEMORY)
    return false;
  const bool knows_of_one = state_.saved_step > 0;
  if (knows_of_one && (!state_.is_save_on_disk() || recovery_.has_read_failed())) return true;
  // Unless the job has gone back to a later one.
  const bool is_restored = record.restore().write_only() || is_repair(state_.order().kept());
  if (knows_of_one && record.has_restore() && !is_restored) return false;
  // A full disk keeps saves out of the history, so a successor may know of the last only from an
  // order, or by its copies. No sick node goes before it has seen those.
  const auto is_sick = [&](const auto& member) {
    return is_to_be_lost(record, member.info().id());
  };
  const auto& order = state_.order();
  const bool takes_stock = !record.has_restore() && state_.stock.era != record.era();
  if (takes_stock && !state_.is_on_disk(order.saved_step())) return true;
  if (takes_stock && knows_of_one) return false;
  if (takes_stock && std::ranges::any_of(record.members(), is_sick)) return true;
  return !state_.is_on_disk(state_.step_in_memory());
}

bool LastCopy::is_safe_with(const Stays& stays) const {
  if (!is_at_stake()) return true;
  const auto works = working_members(state_.draft());
  const auto is_left = [&](NodeId node) { return works(node) && stays(node); };
  if (state_.draft().has_restore()) {
    // Until stock is taken, nobody knows which of that node's copies are good.
    const NodeId flawed = state_.has_flawed_save() ? state_.flaw.node() : 0;
    const auto counts = [&](NodeId node) { return node != flawed && is_left(node); };
    return state_.catalog.cover(kept_cut(state_), counts) >= Cover::kOne;
  }
  if (is_save_listed_by(state_, survey_, is_left)) return true;
  // Too many have died, and nothing is left to protect.
  return has_stock(state_) && !is_save_listed_by(state_, survey_, [](NodeId) { return true; }) &&
         !recovery_.holders().are_awaited();
}

bool LastCopy::is_safe_without(NodeId node) const {
  return is_safe_with([node](NodeId other) { return other != node; });
}

bool LastCopy::is_left_to_others_by(NodeId node) const {
  if (!is_at_stake()) return false;
  if (state_.draft().has_restore()) return is_safe_without(node);
  return is_save_listed_by(state_, survey_, [node](NodeId other) { return other != node; });
}

bool LastCopy::may_need(NodeId node, const Stays& is_there) const {
  const auto& record = state_.draft();
  if (!is_at_stake()) return false;
  const auto has_listed = [&](const wire::Member& member) {
    const NodeId other = member.info().id();
    return !member.working() || !is_there(other) || state_.report_of(other).has_inventory();
  };
  if (!record.has_restore() && std::ranges::all_of(record.members(), has_listed))
    return !is_save_listed_by(state_, survey_, is_there);
  if (state_.catalog.has_heard(node)) {
    const auto needs_it = [&](Cut cut) {
      const bool is_last = cut == kept_cut(state_) || cut.step == state_.saved_step;
      return is_last && state_.catalog.cover_without(node, cut, is_there) == Cover::kNone;
    };
    return std::ranges::any_of(state_.catalog.cuts_on(node), needs_it);
  }
  // It has been silent for all of this term, so only the layout can tell what it should hold.
  for (TileId tile = 0; tile < state_.context.tile_count() && record.has_layout(); ++tile) {
    const NodeId owner = owner_of(record.layout(), tile);
    const NodeId keeper = keeper_of(record.layout(), tile);
    if ((node == owner || node == keeper) && !is_there(owner) && !is_there(keeper)) return true;
  }
  return false;
}

bool LastCopy::is_the_only_partner(NodeId node) const {
  const auto& record = state_.draft();
  if (!is_to_be_lost(record, node) || !find_member(record, node)->working()) return false;
  const Seconds kept_for = state_.context.job_time() - retirement_of(record, node)->at();
  return std::ranges::count_if(record.members(), &wire::Member::working) == 2 &&
         state_.saved_step > 0 && is_at_stake() && kept_for < tuning::kWaitForOnlyPartner;
}

LastCopy::Verdict LastCopy::judge(const std::vector<NodeId>& going) {
  auto& context = state_.context;
  std::unordered_set<NodeId> workers;
  for (const NodeId node : going) {
    if (state_.member(node)->working()) workers.insert(node);
  }
  if (workers.empty()) return Verdict::kMayGo;
  const auto stays = [&](NodeId node) { return !workers.contains(node); };
  if (!is_safe_with(stays)) return Verdict::kMustStay;
  // Over a link that crawls, answers come late and far apart.
  const bool crawls = !context.report().crawl().empty();
  const Seconds since =
      context.now() - (crawls ? context.failure_timeout() : tuning::kProbePatience);
  // What made a node sick may have struck another holder too, so that one must be asked afresh.
  Seconds retired_at = -kNever;
  for (const auto& retirement : state_.draft().retirements()) {
    const Seconds age = context.job_time() - retirement.at();
    if (!stays(retirement.id()) && age >= 0) retired_at = std::max(retired_at, context.now() - age);
  }
  const auto is_there = [&](NodeId node) {
    const bool is_heard = contacts_.heard_at(node) >= since && !contacts_.is_gone(node) &&
                          contacts_.asked_at(node) >= retired_at - tuning::kClockRounding;
    return stays(node) && (node == context.self() || is_heard);
  };
  if (is_safe_with(is_there)) return Verdict::kMayGo;
  ask_everyone(std::max(retired_at, context.now() - tuning::kProbeInterval));
  return Verdict::kAsking;
}

void LastCopy::ask_everyone(Seconds since) {
  if (!state_.context.every(tuning::kProbeInterval, next_ping_)) return;
  for (const auto& member : state_.draft().members()) {
    const NodeId node = member.info().id();
    if (member.working() && node != state_.context.self() && !contacts_.has_answered(node, since))
      contacts_.ping(peer_of(member));
  }
}

}  // namespace bellows::protocol
