#include "grid/tile/cell_reading.hpp"

#include <algorithm>
#include <cstring>
#include <utility>

#include "base/check.hpp"
#include "bellows/detail/bytes.hpp"
#include "grid/coarse.hpp"
#include "grid/members.hpp"
#include "grid/slip.hpp"

namespace bellows::grid {
namespace {

struct CellName {
  std::uint64_t field = 0;
  std::int64_t value_bytes = 0;
  Index component = 0;
  Triple point{};
  Triple owner{};  ///< Two tiles may have a staggered point. The one with this cell answers.
};

void read_cell(KernelContext& tile, std::uint32_t sum) {
  const auto name =
      detail::from_bytes<CellName>(tile.globals.substr(tile.globals.size() - sizeof(CellName)));
  if (!tile.box.contains(name.owner[0], name.owner[1], name.owner[2])) return;
  const RawView view = tile.read(name.field);
  const Index at = view.offset(name.point, name.component);
  std::memcpy(tile.partial(sum), view.first + at * name.value_bytes, name.value_bytes);
}

}  // namespace

void add_cell_reading(Definition& definition) {
  const auto sum = static_cast<std::uint32_t>(definition.reductions.size());
  PhaseSpec phase{.name = "(read a cell)",
                  .reductions = {sum},
                  .kernel = [sum, address = Address(definition)](KernelContext& tile) {
                    if (address.read(tile.globals).is_for(tile.member)) read_cell(tile, sum);
                  }};
  std::size_t widest = 1;
  for (std::uint32_t field = 0; field < definition.fields.size(); ++field) {
    if (definition.fields[field].per_tile || definition.fields[field].frames) continue;
    phase.uses.push_back({field});
    widest = std::max(widest, definition.fields[field].value_bytes());
  }
  definition.reductions.push_back({Combine::kSum, true, (widest + 7) / 8});
  definition.phases.push_back(std::move(phase));
}

std::string name_cell(const Definition& definition, std::uint32_t field, const Triple& cell,
                      Index component, WhichMember member) {
  if (!member && definition.member_count() > 1)
    throw breach("it read a cell without saying of which member: ask member() for one");
  if (field >= definition.fields.size() || definition.fields[field].per_tile)
    throw Error("it read a field that this program did not declare");
  const FieldSpec& spec = definition.fields[field];
  if (spec.frames)
    throw Error("it read a cell of the frames '{}': load one into a field first", spec.name);
  if (component < 0 || component >= static_cast<Index>(spec.width))
    throw Error("it read '{}' with component {}, which it lacks", spec.name, component);
  Triple extent{1, 1, 1};
  std::ranges::copy(definition.grid.extent, extent.begin());
  CellName name{field, static_cast<std::int64_t>(spec.value_bytes()), component, cell};
  for (int d = 0; d < 3; ++d) {
    if (cell[d] < 0 || cell[d] >= all_points_of(definition.grid, spec).upper[d]) {
      throw Error("it read '{}' at ({}, {}, {}), which is outside the grid", spec.name, cell[0],
                  cell[1], cell[2]);
    }
    name.owner[d] = std::min(cell[d] * spec.coarsen[d], extent[d] - 1);
  }
  return name_member(definition, member) + detail::to_bytes(name);
}

}  // namespace bellows::grid
