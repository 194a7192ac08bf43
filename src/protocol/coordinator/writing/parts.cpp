#include "protocol/coordinator/writing/parts.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <functional>
#include <ranges>
#include <tuple>
#include <utility>

#include "protocol/copies/goal.hpp"

namespace bellows::protocol {

using Report = wire::PartReport;

/// For a successor, an owner's part is written if that node has been let off work and no extra has
/// its tiles. But since an earlier era it may have been lost.
Parts::Parts(CoordinatorState& state, std::string name)
    : state_(state),
      name_(std::move(name)),
      owners_(tiles_of_owners(state.context, order())),
      owner_count_(owners_.size()),
      owner_of_(state.context.tile_count()),
      is_written_(state.context.tile_count()) {
  std::vector<bool> has_extra(owner_of_.size());
  for (const auto& extra : order().extras()) {
    for (const TileId tile : extra.tiles()) {
      has_extra[tile] = true;
      if (extra.stage() == Extra::WRITTEN) is_written_[tile] = true;
    }
  }
  for (const auto& [owner, tiles] : owners_) {
    largest_part_ = std::max(largest_part_, tiles.size());
    const auto* member = state.member(owner);
    const bool was_let_off = !order().is_carried_over() && !order().is_of_kept_save() &&
                             (member == nullptr || !member->working()) &&
                             std::ranges::none_of(tiles, [&](TileId it) { return has_extra[it]; });
    const bool has_written = was_let_off || std::ranges::count(order().written_by(), owner) > 0;
    for (const TileId tile : tiles) {
      owner_of_[tile] = owner;
      if (has_written) is_written_[tile] = true;
    }
  }
  index_extras();
}

void Parts::begin_again(CoordinatorState& state, const std::string& name) {
  auto& extras = *writing_named(&state.edit_order(), name).mutable_extras();
  std::set<TileId> held;
  for (auto& extra : extras) {
    if (state.member(extra.node()) == nullptr || extra.stage() == Extra::FETCHES) continue;
    extra.set_stage(Extra::HOLDS);
    held.insert(extra.tiles().begin(), extra.tiles().end());
  }
  // The part of a node that has gone may be sound, and is relied on if nobody else has its tiles.
  erase_if(extras, [&](const Extra& extra) {
    return extra.stage() == Extra::WRITTEN &&
           std::ranges::all_of(extra.tiles(), [&](TileId tile) { return held.contains(tile); });
  });
}

// ---- The parts, and who has what.

const Report& Parts::report_of(NodeId node, PartId part) const {
  return report_of_part(state_.report_under_order(node), order(), part);
}

Parts::Part Parts::extra(int index) const {
  const Extra& extra = order().extras(index);
  return {extra.part(), extra.node(), tiles_of(extra), index};
}

std::vector<Parts::Part> Parts::open_parts() const {
  std::vector<Part> parts;
  parts.reserve(owners_.size());
  for (const auto& [owner, tiles] : owners_) parts.push_back({owner, owner, tiles});
  for (int index = 0; index < order().extras_size(); ++index) {
    if (order().extras(index).stage() != Extra::WRITTEN) parts.push_back(extra(index));
  }
  return parts;
}

/// For a tile that is not written. The earliest first.
std::vector<Parts::Part> Parts::parts_with(TileId tile) const {
  const NodeId owner = owner_of_[tile];
  std::vector<Part> parts{{owner, owner, owners_.at(owner)}};
  if (const auto extras = extras_with_.find(tile); extras != extras_with_.end()) {
    for (const int index : extras->second) parts.push_back(extra(index));
  }
  return parts;
}

void Parts::index_extras() {
  extras_with_.clear();
  for (int index = 0; index < order().extras_size(); ++index) {
    if (order().extras(index).stage() == Extra::WRITTEN) continue;
    for (const TileId tile : order().extras(index).tiles()) extras_with_[tile].push_back(index);
  }
}

/// Or is about to get them.
bool Parts::has_its_tiles(const Part& part) const {
  const auto& report = report_of(part);
  return is_member(part.node) && (report.holds() || report.state() != Report::SPOILT);
}

/// Its unwritten tiles, but for those of later extras that have come as far as that.
Parts::Tiles Parts::left_to(const Part& part, Extra::Stage taken_at) const {
  const auto takes_over = [&](int index) {
    return index > part.index && order().extras(index).stage() >= taken_at;
  };
  Tiles left;
  for (const TileId tile : part.tiles) {
    const auto extras = extras_with_.find(tile);
    if (!is_written_[tile] &&
        (extras == extras_with_.end() || std::ranges::none_of(extras->second, takes_over)))
      left.push_back(tile);
  }
  return left;
}

TileId Parts::first_unwritten(const Part& part) const {
  return *std::ranges::find_if(part.tiles, [&](TileId tile) { return !is_written_[tile]; });
}

bool Parts::has_an_earlier_failed(const Part& part) const {
  return std::ranges::any_of(parts_with(first_unwritten(part)), [&](const Part& other) {
    return other.index < part.index && report_of(other).state() == Report::FAILED;
  });
}

bool Parts::depend_on(NodeId node) const {
  return std::ranges::any_of(open_parts(), [&](const Part& part) {
    return part.node == node && !left_to(part, Extra::HOLDS).empty();
  });
}

// ---- What the writers say.

void Parts::hear_reports() {
  for (const Part& part : open_parts()) {
    const auto& report = report_of(part);
    if (report.state() != Report::BUSY || last_words_.contains(part.id)) {
      if (const auto* member = state_.member(part.node))
        last_words_[part.id] = {member->info().name(), report};
    }
    if (part.is_owners() && report.state() == Report::FAILED) refused_.insert(part.node);
    if (report.state() == Report::WRITTEN) {
      note_written(part);
    } else if (!part.is_owners() && report.holds() &&
               order().extras(part.index).stage() == Extra::FETCHES) {
      edit_order().mutable_extras(part.index)->set_stage(Extra::HOLDS);
    }
  }
}

std::vector<std::uint32_t> Parts::list_units() const {
  auto units = state_.measured_lists;
  units.resize(is_written_.size());
  for (const auto& [tile, written] : list_units_) units[tile] = written;
  if (std::ranges::none_of(units, std::identity())) units.clear();
  return units;
}

void Parts::note_written(const Part& part) {
  const auto& units = report_of(part).list_units();
  for (int nth = 0; const TileId tile : part.tiles) {
    is_written_[tile] = true;
    list_units_[tile] = nth < units.size() ? units[nth++] : 0;
  }
  if (!part.is_owners()) {
    edit_order().mutable_extras(part.index)->set_stage(Extra::WRITTEN);
  } else if (order().keepers_stay()) {
    edit_order().add_written_by(part.node);
  }
  last_written_at_ = state_.context.job_time();
  state_.outdone.erase(part.node);
  last_words_.erase(part.id);
}

/// Not if its node has gone, or cannot get the tiles. They are then left to the writer before it.
bool Parts::is_of_use(const Extra& extra) {
  if (extra.stage() == Extra::WRITTEN) return true;
  if (!is_member(extra.node())) return false;
  const auto& report = report_of(extra.node(), extra.part());
  const bool is_fetching = extra.stage() == Extra::FETCHES;
  if ((!report.holds() && report.state() != Report::BUSY) ||
      (is_fetching && state_.report_under_order(extra.node()).cannot_be_drained())) {
    unfit_.insert(extra.node());
    return false;
  }
  const auto can_serve = [&](NodeId source) {
    const auto writes = [&](TileId tile) { return !is_written_[tile] && is_writer(source, tile); };
    return is_member(source) && (do_keepers_hold() || std::ranges::any_of(extra.tiles(), writes));
  };
  return !is_fetching || std::ranges::all_of(extra.from(), can_serve);
}

void Parts::close_finished_parts() {
  std::set<PartId> closed;
  for (const Part& part : open_parts()) {
    if (std::ranges::all_of(part.tiles, [&](TileId tile) { return is_written_[tile]; })) {
      note_outdone(part);
      closed.insert(part.id);
    } else if (!part.is_owners() && !is_of_use(order().extras(part.index))) {
      closed.insert(part.id);
    }
  }
  std::erase_if(owners_, [&](const auto& owner) { return closed.contains(owner.first); });
  const auto is_closed = [&](const Extra& extra) { return closed.contains(extra.part()); };
  if (std::ranges::any_of(order().extras(), is_closed))
    erase_if(*edit_order().mutable_extras(), is_closed);
  index_extras();
}

/// For a part whose tiles others have written. To be slow, to find no room, or to fail when most do
/// says nothing about a node. As a fault of the site ends, another's try may just come before its
/// own.
void Parts::note_outdone(const Part& part) {
  const auto last = last_words_.extract(part.id);
  if (!last || last.mapped().report.trouble().empty()) return;
  const auto& [name, report] = last.mapped();
  unfit_.insert(part.node);
  state_.event_log.remind(
      fmt::format("{} was outdone", part.node),
      fmt::format("another node has written node {}'s part of a checkpoint or a snapshot: {}", name,
                  report.trouble()));
  if (report.state() != Report::FAILED || report.is_out_of_room() ||
      2 * refused_.size() > owner_count_ || !is_member(part.node))
    return;
  auto& outdone = state_.outdone[part.node];
  outdone.last_at = state_.context.now();
  if (outdone.times++ == 0) outdone.first_at = outdone.last_at;
  outdone.trouble = report.trouble();
}

// ---- What to do about it.

Headway Parts::review() {
  holders_.clear();
  hear_reports();
  close_finished_parts();
  first_new_extra_ = order().extras_size();
  if (owners_.empty()) return {Headway::kWritten};
  if (2 * owners_.size() <= owner_count_)
    half_written_at_ = std::min(half_written_at_, state_.context.job_time());
  // Two nodes that find no room are opinions enough, and no tiles need be fetched for a third.
  int out_of_room = 0;
  for (const auto& [owner, tiles] : owners_) {
    const auto& report = report_of(owner, owner);
    if (report.is_out_of_room() && ++out_of_room > 1)
      return {Headway::kOutOfRoom, report.trouble()};
  }
  Headway all;
  const auto parts = open_parts();
  for (const Part& part : parts) {
    auto one = review(part);
    if (one.kind != Headway::kUnderWay) return one;
    if (!one.trouble.empty()) all = std::move(one);
  }
  if (order().is_carried_over() && order().keepers_stay()) give_second_writers(parts);
  return all;
}

Headway Parts::review(const Part& part) {
  const auto* writer = state_.member(part.node);
  if (!has_its_tiles(part)) {
    const Tiles left = left_to(part, Extra::FETCHES);
    if (std::ranges::all_of(left, [&](TileId tile) { return source_of(tile) != 0; })) {
      if (left.empty() || hand_over(left, true) || give_to_holders(left, Who::kAny).empty())
        return {};
    }
    if (writer == nullptr || order().is_carried_over()) return {Headway::kLost, "a node was lost"};
    return {Headway::kSpoilt,
            fmt::format("node {}: {}", writer->info().name(), report_of(part).trouble())};
  }
  if (state_.silent.contains(part.node)) give_to_holders(left_to(part, Extra::FETCHES), Who::kFit);
  if (!part.is_owners() && order().extras(part.index).stage() == Extra::FETCHES) {
    const Seconds since = order().extras(part.index).since();
    if (state_.context.job_time() < since + tuning::kLongestWriting) return {};
    const bool is_last_hope =
        has_an_earlier_failed(part) ||
        std::ranges::none_of(parts_with(first_unwritten(part)), [&](const Part& it) {
          return it.index < part.index && has_its_tiles(it);
        });
    if (!is_last_hope) return {};
    return {Headway::kFailed, "a part has no writer, since no other node could fetch its tiles"};
  }
  return report_of(part).state() == Report::BUSY ? Headway{} : review_trouble(part, *writer);
}

Headway Parts::review_trouble(const Part& part, const wire::Member& writer) {
  const auto& report = report_of(part);
  if (left_to(part, Extra::HOLDS).empty()) return {};
  const auto trouble = report.trouble().empty()
                           ? ""
                           : fmt::format("node {}: {}", writer.info().name(), report.trouble());
  if (report.state() == Report::SPOILT) return {Headway::kSpoilt, trouble};
  const Headway failure{report.is_out_of_room() ? Headway::kOutOfRoom : Headway::kFailed, trouble};
  const Tiles left = left_to(part, Extra::FETCHES);
  if (left.empty()) {
    // They are being fetched.
  } else if (report.state() == Report::FAILED) {
    if (has_an_earlier_failed(part) || !relieve(left, writer)) return failure;
  } else if (!trouble.empty() && has_an_earlier_failed(part)) {
    return failure;  // It hangs, and by now the disk may take the tiles from their owner.
  } else if (writer.has_deadline() || (part.is_owners() && is_far_behind()) ||
             (!trouble.empty() && have_all_stopped())) {
    relieve(left, writer);
  }
  return {Headway::kUnderWay, report.state() == Report::SLOW ? trouble : ""};
}

/// On a disk that is slow for all, another writer would be no quicker. Of a lone part there is no
/// telling.
bool Parts::is_far_behind() const {
  const Seconds began = order().began_at();
  return owner_count_ == 1 || state_.context.job_time() - began > 2 * (half_written_at_ - began);
}

/// Some were written, and then none for long. The mounts of most nodes may hang, or an extra's too.
bool Parts::have_all_stopped() const {
  const Seconds patience = std::max(tuning::kDiskPatience, last_written_at_ - order().began_at());
  return state_.context.job_time() > last_written_at_ + patience;
}

/// So that losses cannot keep a checkpoint off for ever: for each tile that has one writer, and has
/// had to be begun again already, or has no other holder and gets none from a repair.
void Parts::give_second_writers(const std::vector<Part>& parts) {
  const bool is_kept = state_.order().kept().cut() == order().cut();
  Tiles at_risk;
  for (const Part& part : parts) {
    if (!has_its_tiles(part) || !report_of(part).holds() || (part.is_owners() && is_kept)) continue;
    const auto is_live = [&](const Part& other) { return has_its_tiles(other); };
    const auto is_other = [&](NodeId holder) { return holder != part.node && is_member(holder); };
    for (const TileId tile : part.tiles) {
      if (!is_written_[tile] && std::ranges::count_if(parts_with(tile), is_live) == 1 &&
          (!part.is_owners() || std::ranges::none_of(holders_of(tile), is_other)))
        at_risk.push_back(tile);
    }
  }
  if (!at_risk.empty()) hand_over(at_risk, true);
}

// ---- Extras.

/// Keepers drop a cut that is no goal any more, unless they are to stay.
bool Parts::do_keepers_hold() const {
  return order().keepers_stay() || goal_for(state_.order(), cut_of(order())) != nullptr;
}

const std::vector<NodeId>& Parts::holders_of(TileId tile) {
  if (holders_.empty())
    holders_ = state_.catalog.holders(do_keepers_hold() ? cut_of(order()) : Cut{});
  return holders_[tile];
}

/// A node to fetch the tile from, or zero. Its writer may be the one in trouble, and so comes last.
NodeId Parts::source_of(TileId tile) {
  for (const NodeId holder : holders_of(tile)) {
    if (!is_writer(holder, tile) && is_member(holder) && !state_.silent.contains(holder) &&
        !unfit_.contains(holder))
      return holder;
  }
  for (const Part& part : parts_with(tile) | std::views::reverse) {
    const bool holds = part.is_owners() || order().extras(part.index).stage() == Extra::HOLDS;
    if (holds && has_its_tiles(part)) return part.node;
  }
  const auto& holders = holders_of(tile);
  const auto other = std::ranges::find_if(
      holders, [&](NodeId node) { return !is_writer(node, tile) && is_member(node); });
  return other == holders.end() ? 0 : *other;
}

bool Parts::is_writer(NodeId node, TileId tile) const {
  return std::ranges::count(parts_with(tile), node, &Part::node) > 0;
}

/// A leaver's link is needed for the drain, so its tiles are fetched only if no node that stays has
/// them. Returns false if there is nobody to wait for.
bool Parts::relieve(const Tiles& tiles, const wire::Member& writer) {
  const Tiles rest = writer.has_deadline() ? give_to_holders(tiles, Who::kUntroubled) : tiles;
  if (rest.empty() || hand_over(rest, writer.has_deadline())) return true;
  // One whose own part hangs may be waiting for this node in turn.
  const auto may_come = [&](const wire::Member& member) {
    const NodeId node = member.info().id();
    return !is_writer(node, rest.front()) && is_fit(member) &&
           report_of(node, node).trouble().empty();
  };
  if (std::ranges::any_of(state_.draft().members(), may_come)) return true;
  // Leavers wait for the kept cut to be written, so they may as well write it.
  return order().is_of_kept_save() && give_to_holders(rest, Who::kAny).empty();
}

/// Returns the tiles that have no holder to take them.
Parts::Tiles Parts::give_to_holders(const Tiles& tiles, Who who) {
  std::map<NodeId, bool> may_take;
  std::map<NodeId, Tiles> given;
  Tiles rest;
  for (const TileId tile : tiles) {
    const auto& holders = holders_of(tile);
    const auto holder = std::ranges::find_if(holders, [&](NodeId node) {
      if (!may_take.contains(node)) {
        const auto* member = state_.member(node);
        may_take[node] =
            member != nullptr && (who == Who::kAny ? !unfit_.contains(node) : is_fit(*member)) &&
            (who != Who::kUntroubled || state_.report_under_order(node).disk_trouble().empty());
      }
      return may_take[node] && !is_writer(node, tile);
    });
    (holder == holders.end() ? rest : given[*holder]).push_back(tile);
  }
  for (const auto& [node, its_tiles] : given) add_extra(its_tiles, node, {});
  return rest;
}

/// To one node, which fetches those that it lacks. A node that has written its own part has shown
/// that it can, and is waited for unless the tiles `cannot_wait`. None fetches much more than one
/// owner's tiles at a time. Returns whether there was one.
bool Parts::hand_over(const Tiles& tiles, bool cannot_wait) {
  std::map<NodeId, std::size_t> fetched;
  for (const auto& extra : order().extras()) {
    if (extra.stage() != Extra::WRITTEN && !extra.from().empty())
      fetched[extra.node()] += extra.tiles().size();
  }
  std::map<NodeId, int> written_there;
  for (const TileId tile : tiles) {
    for (const Part& part : parts_with(tile)) ++written_there[part.node];
  }
  const auto rank = [&](NodeId node) {
    return std::tuple(written_there[node], owners_.contains(node),
                      !state_.report_under_order(node).disk_trouble().empty(),
                      report_of(node, node).state() == Report::SLOW, fetched[node]);
  };
  NodeId best = 0;
  for (const auto& member : state_.draft().members()) {
    const NodeId node = member.info().id();
    const bool is_free = (cannot_wait || !owners_.contains(node)) &&
                         (fetched[node] == 0 || fetched[node] + tiles.size() <= largest_part_);
    if (is_free && std::cmp_less(written_there[node], tiles.size()) && is_fit(member) &&
        (best == 0 || rank(node) < rank(best)))
      best = node;
  }
  if (best == 0) return false;
  Tiles taken;
  std::set<NodeId> sources;
  for (const TileId tile : tiles) {
    if (is_writer(best, tile)) continue;
    taken.push_back(tile);
    sources.insert(source_of(tile));
  }
  BELLOWS_CHECK(!sources.contains(0));
  sources.erase(best);
  add_extra(taken, best, sources);
  return true;
}

/// Tiles that a node holds go into one part, until it has been told of that.
void Parts::add_extra(const Tiles& tiles, NodeId node, const std::set<NodeId>& from) {
  const auto can_take_them = [&](int index) {
    const Extra& extra = order().extras(index);
    return from.empty() && extra.from().empty() && extra.node() == node &&
           std::ranges::all_of(tiles, [&](TileId tile) {
             return !extras_with_.contains(tile) || extras_with_.at(tile).back() < index;
           });
  };
  int index = first_new_extra_;
  while (index < order().extras_size() && !can_take_them(index)) ++index;
  if (index == order().extras_size()) {
    Extra& extra = *edit_order().add_extras();
    extra.set_part(state_.next_id());
    extra.set_node(node);
    extra.mutable_from()->Assign(from.begin(), from.end());
    extra.set_since(state_.context.job_time());
  }
  for (const TileId tile : tiles) {
    extras_with_[tile].push_back(index);
    edit_order().mutable_extras(index)->add_tiles(tile);
  }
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
      state_.is_ending() || state_.is_write_only()
          ? member.working() || !member.has_deadline() || node == state_.context.self()
          : member.working() && !is_draining(member);
  const bool is_sick = member.cannot_write() || state_.silent.contains(node) ||
                       state_.report_under_order(node).cannot_be_drained();
  return stays && !is_sick && !unfit_.contains(node) &&
         std::ranges::none_of(state_.report_under_order(node).parts(), has_failed);
}

}  // namespace bellows::protocol
