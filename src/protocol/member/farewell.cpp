#include "protocol/member/farewell.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

namespace bellows::protocol {

std::optional<std::string> Farewell::reason_to_stay(const wire::Inventory& held) {
  const auto& order = context_.order();
  if (!order.has_kept() && order.cursor().step() > order.checkpoint_step() &&
      !(order.has_cursor() && has_fresh_checkpoint(order, context_.job_time())) &&
      context_.view().is_working(context_.self()))
    return "its tiles have not been saved";
  const std::set<NodeId> holders = second_holders(held);
  if (holders.contains(0)) return "it may have the last copy of a saved tile";
  if (holders.empty()) return std::nullopt;
  ask(holders);
  if (has_heard_nobody(context_.now() - tuning::kProbePatience)) ask_ledger();
  const bool hears_nobody = is_cut_off();
  for (const NodeId holder : holders) {
    if (auto doubt = doubt_about(holder, hears_nobody)) return doubt;
  }
  return std::nullopt;
}

void Farewell::hear(NodeId node, const wire::Farewell& answer) {
  if (context_.has_view() && context_.view().member(node) != nullptr) answers_[node] = answer;
}

/// The save under way counts too: it may have been reported since the last order was heard.
std::set<NodeId> Farewell::second_holders(const wire::Inventory& held) const {
  const auto& order = context_.order();
  std::set<NodeId> holders;
  for (const auto& copies : held.saves()) {
    if (copies.step() <= order.checkpoint_step()) continue;
    const bool is_kept = order.has_kept() && order.kept().step() == copies.step();
    const auto& save = is_kept ? order.kept() : order.save();
    const bool is_known = order.era() == context_.record().era() && save.step() == copies.step();
    for (const TileId tile : copies.tiles())
      holders.insert(is_known ? second_holder(save, tile) : 0);
  }
  return holders;
}

NodeId Farewell::second_holder(const wire::SaveOrder& save, TileId tile) const {
  const auto layout = context_.layout(save.layout());
  if (!layout) return 0;
  if (owner_of(*layout, tile) != context_.self()) return owner_of(*layout, tile);
  // Short of that, the second copy may be with a tile's old owner. A save that is not yet kept
  // matters only if it has got that far.
  const bool is_plain = save.source_layout() == 0 || save.source_layout() == save.layout();
  const bool is_kept = context_.order().has_kept() && save.id() == context_.order().kept().id();
  const bool keeper_has_it = save.level() == wire::SAVE_WHOLE ||
                             (is_plain && (!is_kept || save.level() == wire::SAVE_SAFE));
  const NodeId keeper = keeper_of(*layout, tile);
  return keeper_has_it && save.replicate() && keeper != context_.self() ? keeper : 0;
}

std::optional<std::string> Farewell::doubt_about(NodeId holder, bool is_cut_off) const {
  const auto* member = context_.view().member(holder);
  if (member == nullptr) return "the node that had the other copy of a saved tile has gone";
  const auto answer = answers_.find(holder);
  const bool has_answered = answer != answers_.end();
  const auto because = [&](const char* what) {
    return fmt::format("{}, which has the other copy of a saved tile, {}", member->info().name(),
                       what);
  };
  if (member->has_deadline() || (has_answered && !answer->second.stays()))
    return because("is leaving too");
  const bool is_there =
      has_answered && answer->second.asked_at() >= context_.now() - tuning::kProbePatience;
  if (contacts_.is_gone(holder) || (!is_there && !is_cut_off)) return because("does not answer");
  return std::nullopt;
}

/// A few others are asked as well, to tell a holder's silence from a fault of this node's own link.
void Farewell::ask(std::set<NodeId> nodes) {
  asking_since_ = std::min(asking_since_, context_.now());
  const std::size_t enough = nodes.size() + tuning::kRollCallSize;
  for (const auto& member : context_.record().members()) {
    if (nodes.size() < enough && member.info().id() != context_.self())
      nodes.insert(member.info().id());
  }
  wire::Message question;
  question.mutable_farewell()->set_asked_at(context_.now());
  for (const NodeId node : nodes) {
    if (const auto* member = context_.view().member(node))
      context_.send_once(peer_of(*member), question);
  }
}

void Farewell::ask_ledger() {
  if (std::exchange(is_asking_ledger_, true)) return;
  context_.world().read_ledger(tasks_.guard([this](const std::optional<LedgerEntry>& entry) {
    is_asking_ledger_ = false;
    if (entry) ledger_answered_at_ = context_.now();
  }));
}

bool Farewell::has_heard_nobody(Seconds since) const {
  if (since < std::max(asking_since_, contacts_.running_since())) return false;
  return std::ranges::none_of(context_.record().members(), [&](const wire::Member& member) {
    return contacts_.heard_at(member.info().id()) >= since;
  });
}

/// They are one node, or share a host or a rack that is not this node's.
bool Farewell::could_all_others_fail_as_one() const {
  const auto& own = context_.config().info;
  std::set<std::string> hosts;
  std::set<std::string> racks;
  for (const auto& member : context_.record().members()) {
    if (member.info().id() == context_.self()) continue;
    hosts.insert(member.info().host());
    racks.insert(member.info().rack());
  }
  return context_.record().members_size() <= 2 ||
         (hosts.size() == 1 && !hosts.contains(own.host())) ||
         (racks.size() == 1 && !racks.contains(own.rack()));
}

/// Only if nothing but a fault of its own link would explain the silence. A node that reaches the
/// ledger will read there that it has been counted as lost, if the others can do without it.
bool Farewell::is_cut_off() const {
  const Seconds since = context_.now() - tuning::kFarewell + tuning::kProbePatience;
  return has_heard_nobody(since) && ledger_answered_at_ < since && !could_all_others_fail_as_one();
}

}  // namespace bellows::protocol
