#include "protocol/coordinator/office/abridgement.hpp"

#include <algorithm>

#include "protocol/core/tuning.hpp"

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

}  // namespace

wire::Event abridge(wire::Event step) {
  step.set_event("steps");
  step.mutable_abridgement()->set_first_step(step.step());
  step.mutable_abridgement()->set_first_t(step.t());
  return step;
}

bool extend(wire::Event& abridged, const wire::Event& next) {
  if (!abridged.has_abridgement()) return false;
  if (next.event() == "saved") {
    abridged.mutable_abridgement()->add_saves(next.step());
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
  return true;
}

std::vector<wire::Event> unabridge(const wire::Event& abridged, const store::Summary& history) {
  const auto& abridgement = abridged.abridgement();
  const Step first = abridgement.first_step();
  const bool is_old = store::microseconds_of(abridged) <= history.microseconds;
  if (is_old && abridged.step() <= history.last_step) return {};
  if (first > abridged.step() || abridged.step() - first >= tuning::kMostStepsAbridged) return {};
  // Nothing else was logged among them, so if the history has some, it ends with those.
  wire::Event beginning;
  beginning.set_t(abridgement.first_t());
  const bool has_some = store::microseconds_of(beginning) <= history.microseconds;
  std::vector<wire::Event> events;
  auto save = abridgement.saves().begin();
  for (Step step = first; step <= abridged.step(); ++step) {
    wire::Event event = step_event(abridged, step);
    event.set_t(std::max(event.t(), 1e-6 * static_cast<double>(history.microseconds)));
    const bool is_logged = has_some && step <= history.reached;
    if (!is_logged) events.push_back(event);
    if (is_logged && step < abridged.step()) continue;
    for (; save != abridgement.saves().end() && (*save <= step || step == abridged.step());
         ++save) {
      if (has_some && *save <= history.saved) continue;
      wire::Event& saved = events.emplace_back();
      saved.set_t(event.t());
      saved.set_event("saved");
      saved.set_step(*save);
    }
  }
  return events;
}

}  // namespace bellows::protocol
