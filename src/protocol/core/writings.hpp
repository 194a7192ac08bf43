#pragma once

#include <map>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "protocol/core/context.hpp"
#include "store/checkpoint/part_set.hpp"

// A writing is a checkpoint or a snapshot that the order has on its way to the disk.
namespace bellows::protocol {

/// An empty one if the order has none of that name.
const wire::Writing& writing_named(const wire::Order& order, const std::string& name);
/// The order must have it.
wire::Writing& writing_named(wire::Order* order, const std::string& name);

/// Says whose part each tile is in. Null if this node does not know.
const wire::Layout* layout_of(const Context& context, const wire::Writing& writing);

/// Copies that layout into it, for the coordinator of a later era, which may not know the number.
void enclose_layout(const Context& context, wire::Writing& writing);

/// A snapshot whose cells are kept on two nodes, also from one era to the next.
inline bool has_second_copies(const wire::Writing& snapshot) {
  return snapshot.has_snapshot() && snapshot.has_owners();
}

/// Whether the order still needs that layout to tell who writes what.
bool is_written_under(const wire::Order& order, std::uint64_t layout);

store::PartSet parts_of(const Context& context, const wire::Writing& writing);

/// What a part's file is named by: its owner's id, or an extra's own.
using PartId = std::uint64_t;

/// What a node's report says of that part, since the parts were last begun. It may be empty.
const wire::PartReport& report_of_part(const wire::Report& report, const wire::Writing& writing,
                                       PartId part);

inline std::span<const TileId> tiles_of(const wire::Writing::Extra& extra) {
  return {extra.tiles().data(), static_cast<std::size_t>(extra.tiles_size())};
}

/// Those that go into the owner's part.
std::vector<TileId> tiles_of_owner(const Context& context, const wire::Writing& writing,
                                   NodeId owner);
/// The same for every owner that has any.
std::map<NodeId, std::vector<TileId>> tiles_of_owners(const Context& context,
                                                      const wire::Writing& writing);
/// Those, and the tiles of the node's extras.
std::set<TileId> tiles_to_write(const Context& context, const wire::Writing& writing, NodeId node);

/// What a node calls a share of an assembly in its report, in place of the owner of a part.
inline std::uint64_t share_id(const wire::Writing& writing, int index) {
  const std::uint64_t round =
      2ULL * writing.drafts_dropped() + (writing.assembly().is_written() ? 1 : 0);
  return ~round << 32 | static_cast<std::uint32_t>(index);
}

/// Says which part has each tile: an extra that has been written, or else its owner's.
void name_parts(const Context& context, const wire::Writing& writing, wire::Manifest& manifest);

wire::Manifest manifest_of(const Context& context, const wire::Writing& writing);

}  // namespace bellows::protocol
