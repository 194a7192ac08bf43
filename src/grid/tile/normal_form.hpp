#pragma once

#include <cstddef>
#include <span>

#include "bellows/detail/definition.hpp"
#include "grid/tile/array_shape.hpp"

// Some bits of a result are chosen by the compiler and not by the program: the padding of a struct,
// and the sign of a NaN. They are given one value before anything stores or compares them.
namespace bellows::grid {

/// Into boxes. Not if the phase may leave NaNs that cannot be found, whose signs would depend on
/// the cuts.
bool may_cut_tiles(const Definition& definition, const PhaseSpec& phase);

/// Zeroes the padding of whole values, and makes their NaNs positive. A NaN with a payload is the
/// program's own mark, and stays as it is.
void normalise(const FieldSpec& field, std::span<std::byte> values);
/// The same for a box of an array. It reads them all, so call it while they are in the cache.
void normalise(const FieldSpec& field, const ArrayShape& shape, std::byte* array, const Box& box);
void normalise_doubles(std::span<std::byte> values);

}  // namespace bellows::grid
