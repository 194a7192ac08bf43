#include "protocol/coordinator/office/roster.hpp"

#include <algorithm>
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

void note_departure(wire::Record& record, const wire::NodeInfo& node, wire::Departure::Why why) {
  auto& departure = *record.add_departures();
  departure.set_id(node.id());
  departure.set_why(why);
  departure.set_name(node.name());
}

wire::Member& add_member(wire::Record& record, const wire::NodeInfo& node) {
  // Only arrivals push out old departures, so however many leave at once, each can read why.
  const int limit = 128 + 4 * record.members_size();
  if (record.departures_size() > limit) record.mutable_departures()->DeleteSubrange(0, 2);
  auto& member = *record.add_members();
  *member.mutable_info() = node;
  return member;
}

void remove_member(wire::Record& record, NodeId node, wire::Departure::Why why) {
  auto& members = *record.mutable_members();
  const auto found = std::find_if(members.begin(), members.end(),
                                  [&](const auto& member) { return member.info().id() == node; });
  note_departure(record, found->info(), why);
  members.erase(found);
}

void reinstate_member(wire::Record& record, const wire::Member& member) {
  auto& departures = *record.mutable_departures();
  const auto is_its = [&](const auto& departure) { return departure.id() == member.info().id(); };
  departures.erase(std::remove_if(departures.begin(), departures.end(), is_its), departures.end());
  *record.add_members() = member;
}

std::ptrdiff_t count_working(const wire::Record& record) {
  return std::ranges::count_if(record.members(), &wire::Member::working);
}

bool was_given_back(const wire::Record& record, NodeId node) {
  return std::ranges::any_of(record.receipts(), [&](const wire::Receipt& receipt) {
    return std::ranges::count(receipt.ids(), node) > 0;
  });
}

void arrange_tree(wire::Record& record, const wire::Record& previous) {
  // A member that goes gives all those after it a new parent, and the barrier waits for their
  // connections. So when the first one goes, the other leavers are put last and then move nobody.
  const bool has_shrunk = count_working(record) < count_working(previous);
  const auto place = [&](const wire::Member* member) {
    if (member->info().id() == record.coordinator()) return 0;
    if (!member->working()) return 3;
    return has_shrunk && member->has_deadline() ? 2 : 1;
  };
  auto& members = *record.mutable_members();
  std::stable_sort(members.pointer_begin(), members.pointer_end(),
                   [&](const auto* a, const auto* b) { return place(a) < place(b); });
  const bool has_new_fan_out = record.layout().owners_size() != previous.layout().owners_size();
  if (record.era() != previous.era() || has_new_fan_out ||
      working_tree(record) != working_tree(previous) || record.shape() == 0) {
    record.set_shape(record.shape() + 1);
  }
}

}  // namespace bellows::protocol
