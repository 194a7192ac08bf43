#include "protocol/core/view.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <bit>
#include <utility>

#include "plan/release.hpp"
#include "protocol/core/tuning.hpp"

namespace bellows::protocol {
namespace {

/// Each level may meet two full queues on the way up and two on the way down, which costs far more
/// than another child does. So a larger job has a wider tree, of three levels at most. Its tiles
/// never change, and are a better guide than its nodes: a new width gives each new connections.
std::size_t fan_out_for(const wire::Record& record) {
  const auto tiles = static_cast<unsigned>(record.layout().owners_size());
  const auto working = std::ranges::count_if(record.members(), &wire::Member::working);
  int width = std::max(tuning::kLeastFanOut, static_cast<int>(std::bit_width(tiles)) * 7 / 5 - 7);
  while (1 + width * (1 + width * (1 + width)) < working) ++width;
  return width;
}

}  // namespace

View::View(wire::Record record)
    : record_(std::move(record)), serialized_(record_.SerializeAsString()) {
  index();
}

View::View(wire::Record record, Bytes serialized)
    : record_(std::move(record)), serialized_(std::move(serialized)) {
  index();
}

void View::index() {
  positions_.reserve(record_.members().size());
  for (const auto& member : record_.members()) {
    positions_.emplace(member.info().id(), positions_.size());
  }
  fan_out_ = fan_out_for(record_);
}

std::optional<std::size_t> View::position(NodeId node) const {
  const auto found = positions_.find(node);
  if (found == positions_.end()) return std::nullopt;
  return found->second;
}

const wire::Member* View::member(NodeId node) const {
  const auto at = position(node);
  return at ? &record_.members(static_cast<int>(*at)) : nullptr;
}

bool View::is_working(NodeId node) const {
  const auto* found = member(node);
  return found != nullptr && found->working();
}

NodeId View::parent(NodeId node) const {
  const auto at = position(node).value_or(0);
  return at == 0 ? 0 : record_.members(static_cast<int>((at - 1) / fan_out_)).info().id();
}

std::vector<NodeId> View::children(NodeId node) const {
  std::vector<NodeId> children;
  const auto at = position(node);
  if (!at) return children;
  const auto end = std::min(positions_.size(), (*at + 1) * fan_out_ + 1);
  for (auto child = *at * fan_out_ + 1; child < end; ++child) {
    children.push_back(record_.members(static_cast<int>(child)).info().id());
  }
  return children;
}

bool is_deep_drain(const wire::Layout& layout, const std::function<bool(NodeId)>& leaves) {
  std::vector<int> is_leaver;
  for (const NodeId node : layout.nodes()) is_leaver.push_back(leaves(node) ? 1 : 0);
  int copies = 0;
  for (int tile = 0; tile < layout.owners_size(); ++tile)
    copies += is_leaver[layout.owners(tile)] + is_leaver[layout.keepers(tile)];
  return copies > 2 * plan::kMostRepaired * layout.owners_size();
}

bool is_deep_drain(const View& view, const wire::Layout& layout) {
  return is_deep_drain(layout, [&](NodeId node) {
    const auto* member = view.member(node);
    return member != nullptr && is_draining(*member);
  });
}

bool has_ended(const wire::Record& record) {
  return record.state() == wire::FINISHED || record.state() == wire::FAILED ||
         record.state() == wire::SUSPENDED;
}

const wire::Member* find_member(const wire::Record& record, NodeId node) {
  for (const auto& member : record.members()) {
    if (member.info().id() == node) return &member;
  }
  return nullptr;
}

const wire::Member* member_named(const wire::Record& record, const std::string& name) {
  const auto found = std::ranges::find_if(
      record.members(), [&](const auto& member) { return member.info().name() == name; });
  return found == record.members().end() ? nullptr : &*found;
}

std::optional<wire::Departure::Why> why_departed(const wire::Record& record, NodeId node) {
  for (const auto& departure : record.departures()) {
    if (departure.id() == node) return departure.why();
  }
  return std::nullopt;
}

const wire::Retirement* retirement_of(const wire::Record& record, NodeId node) {
  const auto found = std::ranges::find(record.retirements(), node, &wire::Retirement::id);
  return found == record.retirements().end() ? nullptr : &*found;
}

std::string evidence_against(const wire::Record& record, NodeId node) {
  const auto* retirement = retirement_of(record, node);
  return retirement != nullptr ? retirement->evidence() : "";
}

wire::Dismissal dismissal_of(const wire::Record& record, NodeId node) {
  wire::Dismissal dismissal;
  dismissal.set_term(record.term());
  dismissal.set_version(record.version());
  dismissal.set_why(why_departed(record, node).value_or(wire::Departure::LOST));
  dismissal.set_evidence(evidence_against(record, node));
  if (has_ended(record)) return dismissal;
  dismissal.set_is_taking_stock(is_taking_stock(record));
  for (const auto& departure : record.departures()) {
    if (departure.id() != node) continue;
    dismissal.set_must_stay(departure.has_staying());
    dismissal.set_deadline(departure.deadline());
  }
  return dismissal;
}

std::vector<NodeId> owners_in(const wire::Layout& layout) {
  if (layout.idle_keepers() == 0) return {layout.nodes().begin(), layout.nodes().end()};
  std::vector<NodeId> owners;
  for (const auto index : std::set(layout.owners().begin(), layout.owners().end()))
    owners.push_back(layout.nodes(static_cast<int>(index)));
  return owners;
}

bool owns_tiles(const wire::Layout& layout, NodeId node) {
  const auto index = std::ranges::find(layout.nodes(), node) - layout.nodes().begin();
  return index < layout.nodes_size() &&
         (layout.idle_keepers() == 0 || std::ranges::count(layout.owners(), index) > 0);
}

bool is_taking_stock(const wire::Record& record) {
  return !record.has_restore() && !has_ended(record);
}

bool is_wanted_back(const wire::Record& record, const wire::Member& member) {
  const auto* retirement = retirement_of(record, member.info().id());
  return retirement != nullptr ? retirement->is_wanted_back() : member.has_deadline();
}

/// A node may claim the very term in which it is being named as successor.
std::string stamp_of(const wire::Record& record) {
  return fmt::format("{}.{}.{}.{:x}", record.term(), record.version(), record.claims(),
                     record.coordinator());
}

bool takes_part(const wire::Layout& layout, NodeId node) {
  return std::ranges::find(layout.nodes(), node) != layout.nodes().end();
}

bool is_to_be_lost(const wire::Record& record, NodeId node) {
  const auto* retirement = retirement_of(record, node);
  return retirement != nullptr && retirement->how() == wire::Retirement::LOSE;
}

plan::Apartness apartness_between(const wire::NodeInfo& a, const wire::NodeInfo& b) {
  if (a.id() == b.id()) return {plan::Apartness::kSameNode, false};
  return plan::apartness(a.host() == b.host(), a.rack() == b.rack(),
                         a.preemptible() && b.preemptible());
}

plan::Apartness apartness_of(const wire::Layout& layout) {
  static_assert(int{plan::Apartness::kRacksApart} == int{wire::RACKS_APART});
  return {static_cast<plan::Apartness::Level>(layout.separation()), !layout.is_preemptible()};
}

bool are_apart(const wire::NodeInfo& a, const wire::NodeInfo& b, plan::Apartness least) {
  return apartness_between(a, b).outlives_all_of(least);
}

NodeId interim_holder(const View& view, const wire::Layout& source, const wire::Layout& target,
                      TileId tile) {
  const auto* old_owner = view.member(owner_of(source, tile));
  const auto* new_owner = view.member(owner_of(target, tile));
  const auto* keeper = view.member(keeper_of(target, tile));
  if (old_owner == nullptr || new_owner == nullptr || keeper == nullptr) return 0;
  if (old_owner == new_owner) return 0;
  const bool as_far = are_apart(old_owner->info(), new_owner->info(),
                                apartness_between(keeper->info(), new_owner->info()));
  return as_far ? old_owner->info().id() : 0;
}

}  // namespace bellows::protocol
