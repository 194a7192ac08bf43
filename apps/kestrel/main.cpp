// Kestrel: an acoustic full-waveform inversion. See docs/kestrel.md.

#include <bellows/unchecked.h>
#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <cstdlib>
#include <exception>
#include <iostream>
#include <memory>
#include <stdexcept>

#include "input/recorded.hpp"
#include "inversion.hpp"
#include "text.hpp"

namespace kestrel {
namespace {

constexpr Triple kDefaultGrid{48, 48, 48};
constexpr int kDefaultShots = 6;

/// Nearly a cube, with rows that are a whole number of vectors long.
Triple grid_holding(double state_mib) {
  const double cells = state_mib * (1 << 20) / Fields::kBytesPerCell;
  Index side = 8;
  while (static_cast<double>((side + 4) * (side + 4) * (side + 4)) < cells) side += 8;
  const double face = cells / static_cast<double>(side);
  const Index depth = std::llround(std::sqrt(face));
  return {side, std::llround(face / static_cast<double>(depth)), depth};
}

Triple choose_extent(const Options& options, const ModelFile* model) {
  if (options.state_mib) return grid_holding(*options.state_mib / options.shots_at_once);
  if (model == nullptr) return options.grid.value_or(kDefaultGrid);
  const Triple extent = model->extent();
  if (options.grid.value_or(extent) != extent) {
    throw std::invalid_argument(fmt::format("{} has {} cells, not {}; leave out --grid",
                                            options.model_path, with_commas(extent),
                                            with_commas(*options.grid)));
  }
  return extent;
}

// This runs when the job is created as well, so a bad file is refused before any node starts.
int run(Options options) {
  if (options.observed_path.empty())
    options.shots_at_once = std::min(options.shots_at_once, options.shots.value_or(kDefaultShots));
  const auto model = options.model_path.empty() ? nullptr : open_model(options);
  if (model) place_grid(*model, options);
  const auto shots = options.observed_path.empty() ? nullptr : open_shots(options);
  Bands bands = make_bands(options, choose_extent(options, model.get()),
                           shots ? std::optional(shots->duration_s()) : std::nullopt);
  std::unique_ptr<Survey> survey;
  if (shots) {
    survey = read_survey(*shots, options, bands);
  } else {
    survey = std::make_unique<SyntheticSurvey>(bands, options.shots.value_or(kDefaultShots));
  }
  options.shots_at_once =
      std::min(options.shots_at_once, static_cast<int>(survey->sources().size()));
  return Inversion(options, bands, *survey, model.get()).program().run();
}

}  // namespace
}  // namespace kestrel

int main(int argc, char** argv) {
  bellows_unchecked_environment("KESTREL_SLOWDOWN");
  try {
    const auto options = kestrel::parse_options(argc, argv);
    return options ? kestrel::run(*options) : EXIT_SUCCESS;
  } catch (const std::exception& error) {
    std::cerr << "kestrel: " << error.what() << '\n';
    return EXIT_FAILURE;
  }
}
