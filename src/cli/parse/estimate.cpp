#include "cli/parse/estimate.hpp"

#include <memory>

#include "cli/parse/arguments.hpp"

namespace bellows::cli {

void add_estimate_command(CLI::App& app) {
  const auto options = std::make_shared<EstimateOptions>();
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
  add_size("--state", options->state_bytes, "All the fields and particles of the whole grid");
  add("--frames", options->frame_bytes, "SIZE",
      "All its stored frames, beside those (default: none)")
      ->transform(CLI::AsSizeValue(false));
  add("--nodes", options->nodes, "N", "How many it runs on")
      ->required()
      ->check(between(2, 100'000));
  add("--link-mbit", options->link_mbit, "N", "One node's link")
      ->required()
      ->check(between(1e-3, 1e9));
  add("--lanes-mbit", options->lanes_mbit, "N",
      "What one node's lanes were measured to carry (default: all the link can)")
      ->check(between(1e-3, 1e9));
  add_size("--memory", options->memory_bytes, "One node's memory");
  add("--step", options->step_s, "SECONDS", "A superstep on those nodes")
      ->required()
      ->check(between(1e-6, 1e9));
  add("--oversubscription", options->oversubscription, "X",
      "2 for rack uplinks at 2:1 (default: 1)")
      ->check(between(1, 1e3));
  add("--within", options->within_s, "SECONDS", "The deadline (default: 120)")
      ->check(between(0, 1e9));
  add("--release", options->release, "N", "Also tell how long this many would take to go");
  command.add_flag("--json", options->json, "Print JSON, for scripts");
  command.callback([options] { print_estimate(*options); });
}

}  // namespace bellows::cli
