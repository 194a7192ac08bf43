#include "protocol/coordinator/record/ledger_route.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "protocol/coordinator/record/tuning.hpp"

namespace bellows::protocol {

void LedgerRoute::read(LedgerCallback callback) {
  if (via_ == 0) return context_.world().read_ledger(directly(std::move(callback)));
  ask(via_, {}, by_detour(std::move(callback)));
  if (std::exchange(is_retrying_, true)) return;
  context_.world().read_ledger(tasks_.guard([this](const std::optional<LedgerEntry>& entry) {
    is_retrying_ = false;
    if (entry) via_ = 0;
  }));
}

void LedgerRoute::swap(std::string expected_stamp, LedgerEntry next, LedgerCallback callback) {
  if (via_ == 0) {
    return context_.world().swap_ledger(std::move(expected_stamp), std::move(next),
                                        directly(std::move(callback)));
  }
  wire::LedgerCall call;
  call.set_expected_stamp(std::move(expected_stamp));
  call.set_stamp(std::move(next.stamp));
  call.set_value(std::move(next.value));
  ask(via_, std::move(call), by_detour(std::move(callback)));
}

/// A ledger that was away for all may answer a member first. So the detour is taken only once a
/// call that began after that answer has failed too.
LedgerCallback LedgerRoute::directly(LedgerCallback callback) {
  return tasks_.guard([this, rival = reached_,
                       callback = std::move(callback)](std::optional<LedgerEntry> entry) {
    if (entry) {
      reached_ = 0;
    } else if (rival != 0 && rival == reached_ && context_.view().member(rival) != nullptr) {
      via_ = std::exchange(reached_, 0);
      event_log_.remind(
          "ledger detour",
          fmt::format("node {} coordinates, but cannot reach the ledger, so node {} calls it "
                      "instead; check that link",
                      context_.config().info.name(), context_.view().member(via_)->info().name()));
    } else if (via_ == 0) {
      scout();
    }
    callback(std::move(entry));
  });
}

LedgerCallback LedgerRoute::by_detour(LedgerCallback callback) {
  return [this, callback = std::move(callback)](std::optional<LedgerEntry> entry) {
    if (!entry) via_ = 0;
    callback(std::move(entry));
  };
}

/// Neighbours in the record may share this node's rack, so it takes long strides through them.
void LedgerRoute::scout() {
  if (is_scouting_ || !context_.has_view()) return;
  const auto& members = context_.record().members();
  if (members.size() < 2) return;
  const auto place = ++scouts_ * tuning::kScoutingStride % (members.size() - 1);
  const NodeId member = members.at(static_cast<int>(1 + place)).info().id();
  if (member == context_.self()) return;
  is_scouting_ = true;
  ask(member, {}, [this, member](const std::optional<LedgerEntry>& entry) {
    is_scouting_ = false;
    if (entry) reached_ = member;
  });
}

void LedgerRoute::ask(NodeId member, wire::LedgerCall call, LedgerCallback callback) {
  call.set_id(context_.unique_number());
  pending_[call.id()] = {member, context_.after(tuning::kDetourPatience), std::move(callback)};
  wire::Message message;
  *message.mutable_ledger_call() = std::move(call);
  context_.send(member, wire::Lane::kControl, std::move(message));
}

void LedgerRoute::hear_answer(NodeId from, const wire::LedgerCall& answer) {
  const auto found = pending_.find(answer.id());
  if (found == pending_.end() || found->second.member != from) return;
  const auto callback = std::move(pending_.extract(found).mapped().callback);
  callback(answer.has_stamp() ? std::optional(LedgerEntry{answer.stamp(), answer.value()})
                              : std::nullopt);
}

void LedgerRoute::advance() {
  const auto has_gone = [&](NodeId member) { return context_.view().member(member) == nullptr; };
  const auto is_overdue = [&](const auto& entry) {
    return has_gone(entry.second.member) || context_.due(entry.second.until);
  };
  for (auto late = std::ranges::find_if(pending_, is_overdue); late != pending_.end();
       late = std::ranges::find_if(pending_, is_overdue)) {
    const auto callback = std::move(pending_.extract(late).mapped().callback);
    callback(std::nullopt);
  }
}

}  // namespace bellows::protocol
