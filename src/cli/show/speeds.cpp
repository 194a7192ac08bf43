#include "cli/show/speeds.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "cli/show/text.hpp"
#include "wire/speeds.hpp"

namespace bellows::cli {
namespace {

/// Of a superstep. They add up to one.
struct Shares {
  explicit Shares(const wire::Speed& speed)
      : computing(wire::efficiency_of(speed)),
        imbalance(speed.step_s() > 0
                      ? std::clamp(speed.busiest_s() / speed.step_s(), computing, 1.0) - computing
                      : 0),
        overhead(1 - computing - imbalance) {}

  double computing;
  double imbalance;  ///< Waiting for the busiest node's kernels.
  double overhead;   ///< The rest, in which even that node waits.
};

/// How many times as many node-seconds the same kernels take.
double kernel_slowdown(const wire::Grow& grow) {
  const double before = grow.before().computing_s() * grow.before().nodes();
  return before > 0 ? grow.after().computing_s() * grow.after().nodes() / before : 1;
}

}  // namespace

std::string percent_text(double share) {
  return fmt::format("{:.0f}%", 100 * share);
}

std::string efficiency_text(const wire::Speed& speed) {
  return fmt::format("{} of the time on {} is computing", percent_text(wire::efficiency_of(speed)),
                     counted(speed.nodes(), "node"));
}

std::string grow_text(const wire::Grow& grow) {
  constexpr double kNotableSlowdown = 1.25;
  const std::string sizes =
      fmt::format("{} to {} nodes", grow.before().nodes(), grow.after().nodes());
  const std::string times =
      fmt::format("a superstep went from {} to {}", duration_text(grow.before().step_s()),
                  duration_text(grow.after().step_s()));
  if (!wire::gained_nothing(grow)) {
    return fmt::format("{} made the job {:.2f} times as fast, of a possible {:.2f}: {}", sizes,
                       wire::speedup_of(grow), wire::ideal_speedup_of(grow), times);
  }
  const Shares shares(grow.after());
  std::string text = fmt::format(
      "{} gained nothing: {}, of which {} is computing, {} waiting for the busiest node, and {} "
      "waiting for messages, the program's loop and saves",
      sizes, times, percent_text(shares.computing), percent_text(shares.imbalance),
      percent_text(shares.overhead));
  if (kernel_slowdown(grow) < kNotableSlowdown) return text;
  return text + fmt::format(
                    "; the kernels take {:.1f} times as long in all, as when nodes share "
                    "processors",
                    kernel_slowdown(grow));
}

Json speeds_json(const wire::Speeds& speeds) {
  Json json{{"efficiency", speeds.has_now() ? Json(wire::efficiency_of(speeds.now())) : Json()},
            {"last_grow", Json()}};
  if (!speeds.has_last_grow()) return json;
  const wire::Grow& grow = speeds.last_grow();
  const Shares shares(grow.after());
  json["last_grow"] = {{"from", grow.before().nodes()},
                       {"to", grow.after().nodes()},
                       {"step_s_before", grow.before().step_s()},
                       {"step_s_after", grow.after().step_s()},
                       {"speedup", wire::speedup_of(grow)},
                       {"gained", !wire::gained_nothing(grow)},
                       {"computing", shares.computing},
                       {"imbalance", shares.imbalance},
                       {"overhead", shares.overhead},
                       {"kernel_slowdown", kernel_slowdown(grow)}};
  return json;
}

}  // namespace bellows::cli
