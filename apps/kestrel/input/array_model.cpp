#include "input/array_model.hpp"

#include <fmt/ranges.h>

#include <cmath>
#include <stdexcept>

namespace kestrel {
namespace {

using bellows::InputAxis;

std::string choose_dataset(const bellows::DatasetShapes& datasets, const Options& options) {
  if (!options.model_dataset.empty()) return options.model_dataset;
  for (const char* name : {"velocity", "vp", "Vp", "VP"}) {
    if (datasets.contains(name)) return name;
  }
  std::vector<std::string> cubes, planes;
  for (const auto& [name, shape] : datasets) {
    if (shape.size() >= 2) (shape.size() == 2 ? planes : cubes).push_back(name);
  }
  const std::vector<std::string>& models = cubes.empty() ? planes : cubes;
  if (models.size() == 1) return models[0];
  throw std::runtime_error(
      models.empty()
          ? options.model_path + " has no dataset with 2 or 3 dimensions"
          : fmt::format("{} has the datasets {}; name the velocities with --model-dataset",
                        options.model_path, fmt::join(models, ", ")));
}

bellows::InputArray open_velocities(const bellows::DatasetShapes& datasets,
                                    const Options& options) {
  const std::string name = choose_dataset(datasets, options);
  const bool is_plane = datasets.contains(name) && datasets.at(name).size() == 2;
  bellows::InputArray array({.path = options.model_path, .name = name, .units = "m/s", .member = 0},
                            is_plane ? 2 : 3);
  if (is_plane && array.axes()[1].role == InputAxis::Role::kY) {
    throw std::runtime_error(
        fmt::format("'{}' in {} is a map, and a model with 2 dimensions is a section; if its axis "
                    "'{}' is the depth, name it so",
                    name, options.model_path, array.axes()[1].name));
  }
  return array;
}

Coordinates coordinates_of(const InputAxis& axis, bool is_spacing_given) {
  if (axis.role == InputAxis::Role::kTime) throw std::runtime_error("it is a time");
  const std::vector<double>& places = axis.coordinates;
  if (places.empty()) return {};
  if (axis.size == 1) return {.first = places.front() * bellows::unit_factor(axis.units, "m")};
  const auto steps = static_cast<double>(axis.size - 1);
  const double step = (places.back() - places.front()) / steps;
  for (Index n = 0; n < axis.size; ++n) {
    const double due = places.front() + static_cast<double>(n) * step;
    if (!(std::abs(places[n] - due) < step / 20 + axis.rounding))
      throw std::runtime_error("its coordinates are not evenly spaced");
  }
  if (axis.units.empty() && step == 1) {
    if (is_spacing_given) return {};
    throw std::runtime_error("its coordinates have no unit, and may only count the cells");
  }
  const double unit_m = bellows::unit_factor(axis.units, "m");
  return {step * unit_m, axis.rounding / steps * unit_m, places.front() * unit_m};
}

}  // namespace

ArrayModel::ArrayModel(const bellows::DatasetShapes& datasets, const Options& options)
    : path_(options.model_path),
      is_spacing_given_(options.is_spacing_given),
      array_(open_velocities(datasets, options)) {
  // The export of a job from before format 6 has no coordinates. The defaults may not be those of
  // that job, which can have had them from its model. A copy of its datasets is no better.
  const bool is_export =
      array_.is_export() || (datasets.contains("spectrum0_re") && datasets.contains("gradient"));
  const bool lacks_origin = !options.is_origin_given && !options.observed_path.empty();
  if (is_export && array_.axes()[0].coordinates.empty() && (!is_spacing_given_ || lacks_origin)) {
    throw std::runtime_error(
        fmt::format("{} is an old export, which does not say where its cells lie; give the "
                    "--spacing{} of the job "
                    "that made it",
                    path_, options.observed_path.empty() ? "" : " and the --origin"));
  }
  // Coordinates that fall from the first plane on, or are negative, may well be elevations.
  if (const InputAxis& z = array_.axes().back(); !z.points_up.has_value() &&
                                                 !z.coordinates.empty() &&
                                                 (z.is_reversed || z.coordinates[0] < 0)) {
    throw std::runtime_error(
        fmt::format("the axis '{}' of {} may hold depths or heights; set its attribute 'positive' "
                    "to down or up",
                    z.name, path_));
  }
  if (const InputAxis& z = array_.axes().back();
      z.points_up == true && z.coordinates.empty() && !options.ignore_coordinates) {
    throw std::runtime_error(fmt::format(
        "the axis '{}' of {} is a height, and has no coordinates to say which end is the top; add "
        "them, or give --spacing with --ignore-coordinates if the top comes first",
        z.name, path_));
  }
  if (array_.stated_units().empty()) {
    unit_m_per_s_ = bellows::unit_factor(options.velocity_unit, "m/s");
  } else if (bellows::unit_factor(array_.stated_units(), options.velocity_unit) != 1) {
    throw std::runtime_error(fmt::format("{} says that it is in {}; leave out --velocity-unit",
                                         path_, array_.stated_units()));
  }
}

Triple ArrayModel::extent() const {
  const std::vector<Index> extent = array_.extent();
  return {extent[0], is_plane() ? 1 : extent[1], extent.back()};
}

bool ArrayModel::is_upside_down() const {
  return array_.axes().back().points_up.value_or(false) &&
         !array_.axes().back().coordinates.empty();
}

std::array<Coordinates, 3> ArrayModel::coordinates() const {
  std::array<Coordinates, 3> result;
  for (int n = 0; n < std::ssize(array_.axes()); ++n) {
    try {
      result[is_plane() ? 2 * n : n] = coordinates_of(array_.axes()[n], is_spacing_given_);
    } catch (const std::runtime_error& error) {
      throw std::runtime_error(fmt::format(
          "the axis '{}' of {} cannot be laid on the grid: {}; resample the model to cubes in "
          "metres, or give --spacing with --ignore-coordinates",
          array_.axes()[n].name, path_, error.what()));
    }
  }
  if (is_upside_down() && result[2].step)
    result[2].first = -(result[2].first + *result[2].step * static_cast<double>(extent()[2] - 1));
  return result;
}

void ArrayModel::read(const Box& box, bellows::View<float> velocity) const {
  const Index nz = extent()[2];
  const bool flips = is_upside_down();
  Box stored = box;
  if (flips)
    std::tie(stored.lower[2], stored.upper[2]) = std::pair(nz - box.upper[2], nz - box.lower[2]);
  const std::vector<double> values = array_.read(
      is_plane() ? Box{{stored.lower[0], stored.lower[2], 0}, {stored.upper[0], stored.upper[2], 1}}
                 : stored);
  auto next = values.begin();
  stored.for_each([&](Index i, Index j, Index k) {
    velocity(i, j, flips ? nz - 1 - k : k) = static_cast<float>(*next++ * unit_m_per_s_);
  });
}

}  // namespace kestrel
