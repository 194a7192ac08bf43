#include "protocol/coordinator/release/releaser.hpp"

#include <algorithm>
#include <vector>

#include "protocol/coordinator/office/roster.hpp"
#include "protocol/coordinator/sickness/retirement.hpp"
#include "protocol/core/tuning.hpp"

namespace bellows::protocol {

void Releaser::review() {
  // The job is writing its last save to disk, and then lets every node go.
  if (office_.draft().has_halt()) return;
  std::vector<NodeId> free;
  for (const auto& member : office_.draft().members()) {
    if (member.has_deadline() && may_go(member)) free.push_back(member.info().id());
  }
  for (const NodeId node : free) {
    const auto& member = *find_member(office_.draft(), node);
    if (member.working() && office_.order().has_kept()) {
      saver_.report_if_exposed(office_.order().kept());
      office_.changes.set_freed_by_save(office_.order().kept().step());
    }
    if (leaves_tree_first(member)) continue;
    // A sick node that nobody asked for must not exit as if all were well.
    const bool is_released = is_wanted_back(office_.draft(), member);
    office_.changes.announce(is_released ? "released" : "lost", member);
    office_.changes.remove(node,
                           is_released ? wire::Departure::RELEASED : wire::Departure::REFUSED);
  }
}

/// A machine may be switched off the moment that it is reported released, and its parent would wait
/// for its tally until the news had come. So it first stops being a working member, and is reported
/// only when tallies have come by a shape of the tree that has no need of it.
bool Releaser::leaves_tree_first(const wire::Member& leaver) {
  const NodeId node = leaver.info().id();
  const bool has_time = office_.context.job_time() < leaver.deadline() - office_.last_moments();
  if (has_time && office_.is_running() && !office_.is_exposed()) {
    if (leaver.working()) {
      office_.changes.set_working(node, false);
      awaited_shapes_[node] = office_.draft().shape() + 1;
    }
    const auto awaited = awaited_shapes_.find(node);
    if (awaited != awaited_shapes_.end() && office_.order().shape() < awaited->second) return true;
  }
  awaited_shapes_.erase(node);
  return false;
}

bool Releaser::may_go(const wire::Member& leaver) {
  const NodeId node = leaver.info().id();
  if (node == office_.context.self()) return false;
  if (!leaver.working()) return !leaver.queued() || !receives_in_drain(office_.draft(), node);
  // A second node may be about to fail as the first did, and the job then needs every copy.
  const auto is_open = [](const auto& one) { return one.has_on_trial() && one.was_working(); };
  const bool has_time = office_.context.job_time() < leaver.deadline() - office_.last_moments();
  if (has_time && std::ranges::any_of(office_.draft().retirements(), is_open)) return false;
  const bool is_overdue = office_.context.job_time() >= leaver.deadline() - tuning::kExitMargin;
  return is_safe_to_release(node) || (is_overdue && release_exposed(node));
}

bool Releaser::has_no_tiles(NodeId node) const {
  if (!office_.is_running() || !office_.report_of(node).idle()) return false;
  return !takes_part(office_.draft().layout(), node) &&
         !office_.may_be_in(office_.order().cursor().layout(), node);
}

/// The kept save rests on it, or the next one will.
bool Releaser::is_needed_for_saves(NodeId node) const {
  const auto& order = office_.order();
  if (!order.has_kept() || office_.may_be_in(order.kept().layout(), node)) return true;
  return order.save().id() != order.kept().id() && is_in_next_save(node);
}

bool Releaser::is_in_next_save(NodeId node) const {
  const auto& save = office_.order().save();
  return office_.may_be_in(save.layout(), node) || office_.may_be_in(save.source_layout(), node);
}

bool Releaser::is_safe_to_release(NodeId node) const {
  if (!has_no_tiles(node)) return false;
  if (!office_.are_saves_on()) return true;
  const auto& kept = office_.order().kept();
  // After a recovery onto one node, leavers may have the only other copies.
  if (is_needed_for_saves(node) || saver_.awaits_second_node(kept.layout())) return false;
  return kept.level() == wire::SAVE_WHOLE ||
         (kept.level() == wire::SAVE_SAFE && office_.report_of(node).drained_of() == kept.id());
}

/// At the deadline one copy elsewhere is enough. The sole copy of anything never is.
bool Releaser::release_exposed(NodeId node) {
  if (!office_.is_running()) return false;
  if (office_.may_be_in(office_.order().cursor().layout(), node)) return false;
  if (checkpointer_.is_written_by(node) && !office_.draft().suspending()) checkpointer_.abandon();
  if (!has_no_tiles(node) || !office_.are_saves_on()) return false;
  // The era has no save yet, and the first does without it.
  if (!office_.order().has_kept() && office_.order().has_save() && !is_in_next_save(node))
    return true;
  if (is_needed_for_saves(node)) {
    saver_.accept_one_copy();
    if (!saver_.can_spare_while_failing(node)) return false;
    saver_.mark_exposed();
  }
  if (office_.order().kept().level() == wire::SAVE_SAFE) saver_.mark_exposed();
  return true;
}

}  // namespace bellows::protocol
