#include "protocol/coordinator/failure/debts.hpp"

#include <algorithm>
#include <utility>

namespace bellows::protocol {

void Debts::review() {
  const auto& departures = office_.draft().departures();
  const NodeId gone = departures.empty() ? 0 : departures.rbegin()->id();
  if (std::exchange(last_gone_, gone) != gone) look_again();
  if (is_current() || !office_.context.due(next_look_)) return;
  next_look_ = kNever;
  const auto work = [disk = office_.context.config().job_disk, view = office_.context.shared_view(),
                     judged = judged_] { return list_deposits(*disk, view->record(), judged); };
  const auto done = [this, wanted = wanted_](Result<Deposits> found) {
    office_.needs_review = true;
    tried_ = wanted;
    error_ = found.error;
    const bool is_in_order = found.value && found.value->findings.empty();
    next_look_ = office_.context.after(is_in_order ? 0 : tuning::kRetry);
    if (!found.value) return;
    deposits_ = std::move(*found.value);
    std::erase_if(deposits_.specimens, [&](const auto& it) { return judged_.contains(it.owner); });
    // A finding goes only once the record has it.
    if (is_in_order) listed_ = wanted;
  };
  tasks_.run(Pool::kCheckpoint, "list deposits", {}, work, done);
}

bool Debts::are_too_many() const {
  const auto is_of_the_gone = [&](const Deposits::Specimen& specimen) {
    return find_member(office_.draft(), specimen.owner) == nullptr;
  };
  const std::size_t most = std::max<std::size_t>(office_.context.tile_count(), tuning::kFewDebts);
  return specimens().size() > most &&
         std::cmp_greater(std::ranges::count_if(specimens(), is_of_the_gone), most);
}

std::vector<wire::Finding> Debts::take_findings() {
  return std::exchange(deposits_.findings, {});
}

void Debts::note_judged(NodeId owner) {
  if (!judged_.insert(owner).second) return;
  const auto is_its = [&](const auto& specimen) { return specimen.owner == owner; };
  if (std::erase_if(deposits_.specimens, is_its) > 0) look_again();
}

void Debts::forget_judged_members() {
  std::erase_if(judged_,
                [&](NodeId node) { return find_member(office_.draft(), node) != nullptr; });
}

/// A member's own waits for the end, since it may yet be replaced.
bool Debts::is_to_try(const Deposits::Specimen& specimen, int tries) const {
  const auto tried = tries_.find(specimen.path);
  return (tried == tries_.end() || tried->second < tries) &&
         (office_.order().cursor().finished() || office_.draft().has_halt() ||
          find_member(office_.draft(), specimen.owner) == nullptr);
}

bool Debts::has_any_to_try(int tries) const {
  return std::ranges::any_of(specimens(), [&](const auto& it) { return is_to_try(it, tries); });
}

/// A mount that has failed a trial may hang on the specimen for ever. A lone node has no trials.
bool Debts::can_judge(const wire::Member& member) const {
  return !member.cannot_write() || office_.draft().layout().nodes_size() == 1;
}

/// A mount may mend, so it is worth waiting for another judge: until the end, and then for a while.
bool Debts::must_judge_itself(const std::vector<NodeId>& judges) {
  if (office_.draft().has_halt()) return false;
  if (judges.size() == 1) return true;
  const auto able = std::ranges::count_if(judges, [&](NodeId node) {
    const auto* member = find_member(office_.draft(), node);
    return member != nullptr && can_judge(*member);
  });
  if (able != 1 || !office_.order().cursor().finished()) return false;
  alone_since_ = std::min(alone_since_, office_.context.now());
  return office_.context.due(alone_since_ + 2 * tuning::kDiskPatience);
}

/// No machine judges its own, if another can. A second try begins with another judge.
void Debts::assign(const std::vector<NodeId>& judges, int tries, wire::Audit& audit) {
  std::set<NodeId> taken;
  const bool is_alone = must_judge_itself(judges);
  for (const auto& specimen : specimens()) {
    if (!is_to_try(specimen, tries)) continue;
    for (std::size_t nth = 0; nth < judges.size(); ++nth) {
      const NodeId judge = judges[(nth + tries_[specimen.path]) % judges.size()];
      const auto* member = find_member(office_.draft(), judge);
      if (member == nullptr || !can_judge(*member)) continue;
      if (!is_alone && specimen.is_of(member->info().name())) continue;
      if (!taken.insert(judge).second) continue;
      auto& debt = *audit.add_debts();
      debt.set_judge(judge);
      debt.set_path(specimen.path);
      ++tries_[specimen.path];
      break;
    }
  }
}

}  // namespace bellows::protocol
