#include "receivers.hpp"

#include <algorithm>
#include <vector>

namespace kestrel {
namespace {

/// One cell of each tile that has a part of `window`, which meets the tile `own`.
std::vector<Triple> one_cell_of_each_tile(const Box& window, const Box& own) {
  std::array<std::vector<Index>, 3> along;
  for (int axis = 0; axis < 3; ++axis) {
    along[axis].push_back(own.lower[axis]);
    if (window.lower[axis] < own.lower[axis]) along[axis].push_back(own.lower[axis] - 1);
    if (window.upper[axis] > own.upper[axis]) along[axis].push_back(own.upper[axis]);
  }
  std::vector<Triple> cells;
  for (const Index k : along[2]) {
    for (const Index j : along[1]) {
      for (const Index i : along[0]) cells.push_back({i, j, k});
    }
  }
  return cells;
}

}  // namespace

Receivers::Receivers(Program& program, const Bands& bands, const Fields& fields,
                     const Survey& survey)
    : scheme_(bands.front()), fields_(fields), survey_(survey) {
  if (!survey.has_receivers_between_cells()) return;
  heard_ = program.tile_list<Heard>("heard");
  // So a window lies only in tiles that touch each other.
  program.tiles({.least = {Window::kWidth, Window::kWidth, Window::kWidth}});
}

void Receivers::send_parts(Tile& tile) const {
  const std::span<const Receiver> receivers = survey_.receivers_between_cells(shot_of(tile));
  auto trace = fields_.shot_traces(tile).begin();
  for (Index n = 0; n < std::ssize(receivers); ++n) {
    const Place& place = receivers[n].place;
    if (overlap(Window::cells_of(place, scheme_), tile.box()).cells() == 0) continue;
    Heard part{.receiver = n, .place = place, .window = {place, scheme_}};
    if (tile.box().contains(place.cell[0], place.cell[1], place.cell[2]))
      part.observed = (trace++)->observed;
    for (int f = 0; f < kFrequencies; ++f) {
      const auto real = tile.read(fields_.spectrum[2 * f]);
      const auto imaginary = tile.read(fields_.spectrum[2 * f + 1]);
      part.window.for_each_in(tile.box(), [&](Index i, Index j, Index k, double weight) {
        part.modelled[f] += weight * Complex(real(i, j, k), imaginary(i, j, k));
      });
    }
    for (const Triple& cell : one_cell_of_each_tile(part.window.cells, tile.box()))
      tile.send(*heard_, cell, part);
  }
}

void Receivers::add_parts(Tile& tile) const {
  const auto list = tile.write(*heard_);
  std::vector<Heard> parts(list.begin(), list.end());
  std::ranges::stable_sort(parts, {}, &Heard::receiver);
  list.clear();
  for (auto part = parts.begin(); part != parts.end();) {
    Heard whole = *part;
    for (++part; part != parts.end() && part->receiver == whole.receiver; ++part) {
      for (int f = 0; f < kFrequencies; ++f) {
        whole.modelled[f] += part->modelled[f];
        whole.observed[f] += part->observed[f];
      }
    }
    list.push_back(whole);
  }
}

}  // namespace kestrel
