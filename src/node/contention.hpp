#pragma once

#include "node/thread_pool.hpp"

namespace bellows::node {

/// Counts the time that a pool's threads lose to the other threads of this process. They also wait
/// for other processes, and the others may run on spare cores, so it is the lesser of the two
/// times.
class Contention {
 public:
  Contention(ThreadPool& pool, std::uint32_t threads) : pool_(pool), threads_(threads) {}

  /// So far, for each of its threads.
  Seconds lost_s();
  /// So far, all together.
  Seconds others_ran_s();

 private:
  void read();

  ThreadPool& pool_;
  const std::uint32_t threads_;
  Seconds read_at_ = 0;
  Seconds waited_s_ = 0;
  Seconds others_ran_s_ = 0;
  Seconds lost_s_ = 0;
};

}  // namespace bellows::node
