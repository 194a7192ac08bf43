#include "script.hpp"

#include <cstdlib>

#include "protocol/core/view.hpp"
#include "sim/checks/checks.hpp"

namespace bellows::sim {
namespace {

Scenario make_scenario(int nodes, int machines, int rack_size, Seconds timeout) {
  Scenario scenario{.workload = Workload(64)};
  for (std::uint32_t host = 0; std::cmp_less(host, machines); ++host)
    scenario.machines.push_back({.host = host, .rack = rack_size > 0 ? host / rack_size : 0});
  scenario.settings.set_job_id("scripted");
  scenario.settings.set_nodes(nodes);
  scenario.settings.set_save_every(2);
  scenario.settings.set_failure_timeout_s(timeout);
  *scenario.settings.mutable_schema() = scenario.workload.schema();
  const grid::Engine& engine = scenario.workload.engine();
  const TileId tiles = engine.tiling().tile_count();
  scenario.kernel_s.assign(tiles, 0.5 * nodes / tiles);
  scenario.fabric.latency = 1e-3;
  scenario.fabric.timeout = timeout;
  if (rack_size > 0) scenario.fabric.uplink_bytes_per_s = scenario.fabric.link_bytes_per_s / 2;
  // A tile takes a twentieth of a second to cross a link.
  scenario.fabric.chunk_scale =
      0.05 * scenario.fabric.link_bytes_per_s / static_cast<double>(engine.packed_bytes(0));
  scenario.memory_bytes = scenario.shelf_bytes = std::uint64_t{1} << 32;
  scenario.ledger_latency = scenario.disk_latency = 0.01;
  return scenario;
}

}  // namespace

void Script::begin(int nodes, int spare_machines, int rack_size) {
  cluster_ = std::make_unique<Cluster>(
      GetParam(),
      [&](Random&) {
        auto scenario = make_scenario(nodes, nodes + spare_machines, rack_size, kTimeout);
        if (adjust_) adjust_(scenario);
        return scenario;
      },
      std::getenv("BELLOWS_TELL_STORY") != nullptr ? Verbosity::kStory : Verbosity::kQuiet);
  client_ = std::make_unique<Client>(*cluster_);
  for (const auto check : {check_answer, check_saves, check_catalog, check_apartness,
                           check_single_faults, check_layouts, check_snapshots})
    cluster_->add(*checks_.emplace_back(check(*cluster_)));
  if (checks_last_copy_) cluster_->add(*checks_.emplace_back(check_last_copy(*cluster_)));
  if (is_timed_) {
    auto drains = std::make_unique<DrainClock>(*cluster_);
    cluster_->add(*drains);
    for (const auto check : {check_stalls, check_releases})
      cluster_->add(*checks_.emplace_back(check(*cluster_, *drains)));
    checks_.push_back(std::move(drains));
  }
  cluster_->add(*this);
  if (prepare_) prepare_();
  start(0);
  run_until_event("joined");
  for (int number = 1; number < nodes; ++number) {
    start(number);
    run_until_event("joined");
  }
  const wire::Settings& settings = cluster_->scenario().settings;
  const bool saves = nodes > 1 && (!settings.has_save_every() || settings.save_every() > 0);
  run_until_event(saves ? "saved" : "step");
}

void Script::TearDown() {
  cluster_->scenario().workload.end_soon();
  run_until([&] { return cluster_->finished() && cluster_->alive().empty(); });
  if (cluster_->failure().empty()) cluster_->tell(&Watcher::on_end, cluster_->whole_history());
  const std::string& failure = cluster_->failure();
  if (!open_bug_) {
    EXPECT_EQ(failure, "");
    return;
  }
  const std::string page = "journal/bugs/" + open_bug_->page;
  ASSERT_NE(failure, "") << "This passes now. Take its mark away, and amend " << page;
  ASSERT_THAT(failure, ::testing::HasSubstr(open_bug_->words)) << "That is not the bug of " << page;
  GTEST_SKIP() << "Expected to fail (" << page << "): " << failure;
}

void Script::run_for(Seconds time) {
  const Seconds until = cluster_->now() + time;
  cluster_->timeline().at(until, [] {});
  run_until([&] { return cluster_->now() >= until; });
}

void Script::run_until(const std::function<bool()>& done) {
  constexpr Seconds kPatience = 300;
  const Seconds limit = cluster_->now() + kPatience;
  while (cluster_->failure().empty() && !done()) {
    if (cluster_->now() > limit) cluster_->fail("the script waited in vain");
    cluster_->timeline().step();
  }
}

void Script::run_until_event(const std::string& kind) {
  run_until([&, seen = events_.size()]() mutable {
    while (seen < events_.size() && events_[seen].event() != kind) ++seen;
    return seen < events_.size();
  });
}

bool Script::works(int number) {
  return machine(number).process != nullptr && node(number).gauges().tiles > 0;
}

Process& Script::owner_of(TileId tile) {
  return cluster_->process(protocol::owner_of(cluster_->record().layout(), tile));
}

TileId Script::first_tile_of(int number) {
  TileId tile = 0;
  while (&owner_of(tile) != &node(number)) ++tile;
  return tile;
}

bool Script::holds(int number, TileId tile) {
  if (machine(number).process == nullptr) return false;
  const protocol::Copies& copies = node(number).copies();
  const auto has_it = [&](const auto& save) {
    return copies.find(protocol::cut_of(save), tile) != nullptr;
  };
  return std::ranges::any_of(copies.inventory().saves(), has_it);
}

Process& Script::second_holder_of(TileId tile) {
  int number = 0;
  while (!holds(number, tile) || &node(number) == &owner_of(tile)) ++number;
  return node(number);
}

std::pair<std::vector<int>, std::vector<int>> Script::holders_and_others(int nodes) {
  TileId tile = 0;
  while (holds(0, tile)) ++tile;
  std::pair<std::vector<int>, std::vector<int>> sides;
  for (int number = 0; number < nodes; ++number)
    (holds(number, tile) ? sides.first : sides.second).push_back(number);
  BELLOWS_CHECK(sides.first.size() == 2);
  return sides;
}

void Script::cut(const std::vector<int>& near, const std::vector<int>& far, Seconds lasts) {
  const auto one_way = [&](Port from, Port to) {
    cluster_->network().cut(from, to);
    cluster_->timeline().after(lasts, [this, from, to] { cluster_->network().mend(from, to); });
  };
  for (const int a : near) {
    for (const int b : far) {
      one_way(machine(a).port, machine(b).port);
      one_way(machine(b).port, machine(a).port);
    }
  }
}

void Script::fill_disk(Seconds lasts) {
  cluster_->job_volume()->set_full(true);
  cluster_->timeline().after(lasts, [this] { cluster_->job_volume()->set_full(false); });
}

void Script::take_ledger_away(Seconds lasts) {
  cluster_->ledger().set_health(Ledger::Health::kAway);
  cluster_->timeline().after(lasts,
                             [this] { cluster_->ledger().set_health(Ledger::Health::kWell); });
}

Names Script::events(const std::string& kind) const {
  Names nodes;
  for (const auto& event : events_) {
    if (event.event() == kind) nodes.push_back(event.node());
  }
  return nodes;
}

Names Script::warnings() const {
  Names texts;
  for (const auto& event : events_) {
    if (event.event() == "warning") texts.push_back(event.why());
  }
  return texts;
}

void Script::on_reply(const wire::Request& asked, const wire::Reply& reply, Seconds) {
  if (asked.has_release()) releases_.push_back(reply);
}

}  // namespace bellows::sim
