#include "protocol/core/writings.hpp"

#include <algorithm>
#include <optional>

#include "base/check.hpp"
#include "grid/selection.hpp"
#include "store/checkpoint/checkpoints.hpp"
#include "store/snapshot/snapshots.hpp"

namespace bellows::protocol {
namespace {

/// Calls `visit(tile, owner)` for the tiles that are `wanted(owner)`. A slice leaves most out.
template <class Wanted, class Visit>
void for_each_tile(const Context& context, const wire::Writing& writing, Wanted wanted,
                   Visit visit) {
  const auto* layout = layout_of(context, writing);
  if (layout == nullptr) return;
  std::optional<grid::Selection> selection;
  if (writing.has_snapshot()) selection.emplace(context.settings().schema(), writing.snapshot());
  for (TileId tile = 0; tile < context.tile_count(); ++tile) {
    const NodeId owner = owner_of(*layout, tile);
    if (wanted(owner) && (!selection || selection->takes_from(tile))) visit(tile, owner);
  }
}

}  // namespace

const wire::Writing& writing_named(const wire::Order& order, const std::string& name) {
  if (order.checkpoint().name() == name) return order.checkpoint();
  const auto found = std::ranges::find(order.snapshots(), name, &wire::Writing::name);
  return found == order.snapshots().end() ? wire::Writing::default_instance() : *found;
}

wire::Writing& writing_named(wire::Order* order, const std::string& name) {
  for (auto& snapshot : *order->mutable_snapshots()) {
    if (snapshot.name() == name) return snapshot;
  }
  BELLOWS_CHECK(order->checkpoint().name() == name);
  return *order->mutable_checkpoint();
}

const wire::Layout* layout_of(const Context& context, const wire::Writing& writing) {
  if (writing.has_owners()) return &writing.owners();
  return writing.is_carried_over() ? nullptr : context.layout(writing.layout()).get();
}

void enclose_layout(const Context& context, wire::Writing& writing) {
  const auto layout = context.layout(writing.layout());
  if (writing.has_owners() || !layout) return;
  *writing.mutable_owners() = *layout;
  writing.mutable_owners()->clear_keepers();
}

bool is_written_under(const wire::Order& order, std::uint64_t layout) {
  return order.checkpoint().layout() == layout ||
         std::ranges::count(order.snapshots(), layout, &wire::Writing::layout) > 0;
}

store::PartSet parts_of(const Context& context, const wire::Writing& writing) {
  const auto& disk = context.config().job_disk;
  return writing.has_snapshot() ? store::Snapshots(disk).parts(writing.name())
                                : store::Checkpoints(disk).parts(writing.name());
}

const wire::PartReport& report_of_part(const wire::Report& report, const wire::Writing& writing,
                                       PartId part) {
  for (const auto& one : report.parts()) {
    if (one.part() == part && one.checkpoint() == writing.name() &&
        one.rewrites() == writing.rewrites())
      return one;
  }
  return wire::PartReport::default_instance();
}

std::vector<TileId> tiles_of_owner(const Context& context, const wire::Writing& writing,
                                   NodeId owner) {
  std::vector<TileId> tiles;
  for_each_tile(
      context, writing, [&](NodeId node) { return node == owner; },
      [&](TileId tile, NodeId) { tiles.push_back(tile); });
  return tiles;
}

std::map<NodeId, std::vector<TileId>> tiles_of_owners(const Context& context,
                                                      const wire::Writing& writing) {
  std::map<NodeId, std::vector<TileId>> tiles;
  for_each_tile(
      context, writing, [](NodeId) { return true; },
      [&](TileId tile, NodeId owner) { tiles[owner].push_back(tile); });
  return tiles;
}

std::set<TileId> tiles_to_write(const Context& context, const wire::Writing& writing, NodeId node) {
  const auto own = tiles_of_owner(context, writing, node);
  std::set<TileId> tiles(own.begin(), own.end());
  for (const auto& extra : writing.extras()) {
    if (extra.node() == node) tiles.insert(extra.tiles().begin(), extra.tiles().end());
  }
  return tiles;
}

void name_parts(const Context& context, const wire::Writing& writing, wire::Manifest& manifest) {
  const auto* layout = layout_of(context, writing);
  if (layout == nullptr) return;
  *manifest.mutable_writers() = layout->nodes();
  *manifest.mutable_writer_of_tile() = layout->owners();
  for (const auto& extra : writing.extras()) {
    if (extra.stage() != wire::Writing::Extra::WRITTEN) continue;
    for (const TileId tile : extra.tiles())
      manifest.set_writer_of_tile(static_cast<int>(tile), manifest.writers_size());
    manifest.add_writers(extra.part());
  }
}

wire::Manifest manifest_of(const Context& context, const wire::Writing& writing) {
  wire::Manifest manifest;
  manifest.set_job_id(context.settings().job_id());
  manifest.set_name(writing.name());
  *manifest.mutable_schema() = context.settings().schema();
  name_parts(context, writing, manifest);
  if (writing.has_cursor()) *manifest.mutable_cursor() = writing.cursor();
  if (writing.has_snapshot()) *manifest.mutable_snapshot() = writing.snapshot();
  return manifest;
}

}  // namespace bellows::protocol
