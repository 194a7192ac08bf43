#pragma once

#include <map>
#include <set>

#include "plan/problem.hpp"

namespace bellows::plan {

/// Bytes that are to cross the racks' uplinks.
struct Crossing {
  using ByRack = std::map<std::uint32_t, double>;
  ByRack out;
  ByRack in;

  void add(const Node& from, const Node& to, double bytes);
  void add(const Crossing& more);
  double busiest() const;
};

/// What a new wave may add to those under way.
struct Ration {
  double shares = 0;            ///< How many newcomers' worth of seeds an uplink may have waiting.
  Crossing waiting;             ///< What it has now.
  std::set<NodeIndex> seeding;  ///< These are counted in that, and are never put off.
};

/// The next wave on the way to `target`: all the moves of as many newcomers as the uplinks have
/// room for. There may be none.
Assignment next_wave(const Problem& problem, const Assignment& target, Ration ration);

}  // namespace bellows::plan
