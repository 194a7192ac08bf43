#include "protocol/member/gather.hpp"

#include <utility>

#include "protocol/core/tally.hpp"

namespace bellows::protocol {
namespace {

/// Reports that arrive within this time go up together.
constexpr Seconds kReportBatch = 0.005;

bool has_news(const wire::Report& report) {
  return report.has_inventory() || report.has_seeding() || report.has_leave_by() || report.idle() ||
         !report.failure().empty() || !report.cannot_restore().empty();
}

}  // namespace

void Gather::view_changed() {
  const View& view = context_.view();
  const NodeId parent = view.parent(context_.self());
  if (parent != std::exchange(parent_, parent)) next_heartbeat_ = next_repeat_ = 0;
  working_children_ = view.children(context_.self());
  std::erase_if(working_children_, [&](NodeId child) { return !view.is_working(child); });
  std::erase_if(heard_,
                [&](const auto& entry) { return entry.second.shape() < view.record().shape(); });
  // A new coordinator, or a new path to it, has heard nothing yet.
  if (own_.shape() != view.record().shape()) next_repeat_ = 0;
  if (own_.era() != view.record().era()) own_.Clear();
  set_own(own_);
}

void Gather::set_own(wire::Tally own) {
  own_ = std::move(own);
  own_.set_era(context_.record().era());
  own_.set_shape(context_.record().shape());
  own_.set_layout_known(context_.record().last_number());
  stale_ = true;
}

void Gather::receive(NodeId from, wire::Tally tally) {
  // Kept even if it is not from a child yet: the sender may have heard of a newer tree.
  if (tally.shape() == 0) return;
  auto& heard = heard_[from];
  stale_ = stale_ || differs(tally, heard);
  heard = std::move(tally);
}

std::optional<wire::Tally> Gather::combine() const {
  std::vector<const wire::Tally*> parts{&own_};
  for (const NodeId child : working_children_) {
    const auto heard = heard_.find(child);
    // Under another shape, a subtree could be missed or counted twice.
    if (heard == heard_.end() || heard->second.shape() != own_.shape() ||
        heard->second.era() != own_.era()) {
      return std::nullopt;
    }
    parts.push_back(&heard->second);
  }
  return combine_tallies(parts);
}

void Gather::advance() {
  if (std::exchange(stale_, false)) {
    const auto before = std::exchange(total_, combine());
    const bool counts = context_.view().is_working(context_.self());
    if (total_ && (!before || differs(*total_, *before))) {
      if (parent_ == 0) context_.again();
      if (counts) next_heartbeat_ = 0;
    }
  }
  if (parent_ != 0 && context_.due(next_heartbeat_)) send_tally();

  const auto& own = context_.report();
  if (own.serial() != reported_serial_ || (has_news(own) && context_.due(next_repeat_))) {
    reported_serial_ = own.serial();
    next_repeat_ = context_.after(context_.heartbeat_interval());
    queue(own);
  }
  if (parent_ != 0 && !reports_.empty() && context_.due(next_batch_)) send_reports();
}

void Gather::send_tally() {
  wire::Message message;
  auto& tally = *message.mutable_tally();
  if (total_ && context_.view().is_working(context_.self())) tally = *total_;
  context_.send(parent_, wire::Lane::kControl, std::move(message));
  next_heartbeat_ = context_.after(context_.heartbeat_interval());
}

void Gather::receive(wire::Reports reports) {
  for (auto& report : *reports.mutable_reports()) queue(std::move(report));
}

void Gather::queue(wire::Report report) {
  auto& queued = reports_[report.node()];
  if (report.serial() >= queued.serial()) queued = std::move(report);
  if (parent_ == 0) context_.again();
}

void Gather::send_reports() {
  wire::Message message;
  for (auto& [node, report] : take_reports()) {
    *message.mutable_reports()->add_reports() = std::move(report);
  }
  context_.send(parent_, wire::Lane::kControl, std::move(message));
  next_batch_ = context_.now() + kReportBatch;
}

std::map<NodeId, wire::Report> Gather::take_reports() {
  return std::exchange(reports_, {});
}

}  // namespace bellows::protocol
