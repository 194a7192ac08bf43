#pragma once

#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "sim/scenario.hpp"

namespace bellows::sim {

/// One thing that happens to a job at rest. The next waits until it is at rest again.
struct Act {
  int grant = 0;
  int release = 0;             ///< The job chooses which.
  bool whole_hosts = false;    ///< But with this, the last to have started are named.
  int sigterm = 0;             ///< Drawn at random.
  Seconds wait_s = 0;          ///< From the end of a superstep to a release or a grant.
  Seconds join_s = 0;          ///< A granted node takes this long to join, or up to twice that.
  Seconds over_s = 0;          ///< Grants and signals are spread over this long.
  Seconds crash_after_s = -1;  ///< A working node is killed, unless this is negative.
  bool crash_coordinator = false;
  bool crash_leaver = false;  ///< The last in the tree, and not one that stays.
  bool power_cut = false;   ///< The crash is a silent one, and so is the end of each released node.
  int slow = 0;             ///< So many nodes are slow from now on. With `whole_hosts`, they stay.
  double slow_link = 1;     ///< The share of its rate that each one's link carries.
  double slow_kernels = 1;  ///< How many times as long their kernels take.
};

/// Preemptible nodes are taken one after another, whether or not the job has come to rest.
struct Stream {
  Seconds lasts_s = 0;  ///< Zero: the story has acts instead.
  int stable = 0;       ///< The first so many nodes are never taken.
  Seconds every_s = 10;
  double jitter = 0;  ///< A turn comes late by up to so many of those.
  int each = 1;
  Seconds notice_s = 30;  ///< A node that is still there then is killed.
  Seconds replaced_after_s = 60;
  int burst_turn = 0;  ///< In this turn, counted from one, `burst` nodes are taken.
  int burst = 0;
  int crash_turn = 0;  ///< In this one there is no notice.
  /// So often, on average, a node all but stands for two supersteps' time, as in a long spot check.
  Seconds hiccup_every_s = 0;
};

/// A job on a modelled site, and what happens to it. The defaults are the assumed hardware.
struct Story {
  int nodes = 256;
  TileId tiles = 25'600;
  double state_bytes = 6e12;
  Seconds superstep_s = 4;  ///< On the first nodes.
  double link_mbit = 25'000;
  double halo_bytes = 16;       ///< For each cell of a face: one field of floats, four deep.
  double oversubscription = 0;  ///< Of each rack's uplink. Zero: a flat network.
  int rack_nodes = 16;
  int host_nodes = 1;       ///< So many share a host, and one link that is as many times as fast.
  bool skew = false;        ///< Three regions cost 10, 20 and 40 times as much as the rest.
  bool as_kestrel = false;  ///< Those regions are where Kestrel has them, and twice as large.
  double unevenness = 0;    ///< A few machines are up to this part slower, by half for a time.
  Seconds latency_s = 5e-5;
  Seconds handshake_s = 0;  ///< To open a connection.
  Seconds plan_s = 0.5;
  int rest_steps = 5;  ///< Before the first act, and after each.
  int save_every = 0;  ///< Zero: as the job sees fit.
  std::vector<Act> acts;
  Stream stream;
  std::uint64_t seed = 1;
  bool verbose = false;
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Act, grant, release, whole_hosts, sigterm, wait_s,
                                                join_s, over_s, crash_after_s, crash_coordinator,
                                                crash_leaver, power_cut, slow, slow_link,
                                                slow_kernels)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Stream, lasts_s, stable, every_s, jitter, each,
                                                notice_s, replaced_after_s, burst_turn, burst,
                                                crash_turn, hiccup_every_s)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Story, nodes, tiles, state_bytes, superstep_s,
                                                link_mbit, halo_bytes, oversubscription, rack_nodes,
                                                host_nodes, skew, as_kestrel, unevenness, latency_s,
                                                handshake_s, plan_s, rest_steps, save_every, acts,
                                                stream, seed, verbose)

/// Runs it in the simulator. Gives `start`, `rest` and `acts`, or `stream`, each with the figures
/// that docs/scale.md lists, and `failure`, which is empty if the answer was right and no save was
/// lost.
nlohmann::json play(const Story& story);

}  // namespace bellows::sim
