#include "protocol/coordinator/writing/snapshot_making.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "protocol/coordinator/tuning.hpp"
#include "protocol/coordinator/writing/tuning.hpp"
#include "store/snapshot/snapshots.hpp"

namespace bellows::protocol {
namespace {

using Report = wire::PartReport;

}  // namespace

SnapshotMaking::SnapshotMaking(CoordinatorState& state, std::string name)
    : state_(state), name_(std::move(name)) {
  if (!order().has_manifest()) parts_.emplace(state, name_);
}

Headway SnapshotMaking::review() {
  if (std::ssize(damaged_in_) + task_.times_damaged() >= tuning::kTriesAtSnapshot)
    return {Headway::kDamaged, headway().trouble};
  if (!order().has_manifest()) return follow_parts();
  if (needs_second_copies()) second_copies_.review();
  if (order().has_assembly()) return follow_shares();
  lay_out();
  return headway();
}

/// Most files are published within seconds, and cost no traffic of this kind.
bool SnapshotMaking::needs_second_copies() const {
  return has_second_copies(order()) || !headway().trouble.empty() ||
         state_.context.job_time() > order().began_at() + tuning::kSavesWaitForFile / 2;
}

int SnapshotMaking::stage() const {
  if (!order().has_manifest()) return parts_ ? -parts_->count_unwritten() : 0;
  return order().assembly().is_written() ? 2 : 1;
}

void SnapshotMaking::lay_out() {
  auto& context = state_.context;
  const auto work = [snapshots = store::Snapshots(context.config().job_disk), name = name_,
                     format = context.config().snapshot_format, term = state_.order().term(),
                     number = context.unique_number()] {
    return snapshots.lay_out(name, format, term, number);
  };
  task_.run("lay out snapshot", work, [this](const auto& laid_out) {
    wire::Assembly assembly;
    assembly.set_file(laid_out.draft);
    assembly.set_bytes(laid_out.size);
    assembly.set_crc(laid_out.crc);
    assembly.mutable_offsets()->Assign(laid_out.offsets.begin(), laid_out.offsets.end());
    share_out(std::move(assembly),
              (laid_out.bytes + tuning::kLeastShareBytes - 1) / tuning::kLeastShareBytes);
  });
}

void SnapshotMaking::drop_draft() {
  edit_order().clear_assembly();
  edit_order().set_drafts_dropped(order().drafts_dropped() + 1);
  shared_at_ = kNever;
  state_.needs_review = true;
}

bool SnapshotMaking::can_rewrite_parts() const {
  return order().has_manifest() && layout_of(state_.context, order()) != nullptr &&
         std::cmp_less(order().rewrites(), tuning::kTriesAtSnapshot);
}

void SnapshotMaking::rewrite_parts() {
  drop_draft();
  edit_order().set_has_manifest(false);
  edit_order().set_rewrites(order().rewrites() + 1);
  Parts::begin_again(state_, name_);
}

Headway SnapshotMaking::follow_parts() {
  if (parts_) {
    if (auto parts = parts_->review(); parts.kind != Headway::kWritten) return parts;
    parts_.reset();
  }
  const auto& context = state_.context;
  const auto write = [parts = parts_of(context, order()), manifest = manifest_of(context, order()),
                      self = context.self()] { parts.write_manifest(manifest, self); };
  task_.run("snapshot's manifest", write, [this](auto) { edit_order().set_has_manifest(true); });
  return headway();
}

Headway SnapshotMaking::headway() const {
  const auto& error = error_.empty() ? task_.error() : error_;
  return {error.empty() ? Headway::kUnderWay : Headway::kFailed, error};
}

// ---- Shares.

/// Once all have been passed over, they take turns to try alone.
std::vector<NodeId> SnapshotMaking::assemblers() const {
  std::vector<NodeId> nodes;
  for (const auto& member : state_.draft().members()) {
    if (member.working() && !member.has_deadline()) nodes.push_back(member.info().id());
  }
  if (nodes.empty()) return {state_.context.self()};
  const NodeId in_turn = nodes[order().drafts_dropped() % nodes.size()];
  std::erase_if(nodes,
                [&](NodeId node) { return std::ranges::count(order().passed_over(), node); });
  return nodes.empty() ? std::vector{in_turn} : nodes;
}

void SnapshotMaking::share_out(wire::Assembly assembly, std::uint64_t most_shares) {
  BELLOWS_CHECK(order().has_manifest() && !order().has_assembly());
  auto& context = state_.context;
  const auto nodes = assemblers();
  const auto count = std::min<std::uint64_t>({most_shares, nodes.size(), context.tile_count()});
  const auto first = context.unique_number();
  for (std::uint64_t share = 0; share < count; ++share)
    assembly.add_shares()->set_node(nodes[(first + share) % nodes.size()]);
  *edit_order().mutable_assembly() = std::move(assembly);
}

/// A writer that is given up may still write, and wrongly. So its share never goes to another in
/// the same file: the snapshot is laid out again, for those who have not failed.
Headway SnapshotMaking::follow_shares() {
  shared_at_ = std::min(shared_at_, state_.context.now());
  Headway all{Headway::kWritten};
  bool is_given_up = false;
  for (int index = 0; index < order().assembly().shares_size(); ++index) {
    auto one = follow_share(index);
    if (one.kind == Headway::kWritten) continue;
    is_given_up = gives_up_on(index) || is_given_up;
    if (all.trouble.empty()) all = std::move(one);
  }
  if (is_given_up) drop_draft();
  if (all.kind != Headway::kWritten) return all;
  if (!order().assembly().is_written()) return begin_check();
  error_.clear();
  return all;
}

/// Each writer has read its share back, but the file has no checksums, and others wrote on.
Headway SnapshotMaking::begin_check() {
  auto assembly = order().assembly();
  const int shares = assembly.shares_size();
  assembly.clear_shares();
  assembly.set_is_written(true);
  edit_order().clear_assembly();
  share_out(std::move(assembly), shares);
  shared_at_ = kNever;
  return headway();
}

const Report& SnapshotMaking::report_of_share(int index) const {
  for (const auto& report : state_.report_of(order().assembly().shares(index).node()).parts()) {
    if (report.checkpoint() == name_ && report.part() == share_id(order(), index)) return report;
  }
  return Report::default_instance();
}

Headway SnapshotMaking::follow_share(int index) {
  const NodeId node = order().assembly().shares(index).node();
  if (node == 0) return {Headway::kWritten};
  const auto* member = state_.member(node);
  const auto& report = report_of_share(index);
  if (member == nullptr || report.state() == Report::BUSY) return headway();
  if (report.state() == Report::WRITTEN) {
    auto& assembly = *edit_order().mutable_assembly();
    assembly.mutable_shares(index)->clear_node();
    assembly.set_crc(assembly.crc() ^ report.crc());
    return {Headway::kWritten};
  }
  const auto trouble = fmt::format("node {}: {}", member->info().name(), report.trouble());
  if (report.state() == Report::SLOW) return {Headway::kUnderWay, trouble};
  error_ = trouble;
  return {Headway::kFailed, trouble};
}

/// For a share that is not done. Notes who is to be passed over.
bool SnapshotMaking::gives_up_on(int index) {
  const NodeId node = order().assembly().shares(index).node();
  if (state_.member(node) == nullptr) return true;
  const auto state = report_of_share(index).state();
  if (state == Report::BUSY) return false;
  // On a disk that is slow for all, some try must be given long enough.
  const Seconds patience = state == Report::SLOW
                               ? std::ldexp(state_.context.shared_disk().hang_time(),
                                            static_cast<int>(stalled_in_.size()))
                               : tuning::kRetry;
  if (!state_.context.due(shared_at_ + patience)) return false;
  if (state == Report::SLOW) stalled_in_.insert(order().drafts_dropped());
  if (state == Report::SPOILT) damaged_in_.insert(order().drafts_dropped());
  if (std::ranges::count(order().passed_over(), node) == 0) edit_order().add_passed_over(node);
  return true;
}

}  // namespace bellows::protocol
