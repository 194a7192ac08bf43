#pragma once

#include <mpi.h>

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "bellows/detail/definition.hpp"

namespace plain {

using bellows::Box;
using bellows::Index;
namespace grid = bellows::grid;

/// One rank's part of the grid, as an MPI code keeps it: an array for each field, with ghost cells
/// around it. Rows stay whole and begin on a cache line, and the arrays lie on huge pages.
class Block {
 public:
  explicit Block(const grid::Definition& definition);

  const Box& box() const { return box_; }
  grid::AlignedBytes& list(std::uint32_t field) { return lists_[field]; }

  /// Of some of the block's cells.
  grid::RawView view(std::uint32_t field, const Box& part) const;

  void exchange(std::uint32_t field);
  void clear(std::uint32_t field);
  void swap(std::uint32_t first, std::uint32_t second);

  /// The sum over the whole grid of each word of 32 bits, times one more than twice its place.
  std::uint64_t checksum(std::uint32_t field) const;

 private:
  grid::RawView allocate(std::uint32_t field, int depth) const;
  MPI_Datatype slab(std::uint32_t field, int axis, Index from) const;

  const grid::Definition& definition_;
  MPI_Comm ranks_{};
  bellows::Triple extent_{1, 1, 1};
  Box box_;
  int depth_ = 0;
  std::vector<grid::RawView> arrays_;
  std::vector<grid::AlignedBytes> lists_;
};

}  // namespace plain
