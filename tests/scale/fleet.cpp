#include "scale/fleet.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace bellows::sim {
namespace {

/// The first request comes this long after a save for which the load has been evened out.
constexpr Step kEvenFrom = 4;
constexpr Seconds kWarmUp = 60;

int turns_in(const Stream& stream) {
  return stream.lasts_s > 0 ? static_cast<int>(std::ceil(stream.lasts_s / stream.every_s)) : 0;
}

}  // namespace

Fleet::Fleet(Cluster& cluster, const Story& story)
    : cluster_(cluster), story_(story), client_(cluster, false) {
  cluster.add(*this);
  add_machine();
  // So that a stable node coordinates.
  cluster.timeline().after(1, [this] {
    while (std::cmp_less(next_machine_, story_.nodes)) add_machine();
  });
}

int Fleet::replacements(const Stream& stream) {
  return turns_in(stream) * stream.each + stream.burst;
}

void Fleet::add_machine() {
  Machine& machine = cluster_.machines()[next_machine_++];
  cluster_.start(machine);
  if (machine.spec.preemptible) spot_.push_back(&machine);
}

void Fleet::begin() {
  is_on_ = true;
  timesheet_.set_counting(true);
  first_step_ = step_;
  saved_at_ = cluster_.now();
  for (int turn = 0; turn < turns_in(stream_); ++turn) {
    const Seconds at = (turn + cluster_.random().uniform(0, stream_.jitter)) * stream_.every_s;
    cluster_.timeline().after(at, [this, turn] { take_turn(turn + 1); });
  }
  for (int second = 0; second < stream_.lasts_s; ++second) {
    cluster_.timeline().after(second + 0.5, [this] { held_node_s_ += cluster_.alive().size(); });
  }
  cluster_.timeline().after(stream_.lasts_s, [this] { end(); });
  if (stream_.hiccup_every_s > 0) await_hiccup();
}

void Fleet::await_hiccup() {
  cluster_.timeline().after(cluster_.random().uniform(0, 2 * stream_.hiccup_every_s), [this] {
    if (!is_on_) return;
    Machine& machine = cluster_.machines()[cluster_.random().below(stream_.stable)];
    machine.slowdown = 4;
    cluster_.timeline().after(2 * story_.superstep_s, [&machine] { machine.slowdown = 1; });
    await_hiccup();
  });
}

void Fleet::take_turn(int turn) {
  if (!is_on_) return;
  cluster_.random().shuffle(spot_);
  const auto count = std::min<std::ptrdiff_t>(
      std::ssize(spot_), turn == stream_.burst_turn ? stream_.burst : stream_.each);
  const std::vector taken(spot_.end() - count, spot_.end());
  spot_.resize(spot_.size() - taken.size());
  if (taken.empty()) return;
  turn == stream_.crash_turn ? taken[0]->process->crash() : give_notice(taken);
  for (std::size_t i = 0; i < taken.size(); ++i)
    cluster_.timeline().after(stream_.replaced_after_s, [this] {
      if (is_on_) add_machine();
    });
}

void Fleet::give_notice(const std::vector<Machine*>& taken) {
  wire::Request request;
  request.mutable_release()->set_within_s(stream_.notice_s);
  for (Machine* machine : taken) {
    Process* process = machine->process;
    request.mutable_release()->add_names(machine->name);
    asked_at_[process] = cluster_.now();
    cluster_.timeline().after(stream_.notice_s, [this, process] {
      if (!process->alive()) return;
      if (story_.verbose) fmt::print(stderr, "KILLED {}\n", process->machine().name);
      count("killed");
      process->crash();
    });
  }
  client_.ask(request);
}

void Fleet::end() {
  is_on_ = false;
  const double useful = (static_cast<double>(step_) - static_cast<double>(first_step_)) *
                        story_.superstep_s * story_.nodes;
  figures_["useful"] = useful / held_node_s_;
  figures_["time"] = timesheet_.figures();
  note_most("longest_step_s", cluster_.now() - stepped_at_);
  note_most("longest_unsaved_s", cluster_.now() - saved_at_);
  if (!releases_.empty()) {
    figures_["release_s"] = std::ranges::max(releases_);
    figures_["release_mean_s"] =
        std::reduce(releases_.begin(), releases_.end()) / static_cast<double>(releases_.size());
  }
  cluster_.scenario().workload.end_soon();
}

void Fleet::note_most(const char* name, Seconds time) {
  figures_[name] = std::max(figures_.value(name, 0.0), time);
}

void Fleet::on_event(const wire::Event& event) {
  if (story_.verbose) fmt::print(stderr, "{:9.3f} {}\n", cluster_.now(), event.ShortDebugString());
  const std::string& kind = event.event();
  if (kind == "step" || kind == "rollback") step_ = event.step();
  if (kind == "saved" && event.step() >= kEvenFrom && !std::exchange(is_scheduled_, true))
    cluster_.timeline().after(kWarmUp, [this] { begin(); });
  if (kind == "step" && is_on_) note_most("longest_step_s", event.t() - stepped_at_);
  if (kind == "step" || kind == "rollback") stepped_at_ = event.t();
  if (!is_on_) return;
  if (kind == "saved") note_most("longest_unsaved_s", cluster_.now() - saved_at_);
  if (kind == "saved") saved_at_ = cluster_.now();
  static const std::map<std::string, const char*> kCounted = {
      {"resize_begin", "resizes"},  {"resize_abort", "aborts"}, {"rollback", "rollbacks"},
      {"saved", "saves"},           {"exposed", "exposed"},     {"warning", "warnings"},
      {"checkpoint", "checkpoints"}};
  if (kCounted.contains(kind)) count(kCounted.at(kind));
}

void Fleet::on_exit(const Process& process, const protocol::Outcome& /*outcome*/) {
  if (const auto asked = asked_at_.extract(&process))
    releases_.push_back(cluster_.now() - asked.mapped());
}

}  // namespace bellows::sim
