#pragma once

#include <atomic>
#include <exception>
#include <functional>
#include <mutex>

#include "base/blob.hpp"
#include "base/hash.hpp"

namespace bellows {

/// A blob that borrows its bytes from memory that is still in use, until it is detached. It starts
/// no thread and reads no clock, so a program of one thread never waits for it.
///
/// Its hash is that of the first reading, and costs no pass of its own if that makes a copy.
class LazyBlob final : public Blob {
 public:
  struct Lender {
    /// Gives all the bytes in order, in parts that fit the cache.
    std::function<void(const TakePart&)> read;
    /// Told if a later reading differs from the first.
    std::function<void()> has_changed;
  };

  LazyBlob(std::uint64_t size, Lender lender) : size_(size), lender_(std::move(lender)) {}
  /// One that is detached from the start.
  explicit LazyBlob(Buffer bytes) : size_(bytes.size()), own_(std::move(bytes)) {}

  std::uint64_t size() const override { return size_; }
  /// The first call may block.
  std::uint64_t hash() const override;
  /// While it borrows, each caller gets a copy of its own, and none is kept.
  Buffer fetch() const override;
  bool is_borrowed() const override { return is_borrowed_; }

  /// If there is no memory for it, the failure is kept for whoever asks for the bytes. But once its
  /// hash is known, someone may count on it: it then goes on borrowing.
  void detach() const override;

 private:
  /// Reads the lender's bytes, and copies them if there is a place. With the lock.
  void read(char* place) const;
  Buffer copy() const;

  const std::uint64_t size_;
  mutable std::mutex mutex_;
  mutable Lender lender_;
  mutable std::atomic<bool> is_borrowed_ = lender_.read != nullptr;
  mutable Buffer own_;
  mutable std::exception_ptr failure_;
  mutable std::uint64_t hash_ = 0;
  mutable std::atomic<bool> is_hashed_ = false;
};

}  // namespace bellows
