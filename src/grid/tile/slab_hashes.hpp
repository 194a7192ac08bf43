#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "base/hash.hpp"
#include "grid/tile/kernel_run.hpp"

namespace bellows::grid {

/// The hashes of the fields that a kernel changes, taken slab by slab while the cells are in the
/// cache. Slabs lie in the order of packed cells, so each comes out as hash_bytes() of its field.
class SlabHashes {
 public:
  SlabHashes(const Blueprint& blueprint, std::uint32_t phase);

  /// For every slab, in order, once its cells are final.
  void add(KernelRun& run, const Box& slab);

  /// By field, after the phase. `before` has those that were known before it.
  std::vector<std::optional<std::uint64_t>> after(
      std::vector<std::optional<std::uint64_t>> before) const;

 private:
  const Blueprint& blueprint_;
  std::uint32_t phase_;
  std::map<std::uint32_t, RunningHash> running_;
};

}  // namespace bellows::grid
