#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/blob.hpp"
#include "base/buffer.hpp"
#include "base/buffer_pool.hpp"
#include "base/hash.hpp"
#include "base/types.hpp"
#include "store/disk/disk.hpp"

namespace bellows::store {

/// The disk would not give a blob that was spilled. Unlike Damage, that may pass.
class Unreadable : public Error {
 public:
  using Error::Error;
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

/// Where a node's saved copies and stored frames live: in memory up to a budget, and on its own
/// disk beyond that. Thread-safe. Blobs may outlive it.
class Shelf {
 public:
  /// Makes one use of the disk, and passes on what it throws. It may stop waiting and throw Error,
  /// so the call owns all that it touches.
  using Caller = std::function<void(std::function<void()> call)>;

  Shelf(
      std::shared_ptr<Disk> scratch, std::uint64_t budget_bytes,
      Caller caller = [](const auto& call) { call(); });

  /// May block. `hash` is hash_bytes() of the bytes. Throws Error if they fit neither in the budget
  /// nor on the disk.
  std::shared_ptr<const Blob> put(Buffer bytes, std::uint64_t hash);

  /// The same, but if the disk will not have them they stay in memory, beyond the budget.
  std::shared_ptr<const Blob> put_anyway(Buffer bytes, std::uint64_t hash);

  /// As put(), but it makes no room for later pins: a superstep may be waiting for those, and they
  /// spill for themselves just what they need. One that is borrowed counts in full, since a
  /// superstep may detach it at any time, and must not then wait for the disk.
  std::shared_ptr<const Blob> put_pinned(SharedBlob bytes);
  /// Lets a blob that a shelf has in memory give that up, and have its bytes from `same`.
  static void replace(const Blob& blob, SharedBlob same);

  /// As put(), for what a superstep cannot do without. A save that is under way may have taken the
  /// last room, and gives as much back when it succeeds or fails. So this waits for that.
  std::shared_ptr<const Blob> put_live(Buffer bytes, std::uint64_t hash);
  /// Without one, nothing waits. Only before the first put.
  void sleep_by(std::function<void(Seconds)> sleep);

  /// Has the disk count as full, for that reason, once it holds so much. Only before the first put.
  void limit_disk(std::uint64_t bytes, std::string why);

  /// Sets aside this much of the budget for live tiles.
  void reserve(std::uint64_t live_bytes);
  /// Spills what is beyond the budget. May block. Throws Error if the disk will not take it.
  void make_room();
  /// Whether copies are in the way of the live tiles, but for so many bytes that are yet to come.
  bool is_in_the_way(std::uint64_t later_bytes) const;

  /// A tile that is pinned for a save must have room at once, or its superstep would wait for the
  /// disk, or for fresh pages. So the next save's copies are announced, and room is made
  /// beforehand. Only for the `pin_bytes` among them is anything spilled so early.
  void expect(BlockCounts copies, std::uint64_t pin_bytes);
  /// How much has yet to be spilled or touched for them, as far as the budget allows.
  std::uint64_t lacking_bytes() const;
  /// The first of those two.
  std::uint64_t bytes_to_spill() const;
  /// Does a few megabytes of that. May block, and throws if the disk or the memory fails.
  void make_some_room();
  /// While this is set, memory that is ready for them does not go back to the system.
  void keep_room(bool is_kept);
  /// Holds room for a pin, for as long as the claim is kept. Null if there is none. Never blocks.
  std::shared_ptr<void> claim(std::uint64_t bytes);
  bool has_room_for(std::uint64_t bytes) const;

  /// Frees the disk space of blobs that have gone, or of so many. May block. Each spill frees a
  /// little too.
  void sweep(std::size_t most = SIZE_MAX);

  /// Whether a shelf has moved it to the disk.
  static bool is_spilled(const Blob& blob);

  std::uint64_t bytes_in_memory() const;

  std::uint64_t bytes_on_disk() const;

  /// Whether some thread is waiting for the disk just now.
  bool is_using_disk() const;

 private:
  class Store;
  class Item;
  std::shared_ptr<Store> store_;
};

}  // namespace bellows::store
