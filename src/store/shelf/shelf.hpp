#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <vector>

#include "base/buffer.hpp"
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
  virtual Buffer fetch() const = 0;

  /// Whether what fetch() gave still has the hash, though it may never have left memory.
  virtual bool is_intact(const Buffer& fetched) const = 0;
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

  /// Whether a live tile has, or has had, that very memory.
  enum class Origin : bool { kCopy, kLiveTile };

  /// May block. `hash` is hash_bytes() of the bytes. Throws Error if they fit neither in the budget
  /// nor on the disk.
  std::shared_ptr<const Blob> put(Buffer bytes, std::uint64_t hash, Origin origin = Origin::kCopy);

  /// The same, but if the disk will not have them they stay in memory, beyond the budget.
  std::shared_ptr<const Blob> put_anyway(Buffer bytes, std::uint64_t hash);

  /// Sets aside this much of the budget for live tiles, spilling to make room. May block. Throws
  /// Error if the disk will not take what has to go.
  void reserve(std::uint64_t live_bytes);

  /// A tile that is pinned for a save must have room at once, or its superstep would wait for the
  /// disk. So the next save's pins are announced, and room is made for them ahead of time.
  void expect(std::uint64_t pinned_bytes);
  /// Holds room for a pin, for as long as the claim is kept. Null if there is none. Never blocks.
  std::shared_ptr<void> claim(std::uint64_t bytes);
  /// Spills up to so many blobs for the sake of the pins that are expected. May block.
  void spill_ahead(std::size_t most);

  /// Whether a blob that was not intact is a live tile's memory, which is then damaged too.
  bool has_found_live_damage() const;

  /// Frees the disk space of blobs that have gone, or of so many. May block. Each spill frees a
  /// little too.
  void sweep(std::size_t most = SIZE_MAX);

  std::uint64_t bytes_in_memory() const;

  std::uint64_t bytes_on_disk() const;

 private:
  class Store;
  class Item;
  std::shared_ptr<Store> store_;
};

}  // namespace bellows::store
