#include "protocol/coordinator/writing/parts.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <tuple>
#include <utility>

namespace bellows::protocol {
namespace {

using Report = wire::PartReport;

}  // namespace

/// For a successor, a part is written if its node has been let off work without a deputy. But since
/// an earlier era it may have been lost.
Parts::Parts(Office& office, std::string name) : office_(office), name_(std::move(name)) {
  for (const NodeId owner : owners_of_parts(office.context, order())) {
    ++count_;
    const auto* member = find_member(office.draft(), owner);
    if (order().is_carried_over() || (member != nullptr && member->working()))
      unwritten_.insert(owner);
  }
  for (const auto& deputy : order().deputies()) {
    if (deputy.stage() == Deputy::HOLDS) unwritten_.insert(deputy.part());
    if (deputy.stage() == Deputy::DONE) unwritten_.erase(deputy.part());
  }
  for (const auto& standby : order().standbys()) {
    if (standby.stage() == Deputy::DONE) unwritten_.erase(standby.part());
  }
}

const Report& Parts::report_of(NodeId node, NodeId part) const {
  for (const auto& report : office_.report_under_order(node).parts()) {
    if (report.part() == part && report.checkpoint() == name_ &&
        report.rewrites() == order().rewrites())
      return report;
  }
  return Report::default_instance();
}

/// Those who have had all its tiles, in turn. It is the last one's to write.
std::vector<NodeId> Parts::carriers(NodeId part) const {
  std::vector<NodeId> nodes{part};
  for (const auto& deputy : order().deputies()) {
    if (deputy.part() == part && deputy.stage() != Deputy::FETCHES) nodes.push_back(deputy.to());
  }
  return nodes;
}

/// The index of the deputy that is fetching it, or -1.
int Parts::fetching(NodeId part) const {
  const auto& deputies = order().deputies();
  for (int i = 0; i < deputies.size(); ++i) {
    if (deputies[i].part() == part && deputies[i].stage() == Deputy::FETCHES) return i;
  }
  return -1;
}

/// For a node that has had the part. It may have heard an order without this checkpoint, from a
/// coordinator that died then. Those who keep it say so as an era begins.
bool Parts::holds(NodeId node, NodeId part) const {
  const bool has_forgotten = order().is_carried_over() && !report_of(node, part).holds() &&
                             office_.report_under_order(node).node() == node;
  return find_member(office_.draft(), node) != nullptr && !has_forgotten;
}

bool Parts::depend_on(NodeId node) const {
  return std::ranges::any_of(unwritten_,
                             [&](NodeId part) { return carriers(part).back() == node; });
}

Headway Parts::review() {
  for (const NodeId part : unwritten_) {
    if (report_of(part, part).state() == Report::FAILED) refused_.insert(part);
  }
  for (const NodeId part : std::set(unwritten_)) {
    follow_fetch(part);
    take_back_if_dropped(part);
    note_if_written(part);
    if (order().wants_standbys()) review_standby(part);
  }
  if (unwritten_.empty()) return {Headway::kWritten};
  if (2 * unwritten_.size() <= count_)
    half_written_at_ = std::min(half_written_at_, office_.context.job_time());
  // Two nodes that find no room are opinions enough, and no tiles need be fetched for a third.
  const auto is_out_of_room = [&](NodeId part) { return report_of(part, part).is_out_of_room(); };
  const bool is_full = std::ranges::count_if(unwritten_, is_out_of_room) > 1;
  Headway all;
  for (const NodeId part : unwritten_) {
    if (is_full && !is_out_of_room(part)) continue;
    if (is_full) return {Headway::kOutOfRoom, report_of(part, part).trouble()};
    auto one = review(part);
    if (one.kind != Headway::kUnderWay) return one;
    if (!one.trouble.empty()) all = std::move(one);
  }
  return all;
}

void Parts::follow_fetch(NodeId part) {
  const int index = fetching(part);
  if (index < 0) return;
  const NodeId node = order().deputies(index).to();
  const auto& report = report_of(node, part);
  if (report.holds()) {
    edit_order().mutable_deputies(index)->set_stage(Deputy::HOLDS);
  } else if (report.state() != Report::BUSY || find_member(office_.draft(), node) == nullptr ||
             office_.report_under_order(node).cannot_be_drained()) {
    unfit_.insert(node);
    edit_order().mutable_deputies()->DeleteSubrange(index, 1);
  }
}

/// A deputy may have been lost, or asked back, while the node before it still has the tiles.
void Parts::take_back_if_dropped(NodeId part) {
  const auto nodes = carriers(part);
  if (nodes.size() == 1 || find_member(office_.draft(), nodes.back()) != nullptr) return;
  const NodeId before = nodes[nodes.size() - 2];
  if (find_member(office_.draft(), before) == nullptr || !report_of(before, part).holds()) return;
  erase_if(*edit_order().mutable_deputies(), [&](const Deputy& deputy) {
    return deputy.part() == part && (deputy.to() == nodes.back() || deputy.from() == nodes.back());
  });
}

void Parts::note_if_written(NodeId part) {
  const auto nodes = carriers(part);
  for (const NodeId node : nodes) {
    if (const auto* member = find_member(office_.draft(), node))
      troubles_[{part, node}] = {member->info().name(), report_of(node, part).trouble()};
  }
  const auto has_written = [&](NodeId node) {
    return report_of(node, part).state() == Report::WRITTEN;
  };
  const int index = standby(part);
  const bool has_standby_written = index >= 0 && has_written(order().standbys(index).to());
  if (std::ranges::none_of(nodes, has_written) && !has_standby_written) return;
  unwritten_.erase(part);
  last_written_at_ = office_.context.job_time();
  for (const NodeId node : nodes) {
    note_outcome(node, report_of(node, part));
    const auto& [name, trouble] = troubles_[{part, node}];
    if (trouble.empty()) continue;
    unfit_.insert(node);
    office_.chronicle.remind(
        fmt::format("{} was outdone", node),
        fmt::format("another node has written node {}'s part of a checkpoint or a snapshot: {}",
                    name, trouble));
  }
  if (nodes.size() == 1 && fetching(part) < 0) return;
  for (auto& deputy : *edit_order().mutable_deputies()) {
    if (deputy.part() != part) continue;
    deputy.set_stage(Deputy::DONE);
    deputy.clear_tiles();
  }
}

/// For a part that has been written. To be slow, to find no room, or to fail when most do says
/// nothing about a node. As a fault of the site ends, a deputy's try may just come before its own.
void Parts::note_outcome(NodeId node, const Report& report) {
  if (report.state() == Report::WRITTEN) office_.outdone.erase(node);
  if (report.state() != Report::FAILED || report.is_out_of_room() || 2 * refused_.size() > count_)
    return;
  auto& outdone = office_.outdone[node];
  outdone.last_at = office_.context.now();
  if (outdone.times++ == 0) outdone.first_at = outdone.last_at;
  outdone.trouble = report.trouble();
}

Headway Parts::review(NodeId part) {
  const auto nodes = carriers(part);
  const auto* carrier = find_member(office_.draft(), nodes.back());
  if (!holds(nodes.back(), part))
    return promote_standby(part) ? Headway{} : Headway{Headway::kLost, "a node was lost"};
  const auto& report = report_of(nodes.back(), part);
  if (report.state() == Report::BUSY) return {};
  const auto trouble = report.trouble().empty()
                           ? ""
                           : fmt::format("node {}: {}", carrier->info().name(), report.trouble());
  const Headway failure{report.is_out_of_room() ? Headway::kOutOfRoom : Headway::kFailed, trouble};
  if (report.state() == Report::SPOILT) return {Headway::kSpoilt, trouble};
  if (const int index = fetching(part); index >= 0) {
    const Seconds since = order().deputies(index).since();
    const bool is_stuck = office_.context.job_time() > since + tuning::kLongestWriting;
    if (is_stuck && report.state() == Report::FAILED) return failure;
  } else if (report.state() == Report::FAILED) {
    const auto has_failed = [&](NodeId node) {
      return report_of(node, part).state() == Report::FAILED;
    };
    if (std::ranges::count_if(nodes, has_failed) > 1 || !appoint_deputy(part, nodes.back()))
      return failure;
  } else if (!trouble.empty() && report_of(part, part).state() == Report::FAILED) {
    return failure;  // Its deputy hangs, and by now the disk may take it from its own node.
  } else if (carrier->has_deadline() || (nodes.size() == 1 && is_far_behind()) ||
             (!trouble.empty() && have_all_stopped())) {
    appoint_deputy(part, nodes.back());
  }
  return {Headway::kUnderWay, report.state() == Report::SLOW ? trouble : ""};
}

/// On a disk that is slow for all, a deputy would be no quicker. Of a lone part there is no
/// telling.
bool Parts::is_far_behind() const {
  const Seconds began = order().began_at();
  return count_ == 1 || office_.context.job_time() - began > 2 * (half_written_at_ - began);
}

/// Some were written, and then none for long. The mounts of most nodes may hang, or a deputy's too.
bool Parts::have_all_stopped() const {
  const Seconds patience = std::max(tuning::kDiskPatience, last_written_at_ - order().began_at());
  return office_.context.job_time() > last_written_at_ + patience;
}

/// A deputy holds one part besides its own. Returns false if there is nobody to wait for.
bool Parts::appoint_deputy(NodeId part, NodeId from) {
  BELLOWS_CHECK(unwritten_.contains(part) && fetching(part) < 0);
  std::set<NodeId> engaged;
  for (const auto& deputy : order().deputies()) {
    if (deputy.stage() != Deputy::DONE) engaged.insert(deputy.to());
  }
  // One that has written its own part has shown that it can. But a leaver cannot wait for that.
  const bool is_leaving = find_member(office_.draft(), from)->has_deadline();
  const auto rank = [&](NodeId node) {
    return std::tuple(unwritten_.contains(node),
                      !office_.report_under_order(node).disk_trouble().empty(),
                      report_of(node, node).state() == Report::SLOW);
  };
  bool may_come = false;
  NodeId best = 0;
  for (const auto& member : office_.draft().members()) {
    const NodeId node = member.info().id();
    if (node == from || node == part || !is_fit(member)) continue;
    // One whose own part hangs may be waiting for this node in turn.
    may_come = may_come || report_of(node, node).trouble().empty();
    if (engaged.contains(node) || (unwritten_.contains(node) && !is_leaving)) continue;
    if (best == 0 || rank(node) < rank(best)) best = node;
  }
  if (best == 0) return may_come;
  *edit_order().add_deputies() = errand(part, from, best);
  return true;
}

wire::Writing::Deputy Parts::errand(NodeId part, NodeId from, NodeId to) const {
  Deputy deputy;
  deputy.set_part(part);
  deputy.set_from(from);
  deputy.set_to(to);
  deputy.set_since(office_.context.job_time());
  for (const TileId tile : tiles_of_part(office_.context, order(), part)) deputy.add_tiles(tile);
  BELLOWS_CHECK(!deputy.tiles().empty());
  return deputy;
}

bool Parts::is_fit(const wire::Member& member) const {
  const NodeId node = member.info().id();
  const auto has_failed = [&](const Report& report) {
    return report.checkpoint() == name_ &&
           (report.state() == Report::FAILED || report.state() == Report::SPOILT);
  };
  // A job that is stopping needs its coordinator and its working nodes until the checkpoint is
  // whole.
  const bool stays =
      office_.is_ending() || office_.draft().restore().packed()
          ? member.working() || !member.has_deadline() || node == office_.context.self()
          : member.working() && !is_draining(member);
  const bool is_sick =
      member.cannot_write() || office_.report_under_order(node).cannot_be_drained();
  return stays && !is_sick && !unfit_.contains(node) &&
         std::ranges::none_of(office_.report_under_order(node).parts(), has_failed);
}

// ---- Standbys.

/// Its index, or -1.
int Parts::standby(NodeId part) const {
  const auto& standbys = order().standbys();
  const auto found = std::ranges::find(standbys, part, &Deputy::part);
  return found == standbys.end() ? -1 : static_cast<int>(found - standbys.begin());
}

void Parts::review_standby(NodeId part) {
  const int index = standby(part);
  const NodeId carrier = carriers(part).back();
  if (!unwritten_.contains(part)) {
    // A successor could not ask a node that has died since.
    auto& entry = index < 0 ? *edit_order().add_standbys() : *edit_order().mutable_standbys(index);
    entry.Clear();
    entry.set_part(part);
    return entry.set_stage(Deputy::DONE);
  }
  if (index < 0) {
    if (holds(carrier, part)) appoint_standby(part);
    return;
  }
  const auto& entry = order().standbys(index);
  const auto* member = find_member(office_.draft(), entry.to());
  const auto& report = report_of(entry.to(), part);
  if (report.state() == Report::FAILED || report.state() == Report::SPOILT)
    unfit_.insert(entry.to());
  const bool is_fetching = entry.stage() == Deputy::FETCHES && !report.holds();
  // One that has become a leaver is still better than none.
  const bool is_of_use = member != nullptr && entry.to() != carrier &&
                         (is_fit(*member) || !holds(carrier, part)) &&
                         holds(is_fetching ? entry.from() : entry.to(), part);
  if (!is_of_use) {
    edit_order().mutable_standbys()->DeleteSubrange(index, 1);
  } else if (entry.stage() == Deputy::FETCHES && report.holds()) {
    edit_order().mutable_standbys(index)->set_stage(Deputy::HOLDS);
    edit_order().mutable_standbys(index)->clear_tiles();
  }
}

void Parts::appoint_standby(NodeId part) {
  const auto nodes = carriers(part);
  const auto& from = find_member(office_.draft(), nodes.back())->info();
  std::map<NodeId, int> load;
  for (const auto& other : order().standbys()) ++load[other.to()];
  const auto rank = [&](const wire::NodeInfo& node) {
    return std::tuple(node.host() == from.host(), load[node.id()], node.rack() == from.rack());
  };
  const wire::NodeInfo* best = nullptr;
  for (const auto& member : office_.draft().members()) {
    const auto& node = member.info();
    if (std::ranges::count(nodes, node.id()) > 0 || load[node.id()] >= tuning::kMostPartsStoodBy ||
        !is_fit(member))
      continue;
    if (best == nullptr || rank(node) < rank(*best)) best = &node;
  }
  if (best != nullptr) *edit_order().add_standbys() = errand(part, from.id(), best->id());
}

bool Parts::promote_standby(NodeId part) {
  const int index = standby(part);
  if (index < 0 || order().standbys(index).stage() != Deputy::HOLDS) return false;
  auto deputy = order().standbys(index);
  deputy.set_from(carriers(part).back());
  edit_order().mutable_standbys()->DeleteSubrange(index, 1);
  if (const int other = fetching(part); other >= 0)
    edit_order().mutable_deputies()->DeleteSubrange(other, 1);
  *edit_order().add_deputies() = std::move(deputy);
  return true;
}

}  // namespace bellows::protocol
