#include "base/check.hpp"
#include "cli/commands/commands.hpp"
#include "cli/show/json.hpp"
#include "cli/show/text.hpp"
#include "plan/sizing.hpp"

namespace bellows::cli {
namespace {

Json to_json(const plan::Reclaim& reclaim) {
  return {{"nodes", reclaim.leavers},
          {"switched_s", reclaim.time.switched},
          {"released_s", reclaim.time.released},
          {"step_s", reclaim.new_step_s},
          {"share_bytes", static_cast<std::uint64_t>(reclaim.share_bytes)},
          {"scratch_bytes", static_cast<std::uint64_t>(reclaim.scratch_bytes)},
          {"fits", reclaim.fit != plan::Fit::kNo},
          {"spills", reclaim.fit == plan::Fit::kSpills}};
}

std::string to_text(const plan::Reclaim& reclaim) {
  const std::string share = bytes_text(reclaim.share_bytes);
  if (reclaim.fit == plan::Fit::kNo) {
    return fmt::format("{} cannot go: those left have no room for {} each",
                       counted(reclaim.leavers, "node"), share);
  }
  return fmt::format("{} in {:.0f} s; then {} a node{}, and supersteps of {}",
                     counted(reclaim.leavers, "node"), reclaim.time.released, share,
                     reclaim.fit == plan::Fit::kSpills ? " with saves spilling to disk" : "",
                     duration_text(reclaim.new_step_s));
}

}  // namespace

void print_estimate(const EstimateOptions& options) {
  const plan::JobShape job{.state_bytes = static_cast<double>(options.state_bytes),
                           .frame_bytes = static_cast<double>(options.frame_bytes),
                           .nodes = options.nodes,
                           .link_bytes_per_s = options.link_mbit * 1e6 / 8,
                           .oversubscription = options.oversubscription,
                           .memory_bytes = static_cast<double>(options.memory_bytes),
                           .step_s = options.step_s,
                           .carried_bytes_per_s = options.lanes_mbit * 1e6 / 8};
  if (options.release >= job.nodes) {
    throw Error("--release must leave some of the {} nodes", job.nodes);
  }
  const plan::Sizing sizing = plan::size_job(job, options.within_s);
  if (sizing.deepest.fit == plan::Fit::kNo) {
    throw Error("{} of state a node does not fit in {}: give more --nodes or --memory",
                bytes_text(sizing.deepest.share_bytes), bytes_text(options.memory_bytes));
  }
  const plan::Reclaim asked = plan::size_reclaim(job, options.release);
  if (options.json) {
    Json json = {{"save_s", sizing.save_s},
                 {"frames_s", sizing.frames_s},
                 {"steps_per_save", sizing.steps_per_save},
                 {"deepest", to_json(sizing.deepest)}};
    if (asked.leavers > 0) json["release"] = to_json(asked);
    return print_json(json);
  }
  print_line(fmt::format("A save takes {}: one every {} at best", duration_text(sizing.save_s),
                         counted(sizing.steps_per_save, "superstep")));
  if (options.frame_bytes > 0) {
    print_line(fmt::format(
        "Frames are saved once, in {} altogether, and need up to {} of --scratch a node; {} after "
        "the deepest reclaim",
        duration_text(sizing.frames_s), bytes_text(plan::size_reclaim(job, 0).scratch_bytes),
        bytes_text(sizing.deepest.scratch_bytes)));
  }
  print_line(fmt::format("Deepest reclaim within {:g} s: {}", options.within_s,
                         sizing.deepest.leavers == 0 ? "none" : to_text(sizing.deepest)));
  if (asked.leavers > 0) print_line("The reclaim asked about: " + to_text(asked));
}

}  // namespace bellows::cli
