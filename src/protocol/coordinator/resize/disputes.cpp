#include "protocol/coordinator/resize/disputes.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "protocol/coordinator/sickness/retirement.hpp"
#include "wire/record_codec.hpp"

namespace bellows::protocol {
namespace {

std::string name_of(const wire::Record& record, NodeId node) {
  const auto* member = find_member(record, node);
  return member != nullptr ? member->info().name() : "";
}

/// The working nodes that this one has differed from. Newcomers do not count, since a whole rack of
/// them may be wrong in the same way.
std::set<std::string> opponents_of(const wire::Record& record, const std::string& name) {
  std::set<std::string> opponents;
  for (const auto& dispute : record.disputes()) {
    if (dispute.shadow() != name && dispute.owner() != name) continue;
    const auto& other = dispute.shadow() == name ? dispute.owner() : dispute.shadow();
    const auto* member = member_named(record, other);
    if (member != nullptr && member->working()) opponents.insert(other);
  }
  return opponents;
}

void stop_for(Office& office, const std::string& name, const std::string& what) {
  office.halt(wire::FAILED,
              fmt::format("node {} computes differently from other nodes, or the kernel is impure "
                          "({}); {}",
                          name, what, wire::kInDoubt));
}

/// If two newcomers are at odds with everybody, an impure kernel is the likelier cause.
bool has_another_been_outvoted(const wire::Record& record, const std::string& name) {
  return std::ranges::any_of(record.disputes(), [&](const wire::Dispute& dispute) {
    return dispute.shadow() != name && opponents_of(record, dispute.shadow()).size() > 1;
  });
}

void judge(Office& office, const wire::Member& member, const std::string& what) {
  const auto& name = member.info().name();
  const auto opponents = opponents_of(office.draft(), name);
  if (opponents.size() < 2) return;
  if (member.working()) return stop_for(office, name, what);
  if (has_another_been_outvoted(office.draft(), name)) return;
  retire(office, member.info().id(),
         fmt::format("its results differ from those of {}", fmt::join(opponents, " and of ")),
         wire::Retirement::LOSE);
}

}  // namespace

bool is_in_dispute(const wire::Record& record, NodeId shadow, NodeId owner) {
  return std::ranges::any_of(record.disputes(), [&](const wire::Dispute& dispute) {
    return dispute.shadow() == name_of(record, shadow) && dispute.owner() == name_of(record, owner);
  });
}

bool is_a_newcomer_in_dispute(const wire::Record& record) {
  return std::ranges::any_of(record.disputes(), [&](const wire::Dispute& dispute) {
    const auto* shadow = member_named(record, dispute.shadow());
    return shadow != nullptr && !shadow->working();
  });
}

void note_dispute(Office& office, NodeId shadow, NodeId owner, const std::string& what) {
  const auto& record = office.draft();
  if (find_member(record, shadow) == nullptr || find_member(record, owner) == nullptr) return;
  wire::Dispute dispute;
  dispute.set_shadow(name_of(record, shadow));
  dispute.set_owner(name_of(record, owner));
  const auto known = std::ranges::find_if(record.disputes(), [&](const auto& other) {
    return other.shadow() == dispute.shadow() && other.owner() == dispute.owner();
  });
  if (known == record.disputes().end()) {
    auto& disputes = office.changes.edit_disputes();
    if (std::cmp_greater_equal(disputes.size(), tuning::kMaxRemembered))
      disputes.DeleteSubrange(0, 1);
    *disputes.Add() = std::move(dispute);
  } else if (known->has_matched_another()) {
    return stop_for(office, dispute.owner(), what);
  }
  judge(office, *find_member(record, shadow), what);
  judge(office, *find_member(record, owner), what);
}

void note_agreement(Office& office, const wire::Resize& resize, const wire::Layout& before) {
  if (office.draft().disputes().empty()) return;
  const auto& record = office.draft();
  auto& disputes = office.changes.edit_disputes();
  // Tiles can be moved, so those that were outvoted and have gone are no sign of an impure kernel.
  erase_if(disputes, [&](const auto& one) { return !member_named(record, one.shadow()); });
  std::set<std::pair<NodeId, NodeId>> pairs;
  for_each_move(resize, [&](TileId tile, NodeId to) { pairs.emplace(to, owner_of(before, tile)); });
  for (const auto& [to, from] : pairs) {
    const auto shadow = name_of(record, to);
    const auto owner = name_of(record, from);
    const auto is_settled = [&](const wire::Dispute& dispute) {
      return dispute.shadow() == shadow && dispute.owner() == owner;
    };
    erase_if(disputes, is_settled);
    for (auto& dispute : disputes) {
      if (dispute.shadow() == shadow) dispute.set_has_matched_another(true);
    }
  }
}

bool stop_if_outvoted(Office& office) {
  for (const auto& dispute : office.draft().disputes()) {
    const auto opponents = opponents_of(office.draft(), dispute.owner());
    if (opponents.size() < 2) continue;
    stop_for(office, dispute.owner(), fmt::format("{} differ from it", fmt::join(opponents, ", ")));
    return true;
  }
  return false;
}

std::set<NodeId> owners_to_avoid(const wire::Record& record, const std::set<NodeId>& newcomers) {
  std::set<NodeId> owners;
  for (const auto& dispute : record.disputes()) {
    const auto* shadow = member_named(record, dispute.shadow());
    const auto* owner = member_named(record, dispute.owner());
    if (shadow != nullptr && owner != nullptr && newcomers.contains(shadow->info().id()))
      owners.insert(owner->info().id());
  }
  if (std::ssize(owners) >= record.layout().nodes_size()) owners.clear();
  return owners;
}

}  // namespace bellows::protocol
