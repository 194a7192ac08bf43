#include "sim/actors/scheduler.hpp"

#include <algorithm>

#include "store/checkpoint/checkpoints.hpp"
#include "wire/record_codec.hpp"

namespace bellows::sim {

Scheduler::Scheduler(Cluster& cluster, Client& client) : cluster_(cluster), client_(client) {
  keep_job_alive();
  cluster_.timeline().after(cluster_.random().uniform(0, cluster_.scenario().request_gap_s),
                            [this] { keep_acting(); });
}

void Scheduler::keep_acting() {
  const Scenario& scenario = cluster_.scenario();
  if (cluster_.now() > scenario.busy_s || cluster_.finished()) return;
  Random& random = cluster_.random();
  const auto free = static_cast<int>(cluster_.machines().size() - cluster_.alive().size());
  const double choice = random.unit();
  wire::Request request;
  if (scenario.stream && choice > 0.03) {
    const auto stays = [](const wire::Member& member) { return !member.has_deadline(); };
    const auto staying = std::ranges::count_if(cluster_.record().members(), stays);
    const bool is_short = std::cmp_less(staying + random.between(0, 2), scenario.settings.nodes());
    is_short ? grant(draw_count(2), 0.5) : reclaim();
  } else if (choice < 0.08) {
    request.mutable_checkpoint();
    client_.ask(request);
  } else if (choice < 0.11) {
    request.mutable_suspend();
    client_.ask(request);
  } else if (choice < 0.15 && last_release_) {
    client_.ask(*last_release_);
  } else if (free > 0 && (choice < 0.6 || cluster_.alive().size() < 2)) {
    grant(draw_count(free), random.one_of({0.0, 0.5, 8.0}));
  } else {
    reclaim();
  }
  const Seconds gap = scenario.request_gap_s * (random.chance(0.3) ? 0.15 : 2.7) * random.unit();
  cluster_.timeline().after(gap, [this] { keep_acting(); });
}

/// A job that has not started, or has lost or given back every node, gets as many as it asked for.
void Scheduler::keep_job_alive() {
  if (cluster_.finished()) return;
  const auto alive = static_cast<int>(cluster_.alive().size());
  const auto wanted = static_cast<int>(cluster_.scenario().settings.nodes());
  if (alive == 0 || cluster_.record().state() != wire::RUNNING) {
    const bool recovering = alive > 0 && cluster_.record().state() == wire::RECOVERING;
    if (!recovering || cluster_.now() > cluster_.scenario().busy_s) grant(wanted - alive, 1);
  }
  if (cluster_.record().cause() == wire::NO_CHECKPOINT_LEFT) let_it_start_again();
  // With no second node, a hang cannot be told from a long kernel.
  if (alive == 1 && cluster_.alive().front()->is_sick()) grant(1, 1);
  cluster_.timeline().after(4, [this] { keep_job_alive(); });
}

void Scheduler::let_it_start_again() try {
  if (const auto file = cluster_.job_disk().create(store::kStartAgain)) file->sync();
  cluster_.job_disk().sync_folder("");
} catch (const Error&) {
  cluster_.note("the disk refuses the leave to start again");
}

void Scheduler::grant(int count, Seconds over) {
  std::vector<Machine*> free;
  for (Machine& machine : cluster_.machines()) {
    if (machine.process == nullptr) free.push_back(&machine);
  }
  cluster_.random().shuffle(free);
  free.resize(std::clamp<std::ptrdiff_t>(count, 0, std::ssize(free)));
  for (Machine* machine : free) {
    cluster_.timeline().after(cluster_.random().uniform(0, over),
                              [this, machine] { cluster_.start(*machine); });
  }
}

void Scheduler::reclaim() {
  Random& random = cluster_.random();
  auto victims = cluster_.alive();
  if (victims.empty()) return;
  const auto alive = static_cast<int>(victims.size());
  random.shuffle(victims);
  const Scenario& scenario = cluster_.scenario();
  const bool is_deep = scenario.deep_drains && alive >= 6;
  victims.resize(is_deep               ? alive - random.between(2, alive / 3)
                 : scenario.stream     ? draw_count(std::min(alive, 2))
                 : random.chance(0.05) ? alive
                                       : draw_count(std::max(1, alive - 1)));
  const grid::Engine& engine = scenario.workload.engine();
  const Seconds state_s = static_cast<double>(engine.whole_bytes(0)) *
                          engine.tiling().tile_count() * scenario.fabric.chunk_scale /
                          scenario.fabric.link_bytes_per_s;
  const Seconds within = is_deep
                             ? std::min(120.0, random.uniform(2, 5) * state_s /
                                                   static_cast<double>(alive - std::ssize(victims)))
                         : random.chance(0.8) ? 120
                                              : random.spread(0.5, 30);
  if (random.chance(0.35)) {
    for (Process* victim : victims) {
      cluster_.timeline().after(random.uniform(0, 0.3), [victim, within] {
        if (victim->alive()) victim->demand_release(within);
      });
    }
    return;
  }
  wire::Request request;
  request.mutable_release()->set_within_s(within);
  if (random.chance(0.5)) {
    request.mutable_release()->set_any(victims.size());
  } else {
    for (Process* victim : victims) request.mutable_release()->add_names(victim->machine().name);
  }
  last_release_ = client_.ask(request);
}

int Scheduler::draw_count(int available) {
  Random& random = cluster_.random();
  return random.between(1, random.chance(0.5) ? available : std::min(available, 2));
}

}  // namespace bellows::sim
