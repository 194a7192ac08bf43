#include "protocol/coordinator/release/outlook.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <numeric>
#include <ranges>
#include <utility>

#include "plan/planner.hpp"
#include "protocol/coordinator/costs/tuning.hpp"
#include "protocol/coordinator/record/roster.hpp"

namespace bellows::protocol {
namespace {

/// A checkpoint. Until the job has timed one, each owner is taken to have a slow way to the disk.
Seconds time_to_write(const CoordinatorState& state, const plan::Problem& problem) {
  if (state.order().checkpoint_s() > 0) return state.order().checkpoint_s();
  const double bytes = std::reduce(problem.bytes.begin(), problem.bytes.end(), 0.0);
  const auto owners = std::max<std::size_t>(1, owner_count(state.draft().layout()));
  return bytes / static_cast<double>(owners) / tuning::kAssumedLinkBytesPerS;
}

}  // namespace

Outlook::Outlook(const CoordinatorState& state, const Survey& survey)
    : situation_(survey.situation()),
      pulse_(survey.pulse()),
      room_(survey.save_room()),
      coordinator_(situation_.index_of(state.context.self())),
      time_to_suspend_(2 * state.order().step_s() + time_to_write(state, situation_.problem)) {}

void Outlook::suppose_leaving_at(plan::NodeIndex index) {
  situation_.problem.nodes.at(index).leaving = true;
  room_.nodes.at(index).is_leaving = true;
}

std::optional<Seconds> Outlook::time_to_drain() const {
  plan::Problem problem = situation_.problem;
  if (!plan::fits(problem)) return std::nullopt;
  if (problem.owners.empty()) return 0;
  // The tiles of lost nodes will be somewhere by then.
  std::ranges::replace(problem.owners, plan::kNobody, 0);
  return plan::estimate_release(problem, pulse_).released;
}

bool Outlook::tell(wire::Reply& reply, std::optional<Seconds> drain, Seconds within,
                   Seconds spent) const {
  reply.set_estimate_s(drain.value_or(time_to_suspend_));
  if (!drain) {
    reply.set_warning("the job does not fit on what remains, so it will checkpoint and suspend");
  } else if (!room_.suffices()) {
    reply.set_warning(
        "the nodes that remain have too little memory and --scratch for a save, so saves will "
        "fail; release fewer, or suspend the job");
  } else if (spent + *drain > within) {
    reply.set_warning(
        fmt::format("the deadline of {:g} s cannot be met safely: the estimate is {:.1f} s. The "
                    "job will hurry, write its last save to disk, and let go of the nodes as soon "
                    "as that is safe",
                    within, *drain));
    return true;
  }
  return false;
}

std::uint32_t Outlook::staying() const {
  return std::ranges::count(situation_.problem.nodes, false, &plan::Node::leaving);
}

double Outlook::slowdown() const {
  return situation_.problem.owners.empty() ? 1 : plan::slowdown_of_release(situation_.problem);
}

wire::Returnable Outlook::returnable() const {
  const auto order =
      plan::choose_leavers(situation_.problem, std::max(1U, staying()) - 1, coordinator_);
  // By bisection. A few more leavers can be quicker, so a larger number than it finds may do too.
  const auto most_within = [&](Seconds within, std::uint32_t limit) {
    const auto can_go = [&](std::uint32_t count) {
      Outlook after = *this;
      for (const auto index : order | std::views::take(count)) after.suppose_leaving_at(index);
      const auto drain = after.time_to_drain();
      return drain && *drain <= within && after.room_.suffices();
    };
    if (limit == 0 || can_go(limit)) return limit;
    return *std::ranges::partition_point(std::views::iota(1U, limit + 1), can_go) - 1;
  };
  const std::uint32_t most = most_within(kNever, order.size());
  wire::Returnable returnable;
  returnable.set_fewest(staying() - most);
  returnable.set_within_120_s(most_within(120, most));
  returnable.set_within_30_s(most_within(30, returnable.within_120_s()));
  return returnable;
}

void forecast_release(const CoordinatorState& state, const Survey& survey, Seconds within,
                      wire::Reply& reply) {
  Outlook outlook(state, survey);
  for (const NodeId node : reply.ids()) outlook.suppose_leaving(node);
  const auto drain = outlook.time_to_drain();
  const auto is_working = [&](NodeId node) { return state.member(node)->working(); };
  if (std::ranges::any_of(reply.ids(), is_working)) outlook.tell(reply, drain, within, 0);

  auto& forecast = *reply.mutable_forecast();
  forecast.set_nodes_after(drain ? outlook.staying() : 0);
  const wire::Speed now = state.speeds.describe().now();
  const bool is_measured = std::cmp_equal(now.nodes(), state.draft().members_size());
  forecast.set_step_s(is_measured ? now.step_s() : state.tempo.usual_s());
  if (!drain) return;
  // Only kernels take longer on fewer nodes. What the job was seen to do there is better still.
  const Seconds busiest_s =
      std::min(forecast.step_s(), is_measured ? now.busiest_s() : state.tempo.mean_busiest_s());
  forecast.set_step_s_after(
      state.speeds.step_s_on(outlook.staying())
          .value_or(forecast.step_s() + busiest_s * (outlook.slowdown() - 1)));
}

}  // namespace bellows::protocol
