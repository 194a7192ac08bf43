#include "scale/director.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <span>

namespace bellows::sim {
namespace {

constexpr Seconds kWithin = 120;
constexpr Seconds kLongestAct = 400;
/// The first node has this long to become the coordinator, so that the coordinator is a timed one.
constexpr Seconds kHeadStart = 0.1;

}  // namespace

Director::Director(Cluster& cluster, const Story& story)
    : cluster_(cluster), story_(story), meter_(cluster), client_(cluster, false) {
  cluster.add(*this);
  if (story.unevenness > 0) {
    for (Machine& machine : cluster.machines()) vary_speed(machine, draw_slowdown());
  }
  cluster.start(cluster.machines()[next_machine_++]);
  while (std::cmp_less(next_machine_, story.nodes)) {
    cluster.timeline().after(
        kHeadStart + cluster.random().unit(),
        [&cluster, index = next_machine_++] { cluster.start(cluster.machines()[index]); });
  }
}

// ---- Acting.

/// Most machines are near the fastest, as virtual ones are.
double Director::draw_slowdown() {
  return 1 + story_.unevenness / 2 * std::pow(cluster_.random().unit(), 3);
}

void Director::vary_speed(Machine& machine, double its_own) {
  machine.slowdown = its_own * draw_slowdown();
  cluster_.timeline().after(cluster_.random().uniform(10, 40),
                            [this, &machine, its_own] { vary_speed(machine, its_own); });
}

void Director::begin(const Act& act, const Superstep& before) {
  resting_ = false;
  const Seconds now = cluster_.now();
  const Seconds last_arrival_s = act.grant > 0 ? act.wait_s + act.over_s + 2 * act.join_s : 0;
  scene_ =
      Scene{.boundary = now,
            .began_at = now + act.wait_s,
            .cues_end_at =
                now + std::max({act.wait_s, act.over_s, last_arrival_s, act.crash_after_s}) + 1,
            .before = before};
  grant(act);
  signal(act);
  slow_down(act);
  if (act.crash_after_s >= 0)
    cluster_.timeline().after(act.crash_after_s, [this, &act] { crash(act); });
  if (act.release > 0) {
    wire::Request request;
    request.mutable_release()->set_any(act.whole_hosts ? 0 : act.release);
    for (int i = 1; act.whole_hosts && i <= act.release; ++i)
      request.mutable_release()->add_names(cluster_.machines()[next_machine_ - i].name);
    request.mutable_release()->set_within_s(kWithin);
    cluster_.timeline().after(act.wait_s, [this, request] { client_.ask(request); });
  }
  cluster_.timeline().after(kLongestAct, [this, act = next_act_] {
    if (!resting_ && act == next_act_) cluster_.fail("story: act {} never came to rest", act);
  });
}

void Director::grant(const Act& act) {
  for (int i = 0; i < act.grant; ++i) {
    Machine& machine = cluster_.machines()[next_machine_++];
    const Seconds start_s = act.wait_s + cluster_.random().uniform(0, act.over_s);
    const Seconds join_s = act.join_s > 0 ? act.join_s * cluster_.random().uniform(1, 2) : 0;
    cluster_.timeline().after(start_s + join_s, [this, &machine, join_s] {
      cluster_.start(machine);
      scene_->newcomers.emplace_back(machine.process, cluster_.now() - join_s);
    });
  }
}

void Director::signal(const Act& act) {
  auto victims = cluster_.alive();
  cluster_.random().shuffle(victims);
  victims.resize(act.sigterm);
  for (Process* victim : victims) {
    cluster_.timeline().after(cluster_.random().uniform(0, act.over_s), [this, victim] {
      scene_->signalled_at[victim] = cluster_.now();
      victim->demand_release(kWithin);
    });
  }
}

void Director::slow_down(const Act& act) {
  // Not the coordinator, nor the node that may crash.
  constexpr int kFirst = 3;
  for (int i = kFirst; i < kFirst + act.slow; ++i) {
    Machine& machine = cluster_.machines()[i];
    machine.slowdown = act.slow_kernels;
    cluster_.network().narrow(machine.port, act.slow_link);
  }
}

void Director::crash(const Act& act) {
  // Those who stay come next after the coordinator.
  const auto& members = cluster_.record().members();
  const int place = act.crash_coordinator ? 0 : act.crash_leaver ? members.size() - 1 : 1;
  Process& victim = cluster_.process(members[place].info().id());
  act.power_cut ? victim.cut_power() : victim.crash();
  scene_->crashed_at = cluster_.now();
}

void Director::power_off(const std::string& name) {
  cluster_.timeline().after(0, [this, name] {
    Process* process = std::ranges::find(cluster_.machines(), name, &Machine::name)->process;
    if (process == nullptr) return;
    on_exit(*process, {});
    process->cut_power();
  });
}

// ---- Timing.

void Director::on_event(const wire::Event& event) {
  const std::string& kind = event.event();
  if (story_.verbose) {
    fmt::print(stderr, "{:9.3f} {}\n", cluster_.now(), event.ShortDebugString());
  }
  if (kind == "started") figures_["start"]["stepping_s"] = cluster_.now();
  if (kind == "step") step_ended(event);
  if (kind == "rollback") last_end_.reset();
  if (!scene_) return;

  auto& figures = scene_->figures;
  const auto count = [&](const char* name) { figures[name] = figures[name].get<int>() + 1; };
  if (kind == "resize_begin") count("resizes");
  if (kind == "resize_abort") count("aborts");
  if (kind == "warning" && event.why().find("deadline") != std::string::npos) count("warnings");
  if (kind == "resize_begin" && !figures.contains("first_begun_s")) {
    figures["first_begun_s"] = cluster_.now() - scene_->began_at;
  }
  if (kind == "released" && story_.acts[next_act_ - 1].power_cut) power_off(event.node());
  if (kind == "switch") figures["switched_s"] = cluster_.now() - scene_->began_at;
  if (kind == "step" && !resting_) {
    const auto& engine = cluster_.scenario().workload.engine();
    const auto state = static_cast<double>(engine.whole_bytes(0) * engine.tiling().tile_count());
    figures["seeded_states"] =
        figures.value("seeded_states", 0.0) + static_cast<double>(event.seed_bytes()) / state;
  }
  if (kind == "switch" || kind == "rollback") note_newcomers_in_use(event.layout());
  if (kind != "rollback") return;
  count("rollbacks");
  figures["recovery_s"] = cluster_.now() - scene_->crashed_at;
}

void Director::on_record(const wire::Record& before, const wire::Record& written) {
  // A commit that a loss overtakes has put nobody to work.
  if (written.era() != before.era()) first_layouts_.clear();
  if (written.layout().number() == before.layout().number()) return;
  for (const NodeId node : written.layout().nodes())
    first_layouts_.try_emplace(node, written.layout().number());
}

void Director::note_newcomers_in_use(std::uint64_t layout) {
  auto& waits = scene_->waits;
  std::erase_if(scene_->newcomers, [&](const auto& newcomer) {
    const auto& [process, started_at] = newcomer;
    const auto first = first_layouts_.find(process->id());
    if (first == first_layouts_.end() || first->second > layout) return false;
    waits.push_back(cluster_.now() - started_at);
    if (story_.verbose) {
      fmt::print(stderr, "{:9.3f} IN USE {} after {:.1f} s\n", cluster_.now(),
                 process->machine().name, waits.back());
    }
    return true;
  });
  if (waits.empty()) return;
  std::ranges::sort(waits);
  scene_->figures["in_use_s"] = waits.back();
  scene_->figures["half_in_use_s"] = waits[waits.size() / 2];
}

void Director::on_reply(const wire::Request& /*asked*/, const wire::Reply& reply,
                        Seconds /*asked_at*/) {
  scene_->figures["estimate_s"] = reply.estimate_s();
}

void Director::on_delivery(NodeId /*from*/, const Process& to, const wire::Message& message) {
  if (resting_ || !message.has_chunk() || cluster_.now() < scene_->began_at) return;
  const Fabric& fabric = cluster_.scenario().fabric;
  auto& seconds = scene_->received[to.id()];
  seconds.resize(static_cast<std::size_t>(cluster_.now() - scene_->began_at) + 1);
  seconds.back() +=
      static_cast<double>(message.chunk().size()) * fabric.chunk_scale / fabric.link_bytes_per_s;
}

void Director::on_exit(const Process& process, const protocol::Outcome& outcome) {
  if (outcome.kind != protocol::Outcome::Kind::kDone) {
    cluster_.fail("story: {} stopped, as {}", process.machine().name, outcome.why);
  }
  if (resting_) return;
  scene_->held_node_s += held_s(process);
  scene_->figures["all_gone_s"] = cluster_.now() - scene_->began_at;
  const auto signalled = scene_->signalled_at.find(&process);
  const bool was_signalled = signalled != scene_->signalled_at.end();
  scene_->releases.push_back(cluster_.now() -
                             (was_signalled ? signalled->second : scene_->began_at));
}

void Director::step_ended(const wire::Event& event) {
  const auto last_end = std::exchange(last_end_, event.t());
  // A layout's first census comes in its second superstep, and is a cost of the start.
  if (event.step() == 2 && !scene_) figures_["start"].update(meter_.take());
  if (event.step() <= 2 && !scene_) return;
  if (!last_end || cluster_.scenario().workload.has_end()) return;

  const Superstep step{event.t() - *last_end, event.nodes()};
  (resting_ ? rest_ : scene_->steps).push_back(step);
  if (!resting_ && is_at_rest(event)) end_scene();
  if (std::ssize(rest_) == story_.rest_steps) end_rest();
}

bool Director::is_at_rest(const wire::Event& step) const {
  const auto& record = cluster_.record();
  const auto is_settled = [](const auto& member) {
    return member.working() && !member.has_deadline();
  };
  // After a recovery, the load is balanced only once a few supersteps have measured it.
  const bool is_even =
      scene_->crashed_at == 0 || scene_->figures["resizes"] > 0 || scene_->steps.size() > 3;
  return cluster_.now() > scene_->cues_end_at && !client_.waiting() && is_even &&
         record.state() == wire::RUNNING && record.resizes().empty() &&
         step.layout() == record.layout().number() &&
         std::ssize(cluster_.alive()) == record.members_size() &&
         std::ranges::all_of(record.members(), is_settled);
}

Seconds Director::held_s(const Process& process) const {
  return cluster_.now() - std::max(process.started_at(), scene_->boundary);
}

void Director::end_scene() {
  resting_ = true;
  auto& figures = scene_->figures;
  figures.update(meter_.take());
  figures["took_s"] = cluster_.now() - scene_->began_at;
  if (scene_->crashed_at == 0) {
    const double useful = scene_->before.took * scene_->before.nodes;
    double lost = scene_->held_node_s - useful * static_cast<double>(scene_->steps.size());
    for (const Process* process : cluster_.alive()) lost += held_s(*process);
    figures["lost_node_s"] = lost;
  }
  const auto& releases = scene_->releases;
  if (releases.empty()) return;
  figures["release_s"] = std::ranges::max(releases);
  figures["release_mean_s"] =
      std::reduce(releases.begin(), releases.end()) / static_cast<double>(releases.size());
  judge_links(std::ranges::max(releases));
}

/// What tiles took of the links into the nodes that stay, until the last release.
void Director::judge_links(Seconds release_s) {
  constexpr std::size_t kRowSeconds = 4;
  const auto until = static_cast<std::size_t>(release_s) + 1;
  double sum = 0;
  for (std::size_t from = 0; from < until; from += kRowSeconds) {
    std::vector<double> used;
    for (const Process* process : cluster_.alive()) {
      auto& seconds = scene_->received[process->id()];
      seconds.resize(until);
      const auto row = std::span(seconds).subspan(from, std::min(kRowSeconds, until - from));
      used.push_back(std::reduce(row.begin(), row.end()));
    }
    const double mean = std::reduce(used.begin(), used.end()) / static_cast<double>(used.size());
    sum += mean;
    if (story_.verbose) {
      const auto [least, most] = std::ranges::minmax(used);
      fmt::print(stderr, "LINKS from {:3} s: {:.2f}, from {:.2f} to {:.2f}\n", from,
                 mean / kRowSeconds, least / kRowSeconds, most / kRowSeconds);
    }
  }
  scene_->figures["links_used"] = sum / release_s;
}

void Director::end_rest() {
  std::ranges::sort(rest_, {}, &Superstep::took);
  const Superstep usual = rest_[rest_.size() / 2];
  auto costs = meter_.take(story_.rest_steps);
  costs["superstep_s"] = usual.took;
  costs["nodes"] = usual.nodes;
  rest_.clear();
  if (scene_) {
    judge_stalls(usual);
    scene_->figures["rest"] = costs;
    figures_["acts"].push_back(scene_->figures);
  } else {
    figures_["rest"] = costs;
  }
  if (next_act_ < story_.acts.size()) return begin(story_.acts[next_act_++], usual);
  cluster_.scenario().workload.end_soon();
}

/// A size at which the job never rested is taken to be as efficient as the one before the act.
void Director::judge_stalls(const Superstep& after) {
  const Superstep& before = scene_->before;
  Seconds longest = 0;
  Seconds strict = 0;
  Seconds last_baseline = before.took;
  for (const Superstep& step : scene_->steps) {
    const Seconds baseline =
        step.nodes == after.nodes ? after.took : before.took * before.nodes / step.nodes;
    longest = std::max(longest, step.took);
    strict = std::max(strict, step.took - std::max(baseline, last_baseline));
    last_baseline = baseline;
  }
  scene_->figures["stall_s"] = std::max(0.0, longest - std::max(before.took, after.took));
  scene_->figures["strict_stall_s"] = strict;
}

}  // namespace bellows::sim
