#include "protocol/coordinator/writing/snapshot_making.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "store/snapshot/snapshots.hpp"

namespace bellows::protocol {
namespace {

using Report = wire::PartReport;

}  // namespace

SnapshotMaking::SnapshotMaking(Office& office, std::string name)
    : office_(office), name_(std::move(name)) {
  if (!order().has_manifest()) parts_.emplace(office, name_);
}

Headway SnapshotMaking::review() {
  if (found_damaged_ + task_.times_damaged() >= tuning::kTrials)
    return {Headway::kDamaged, headway().trouble};
  if (!order().has_manifest()) return follow_parts();
  if (order().has_assembly()) return follow_shares();
  const auto& context = office_.context;
  const auto lay_out = [disk = context.config().job_disk, parts = parts_of(context, order()),
                        format = context.config().snapshot_format, name = name_,
                        self = context.self()] {
    const std::shared_ptr reader = parts.open();
    const auto skeleton = format(reader->manifest(), store::cells_in(reader));
    store::write_skeleton(*disk, store::Snapshots(disk).draft(name, self), skeleton);
    return skeleton.offsets;
  };
  task_.run("lay out snapshot", lay_out, [this](auto offsets) { share_out(std::move(offsets)); });
  return headway();
}

Headway SnapshotMaking::follow_parts() {
  if (parts_) {
    if (auto parts = parts_->review(); parts.kind != Headway::kWritten) return parts;
    parts_.reset();
  }
  const auto& context = office_.context;
  const auto write = [parts = parts_of(context, order()), manifest = manifest_of(context, order()),
                      self = context.self()] { parts.write_manifest(manifest, self); };
  task_.run("snapshot's manifest", write, [this](auto) {
    edit_order().set_has_manifest(true);
    Parts::dismiss_deputies(edit_order());
    edit_order().clear_layout();
    edit_order().mutable_cursor()->clear_globals();
  });
  return headway();
}

Headway SnapshotMaking::headway() const {
  const auto& error = error_.empty() ? task_.error() : error_;
  return {error.empty() ? Headway::kUnderWay : Headway::kFailed, error};
}

// ---- Shares.

std::vector<NodeId> SnapshotMaking::assemblers() const {
  std::vector<NodeId> nodes;
  for (const auto& member : office_.draft().members()) {
    if (member.working() && !member.has_deadline()) nodes.push_back(member.info().id());
  }
  if (nodes.empty()) nodes.push_back(office_.context.self());
  return nodes;
}

void SnapshotMaking::share_out(std::vector<std::uint64_t> offsets) {
  BELLOWS_CHECK(order().has_manifest() && !order().has_assembly());
  auto& context = office_.context;
  const auto nodes = assemblers();
  const auto bytes = grid::Selection(context.settings().schema(), order().snapshot()).bytes();
  const auto count =
      std::min<std::uint64_t>({(bytes + tuning::kLeastShareBytes - 1) / tuning::kLeastShareBytes,
                               nodes.size(), context.tile_count()});
  auto& assembly = *edit_order().mutable_assembly();
  assembly.set_file(store::Snapshots(context.config().job_disk).draft(name_, context.self()));
  assembly.mutable_offsets()->Assign(offsets.begin(), offsets.end());
  const auto first = context.unique_number();
  for (std::uint64_t share = 0; share < count; ++share)
    assembly.add_shares()->set_node(nodes[(first + share) % nodes.size()]);
}

Headway SnapshotMaking::follow_shares() {
  const int count = order().assembly().shares_size();
  shared_at_.resize(count, office_.context.now());
  Headway all{Headway::kWritten};
  for (int index = 0; index < count; ++index) {
    auto one = follow_share(index);
    if (one.kind != Headway::kWritten && all.trouble.empty()) all = std::move(one);
  }
  return all;
}

Headway SnapshotMaking::follow_share(int index) {
  const auto& assembly = order().assembly();
  const NodeId node = assembly.shares(index).node();
  if (node == 0) return {Headway::kWritten};
  const auto* member = find_member(office_.draft(), node);
  if (member == nullptr) {
    pass_on(index);
    return {};
  }
  const auto& reports = office_.report_of(node).parts();
  const auto report = std::ranges::find_if(reports, [&](const Report& one) {
    return one.checkpoint() == name_ && one.part() == share_id(assembly, index);
  });
  if (report == reports.end() || report->state() == Report::BUSY) return headway();
  if (report->state() == Report::WRITTEN) {
    edit_order().mutable_assembly()->mutable_shares(index)->clear_node();
    error_.clear();
    return {Headway::kWritten};
  }
  const auto trouble = fmt::format("node {}: {}", member->info().name(), report->trouble());
  const bool hangs = report->state() == Report::SLOW;
  // On a disk that is slow for all, some try must be given long enough.
  const int tries = static_cast<int>(assembly.shares(index).tries());
  const Seconds patience =
      hangs ? std::ldexp(office_.context.shared_disk().hang_time(), tries) : tuning::kRetry;
  if (!hangs) error_ = trouble;
  if (office_.context.due(shared_at_[index] + patience)) {
    if (report->state() == Report::SPOILT) ++found_damaged_;
    pass_on(index);
  }
  return {hangs ? Headway::kUnderWay : Headway::kFailed, trouble};
}

void SnapshotMaking::pass_on(int index) {
  const auto nodes = assemblers();
  auto& share = *edit_order().mutable_assembly()->mutable_shares(index);
  const auto at = static_cast<std::size_t>(std::ranges::find(nodes, share.node()) - nodes.begin());
  share.set_node(nodes[(at == nodes.size() ? index : at + 1) % nodes.size()]);
  share.set_tries(share.tries() + 1);
  shared_at_[index] = office_.context.now();
}

}  // namespace bellows::protocol
