#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <vector>

#include "base/types.hpp"
#include "store/disk/disk.hpp"

namespace bellows::store {

/// Immutable bytes, in memory or spilled to disk. Dropping a reference never blocks.
class Blob {
 public:
  virtual ~Blob() = default;
  virtual std::uint64_t size() const = 0;
  virtual std::uint64_t hash() const = 0;

  /// May block. Throws Error if the bytes were spilled and come back damaged or not at all.
  virtual SharedBytes fetch() const = 0;
};

/// One tile as of one superstep. Copies share the blobs of the fields that did not change.
struct Copy {
  struct Field {
    Step version = 0;
    std::shared_ptr<const Blob> blob;
  };
  TileId tile = 0;
  Step step = 0;
  std::vector<Field> fields;
};

/// Where a node's saved copies live: in memory up to a budget, and on its own disk beyond that.
/// Thread-safe. Blobs may outlive it.
class Shelf {
 public:
  /// Makes one use of the disk, and passes on what it throws. It may stop waiting and throw Error,
  /// so the call owns all that it touches.
  using Caller = std::function<void(std::function<void()> call)>;

  Shelf(
      std::shared_ptr<Disk> scratch, std::uint64_t budget_bytes,
      Caller caller = [](const auto& call) { call(); });

  /// Room for a copy on its way to or from a shelf, holding anything. It is reused once its last
  /// holder lets go, as far as the budget allows. May block.
  std::shared_ptr<Bytes> blank(std::size_t size);

  /// May block. `hash` is hash_bytes() of the bytes. Throws Error if they fit neither in the budget
  /// nor on the disk.
  std::shared_ptr<const Blob> put(SharedBytes bytes, std::uint64_t hash);

  /// Sets aside this much of the budget for live tiles, spilling to make room. May block. Throws
  /// Error if the disk will not take what has to go.
  void reserve(std::uint64_t live_bytes);

  /// Frees the disk space of blobs that have gone, or of so many. May block. Each spill frees a
  /// little too.
  void sweep(std::size_t most = SIZE_MAX);

  std::uint64_t bytes_in_memory() const;
  std::uint64_t bytes_spare() const;
  std::uint64_t bytes_on_disk() const;

 private:
  class Store;
  class Item;
  std::shared_ptr<Store> store_;
};

}  // namespace bellows::store
