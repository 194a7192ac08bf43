#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>

#include "base/types.hpp"
#include "wire/record.pb.h"

namespace bellows::cli::report {

/// All in node-seconds. The last four add up to `held`.
struct Balance {
  double added = 0;  ///< Held beyond the size that the job started on.
  /// What that size would have needed for the supersteps on more nodes, less what it had in their
  /// time. Negative if growing made the job slower.
  double gained = 0;
  double given_back = 0;  ///< Short of that size, while it ran.
  double held = 0;        ///< Each node, from its joining to its release or loss.
  double computing = 0;
  double lost_to_resizes = 0;  ///< Less what the same supersteps cost undisturbed.
  double lost_to_faults = 0;   ///< From a loss to the return to where the job had been.
  double overhead = 0;         ///< Starting, resuming, and the last checkpoint.
};

/// Works out what a job's nodes were used for, from its events in order.
class Accounts {
 public:
  void add(const wire::Event& event);

  std::size_t nodes_held() const { return held_.size(); }
  Balance balance() const;

 private:
  struct Cost {
    std::uint64_t supersteps = 0;
    double node_seconds = 0;
    Seconds seconds = 0;
  };
  struct Costs {
    Cost calm;
    Cost disturbed;
  };

  void pass_time(const wire::Event& event);
  void book_superstep(const wire::Event& event);
  double gain() const;
  double undisturbed_cost(std::uint32_t nodes) const;

  std::set<std::string> held_;
  std::set<std::uint64_t> open_resizes_;
  std::map<std::uint32_t, Costs> by_size_;
  Balance balance_;
  Seconds now_ = 0;
  double unbooked_ = 0;  ///< Held since the last superstep ended.
  Seconds unbooked_s_ = 0;
  bool stepping_ = false;
  bool disturbed_ = false;  ///< The superstep under way.
  Step furthest_ = 0;
  std::uint32_t first_size_ = 0;
};

}  // namespace bellows::cli::report
