#pragma once

#include <atomic>
#include <cstdint>
#include <memory>

#include "base/buffer.hpp"

namespace bellows {

/// Immutable bytes: in memory, spilled to disk, or borrowed from a live tile. Dropping a reference
/// never blocks.
class Blob {
 public:
  virtual ~Blob() = default;
  virtual std::uint64_t size() const = 0;
  virtual std::uint64_t hash() const = 0;

  /// May block. If the bytes were spilled, it may throw Damage or store::Unreadable.
  virtual Buffer fetch() const = 0;

  /// Whether it is a blank_blob().
  virtual bool is_blank() const { return false; }
  /// Whether its bytes still lie in a tile's own memory: see LazyBlob.
  virtual bool is_borrowed() const { return false; }
  /// Gives a borrowed one memory of its own. May block, and never throws.
  virtual void detach() const {}

  /// Whether what fetch() gave still has the hash, though it may never have left memory.
  bool is_intact(const Buffer& fetched) const;

  /// Whether any of its holders has found that it no longer has its bytes.
  virtual bool is_known_damaged() const { return is_known_damaged_; }

 protected:
  void note_damage() const { is_known_damaged_ = true; }

 private:
  mutable std::atomic<bool> is_known_damaged_ = false;
};

using SharedBlob = std::shared_ptr<const Blob>;

/// One that stays in memory. `hash` is hash_bytes() of the bytes.
SharedBlob resident_blob(Buffer bytes, std::uint64_t hash);

/// So many zeros, which take up no memory. The first of each size takes the time of a hash.
SharedBlob blank_blob(std::uint64_t size);

}  // namespace bellows
