#pragma once

#include <cstddef>
#include <cstdint>
#include <limits>

// A Program hands these out as things are declared. They are small values: capture them by copy.

namespace bellows {

/// The id of a handle that no Program has filled in.
inline constexpr std::uint32_t kNoId = std::numeric_limits<std::uint32_t>::max();

/// A value of type T in each cell.
template <class T>
struct Field {
  std::uint32_t id = kNoId;
};

/// Several values of type T in each cell: as many as the program chose when it ran.
template <class T>
struct ArrayField {
  std::uint32_t id = kNoId;
};

/// Stored frames: many values of a field, which lie on disk if memory is short. A superstep stores
/// or loads one of them.
template <class T>
struct Frames {
  std::uint32_t id = kNoId;
};

/// The same, with several values in each cell.
template <class T>
struct ArrayFrames {
  std::uint32_t id = kNoId;
};

/// A field of any type, for a list of several.
struct AnyField {
  template <class T>
  AnyField(Field<T> field) : id(field.id) {}
  template <class T>
  AnyField(ArrayField<T> field) : id(field.id) {}

  std::uint32_t id;
};

/// A list of T in each tile, which moves and is saved with the tile.
template <class T>
struct TileList {
  std::uint32_t id = kNoId;
};

enum class Combine : std::uint8_t { kSum, kMin, kMax };

/// One number, combined over all tiles. T is double or std::int64_t.
template <class T>
struct Reduction {
  std::uint32_t id = kNoId;
  Combine combine = Combine::kSum;
};

/// An array of numbers, each combined over all tiles.
template <class T>
struct ArrayReduction {
  std::uint32_t id = kNoId;
  std::size_t size = 0;
};

/// A kind of superstep.
struct Phase {
  std::uint32_t id = kNoId;

  bool operator==(const Phase&) const = default;
};

}  // namespace bellows
