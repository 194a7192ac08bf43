#include "sim/run.hpp"

#include <array>

#include "sim/actors/client.hpp"
#include "sim/actors/scheduler.hpp"
#include "sim/checks/checks.hpp"
#include "sim/checks/wrong_node.hpp"

namespace bellows::sim {

namespace {

/// Such a job may have to stop, or to go back beyond a save, so the other checks do not apply.
Verdict run_with_wrong_node(Cluster& cluster) {
  WrongNode wrong(cluster);
  Client client(cluster);
  const Scheduler scheduler(cluster, client);
  Nemesis nemesis(cluster);
  const auto quiet = [&] { return cluster.now() > nemesis.quiet_from() && !client.waiting(); };
  const auto progress = check_progress(cluster, quiet);
  cluster.add(wrong);
  cluster.add(*progress);
  while (cluster.failure().empty() && !wrong.is_over()) cluster.timeline().step();
  return {cluster.failure(), cluster.timeline().fingerprint(), cluster.now(), nemesis.coverage(),
          wrong.is_wrong_unseen()};
}

}  // namespace

Verdict run_seed(std::uint64_t seed, const Overrides& overrides, Verbosity verbosity) {
  Cluster cluster(seed, overrides, verbosity);
  if (overrides.wrong_node) return run_with_wrong_node(cluster);
  Client client(cluster);
  const Scheduler scheduler(cluster, client);
  Nemesis nemesis(cluster);
  const auto quiet = [&] { return cluster.now() > nemesis.quiet_from() && !client.waiting(); };
  DrainClock drains(cluster);
  cluster.add(drains);
  const std::array checks{check_answer(cluster),           check_saves(cluster),
                          check_checkpoints(cluster),      check_layouts(cluster),
                          check_releases(cluster, drains), check_stalls(cluster, drains),
                          check_evictions(cluster),        check_progress(cluster, quiet),
                          check_history(cluster),          check_snapshots(cluster),
                          check_catalog(cluster),          check_apartness(cluster),
                          check_single_faults(cluster)};
  for (const auto& check : checks) cluster.add(*check);
  const auto last_copy = check_last_copy(cluster);
  if (overrides.checks_last_copy) cluster.add(*last_copy);

  Timeline& timeline = cluster.timeline();
  const auto over = [&] { return cluster.finished() && cluster.alive().empty(); };
  while (cluster.failure().empty() && !over()) timeline.step();
  if (cluster.failure().empty()) cluster.tell(&Watcher::on_end, cluster.whole_history());
  return {cluster.failure(), timeline.fingerprint(), cluster.now(), nemesis.coverage()};
}

}  // namespace bellows::sim
