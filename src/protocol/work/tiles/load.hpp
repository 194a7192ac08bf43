#pragma once

#include <cstdint>
#include <vector>

#include "base/types.hpp"

namespace bellows::protocol {

/// How long some kernels take on a node. One kernel cannot be shared between threads, so their
/// order matters when there are few for each thread.
class Load {
 public:
  explicit Load(std::uint32_t threads);

  void add(Seconds kernel) { waiting_.push_back(kernel); }
  /// One that has a thread already.
  void add_running(Seconds left) { running_.push_back(left); }

  /// If each kernel goes to the thread that is free first.
  Seconds in_order() const;
  Seconds costliest_first() const;
  Seconds seconds() const;  ///< In the better of the two orders.

 private:
  Seconds finish(const std::vector<Seconds>& kernels) const;

  std::uint32_t threads_;
  std::vector<Seconds> running_;
  std::vector<Seconds> waiting_;
};

}  // namespace bellows::protocol
