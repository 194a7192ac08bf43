#pragma once

#include <algorithm>
#include <utility>

#include "script.hpp"

namespace bellows::sim {

/// A script on a site of its choosing, in which no superstep may stall for 2 s.
class TimedScript : public Script {
 protected:
  struct Site {
    Seconds kernel_s = 0.05;
    Seconds crossing_s = 0.05;  ///< For the cells of one tile.
    std::uint32_t threads = 1;
    TileId tiles = 64;
    Step heavy_every = 0;  ///< See Workload.
    std::function<void(Scenario&)> more;
    bool is_timed = true;  ///< Unless the test judges stalls and deadlines by itself.
  };

  void begin_at(const Site& site, int nodes, int spare_machines) {
    is_timed_ = site.is_timed;
    adjust_ = [site](Scenario& scenario) {
      scenario.workload = Workload(site.tiles, site.heavy_every);
      *scenario.settings.mutable_schema() = scenario.workload.schema();
      scenario.kernel_s.assign(site.tiles, site.kernel_s);
      scenario.fabric.chunk_scale *= site.crossing_s / 0.05;
      for (MachineSpec& spec : scenario.machines) spec.threads = site.threads;
      if (site.more) site.more(scenario);
    };
    begin(nodes, spare_machines);
    // So that the seeds meet different moments of a superstep.
    run_for(0.37 * GetParam());
  }

  void join(int number) {
    start(number);
    run_until_event("joined");
  }

  /// The machines from `first` up to, but not including, `last`.
  void reclaim(int first, int last, Seconds within = 120) {
    for (int number = first; number < last; ++number) node(number).demand_release(within);
  }

  Seconds time_until_gone(int first, int last) {
    const Seconds began = cluster().now();
    for (int number = first; number < last; ++number)
      run_until([&] { return machine(number).process == nullptr; });
    return cluster().now() - began;
  }

  /// Counting from now, if one is under way.
  Seconds longest_step_until(const std::function<bool()>& done) {
    Seconds longest = 0;
    Seconds began = cluster().now();
    Step step = cluster().scenario().workload.furthest();
    run_until([&] {
      longest = std::max(longest, cluster().now() - began);
      const Step furthest = cluster().scenario().workload.furthest();
      if (std::exchange(step, furthest) != furthest) began = cluster().now();
      return done();
    });
    return longest;
  }

  void crawl(int number, double slowdown, Seconds lasts) {
    machine(number).slowdown = slowdown;
    cluster().tell(&sim::Watcher::on_fault, Fault{FaultKind::kCrawl, {&machine(number)}, lasts});
    cluster().timeline().after(lasts, [this, number] { machine(number).slowdown = 1; });
  }
};

}  // namespace bellows::sim
