#include "sim/world/cluster.hpp"

#include <algorithm>
#include <cstdio>

#include "protocol/core/view.hpp"
#include "wire/record_codec.hpp"

namespace bellows::sim {
namespace {

std::string summarise(const wire::Record& record) {
  std::string text =
      fmt::format("term {} version {} era {} {} layout {}:", record.term(), record.version(),
                  record.era(), wire::JobState_Name(record.state()), record.layout().number());
  for (const wire::Member& member : record.members()) {
    const auto& layout = record.layout();
    const auto index =
        std::ranges::find(layout.nodes(), member.info().id()) - layout.nodes().begin();
    text += fmt::format(
        " {}#{}={}{}{}", member.info().name(), member.info().id() % 1000,
        member.working() ? std::to_string(std::ranges::count(layout.owners(), index)) : "new",
        member.has_deadline() ? ",leaving" : "",
        member.info().id() == record.coordinator() ? ",coordinator" : "");
  }
  if (record.early_cut() != 0) text += fmt::format(" [early cut {}]", record.early_cut());
  if (record.state() == wire::RECOVERING && record.restore().cut() != 0)
    text += fmt::format(" [from cut {}]", record.restore().cut());
  for (const wire::Resize& resize : record.resizes()) {
    text += fmt::format(" [{} {}: {} tiles]", resize.wave() ? "wave" : "resize", resize.id(),
                        resize.tiles_size());
  }
  return text;
}

std::vector<wire::Event> read_events(store::HistoryReader& reader) {
  std::vector<wire::Event> events;
  reader.read_new(
      [&](std::string_view line) { events.push_back(store::parse_event(line).value()); });
  return events;
}

}  // namespace

Cluster::Cluster(std::uint64_t seed, const Overrides& overrides, Verbosity verbosity)
    : Cluster(seed, [&](Random& random) { return draw_scenario(random, overrides); }, verbosity) {}

Cluster::Cluster(std::uint64_t seed, const std::function<Scenario(Random&)>& make_scenario,
                 Verbosity verbosity)
    : verbosity_(verbosity),
      random_(seed),
      scenario_(make_scenario(random_)),
      network_(timeline_, random_, scenario_.fabric),
      ledger_(timeline_, random_, scenario_.ledger_latency,
              [this](const Bytes& value, bool was_overtaken) { on_write(value, was_overtaken); }),
      job_disk_(std::make_shared<Volume::Mount>(job_volume_, 0)),
      history_(*job_disk_) {
  if (verbosity_ != Verbosity::kQuiet) print(describe(scenario_));
  for (const MachineSpec& spec : scenario_.machines) {
    machines_.push_back(
        {.spec = spec,
         .name = "n" + std::to_string(machines_.size()),
         .port = network_.add_port(scenario_.fabric.is_uplink_per_host ? spec.host : spec.rack),
         .clock_skew = random_.chance(0.3) ? random_.uniform(-300, 300) : 0});
    network_.narrow(machines_.back().port, spec.link_share);
  }
  scenario_.workload.watch_supersteps([this](Step step) { tell(&Watcher::on_superstep, step); });
}

void Cluster::start(Machine& machine, const Process* earlier, protocol::Node::Legacy legacy) {
  if (machine.process != nullptr) return;
  // Random like a real one, but its last digits count the incarnations, for whoever reads a trace.
  const NodeId id = (1 + random_.below(999)) * 1000000 + processes_.size() + 1;
  note("{} starts as {}", machine.name, id);
  machine.process =
      (processes_[id] = std::make_unique<Process>(*this, machine, id, earlier, std::move(legacy)))
          .get();
}

std::vector<Process*> Cluster::alive() {
  std::vector<Process*> alive;
  for (const Machine& machine : machines_) {
    if (machine.process != nullptr) alive.push_back(machine.process);
  }
  return alive;
}

const wire::Member* Cluster::member(NodeId id) const {
  const auto found =
      std::ranges::find(record_.members(), id, [](auto& m) { return m.info().id(); });
  return found == record_.members().end() ? nullptr : &*found;
}

void Cluster::on_write(const Bytes& value, bool was_overtaken) {
  auto written = wire::unpack_record(value);
  if (!written) return fail("ledger: a record that cannot be read was written");
  // As if only its lists of tiles could be compressed: the rest may be a program's own output.
  constexpr std::size_t kMostThatEtcdTakes = 1536 << 10;
  std::size_t bytes = written->ByteSizeLong();
  if (bytes > kMostThatEtcdTakes) {
    wire::Record tiles;
    *tiles.mutable_layout() = written->layout();
    *tiles.mutable_resizes() = written->resizes();
    *tiles.mutable_target() = written->target();
    bytes += wire::pack_record(tiles).size() - tiles.ByteSizeLong();
  }
  if (bytes > kMostThatEtcdTakes) return fail("ledger: a record of {} bytes was written", bytes);
  // An old swap that finds its old stamp again decides nothing. It is part of the going back.
  if (was_overtaken && !protocol::is_newer(*written, record_)) return;
  const wire::Record before = std::exchange(record_, std::move(*written));
  if (verbosity_ != Verbosity::kQuiet) print("ledger: " + summarise(record_));
  tell(&Watcher::on_record, before, record_);
}

void Cluster::read_history() {
  for (const wire::Event& event : read_events(history_)) {
    if (verbosity_ != Verbosity::kQuiet) print("history: " + event.ShortDebugString());
    finished_ = finished_ || event.event() == "finished";
    tell(&Watcher::on_event, event);
  }
}

std::vector<wire::Event> Cluster::whole_history() {
  store::HistoryReader reader(*job_disk_);
  return read_events(reader);
}

void Cluster::trace(const std::string& from, const std::string& to,
                    const wire::Message& message) const {
  if (verbosity_ != Verbosity::kMessages) return;
  constexpr std::size_t kLongest = 600;
  print(fmt::format("    {} -> {} {}", from, to, message.ShortDebugString().substr(0, kLongest)));
}

void Cluster::print(const std::string& line) const {
  fmt::print("{:9.4f} {}\n", now(), line);
  std::fflush(stdout);  // A broken invariant aborts, and the last lines matter most.
}

}  // namespace bellows::sim
