#include "protocol/coordinator/save/writer_triage.hpp"

#include <fmt/core.h>

#include "protocol/coordinator/office/retirement.hpp"
#include "protocol/core/disk_patience.hpp"

namespace bellows::protocol {

void WriterTriage::suspect(NodeId node, const std::string& trouble) {
  suspects_.emplace(node, trouble);
  office_.failed_at_disk.insert(node);
  office_.needs_review = true;
}

/// Several that were under way together have met one fault, and count as one.
void WriterTriage::written(const std::map<NodeId, std::string>& outdone, Seconds began_at) {
  if (began_at < counted_at_) return;
  std::erase_if(times_outdone_, [&](const auto& entry) { return !outdone.contains(entry.first); });
  if (!outdone.empty()) counted_at_ = office_.context.job_time();
  for (const auto& [node, trouble] : outdone) this->outdone(node, trouble);
}

/// Some faults spare a write as small as a trial's.
void WriterTriage::outdone(NodeId node, const std::string& trouble) {
  constexpr int kOften = 3;
  const auto* member = find_member(office_.draft(), node);
  if (member == nullptr) return;
  office_.chronicle.warn(
      fmt::format("another node has written node {}'s part of a checkpoint or a snapshot: {}",
                  member->info().name(), trouble));
  if (++times_outdone_[node] < kOften) return suspect(node, trouble);
  retire_writer(node, trouble + "; others have had to write its part three times in a row");
}

void WriterTriage::review() {
  // Only the coordinator writes the history, and it need not wait for a checkpoint to be found out.
  if (!office_.chronicle.is_in_trouble()) {
    next_look_at_history_ = office_.context.now() + office_.context.failure_timeout() / 2;
  } else if (office_.context.due(next_look_at_history_)) {
    next_look_at_history_ = office_.context.now() + 3 * hang_time(office_.context);
    suspect(office_.context.self(), "it cannot write the job's history");
  }
  if (const auto verdict = trial_.review()) {
    office_.failed_at_disk.erase(verdict->accused);
    if (verdict->finding == DiskTrial::Finding::kNodeIsSick)
      retire_writer(verdict->accused, verdict->evidence);
  }
  if (office_.order().has_trial() || suspects_.empty()) return;
  const auto next = suspects_.extract(suspects_.begin());
  if (office_.draft().members_size() > 1 && retirement_of(office_.draft(), next.key()) == nullptr)
    trial_.open({}, next.key(), next.mapped());
}

/// A job that is ending drains nobody, and only its coordinator can be in its way.
void WriterTriage::retire_writer(NodeId node, const std::string& evidence) {
  const bool is_ending = office_.order().cursor().finished() || office_.draft().suspending() ||
                         office_.draft().state() != wire::RUNNING;
  const bool must_go = is_ending && node == office_.context.self();
  if (retire(office_, node, evidence, must_go ? wire::Retirement::LOSE : wire::Retirement::DRAIN))
    return;
  office_.chronicle.warn(fmt::format("node {} is sick, but too many have been retired of late: {}",
                                     find_member(office_.draft(), node)->info().name(), evidence));
}

}  // namespace bellows::protocol
