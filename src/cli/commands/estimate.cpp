#include "cli/commands/estimate.hpp"

#include <memory>

#include "base/check.hpp"
#include "cli/commands/arguments.hpp"
#include "cli/show/json.hpp"
#include "cli/show/text.hpp"
#include "plan/sizing.hpp"

namespace bellows::cli {
namespace {

struct Question {
  std::uint64_t state_bytes = 0;
  std::uint32_t nodes = 0;
  double link_mbit = 0;
  double oversubscription = 1;
  std::uint64_t memory_bytes = 0;
  Seconds step_s = 0;
  Seconds within_s = 120;
  std::uint32_t release = 0;
  bool json = false;
};

Json to_json(const plan::Reclaim& reclaim) {
  return {{"nodes", reclaim.leavers},
          {"switched_s", reclaim.time.switched},
          {"released_s", reclaim.time.released},
          {"step_s", reclaim.new_step_s},
          {"share_bytes", static_cast<std::uint64_t>(reclaim.share_bytes)},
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

void answer(const Question& question) {
  const plan::JobShape job{.state_bytes = static_cast<double>(question.state_bytes),
                           .nodes = question.nodes,
                           .link_bytes_per_s = question.link_mbit * 1e6 / 8,
                           .oversubscription = question.oversubscription,
                           .memory_bytes = static_cast<double>(question.memory_bytes),
                           .step_s = question.step_s};
  if (question.release >= job.nodes) {
    throw Error("--release must leave some of the {} nodes", job.nodes);
  }
  const plan::Sizing sizing = plan::size_job(job, question.within_s);
  if (sizing.deepest.fit == plan::Fit::kNo) {
    throw Error("{} of state a node does not fit in {}: give more --nodes or --memory",
                bytes_text(sizing.deepest.share_bytes), bytes_text(question.memory_bytes));
  }
  const plan::Reclaim asked = plan::size_reclaim(job, question.release);
  if (question.json) {
    Json json = {{"save_s", sizing.save_s},
                 {"steps_per_save", sizing.steps_per_save},
                 {"deepest", to_json(sizing.deepest)}};
    if (asked.leavers > 0) json["release"] = to_json(asked);
    return print_json(json);
  }
  print_line(fmt::format("A save takes {}: one every {} at best", duration_text(sizing.save_s),
                         counted(sizing.steps_per_save, "superstep")));
  print_line(fmt::format("Deepest reclaim within {:g} s: {}", question.within_s,
                         sizing.deepest.leavers == 0 ? "none" : to_text(sizing.deepest)));
  if (asked.leavers > 0) print_line("The reclaim asked about: " + to_text(asked));
}

}  // namespace

void add_estimate_command(CLI::App& app) {
  const auto question = std::make_shared<Question>();
  CLI::App& command =
      *app.add_subcommand("estimate", "Tell how often a job could save, and how far shrink in time")
           ->group("Commands")
           ->footer(R"(It needs no job. Sizes count in 1024s, so 6 TB is 5588G.

Example:
  bellows estimate --state 5588G --nodes 256 --link-mbit 25000 --memory 477G --step 4)");
  const auto add = [&](const char* name, auto& value, const char* unit, const char* help) {
    return command.add_option(name, value, help)->option_text(unit);
  };
  const auto add_size = [&](const char* name, std::uint64_t& bytes, const char* help) {
    add(name, bytes, "SIZE", help)->required()->transform(CLI::AsSizeValue(false));
  };
  add_size("--state", question->state_bytes, "All the fields of the whole grid");
  add("--nodes", question->nodes, "N", "How many it runs on")
      ->required()
      ->check(between(2, 100'000));
  add("--link-mbit", question->link_mbit, "N", "One node's link")
      ->required()
      ->check(between(1e-3, 1e9));
  add_size("--memory", question->memory_bytes, "One node's memory");
  add("--step", question->step_s, "SECONDS", "A superstep on those nodes")
      ->required()
      ->check(between(1e-6, 1e9));
  add("--oversubscription", question->oversubscription, "X",
      "2 for rack uplinks at 2:1 (default: 1)")
      ->check(between(1, 1e3));
  add("--within", question->within_s, "SECONDS", "The deadline (default: 120)")
      ->check(between(0, 1e9));
  add("--release", question->release, "N", "Also tell how long this many would take to go");
  command.add_flag("--json", question->json, "Print JSON, for scripts");
  command.callback([question] { answer(*question); });
}

}  // namespace bellows::cli
