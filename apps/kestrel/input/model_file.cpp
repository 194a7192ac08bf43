#include "input/model_file.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <stdexcept>
#include <vector>

#include "fingerprint.hpp"
#include "input/array_model.hpp"
#include "input/segy_model.hpp"

namespace kestrel {
namespace {

constexpr std::array kAxes{"x", "y", "depth"};
constexpr double kToleranceCells = 0.25;  // How far from its stated place a cell may be laid.

/// The number with the fewest digits within `error` of `value`, which is what was meant.
double roundest(double value, double error) {
  for (int digits = 1; digits < 16; ++digits) {
    const double rounded = std::stod(fmt::format("{:.{}g}", value, digits));
    if (std::abs(rounded - value) <= error) return rounded;
  }
  return value;
}

void choose_spacing(const std::array<Coordinates, 3>& stated, const Triple& extent,
                    Options& options) {
  const Coordinates& best = *std::ranges::min_element(
      stated, {}, [](const Coordinates& axis) { return axis.step ? axis.step_error : HUGE_VAL; });
  if (!best.step) return;
  const auto fits = [&](double spacing) {
    for (int axis = 0; axis < 3; ++axis) {
      const double drift =
          std::abs(stated[axis].step.value_or(spacing) - spacing) - stated[axis].step_error;
      if (drift * static_cast<double>(extent[axis] - 1) > kToleranceCells * spacing) return false;
    }
    return true;
  };
  const double own = roundest(*best.step, best.step_error);
  if (!options.is_spacing_given) options.spacing_m = own;
  if (fits(options.spacing_m)) return;
  std::string steps;
  for (int axis = 0; axis < 3; ++axis) {
    if (!stated[axis].step) continue;
    steps += fmt::format("{}{:g} m in {}", steps.empty() ? "" : ", ",
                         roundest(*stated[axis].step, stated[axis].step_error), kAxes[axis]);
  }
  throw std::runtime_error(
      fmt::format("{} gives a spacing of {}, {}; if the file is wrong, give --spacing with "
                  "--ignore-coordinates",
                  options.model_path, steps,
                  fits(own) ? fmt::format("but --spacing is {:g}", options.spacing_m)
                            : "and has to be resampled to cubes"));
}

void choose_origin(const std::array<Coordinates, 3>& stated, Options& options) {
  for (int axis = 0; axis < 3; ++axis) {
    const double first = stated[axis].first;
    if (!options.is_origin_given) options.origin_m[axis] = first;
    if (first == 0 ||
        std::abs(first - options.origin_m[axis]) <= kToleranceCells * options.spacing_m)
      continue;
    throw std::runtime_error(fmt::format(
        "{} begins at {:.10g} m in {}; leave out --origin, or give --ignore-coordinates",
        options.model_path, first, kAxes[axis]));
  }
}

/// Calls `visit(box, values)` for each section along x and depth.
template <class Visit>
void for_each_section(const ModelFile& file, Visit visit) {
  const auto [nx, ny, nz] = file.extent();
  std::vector<float> section(nx * nz);
  for (Index y = 0; y < ny; ++y) {
    const Box box{{0, y, 0}, {nx, y + 1, nz}};
    file.read(box, {section.data(), box.lower, nx, nx});
    visit(box, section);
  }
}

}  // namespace

std::unique_ptr<ModelFile> open_model(const Options& options) {
  if (const auto datasets = bellows::datasets_in(options.model_path))
    return std::make_unique<ArrayModel>(*datasets, options);
  auto model = std::make_unique<SegyModel>(options);
  if (!options.model_dataset.empty())
    throw std::runtime_error(options.model_path + " is SEG-Y; leave out --model-dataset");
  return model;
}

void place_grid(const ModelFile& file, Options& options) {
  if (options.ignore_coordinates) return;
  const std::array<Coordinates, 3> stated = file.coordinates();
  choose_spacing(stated, file.extent(), options);
  choose_origin(stated, options);
}

std::uint32_t fingerprint_of(const ModelFile& file) {
  Fingerprint fingerprint;
  for_each_section(file,
                   [&](const Box&, const std::vector<float>& values) { fingerprint.add(values); });
  return fingerprint.value();
}

void check_velocities(const ModelFile& file, const Scheme& scheme) {
  file.verify();
  for_each_section(file, [&](const Box& box, const std::vector<float>& values) {
    box.for_each([&](Index i, Index j, Index k) {
      const float value = values[k * box.size(0) + i];
      if (value >= scheme.min_velocity() && value <= scheme.max_velocity()) return;
      if (std::isnan(value)) {
        throw std::runtime_error(fmt::format(
            "cell {},{},{} of the model is missing, as it is NaN; give it a velocity", i, j, k));
      }
      throw std::runtime_error(fmt::format(
          "the model has {} m/s in cell {},{},{}; mend it, widen --velocity-range {},{}, or give "
          "--velocity-unit if it is in km/s or ft/s and does not say so",
          value, i, j, k, scheme.min_velocity(), scheme.max_velocity()));
    });
  });
}

}  // namespace kestrel
