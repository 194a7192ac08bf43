#include "protocol/coordinator/failure/auditor.hpp"

#include <algorithm>
#include <utility>

namespace bellows::protocol {
namespace {

/// Far enough round the ring to leave the host, and another each time. No two judge each other, if
/// that can be helped, so that a faulty node is at odds with two.
std::uint32_t choose_offset(std::uint32_t nodes, std::uint32_t round) {
  if (nodes <= 2) return 1;
  const std::uint32_t offset = 1 + (nodes / 2 + round) % (nodes - 1);
  return 2 * offset == nodes ? offset + 1 : offset;
}

}  // namespace

void Auditor::review() {
  longest_s_ = std::max(longest_s_, office_.tempo.busiest_s());
  office_.is_ending() ? review_last() : review_routine();
}

/// It gives way to any resize or release, and does not begin while the job lacks a whole save.
void Auditor::review_routine() {
  const auto& record = office_.draft();
  const bool needs_save =
      office_.order().has_save() && office_.order().kept().level() < wire::SAVE_WHOLE;
  const bool is_at_rest = record.resizes().empty() && office_.has_switched() &&
                          std::ranges::none_of(record.members(), &wire::Member::has_deadline);
  const Step step = office_.order().cursor().step();
  if (!is_at_rest || !is_open(Kind::kRoutine)) withdraw();
  if (!is_at_rest || record.layout().nodes_size() == 1) return;
  if (!office_.order().has_audit()) {
    if (!needs_save && step >= next_step_ && office_.context.has_passed(next_at_))
      open(Kind::kRoutine, {});
  } else if (collect()) {
    gap_ = std::min(2 * gap_, tuning::kLongestAuditGap);
    next_at_ = office_.context.now() + gap_;
    next_step_ = step + tuning::kStepsBetweenAudits;
  }
}

/// A suspension does not wait for it, but is the last chance to audit these nodes, once they stand.
void Auditor::review_last() {
  const auto layout = office_.context.layout(office_.order().cursor().layout());
  const bool is_possible = layout && layout->nodes_size() > 1 && office_.has_time_for_audits();
  if (!office_.order().cursor().finished()) {
    if (is_possible && office_.next_cursor && !is_open(Kind::kLast)) open(Kind::kLast, {});
    return;
  }
  if (has_passed_the_end()) return;
  if (is_possible && !is_open(Kind::kLast)) open(Kind::kLast, {});
  if (is_possible && !collect()) return;
  withdraw();
  passed_in_ = office_.draft().era();
}

std::optional<Auditor::Opinions> Auditor::inquire(const wire::Comparison& disputed,
                                                  const std::vector<NodeId>& judges) {
  if (is_open(Kind::kInquiry)) return collect();
  const auto layout = office_.context.layout(office_.order().cursor().layout());
  if (!layout) return Opinions{};
  wire::Audit audit;
  *audit.mutable_disputed() = disputed;
  audit.mutable_disputed()->set_owner(owner_of(*layout, disputed.tile()));
  audit.mutable_judges()->Assign(judges.begin(), judges.end());
  open(Kind::kInquiry, std::move(audit));
  return collect();
}

void Auditor::withdraw() {
  if (office_.order().has_audit()) office_.edit_order().clear_audit();
}

/// A new era, or a switch, is the end of an audit.
bool Auditor::is_open(Kind kind) const {
  const auto& order = office_.order();
  return order.has_audit() && order.audit().id() == round_.id && round_.kind == kind &&
         round_.layout == order.cursor().layout();
}

void Auditor::open(Kind kind, wire::Audit audit) {
  const auto layout = office_.context.layout(office_.order().cursor().layout());
  BELLOWS_CHECK(layout != nullptr);
  audit.set_id(office_.next_id());
  audit.set_offset(choose_offset(layout->nodes_size(), rounds_++));
  audit.set_is_thorough(kind != Kind::kRoutine);
  round_ = {kind, audit.id(), layout->number(), office_.context.now()};
  round_.judges.assign(audit.judges().begin(), audit.judges().end());
  if (layout->nodes_size() > 1)
    round_.judges.insert(round_.judges.end(), layout->nodes().begin(), layout->nodes().end());
  *office_.edit_order().mutable_audit() = std::move(audit);
}

/// Ends the audit, once every judge has answered or has had its time.
std::optional<Auditor::Opinions> Auditor::collect() {
  Opinions opinions;
  bool is_whole = true;
  for (const NodeId judge : round_.judges) {
    const auto& opinion = office_.report_of(judge).opinion();
    if (opinion.audit() != round_.id) {
      is_whole = is_whole && find_member(office_.draft(), judge) == nullptr;
    } else if (opinion.has_comparison()) {
      opinions[judge] = opinion.comparison();
    }
  }
  if (!is_whole && !office_.context.has_passed(round_.began_at + patience())) return std::nullopt;
  if (!is_whole && round_.kind == Kind::kLast)
    office_.chronicle.warn("some nodes were not audited at the end, as no answer came in time");
  withdraw();
  return opinions;
}

Seconds Auditor::patience() const {
  const Seconds step_s = std::max({office_.order().step_s(), office_.tempo.usual_s(), longest_s_});
  const auto bytes = static_cast<double>(office_.context.engine().packed_bytes(0));
  const Seconds crossing_s = bytes / survey_.pulse().link_bytes_per_s;
  // At the end no phase is awaited, and the links are idle.
  if (round_.kind == Kind::kLast) return tuning::kAuditPatience + 2 * (step_s + crossing_s);
  return tuning::kAuditPatience + 2 * tuning::kStepsToAwaitPhase * step_s +
         tuning::kTilesAheadOfSpecimen * crossing_s;
}

}  // namespace bellows::protocol
