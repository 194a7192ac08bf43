#include "options.hpp"

#include <CLI/CLI.hpp>

#include <algorithm>
#include <cmath>
#include <cstdlib>
#include <functional>
#include <iostream>
#include <stdexcept>

namespace kestrel {
namespace {

constexpr std::int64_t kDefaultIterations = 8;
constexpr int kThinnestPml = 4;

void add_job_options(CLI::App& app, Options& options) {
  auto* grid = app.add_option("--grid", options.grid,
                              "Cells along x, y and depth; 1 along y for 2-D [48,48,48]")
                   ->delimiter(',')
                   ->type_name("NX,NY,NZ");
  app.add_option("--state-mib", options.state_mib, "Pick a grid whose fields come to this size")
      ->check(CLI::Range(0.05, 1e9).description(""))
      ->excludes(grid);
  app.add_option("--shots-at-once", options.shots_at_once,
                 "Run so many shots side by side, each on a grid of its own [1]")
      ->type_name("N")
      ->check(CLI::Range(1, 10'000).description(""));
  app.add_option("--steps", options.steps, "Stop after this many supersteps")
      ->check(CLI::Range(0.0, 1e18).description(""));
  app.add_option("--iterations", options.iterations,
                 "Stop after this many updates of the model in each band [8, or with --steps and "
                 "one band no limit]")
      ->check(CLI::Range(0.0, 1e18).description(""));
}

void add_survey_options(CLI::App& app, Options& options) {
  const auto positive = CLI::Range(1e-6, 1e9).description("");
  app.option_defaults()->group("Survey");
  auto* model =
      app.add_option("--model", options.model_path, "Starting velocities, as SEG-Y, HDF5 or NetCDF")
          ->excludes("--state-mib");
  app.add_option("--model-dataset", options.model_dataset,
                 "Its name in the file [velocity, vp, or the only one]")
      ->type_name("NAME")
      ->needs(model);
  app.add_option("--velocity-unit", options.velocity_unit, "Of a model that states none [m/s]")
      ->check(CLI::IsMember({"m/s", "km/s", "ft/s"}))
      ->needs(model);
  auto* observed = app.add_option("--observed", options.observed_path,
                                  "Observed shots, as SEG-Y, HDF5 or NetCDF")
                       ->needs(model);
  app.add_option("--shots", options.shots,
                 "Shots that were observed, or in the synthetic survey [6]")
      ->check(CLI::Range(1, 10'000).description(""));
  app.add_option("--trace-count", options.trace_count,
                 "Traces that were observed, if SEG-Y does not say")
      ->needs(observed);
  auto* spacing =
      app.add_option("--spacing", options.spacing_m, "Metres between cells [by the model, or 10]")
          ->check(positive);
  app.add_option("--origin", options.origin_m,
                 "Where the first cell is, in metres [by the model, or 0,0,0]")
      ->delimiter(',')
      ->type_name("X,Y,Z");
  app.add_flag("--ignore-coordinates", options.ignore_coordinates,
               "Go by --spacing and --origin, whatever the model says")
      ->needs(model, spacing);
  app.add_option("--velocity-range", options.velocity_range, "Bounds in m/s [1500,3000]")
      ->delimiter(',')
      ->type_name("MIN,MAX")
      ->check(positive);
  app.add_option("--frequency", options.frequencies_hz,
                 "The source's peak in each band [by the grid]")
      ->delimiter(',')
      ->type_name("HZ,...")
      ->check(positive);
  app.add_option("--duration", options.duration_s, "Seconds of a shot [by the data or the grid]")
      ->check(positive);
  app.add_option("--sponge", options.sponge_cells, "Cells of absorbing edge [a sixth of the grid]")
      ->check(CLI::Range(0, 1'000'000).description(""));
  app.add_option("--pml", options.pml_cells, "Cells of perfectly matched layer, in its place")
      ->check(CLI::Range(kThinnestPml, 1'000'000).description(""))
      ->excludes("--sponge");
  app.add_flag("--free-surface", options.free_surface,
               "The top plane of cells reflects, as the sea's does");
  app.add_option("--min-offset", options.min_offset_m,
                 "Ignore receivers this near to the source [0]")
      ->type_name("M")
      ->check(CLI::Range(0.0, 1e9).description(""))
      ->needs(observed);
  app.add_flag("--nearest-cells", options.nearest_cells, "Move sources and receivers to cells")
      ->needs(observed);
}

void add_update_options(CLI::App& app, Options& options) {
  app.option_defaults()->group("Updates");
  app.add_option("--lbfgs", options.lbfgs, "Use L-BFGS, and remember this many steps")
      ->type_name("N")
      ->check(CLI::Range(0, 100).description(""));
  app.add_option("--depth-power", options.depth_power, "Scale updates by this power of depth [0]")
      ->type_name("P")
      ->check(CLI::Range(0.0, 4.0).description(""));
  app.add_option("--fixed-above", options.fixed_above_m, "Change no velocity above this depth")
      ->type_name("M");
}

void add_output_options(CLI::App& app, Options& options) {
  app.option_defaults()->group("Output, in JOB/snapshots and JOB/files");
  app.add_option("--snapshot-every", options.snapshot_every, "Write `pressure` every N supersteps")
      ->type_name("N")
      ->check(CLI::Range(1.0, 1e18).description(""));
  app.add_flag("--traces", options.traces, "Write what the receivers hear of each modelled shot");
  app.add_option("--misfits", options.misfits_name, "Write each model's misfit to this CSV file")
      ->type_name("NAME");
}

void add_testing_options(CLI::App& app, Options& options) {
  app.option_defaults()->group("Testing the runtime");
  app.add_option("--pace", options.pace_s, "Sleep so that a superstep costs these node-seconds")
      ->check(CLI::Range(0.0, 1e6).description(""));
  app.add_option("--work", options.work, "Add this many rounds of arithmetic for each cell")
      ->check(CLI::Range(0, 1'000'000).description(""))
      ->excludes("--pace");
  app.add_flag("--skew", options.skew, "Make three regions 10, 20 and 40 times as costly");
  app.add_option("--slowdown", options.slowdown, "Multiply the pace on this node")
      ->envname("KESTREL_SLOWDOWN")
      ->check(CLI::Range(1e-3, 1e6).description(""));
  app.add_option("--noise", options.noise_seed, "Keep every field dense, random and changing")
      ->type_name("SEED");
}

}  // namespace

std::optional<Options> parse_options(int argc, char** argv) {
  Options options;
  CLI::App app("Kestrel: acoustic full-waveform inversion on Bellows.", "kestrel");
  add_job_options(app, options);
  add_survey_options(app, options);
  add_update_options(app, options);
  add_output_options(app, options);
  add_testing_options(app, options);
  try {
    app.parse(argc, argv);
  } catch (const CLI::CallForHelp&) {
    std::cout << app.help();
    return std::nullopt;
  }
  // Every comparison with a NaN is false, so it is within every range.
  for (const CLI::Option* option : app.get_options()) {
    const std::string name = option->get_name();
    if (name.starts_with("--model") || name == "--observed" || name == "--misfits") continue;
    for (const std::string& value : option->results()) {
      if (!std::isfinite(std::strtod(value.c_str(), nullptr)))
        throw std::invalid_argument(name + " must be a finite number");
    }
  }
  if (options.velocity_range[0] >= options.velocity_range[1]) {
    throw std::invalid_argument("--velocity-range must be MIN,MAX, with MIN below MAX");
  }
  const std::vector<double>& bands = options.frequencies_hz;
  if (std::ranges::adjacent_find(bands, std::greater_equal{}) != bands.end())
    throw std::invalid_argument("--frequency must rise from each band to the next");
  options.is_spacing_given = app.count("--spacing") > 0;
  options.is_origin_given = app.count("--origin") > 0;
  if (!options.iterations && (!options.steps || bands.size() > 1))
    options.iterations = kDefaultIterations;
  return options;
}

}  // namespace kestrel
