#pragma once

#include <cstdint>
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

/// What the template below does, for a field that the definition has.
void load(grid::Definition& definition, std::uint32_t field, const Hdf5Dataset& dataset,
          bool is_bool = false);

/// For a program that calls HDF5 itself; both arguments are a `hid_t`. HDF5 gives zeros, and no
/// error, for cells that should lie in another file which is absent or short. This opens the files
/// behind a virtual dataset, or one with external storage, and throws unless they have its cells:
/// all of them, or at least those of the dataspace `wanted`. It also throws for chunks that were
/// never written.
void check_sources(std::int64_t dataset, std::int64_t wanted = 0);

}  // namespace hdf5

/// A dataset's extent, x first, for sizing a grid to it. Throws if it cannot be read.
std::vector<Index> extent_of(const Hdf5Dataset& dataset);

/// Adds a start kernel that fills `field`, so each node reads only its own tiles; and a preflight
/// that refuses a missing, truncated or wrongly shaped file before any node starts.
template <class Globals, class T>
void load(Program<Globals>& program, Field<T> field, const Hdf5Dataset& dataset) {
  static_assert(std::is_arithmetic_v<T> && sizeof(T) <= 8, "only a field of numbers can be loaded");
  hdf5::load(detail::definition_of(program), field.id, dataset, std::is_same_v<T, bool>);
}

}  // namespace bellows
