#include "protocol/coordinator/record/roster.hpp"

#include <algorithm>
#include <unordered_map>
#include <vector>

namespace bellows::protocol {
namespace {

std::vector<NodeId> working_tree(const wire::Record& record) {
  std::vector<NodeId> tree{record.coordinator()};
  for (const auto& member : record.members()) {
    if (member.working()) tree.push_back(member.info().id());
  }
  return tree;
}

}  // namespace

wire::Member* find_member(wire::Record& record, NodeId node) {
  for (auto& member : *record.mutable_members()) {
    if (member.info().id() == node) return &member;
  }
  return nullptr;
}

Seconds worth_waiting_for(Seconds work_s, Seconds failure_timeout) {
  return std::min(tuning::kWaitForLastCopy, std::max(work_s, 2 * failure_timeout));
}

void note_departure(wire::Record& record, const wire::NodeInfo& node, wire::Departure::Why why) {
  auto& departure = *record.add_departures();
  departure.set_id(node.id());
  departure.set_why(why);
  departure.set_name(node.name());
}

wire::Member& add_member(wire::Record& record, const wire::NodeInfo& node) {
  BELLOWS_CHECK(find_member(record, node.id()) == nullptr);
  // Only arrivals push out old departures, so however many leave at once, each can read why.
  const int limit = 128 + 4 * record.members_size();
  if (record.departures_size() > limit) record.mutable_departures()->DeleteSubrange(0, 2);
  wire::NodeInfo info = node;
  // Containers of one machine agree on its name by way of the job's folder, unless that is full.
  for (const auto& other : record.members()) {
    if (!node.boot_id().empty() && other.info().boot_id() == node.boot_id())
      info.set_host(other.info().host());
  }
  auto& member = *record.add_members();
  *member.mutable_info() = std::move(info);
  return member;
}

void remove_member(wire::Record& record, NodeId node, wire::Departure::Why why) {
  auto& members = *record.mutable_members();
  const auto found = std::find_if(members.begin(), members.end(),
                                  [&](const auto& member) { return member.info().id() == node; });
  BELLOWS_CHECK(found != members.end());
  note_departure(record, found->info(), why);
  auto& departure = *record.mutable_departures()->rbegin();
  departure.set_was_newcomer(!found->working());
  departure.set_deadline(found->deadline());
  members.erase(found);
}

bool was_asked_for(const wire::Record& record, const wire::NodeInfo& node, Seconds now,
                   Seconds age_s) {
  for (const auto& receipt : record.receipts()) {
    for (int i = 0; i < receipt.ids_size(); ++i) {
      if (receipt.ids(i) == node.id()) return true;
      // One from the future was timed by an earlier coordinator's clock.
      const bool was_running =
          receipt.names(i) == node.name() && receipt.at() <= now && now - age_s < receipt.at();
      if (was_running && why_departed(record, receipt.ids(i)) == wire::Departure::RECLAIMED)
        return true;
    }
  }
  return false;
}

std::string name_for_holder(const wire::Record& record, const wire::NodeInfo& holder) {
  std::string name = holder.name();
  while (member_named(record, name) != nullptr) name += "-old";
  return name;
}

wire::Resize part_of(const wire::Resize& whole, const std::function<bool(TileId, NodeId)>& keeps) {
  wire::Resize some = whole;
  some.clear_nodes();
  some.clear_tiles();
  some.clear_to();
  std::unordered_map<NodeId, std::uint32_t> receivers;
  for_each_move(whole, [&](TileId tile, NodeId to) {
    if (!keeps(tile, to)) return;
    const auto [receiver, is_new] = receivers.try_emplace(to, some.nodes_size());
    if (is_new) some.add_nodes(to);
    some.add_tiles(tile);
    some.add_to(receiver->second);
  });
  const double share = static_cast<double>(some.tiles_size()) / std::max(1, whole.tiles_size());
  some.set_bytes(static_cast<std::uint64_t>(share * static_cast<double>(whole.bytes())));
  return some;
}

bool receives_in_drain(const wire::Record& record, NodeId node) {
  return std::ranges::any_of(record.resizes(), [&](const wire::Resize& resize) {
    return !resize.wave() && std::ranges::count(resize.nodes(), node) > 0;
  });
}

bool may_have_copies(const wire::Record& record, const wire::Member& member) {
  return member.has_left_tree() || member.was_in_drain() ||
         std::ranges::count(record.workers(), member.info().name()) > 0;
}

void arrange_tree(wire::Record& record, const wire::Record& previous,
                  const std::set<NodeId>& may_be_dead) {
  // Leavers come late, so that they are leaves, and the tree that is in use outlasts their going.
  const auto rank = [&](const wire::Member* member) {
    if (member->info().id() == record.coordinator()) return 0;
    if (!member->working()) return 4;
    if (may_be_dead.contains(member->info().id())) return 3;
    return member->has_deadline() ? 2 : 1;
  };
  auto& members = *record.mutable_members();
  std::vector<wire::Member*> sorted(members.pointer_begin(), members.pointer_end());
  std::ranges::stable_sort(sorted, {}, rank);

  // Each move costs new connections, so only those who are among the wrong rank fill the gaps.
  std::unordered_map<NodeId, std::size_t> positions;
  for (const auto& member : previous.members())
    positions.emplace(member.info().id(), positions.size());
  std::vector<wire::Member*> placed(sorted.size());
  std::vector<wire::Member*> moving;
  for (auto* member : sorted) {
    const auto was = positions.find(member->info().id());
    if (was != positions.end() && was->second < sorted.size() &&
        rank(sorted[was->second]) == rank(member)) {
      placed[was->second] = member;
    } else {
      moving.push_back(member);
    }
  }
  auto next = moving.begin();
  for (auto& member : placed) {
    if (member == nullptr) member = *next++;
  }
  BELLOWS_CHECK(next == moving.end());
  std::ranges::copy(placed, members.pointer_begin());

  const bool has_new_fan_out = record.layout().owners_size() != previous.layout().owners_size();
  if (record.era() != previous.era() || has_new_fan_out ||
      working_tree(record) != working_tree(previous) || record.shape() == 0) {
    record.set_shape(record.shape() + 1);
  }
}

}  // namespace bellows::protocol
