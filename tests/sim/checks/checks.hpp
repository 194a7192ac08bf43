#pragma once

#include <functional>
#include <memory>

#include "sim/checks/drain_clock.hpp"
#include "sim/world/cluster.hpp"

// One checker for each promise. Each calls Cluster::fail() with a line that starts with its name.
namespace bellows::sim {

/// The digest and the output are a serial run's, and each is reported once.
std::unique_ptr<Watcher> check_answer(Cluster& cluster);

/// A reported save survives any one loss, and any release.
std::unique_ptr<Watcher> check_saves(Cluster& cluster);

/// A reported save is on disk, or else no host, rack or preemption could take it from a job that
/// would outlive that.
std::unique_ptr<Watcher> check_single_faults(Cluster& cluster);

/// Each reported save is on two hosts, in two racks and on a stable node, where the job has them.
std::unique_ptr<Watcher> check_apartness(Cluster& cluster);
/// The first of those, with spare nodes counted too. It must not last.
bool is_needlessly_on_one_host(Cluster& cluster, Step saved);

/// While every tile of the last reported save is on a living process, no decision but a cancel
/// loses it. And a step is called saved only while two nodes hold it, or it is on disk.
std::unique_ptr<Watcher> check_last_copy(Cluster& cluster);

/// The catalog claims no copy that a sound node lacks, and no leaver is let go with the second copy
/// of a save that is not on disk.
std::unique_ptr<Watcher> check_catalog(Cluster& cluster);

/// Whatever is lost, the job never goes back beyond a reported checkpoint that is undamaged.
std::unique_ptr<Watcher> check_checkpoints(Cluster& cluster);

/// Each snapshot is a serial run's whenever it can be seen, and is written once or said to be lost.
std::unique_ptr<Watcher> check_snapshots(Cluster& cluster);

/// What a follower of the events was told stays in the history, through any power cut.
std::unique_ptr<Watcher> check_history(Cluster& cluster);

/// Observers see only whole, committed layouts, in order, and each resize commits or aborts.
std::unique_ptr<Watcher> check_layouts(Cluster& cluster);

/// A node leaves only when asked and when it owns nothing, and in calm weather by its deadline.
std::unique_ptr<Watcher> check_releases(Cluster& cluster, const DrainClock& drains);

/// Neither a resize nor a newcomer's failure rolls the job back, or stalls a superstep for 2 s.
std::unique_ptr<Watcher> check_stalls(Cluster& cluster, const DrainClock& drains);

/// A node is counted as lost only if something was wrong with it.
std::unique_ptr<Watcher> check_evictions(Cluster& cluster);

/// Once `quiet` says that requests and faults are over, leavers leave, joiners get tiles and saves
/// go on. It then lets the job end, and every node must exit.
std::unique_ptr<Watcher> check_progress(Cluster& cluster, std::function<bool()> quiet);

/// The step of the checkpoint that a fault has damaged, or zero.
Step damaged_checkpoint(const Fault& fault);

/// A leaver that was about to be killed with its tiles has been let go, at the cost of a rollback.
bool is_last_resort(const wire::Record& before, const wire::Record& written);

}  // namespace bellows::sim
