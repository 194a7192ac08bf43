#pragma once

#include <bellows/bellows.hpp>

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

namespace kestrel {

using bellows::Box;
using bellows::Index;
using bellows::Triple;

/// The command line. docs/kestrel.md explains each option.
struct Options {
  std::optional<Triple> grid;
  std::optional<double> state_mib;
  std::optional<std::uint64_t> steps;
  std::optional<std::int64_t> iterations;

  std::string model_path;
  std::string model_dataset;
  std::string velocity_unit;
  std::string observed_path;
  std::optional<int> shots;
  std::optional<Index> trace_count;
  /// Gives each node a larger part of fewer shots, so that few halos cross the network. Off, as
  /// each shot at once takes the memory of a whole grid. Give it the most nodes that the job may
  /// get, over those that one shot needs. See journal/members.md.
  int shots_at_once = 1;

  double spacing_m = 10;
  std::array<double, 3> origin_m{0, 0, 0};
  bool is_spacing_given = false;  ///< If not, the model may set it; and so for the origin.
  bool is_origin_given = false;
  /// Admits a model whose coordinates or sample interval are wrong. Off, because they are mostly
  /// right, and a stretched model gives no other sign. Turn it on if the model is refused for them,
  /// and you know its true spacing. See journal/input-labels.md.
  bool ignore_coordinates = false;
  std::array<double, 2> velocity_range{1500, 3000};
  std::vector<double> frequencies_hz;  ///< One for each band, rising.
  std::optional<double> duration_s;
  std::optional<Index> sponge_cells;
  /// Absorbs better than a sponge three times as thick. Off, as it would change the result of
  /// existing commands, and wants sources and receivers clear of it. Turn it on for all real work.
  /// journal/kestrel-surveys.md has the figures for this and the following options.
  std::optional<Index> pml_cells;
  bool free_surface = false;
  /// Cells cannot hold the steep wave beside a source, so such traces fit no model. Off, as it
  /// throws data away. Give it about four cells if receivers come that close.
  double min_offset_m = 0;
  /// Saves two supersteps a shot, and lets jobs from before format 5 go on. Off, as it harms the
  /// fit more than a wrong model does. Turn it on only to amend such a job.
  bool nearest_cells = false;

  /// Steps that L-BFGS remembers. It gets much further in the same number of passes. Off, as each
  /// step adds 8 bytes to a cell's 44. Turn it on wherever memory or scratch disks allow.
  int lbfgs = 0;
  /// Lets deep cells change as fast as shallow ones. Off, as it suits only surveys that are shot
  /// and heard at the top. Give those 1 or 2.
  double depth_power = 0;
  std::optional<double> fixed_above_m;

  std::uint64_t snapshot_every = 0;
  bool traces = false;
  std::string misfits_name;

  double pace_s = 0;
  /// Gives a small grid long supersteps on busy cores, which a sleep does not. It only costs time,
  /// so turn it on only to test resizes on separate machines: see journal/256-machines.md.
  int work = 0;
  bool skew = false;
  double slowdown = 1;
  std::optional<std::uint64_t> noise_seed;
};

/// Returns nothing if it has printed the help. Throws if the command line is wrong.
std::optional<Options> parse_options(int argc, char** argv);

}  // namespace kestrel
