#pragma once

#include <cstddef>
#include <string>
#include <type_traits>
#include <vector>

#include "bellows/program.hpp"

// Input from HDF5. Link Bellows::hdf5 as well as Bellows::bellows.

namespace bellows {

/// Numbers in a file that every node can read, indexed [z][y][x] as `bellows export` writes them.
/// The file must stay as it is while the job runs: a rollback to the start reads it again.
struct Hdf5Dataset {
  std::string path;
  std::string name;
};

namespace hdf5 {

/// Throws unless the dataset has this extent, and numbers that a field of `type` can hold.
void check_dataset(const Hdf5Dataset& dataset, const std::vector<Index>& extent,
                   const std::string& type);

/// Reads the cells of `box`, and no others, as `type`.
void read_box(const Hdf5Dataset& dataset, const Box& box, const std::string& type,
              const grid::RawView& cells);

}  // namespace hdf5

/// A dataset's extent, x first, for sizing a grid to it. Throws if it cannot be read.
std::vector<Index> extent_of(const Hdf5Dataset& dataset);

/// Adds a start kernel that fills `field`, so each node reads only its own tiles; and a preflight
/// that refuses a missing, truncated or wrongly shaped file before any node starts.
template <class Globals, class T>
void load(Program<Globals>& program, Field<T> field, const Hdf5Dataset& dataset) {
  static_assert(std::is_arithmetic_v<T> && sizeof(T) <= 8, "only a field of numbers can be loaded");
  const std::string type = detail::type_name<T>();
  program.preflight(
      [=, extent = program.extent_of(field)] { hdf5::check_dataset(dataset, extent, type); });
  program.start([=](Tile<Globals>& tile) {
    const View<T> cells = tile.write(field);
    hdf5::read_box(dataset, cells.box(), type,
                   {reinterpret_cast<std::byte*>(cells.data()), cells.stride(1), cells.stride(2)});
  });
}

}  // namespace bellows
