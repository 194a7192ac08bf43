#include "protocol/core/phase_times.hpp"

#include <algorithm>
#include <numeric>
#include <string>

namespace bellows::protocol {
namespace {

int phases_in(const wire::PhaseTimes& times) {
  return std::min({times.steps_size(), times.seconds_size(), times.computing_s_size()});
}

template <class Value>
void add_at(google::protobuf::RepeatedField<Value>& values, std::uint32_t phase, Value more) {
  const int at = static_cast<int>(phase);
  values.Resize(std::max(values.size(), at + 1), 0);
  values[at] += more;
}

}  // namespace

void count_superstep(wire::PhaseTimes& times, std::uint32_t phase, Seconds took,
                     Seconds computing_s) {
  add_at(*times.mutable_steps(), phase, std::uint64_t{1});
  add_at(*times.mutable_seconds(), phase, took);
  add_at(*times.mutable_computing_s(), phase, computing_s);
}

wire::PhaseTimes fuller_of(const wire::PhaseTimes& one, const wire::PhaseTimes& other,
                           std::uint32_t amendments) {
  const auto steps_in = [](const wire::PhaseTimes& times) {
    return std::reduce(times.steps().begin(), times.steps().end());
  };
  wire::PhaseTimes fuller;
  fuller.set_amendments(amendments);
  for (const auto* times : {&one, &other}) {
    if (times->amendments() == amendments && steps_in(*times) > steps_in(fuller)) fuller = *times;
  }
  return fuller;
}

std::vector<wire::PhaseStatus> describe_phases(const Context& context,
                                               const wire::PhaseTimes& times) {
  std::vector<wire::PhaseStatus> phases;
  if (times.amendments() != context.settings().amendments()) return phases;
  for (int number = 0; number < phases_in(times); ++number) {
    if (times.steps(number) == 0) continue;
    const std::string name = context.engine().phase_name(number);
    const auto same = std::ranges::find(phases, name, &wire::PhaseStatus::name);
    wire::PhaseStatus& phase = same != phases.end() ? *same : phases.emplace_back();
    phase.set_name(name);
    phase.set_steps(phase.steps() + times.steps(number));
    phase.set_seconds(phase.seconds() + times.seconds(number));
    // Without a barrier, some of a phase is computed before the one ahead of it has ended.
    const Seconds computing_s = std::min(times.computing_s(number), times.seconds(number));
    phase.set_computing_s(phase.computing_s() + computing_s);
  }
  return phases;
}

std::optional<Seconds> save_age(const Context& context, const wire::Order& order) {
  // A cursor that was saved before it was issued has no time.
  const Seconds ended_at = std::max(order.kept().cursor().issued_at(), order.kept().ordered_at());
  if (order.saved_step() == 0 || ended_at == 0) return std::nullopt;
  return std::max(0.0, context.job_time() - ended_at);
}

}  // namespace bellows::protocol
