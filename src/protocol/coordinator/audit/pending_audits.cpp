#include "protocol/coordinator/audit/pending_audits.hpp"

#include <algorithm>
#include <functional>
#include <utility>

#include "protocol/coordinator/audit/tuning.hpp"

namespace bellows::protocol {

/// A fault may show in one phase only, so no other stands in for one that is part of the loop. A
/// set-up's kernel may be very long, and is not worth that.
bool PendingAudits::Cleared::operator()(const Deposits::AuditSample& audit_sample) const {
  if (paid.contains(audit_sample.path) || wholly.contains(audit_sample.owner)) return true;
  if (audit_sample.is_of_host()) return last_host && audit_sample.is_from(*last_host);
  const auto phases = judged.find(audit_sample.owner);
  return phases != judged.end() &&
         (!audit_sample.phase || !recurring.contains(*audit_sample.phase) ||
          phases->second.contains(*audit_sample.phase));
}

std::optional<std::string> PendingAudits::last_host() const {
  if (!state_.order().cursor().finished()) return std::nullopt;
  std::set<std::string> hosts;
  for (const auto& member : state_.draft().members()) {
    if (state_.may_be_in(state_.order().cursor().layout(), member.info().id()))
      hosts.insert(member.info().host());
  }
  return hosts.size() == 1 ? std::optional(*hosts.begin()) : std::nullopt;
}

void PendingAudits::review() {
  const auto& departures = state_.draft().departures();
  const NodeId gone = departures.empty() ? 0 : departures.rbegin()->id();
  if (std::exchange(last_gone_, gone) != gone) look_again();
  if (is_current() || !state_.context.due(next_look_)) return;
  next_look_ = kNever;
  cleared_.last_host = last_host();
  const auto work = [disk = state_.context.config().job_disk, view = state_.context.shared_view(),
                     cleared = cleared_] { return list_deposits(*disk, view->record(), cleared); };
  const auto done = [this, wanted = wanted_](Result<Deposits> found) {
    state_.needs_review = true;
    tried_ = wanted;
    error_ = found.error;
    const bool is_in_order = found.value && found.value->findings.empty();
    next_look_ = state_.context.after(is_in_order ? 0 : tuning::kRetry);
    if (!found.value) return;
    deposits_ = std::move(*found.value);
    std::erase_if(deposits_.audit_samples, std::cref(cleared_));
    // To judge one of these clears a set-up's.
    std::ranges::stable_partition(deposits_.audit_samples, [&](const auto& it) {
      return it.phase && cleared_.recurring.contains(*it.phase);
    });
    // A finding goes only once the record has it.
    if (is_in_order) listed_ = wanted;
  };
  tasks_.run(Pool::kCheckpoint, "list deposits", {}, work, done);
}

bool PendingAudits::are_too_many() const {
  const auto is_of_the_gone = [&](const Deposits::AuditSample& audit_sample) {
    return state_.member(audit_sample.owner) == nullptr;
  };
  const std::size_t most =
      std::max<std::size_t>(state_.context.tile_count(), tuning::kFewPendingAudits);
  return audit_samples().size() > most &&
         std::cmp_greater(std::ranges::count_if(audit_samples(), is_of_the_gone), most);
}

std::vector<wire::Finding> PendingAudits::take_findings() {
  return std::exchange(deposits_.findings, {});
}

void PendingAudits::note_phase(const wire::Cursor& cursor) {
  if (!cursor.is_debut() && !cursor.finished()) cleared_.recurring.insert(cursor.phase());
}

void PendingAudits::note_judged(NodeId owner, std::uint32_t phase) {
  if (cleared_.judged[owner].insert(phase).second) drop_the_cleared();
}

void PendingAudits::note_paid(const std::string& path, const wire::Comparison& comparison) {
  cleared_.paid[path] = comparison.owner();
  const bool is_of_host = std::ranges::any_of(
      audit_samples(), [&](const auto& it) { return it.path == path && it.is_of_host(); });
  if (!is_of_host && cleared_.recurring.contains(comparison.phase()))
    cleared_.judged.try_emplace(comparison.owner());
  drop_the_cleared();
}

void PendingAudits::clear_all_of(NodeId owner) {
  if (cleared_.wholly.insert(owner).second) drop_the_cleared();
}

void PendingAudits::drop_the_cleared() {
  if (std::erase_if(deposits_.audit_samples, std::cref(cleared_)) > 0) look_again();
}

void PendingAudits::forget_judged_members() {
  const auto is_member = [&](NodeId node) { return state_.member(node) != nullptr; };
  std::erase_if(cleared_.judged, [&](const auto& entry) { return is_member(entry.first); });
  std::erase_if(cleared_.paid, [&](const auto& entry) { return is_member(entry.second); });
  std::erase_if(cleared_.wholly, is_member);
}

/// A member's own waits for the end, since it may yet be replaced; or for a suspension's audit, or
/// until its room is needed.
bool PendingAudits::is_to_try(const Deposits::AuditSample& audit_sample, int tries) const {
  const auto tried = tries_.find(audit_sample.path);
  if (tried != tries_.end() && tried->second >= tries) return false;
  if (state_.order().cursor().finished()) return true;
  if (audit_sample.is_of_host()) return false;
  const auto& record = state_.draft();
  const bool is_due = state_.needs_room_of_deposits() ||
                      (record.suspending() && cleared_.judged.contains(audit_sample.owner));
  return record.has_halt() || find_member(record, audit_sample.owner) == nullptr ||
         (is_due && owner_count(record.layout()) > 1);
}

bool PendingAudits::has_any_to_try(int tries) const {
  return std::ranges::any_of(audit_samples(), [&](const auto& it) { return is_to_try(it, tries); });
}

/// A mount that has failed a trial may hang on the audit sample for ever. A lone node has no
/// trials.
bool PendingAudits::can_judge(const wire::Member& member) const {
  return !member.cannot_write() || owner_count(state_.draft().layout()) == 1;
}

/// A mount may mend, so it is worth waiting for another judge: until the end, and then for a while.
bool PendingAudits::must_judge_itself(const std::vector<NodeId>& judges) {
  if (state_.draft().has_halt()) return false;
  if (judges.size() == 1) return true;
  const auto able = std::ranges::count_if(judges, [&](NodeId node) {
    const auto* member = state_.member(node);
    return member != nullptr && can_judge(*member);
  });
  if (able != 1 || !state_.order().cursor().finished()) return false;
  alone_since_ = std::min(alone_since_, state_.context.now());
  return state_.context.due(alone_since_ + 2 * tuning::kDiskPatience);
}

/// No node judges its own, and no host, if another can. A second try begins with another judge.
/// Null if those that should are all taken.
const wire::Member* PendingAudits::choose_judge(const Deposits::AuditSample& audit_sample,
                                                const std::vector<NodeId>& judges,
                                                const std::set<NodeId>& taken,
                                                bool is_alone) const {
  const auto tried = tries_.find(audit_sample.path);
  const std::size_t first = tried == tries_.end() ? 0 : tried->second;
  const wire::Member* on_its_host = nullptr;
  bool has_other_host = false;
  for (std::size_t nth = 0; nth < judges.size(); ++nth) {
    const auto* member = state_.member(judges[(nth + first) % judges.size()]);
    if (member == nullptr || !can_judge(*member)) continue;
    if (!is_alone && audit_sample.is_of(member->info().name())) continue;
    const bool is_elsewhere = !audit_sample.is_from(member->info().host());
    has_other_host = has_other_host || is_elsewhere;
    if (taken.contains(member->info().id())) continue;
    if (is_elsewhere) return member;
    if (on_its_host == nullptr) on_its_host = member;
  }
  return has_other_host ? nullptr : on_its_host;
}

void PendingAudits::assign(const std::vector<NodeId>& judges, int tries, wire::Audit& audit) {
  std::set<NodeId> taken;
  const bool is_alone = must_judge_itself(judges);
  for (const auto& audit_sample : audit_samples()) {
    if (!is_to_try(audit_sample, tries)) continue;
    const auto* judge = choose_judge(audit_sample, judges, taken, is_alone);
    if (judge == nullptr) continue;
    taken.insert(judge->info().id());
    auto& debt = *audit.add_pending();
    debt.set_judge(judge->info().id());
    debt.set_path(audit_sample.path);
    ++tries_[audit_sample.path];
  }
}

}  // namespace bellows::protocol
