#include "protocol/coordinator/history/abridgement.hpp"

#include <algorithm>

#include "protocol/coordinator/history/tuning.hpp"

namespace bellows::protocol {
namespace {

/// The last gets the bytes of all.
wire::Event step_event(const wire::Event& abridged, Step step) {
  const auto& abridgement = abridged.abridgement();
  wire::Event event;
  event.set_t(abridged.t());
  if (step < abridged.step()) {
    const double part = static_cast<double>(step - abridgement.first_step()) /
                        static_cast<double>(abridged.step() - abridgement.first_step());
    event.set_t(abridgement.first_t() + part * (abridged.t() - abridgement.first_t()));
  }
  const auto bytes = [&](std::uint64_t all) { return step == abridged.step() ? all : 0; };
  event.set_event("step");
  event.set_step(step);
  event.set_layout(abridged.layout());
  event.set_nodes(abridged.nodes());
  event.set_halo_bytes(bytes(abridged.halo_bytes()));
  event.set_follow_bytes(bytes(abridged.follow_bytes()));
  event.set_seed_bytes(bytes(abridged.seed_bytes()));
  event.set_save_bytes(bytes(abridged.save_bytes()));
  return event;
}

wire::Event saved_event(Seconds at, Step step) {
  wire::Event event;
  event.set_t(at);
  event.set_event("saved");
  event.set_step(step);
  return event;
}

}  // namespace

wire::Event abridge(wire::Event step) {
  step.set_event("steps");
  step.mutable_abridgement()->set_first_step(step.step());
  step.mutable_abridgement()->set_first_t(step.t());
  step.mutable_abridgement()->set_first_serial(step.serial());
  return step;
}

bool extend(wire::Event& abridged, const wire::Event& next) {
  if (!abridged.has_abridgement()) return false;
  if (next.term() != abridged.term() || next.serial() != abridged.serial() + 1) return false;
  if (next.event() == "saved") {
    abridged.mutable_abridgement()->add_saves(next.step());
    abridged.mutable_abridgement()->add_save_places(next.serial() -
                                                    abridged.abridgement().first_serial());
  } else if (next.step() == abridged.step() + 1 && next.layout() == abridged.layout() &&
             next.step() - abridged.abridgement().first_step() < tuning::kMostStepsAbridged) {
    abridged.set_step(next.step());
    abridged.set_halo_bytes(abridged.halo_bytes() + next.halo_bytes());
    abridged.set_follow_bytes(abridged.follow_bytes() + next.follow_bytes());
    abridged.set_seed_bytes(abridged.seed_bytes() + next.seed_bytes());
    abridged.set_save_bytes(abridged.save_bytes() + next.save_bytes());
  } else {
    return false;
  }
  abridged.set_t(std::max(abridged.t(), next.t()));
  abridged.set_serial(next.serial());
  return true;
}

std::vector<wire::Event> unabridge(const wire::Event& abridged) {
  const auto& abridgement = abridged.abridgement();
  const Step first = abridgement.first_step();
  if (first > abridged.step() || abridged.step() - first >= tuning::kMostStepsAbridged) return {};
  std::vector<wire::Event> events;
  std::uint64_t place = 0;
  const auto add = [&](wire::Event event) {
    event.set_term(abridged.term());
    event.set_serial(abridgement.first_serial() + place);
    events.push_back(std::move(event));
  };
  const auto& save_places = abridgement.save_places();
  int save = 0;
  for (Step step = first; step <= abridged.step(); ++step) {
    add(step_event(abridged, step));
    // Saves that have been struck out keep their places, so that the steps keep their numbers.
    for (++place; save < save_places.size() && save_places[save] == place; ++place, ++save) {
      if (save < abridgement.saves_size())
        add(saved_event(events.back().t(), abridgement.saves(save)));
    }
  }
  return events;
}

}  // namespace bellows::protocol
