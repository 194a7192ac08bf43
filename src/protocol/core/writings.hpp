#pragma once

#include <set>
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

/// Whether the order still needs that layout to tell who writes what.
bool is_written_under(const wire::Order& order, std::uint64_t layout);

store::PartSet parts_of(const Context& context, const wire::Writing& writing);

/// Those that go into the owner's part.
std::vector<TileId> tiles_of_part(const Context& context, const wire::Writing& writing,
                                  NodeId owner);
std::set<NodeId> owners_of_parts(const Context& context, const wire::Writing& writing);

/// What a node calls a share of an assembly in its report, in place of the owner of a part.
inline std::uint64_t share_id(const wire::Writing& writing, int index) {
  const std::uint64_t round =
      2ULL * writing.drafts_dropped() + (writing.assembly().is_written() ? 1 : 0);
  return ~round << 32 | static_cast<std::uint32_t>(index);
}

wire::Manifest manifest_of(const Context& context, const wire::Writing& writing);

}  // namespace bellows::protocol
