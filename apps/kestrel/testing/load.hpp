#pragma once

#include <chrono>
#include <condition_variable>
#include <mutex>
#include <vector>

#include "options.hpp"

namespace kestrel {

/// Stands in for a node that does one second of work a second, shared equally among the kernels
/// that are running. So a node's speed does not depend on its threads, and a kernel's time still
/// follows its own cost, as it would not if kernels queued for a lock. Thread-safe.
class SharedProcessor {
 public:
  /// Starts a kernel's work. Returns what to pass to finish().
  double begin(double work_s);

  /// Sleeps until the work is done.
  void finish(double due_s);

 private:
  using Clock = std::chrono::steady_clock;

  void catch_up();

  std::mutex mutex_;
  std::condition_variable faster_;
  Clock::time_point updated_;
  int running_ = 0;
  double served_s_ = 0;  ///< The work that a kernel would have had if it had always been running.
  double overslept_s_ = 0;
};

/// The cost that --pace, --work and --skew add to kernels. It never touches a result.
class Load {
 public:
  Load(const Options& options, const Triple& extent);

  /// Charges a tile's cost over its own lifetime, which real work counts towards.
  class Charge {
   public:
    Charge(const Load& load, const Box& box);
    Charge(const Charge&) = delete;
    Charge& operator=(const Charge&) = delete;
    ~Charge();

   private:
    SharedProcessor* processor_ = nullptr;
    double due_s_ = 0;
  };

 private:
  struct Region {
    Box box;
    Index times_costlier;
  };

  /// What the costly regions add to a box, in ordinary cells.
  Index extra_cells(const Box& box) const;

  std::vector<Region> regions_;
  Index rounds_per_cell_;
  double seconds_per_cell_;
};

}  // namespace kestrel
