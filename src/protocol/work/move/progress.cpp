#include "protocol/work/move/progress.hpp"

#include <algorithm>
#include <cmath>
#include <map>
#include <tuple>
#include <utility>

#include "protocol/core/differences.hpp"
#include "protocol/work/move/tuning.hpp"

namespace bellows::protocol {
namespace {

/// Whether a boundary or a commit may hang on the difference.
bool matters(const wire::Seeding& news, const wire::Seeding& sent, Seconds unnoticed) {
  const auto key = [](const wire::Seeding& it) {
    return std::tuple(it.resize(), it.seeded(), it.checked(), it.caught_up(), it.as_of(),
                      it.has_matched(), it.lag_s() > 0, it.mismatch(), it.committed(),
                      it.has_step_load_s());
  };
  return key(news) != key(sent) || std::abs(news.load_s() - sent.load_s()) > unnoticed;
}

}  // namespace

void Progress::new_cursor(const wire::Cursor& cursor) {
  // After a stretch that was cut short, the newer cursor has the lower step.
  if (std::pair(cursor.issued_at(), cursor.step()) > std::pair(latest_.issued_at(), latest_.step()))
    previous_issued_at_ = std::exchange(latest_, cursor).issued_at();
  if (shadows_.empty()) fed_until_.clear();
  changed();
}

void Progress::fed(NodeId source, const wire::Cursor& cursor) {
  fed_until_[source] = cursor.issued_at();
  changed();
}

void Progress::advance(const std::set<std::uint64_t>& resizes, bool has_all_shadows) {
  const auto& sent = context_.report().seedings();
  if (resizes.empty() && !comparisons_.mismatch()) {
    if (!sent.empty()) context_.edit_report().clear_seedings();
    return;
  }
  const auto size = replicas_.size() + context_.record().members().size();
  const Seconds gap = tuning::kReportGap + tuning::kReportGapForEach * static_cast<double>(size);
  const Seconds for_size =
      std::min(context_.heartbeat_interval(),
               tuning::kProgressIntervalForEach * context_.record().members_size());
  const bool is_time = context_.due(reported_at_ + std::max(tuning::kProgressInterval, for_size));
  if (!is_time && !(has_changed_ && context_.due(looked_at_ + gap))) return;
  has_changed_ = false;
  looked_at_ = context_.now();

  const auto node = measure(has_all_shadows);
  std::vector<wire::Seeding> seedings;
  for (const auto resize : resizes.empty() ? std::set<std::uint64_t>{0} : resizes)
    seedings.push_back(part_in(resize, node));
  const Seconds unnoticed = tuning::kUnnoticed * stall_budget(context_.settings());
  const auto is_alike = [&](const auto& news, const auto& old) {
    return !matters(news, old, unnoticed);
  };
  if (!is_time && std::ranges::equal(seedings, sent, is_alike)) return;
  reported_at_ = context_.now();
  context_.edit_report().mutable_seedings()->Assign(seedings.begin(), seedings.end());
}

/// What holds for the whole node, whichever resize its shadows are of.
wire::Seeding Progress::measure(bool has_all_shadows) const {
  const Workload workload(context_, shadows_, comparisons_, replicas_);
  wire::Seeding seeding;
  seeding.set_as_of(latest_.issued_at());
  seeding.set_seeded(has_all_shadows);
  // The kernel of a dropped shadow holds a thread, and may be the only sign of a crawl.
  seeding.set_checked(has_all_shadows && !workload.is_overrunning() && !replicas_.has_orphans());

  seeding.set_bytes_per_s(pulls_.recent_bytes_per_s());
  seeding.set_shadows(static_cast<std::uint32_t>(shadows_.size()));
  seeding.set_seeding_s(pulls_.time_for(shadows_.size()));
  if (!pulls_.has_asked_for_all() && context_.order().release_by() > 0 &&
      is_deep_drain(context_.view(), context_.record().layout())) {
    for (const TileId tile : pulls_.next_tiles()) seeding.add_next_seeds(tile);
  }
  seeding.set_slowdown(workload.slowdown());
  seeding.set_load_s(workload.load());
  seeding.set_settled_load_s(workload.settled_load());
  if (const auto loads = workload.loads_at(latest_.step())) {
    seeding.set_step_load_s(loads->now);
    seeding.set_step_settled_s(loads->settled);
  }
  seeding.set_missed_s(workload.missed_by_seeds(latest_.step()));
  const Seconds elapsed = std::max(0.0, context_.job_time() - latest_.issued_at());
  seeding.set_finish_s(std::max(elapsed + workload.backlog(latest_.step()),
                                workload.end_after_owners(latest_.step(), elapsed)));
  seeding.set_lag_s(feed_lag());
  if (const auto& mismatch = comparisons_.mismatch()) {
    seeding.set_mismatch(mismatch_on(context_.config().info.name(), mismatch->what));
    seeding.set_committed(owner_of(context_.record().layout(), mismatch->tile) == context_.self());
  }
  return seeding;
}

wire::Seeding Progress::part_in(std::uint64_t resize, wire::Seeding seeding) const {
  seeding.set_resize(resize);
  seeding.set_has_matched(has_matched(resize));
  // An older check says nothing of this node now: it may have been paused since, or fallen sick.
  const Seconds of_late = std::min(previous_issued_at_, context_.job_time()) - tuning::kReportLife;
  seeding.set_caught_up(!replicas_.has_orphans());
  for (const auto& [tile, shadow] : shadows_) {
    if (shadow.resize != resize) continue;
    const auto bytes = context_.engine().whole_bytes(tile);
    const auto* replica = replicas_.find(tile);
    const auto& standing = comparisons_.of(tile);
    if (!standing.is_checked || standing.tried_at < of_late) seeding.set_checked(false);
    if (replica == nullptr) {
      seeding.set_seeded(false);
      continue;
    }
    seeding.set_bytes_done(seeding.bytes_done() + bytes);
    if (replica->step <= latest_.step() || comparisons_.is_open(tile)) seeding.set_caught_up(false);
  }
  if (seeding.caught_up()) seeding.clear_finish_s();
  return seeding;
}

/// A newcomer must prove itself on every tile. A working node only has to try each old owner.
bool Progress::has_matched(std::uint64_t resize) const {
  const bool is_working = context_.view().is_working(context_.self());
  std::map<NodeId, bool> by_source;
  for (const auto& [tile, shadow] : shadows_) {
    if (shadow.resize != resize) continue;
    const bool has_matched = comparisons_.of(tile).has_matched;
    if (!has_matched && !is_working) return false;
    by_source[shadow.source] |= has_matched;
  }
  return std::ranges::all_of(by_source, [](const auto& entry) { return entry.second; });
}

/// How far the inputs that owners forward are behind the job, beyond the superstep that is usual.
Seconds Progress::feed_lag() const {
  Seconds oldest = previous_issued_at_;
  for (const auto& [tile, shadow] : shadows_) {
    const auto fed = fed_until_.find(shadow.source);
    if (fed != fed_until_.end() && shadow.transfer != 0) oldest = std::min(oldest, fed->second);
  }
  return previous_issued_at_ - oldest;
}

}  // namespace bellows::protocol
