#include "scale/meter.hpp"

#include <algorithm>
#include <numeric>

#include "wire/record_codec.hpp"

namespace bellows::sim {
namespace {

bool is_control(const wire::Message& message) {
  return !(message.has_inputs() || message.has_following() || message.has_pull() ||
           message.has_offer() || message.has_grant() || message.has_chunk());
}

template <class Map, class Measure>
double most(const Map& map, Measure measure) {
  double most = 0;
  for (const auto& [key, value] : map) most = std::max(most, std::invoke(measure, value));
  return most;
}

Seconds mean(const std::vector<Seconds>& values) {
  return values.empty()
             ? 0
             : std::reduce(values.begin(), values.end()) / static_cast<double>(values.size());
}

/// Of an even number, half way between the two in the middle.
Seconds middle(std::vector<Seconds> values) {
  std::ranges::sort(values);
  return values.empty() ? 0 : (values[(values.size() - 1) / 2] + values[values.size() / 2]) / 2;
}

}  // namespace

Seconds median(std::vector<Seconds> values) {
  std::ranges::sort(values);
  return values.empty() ? 0 : values[values.size() / 2];
}

nlohmann::json Meter::take(double per) {
  const Costs costs = std::exchange(costs_, {});
  return {{"messages", most(costs.loads, &Load::messages) / per},
          {"control_messages", most(costs.loads, &Load::control_messages) / per},
          {"control_bytes", most(costs.loads, &Load::control_bytes) / per},
          {"ledger_requests", costs.ledger_requests / per},
          {"connections", cluster_.network().most_open_connections()},
          {"member_connections",
           cluster_.network().most_open_connections(cluster_.record().coordinator())},
          {"accusations", costs.accusations},
          {"record_bytes", costs.record_bytes},
          {"news_bytes", costs.news_bytes},
          {"reduction_s", median(costs.reductions)},
          {"mean_reduction_s", mean(costs.reductions)},
          {"middle_reduction_s", middle(costs.reductions)},
          {"barrier_s", median(costs.barriers)},
          {"mean_barrier_s", mean(costs.barriers)},
          {"middle_barrier_s", middle(costs.barriers)},
          {"coordinator_call_s", costs.coordinator.longest_call},
          {"coordinator_load", most(costs.coordinator.by_second, std::identity())},
          {"member_call_s", costs.member.longest_call},
          {"member_load", most(costs.member.by_second, std::identity())},
          {"plan_s", costs.longest_plan}};
}

void Meter::on_delivery(NodeId from, const Process& to, const wire::Message& message) {
  for (const NodeId node : {from, to.id()}) {
    Load& load = costs_.loads[node];
    ++load.messages;
    if (!is_control(message)) continue;
    ++load.control_messages;
    load.control_bytes += static_cast<double>(message.ByteSizeLong());
  }
  if (message.has_suspicion()) ++costs_.accusations;
  costs_.news_bytes = std::max(costs_.news_bytes, message.news().packed().size());
  if (!message.order().has_cursor()) return;
  const Step step = message.order().cursor().step();
  if (std::exchange(heard_step_[to.id()], step) != step) last_told_ = cluster_.now();
}

void Meter::on_ledger_call(const Process& /*caller*/) {
  ++costs_.ledger_requests;
}

void Meter::on_task_done(const protocol::Task& task) {
  if (std::string_view(task.name) == "compute") last_computed_ = cluster_.now();
}

void Meter::on_timed(const Process& process, const char* task, Seconds took) {
  if (task != nullptr) {
    if (std::string_view(task) == "plan") costs_.longest_plan = std::max(costs_.longest_plan, took);
    return;
  }
  auto& processor =
      process.id() == cluster_.record().coordinator() ? costs_.coordinator : costs_.member;
  processor.longest_call = std::max(processor.longest_call, took);
  processor.by_second[{process.id(), static_cast<int>(cluster_.now())}] += took;
}

void Meter::on_superstep(Step /*ended*/) {
  if (step_computed_ > 0) costs_.barriers.push_back(last_told_ - step_computed_);
  step_computed_ = last_computed_;
  costs_.reductions.push_back(cluster_.now() - step_computed_);
}

void Meter::on_record(const wire::Record& /*before*/, const wire::Record& written) {
  costs_.record_bytes = std::max(costs_.record_bytes, wire::pack_record(written).size());
}

}  // namespace bellows::sim
