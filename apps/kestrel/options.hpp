#pragma once

#include <bellows/bellows.hpp>

#include <array>
#include <cstdint>
#include <optional>
#include <string>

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

  double spacing_m = 10;
  std::array<double, 3> origin_m{0, 0, 0};
  bool is_spacing_given = false;  ///< If not, the model may set it; and so for the origin.
  bool is_origin_given = false;
  /// Admits a model whose coordinates or sample interval are wrong. Off, because they are mostly
  /// right, and a stretched model gives no other sign. Turn it on if the model is refused for them,
  /// and you know its true spacing. See journal/input-labels.md.
  bool ignore_coordinates = false;
  std::array<double, 2> velocity_range{1500, 3000};
  std::optional<double> frequency_hz;
  std::optional<double> duration_s;
  std::optional<Index> sponge_cells;

  std::uint64_t snapshot_every = 0;
  bool traces = false;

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
