#include "hdf5/axes.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <cfloat>
#include <cmath>
#include <filesystem>
#include <numeric>
#include <sstream>
#include <utility>

#include "base/check.hpp"
#include "hdf5/auxiliary.hpp"
#include "hdf5/encoding.hpp"

namespace bellows::hdf5 {
namespace {

using Role = InputAxis::Role;

/// What dimensions and their coordinates are called, for each Role in its order.
constexpr std::array<std::string_view, 4> kNames{
    " x nx xc xf xg xh xi xm xq xt xu xv xp1 xaxis xcoord xdim geox east easting xline crossline"
    " lon lons long longitude longitudes lonh lonq nlon rlon degreee degreese ",
    " y ny yc yf yg yh yi ym yq yt yu yv yp1 yaxis ycoord ydim geoy north northing iline inline"
    " lat lats latitude latitudes lath latq nlat rlat degreen degreesn ",
    " z nz zc zf zh zi zl zm zt zu zw zp1 zaxis zcoord zdim geoz depth depths deptht depthu depthv"
    " depthw lev levs level levels ilev nlev plev zlev isobaric height alt altitude"
    " elev elevation ",
    " time times twt "};

/// Whether a word of a label such as "projection_x_coordinate" or "depth (m)" is in the list.
bool has_word_in(const std::string& label, std::string_view list) {
  std::string text = lower_case(label);
  std::ranges::replace_if(text, [](unsigned char letter) { return !std::isalnum(letter); }, ' ');
  std::istringstream words(text);
  for (std::string word; words >> word;) {
    // Tools number them, as in "lat2" and "LON181_360". But "x2" may be the second axis.
    if (const std::size_t stem = word.find_last_not_of("0123456789") + 1; stem >= 3)
      word.resize(stem);
    if (list.find(fmt::format(" {} ", word)) != std::string::npos) return true;
  }
  return false;
}

/// By the first label that speaks of just one.
Role role_of(const std::string& name, const Variable& coordinates) {
  const std::string units = coordinates.text("units");
  constexpr std::string_view kPressures = " pa hpa kpa bar dbar decibar mbar millibar millibars ";
  const bool is_vertical = has_word_in(coordinates.text("positive"), " up down ") ||
                           kPressures.find(' ' + lower_case(units) + ' ') != std::string::npos;
  const std::string implied = is_vertical                                  ? "z"
                              : units.find(" since ") != std::string::npos ? "t"
                                                                           : units;
  std::string joined_units = units;  // "degrees_E" is also spelt "degreesE".
  std::erase(joined_units, '_');
  // The first five are one attribute, as CF, Ferret, MOM, netCDF-Java and GrADS call it.
  for (const std::string& label :
       {coordinates.text("axis"), coordinates.text("AXIS"), coordinates.text("cartesian_axis"),
        coordinates.text("_CoordinateAxisType"), coordinates.text("grads_dim"),
        coordinates.text("standard_name"), name, coordinates.text("NAME"), implied, joined_units,
        coordinates.text("long_name")}) {
    const auto is_named = [&](std::string_view names) { return has_word_in(label, names); };
    if (std::ranges::count_if(kNames, is_named) == 1)
      return static_cast<Role>(std::ranges::find_if(kNames, is_named) - kNames.begin());
    // In "lon_t" and "x_grid_T" it is the grid of an ocean model's tracers.
    if (std::ranges::none_of(kNames, is_named) && is_named(" t ")) return Role::kTime;
  }
  return Role::kUnknown;
}

std::optional<bool> points_up(const std::string& name, const Variable& coordinates) {
  for (const std::string& label : {coordinates.text("positive"), coordinates.text("standard_name"),
                                   name, coordinates.text("NAME"), coordinates.text("long_name")}) {
    if (has_word_in(label, " down depth depths deptht depthu depthv depthw ")) return false;
    if (has_word_in(label, " up height alt altitude elev elevation ")) return true;
  }
  return std::nullopt;
}

bool is_sorted(const InputAxis& axis) {
  return std::ranges::adjacent_find(axis.coordinates, std::not_fn(std::less())) ==
         axis.coordinates.end();
}

void set_coordinates(const std::vector<double>& given, const Variable& variable, InputAxis& axis) {
  std::vector<double>& values = axis.coordinates = given;
  axis.is_reversed =
      std::ranges::adjacent_find(values, std::not_fn(std::greater())) == values.end();
  if (axis.is_reversed) std::ranges::reverse(values);
  axis.rounding = std::max(std::abs(values.front()), std::abs(values.back())) *
                  (variable.type == "f64" ? 16 * DBL_EPSILON : FLT_EPSILON);
  // What is merely called a depth, and is mostly negative, is often an elevation.
  if (axis.points_up == false && values.front() + values.back() < 0 &&
      !has_word_in(variable.text("positive"), " down "))
    axis.points_up.reset();
}

void read_coordinates(const ArrayFile& file, const std::string& name, const Variable& variable,
                      InputAxis& axis) {
  if (variable.shape() != std::vector{axis.size})
    throw Error("they are not one for each of {} cells", axis.size);
  const Encoding encoding(variable);
  std::vector<double> values;
  for (const Number stored : file.read(name, {0}, {axis.size}))
    values.push_back(static_cast<double>(encoding.value_of(stored)));
  set_coordinates(values, variable, axis);
}

InputAxis axis_of(const ArrayFile& file, const Dimension& dimension, const std::string& source) {
  const Variable coordinates = source.empty() ? Variable{} : file.describe(source);
  const std::string names =
      dimension.name + ' ' + std::filesystem::path(source).filename().string();
  InputAxis axis{.size = dimension.size,
                 .name = dimension.name,
                 .units = coordinates.units(),
                 .role = role_of(names, coordinates),
                 .points_up = points_up(names, coordinates)};
  try {
    if (!coordinates.type.empty() && axis.size > 1)
      read_coordinates(file, source, coordinates, axis);
  } catch (const Error& error) {
    throw Error("the coordinates of its axis '{}': {}", axis.name, error.what());
  }
  return axis;
}

/// The axes that those of `sources` give which tell most about a dimension.
std::vector<InputAxis> best_of(const ArrayFile& file, const Dimension& dimension,
                               const std::vector<std::string>& sources) {
  const Role named = role_of(dimension.name, {});
  std::map<int, std::vector<InputAxis>> by_merit;
  for (const std::string& source : sources) {
    const Role role = role_of(std::filesystem::path(source).filename(), file.describe(source));
    const bool are_known = role != Role::kUnknown && named != Role::kUnknown;
    // When a row was measured, or where a probe was at some time, makes no axis of the other kind.
    if (are_known && (role == Role::kTime) != (named == Role::kTime)) continue;
    const InputAxis axis = axis_of(file, dimension, source);
    if (role == Role::kUnknown && !is_sorted(axis)) continue;
    by_merit[role == Role::kUnknown ? 0 : role == named ? 2 : 1].push_back(axis);
  }
  if (by_merit.empty()) return {};
  std::vector<InputAxis> best = by_merit.rbegin()->second;
  // Such as the latitudes and longitudes of stations.
  if (std::ranges::count(best, best[0].role, &InputAxis::role) != std::ssize(best)) return {};
  if (std::ranges::any_of(best, is_sorted)) std::erase_if(best, std::not_fn(is_sorted));
  return best;
}

bool run_alike(const std::vector<InputAxis>& axes) {
  return !axes.empty() &&
         std::ranges::count(axes, axes[0].is_reversed, &InputAxis::is_reversed) == std::ssize(axes);
}

Role role_of_map(const ArrayFile& file, const Map& map) {
  return role_of(std::filesystem::path(map.name).filename(), file.describe(map.name));
}

/// Whether a depth or a height along it can be anything but a floor's or the ground's.
bool may_be_vertical(const Dimension& dimension, const Variable& depths) {
  return role_of(dimension.name, {}) == Role::kZ ||
         has_word_in(dimension.name, " k nk kz layer layers sigma ") ||
         std::ranges::count_if(depths.shape(), [](Index size) { return size > 1; }) > 2;
}

/// The axis that coordinates of more dimensions give, if they agree on it and its name allows that.
std::optional<InputAxis> mapped_axis(const ArrayFile& file, const Dimension& dimension,
                                     const std::vector<Map>& maps) {
  const Role named = role_of(dimension.name, {});
  std::vector<InputAxis> axes;
  std::vector<std::string> names;
  const auto is_horizontal = [&](const Map& map) {
    return role_of_map(file, map) <= Role::kY && course_of(file, map);
  };
  int best = 1;
  for (const Map& map : maps) {
    const Variable variable = file.describe(map.name);
    const Role role = role_of_map(file, map);
    if (role > Role::kZ || (named != Role::kUnknown && named != role)) continue;
    const auto course = course_of(file, map);
    if (!course) continue;
    // Along any other axis than the vertical one, a depth is that of a floor.
    if (role == Role::kZ && named != role &&
        (!course->is_main || !course->is_strict || !course->falls ||
         !may_be_vertical(dimension, variable) || std::ranges::any_of(maps, is_horizontal)))
      continue;
    const bool is_in_place = named == role || (role == Role::kX) == (map.along > map.across);
    const int merit = (course->is_main ? 2 : 0) + (is_in_place ? 1 : 0);
    if (merit < best) continue;
    if (std::exchange(best, merit) < merit) {
      axes.clear();
      names.clear();
    }
    InputAxis axis{
        .size = dimension.size, .name = dimension.name, .units = variable.units(), .role = role};
    if (role == Role::kZ && !course->values.empty())
      axis.points_up = points_up(std::filesystem::path(map.name).filename(), variable);
    if (!course->values.empty()) set_coordinates(course->values, variable, axis);
    axis.is_reversed = course->falls;
    axes.push_back(axis);
    names.push_back(map.name);
  }
  if (axes.empty()) return std::nullopt;
  // Beyond a pole, a grid's own y rises while its latitudes fall.
  if (!run_alike(axes) || (axes[0].is_reversed && axes[0].coordinates.empty())) {
    throw Error(
        "its coordinates {} are curved, partly missing or at odds, and fall along its axis '{}'; "
        "give that axis a "
        "coordinate variable, to say which way it runs",
        fmt::join(names, ", "), dimension.name);
  }
  return axes[0];
}

InputAxis listed_axis(const ArrayFile& file, const std::string& name, const Variable& variable,
                      const Dimension& dimension) {
  const Auxiliaries listed = auxiliaries_of(file, name, variable, dimension);
  const std::vector<InputAxis> best = best_of(file, dimension, listed.all);
  if (run_alike(best)) return best[0];
  if (const auto own = best_of(file, dimension, listed.own); run_alike(own)) return own[0];
  if (!best.empty() && best[0].role <= Role::kZ) {
    throw Error(
        "of the coordinates {} along its axis '{}', some rise and some fall; list only one in its "
        "attribute 'coordinates'",
        fmt::join(listed.all, ", "), dimension.name);
  }
  if (const auto mapped = mapped_axis(file, dimension, listed.maps)) return *mapped;
  if (!listed.absent.empty() && dimension.size > 1) {
    throw Error(
        "its attribute 'coordinates' lists '{}', which the file lacks; add that, or unlist it",
        listed.absent);
  }
  return axis_of(file, dimension, "");
}

/// Whether its coordinates merely count its cells, from 0 or from 1.
bool is_counted(const InputAxis& axis) {
  const std::vector<double>& values = axis.coordinates;
  const auto skips = [](double one, double next) { return next != one + 1; };
  return !values.empty() && !axis.is_reversed && (axis.units.empty() || axis.units == "1") &&
         (values[0] == 0 || values[0] == 1) &&
         std::ranges::adjacent_find(values, skips) == values.end();
}

/// By listed coordinates that are straight, agree, and are themselves labelled as of that `role`.
std::optional<InputAxis> placed_axis(const ArrayFile& file, Auxiliaries listed,
                                     const Dimension& dimension, Role role) {
  const auto is_other = [&](const std::filesystem::path& source) {
    const Variable coordinates = file.describe(source);
    const Role own = role_of(source.filename(), coordinates);
    if (own == Role::kZ && role != own && !may_be_vertical(dimension, coordinates)) return true;
    return own > Role::kZ || (role != Role::kUnknown && role != own);
  };
  std::erase_if(listed.all, is_other);
  const std::vector<InputAxis> best = best_of(file, dimension, listed.all);
  if (run_alike(best) && is_sorted(best[0])) return best[0];
  std::vector<InputAxis> mapped;
  for (const Map& map : listed.maps) {
    const auto course = is_other(map.name) ? std::nullopt : course_of(file, map);
    if (!course || course->values.empty()) continue;
    if (const auto axis = mapped_axis(file, dimension, {map})) mapped.push_back(*axis);
  }
  if (!run_alike(mapped)) return std::nullopt;
  return std::ranges::min(mapped, {}, &InputAxis::role);
}

/// By its own coordinates, or else by auxiliary ones. A count gives way to those that plainly say
/// where the cells are, and settles the matter if they do not.
InputAxis choose_axis(const ArrayFile& file, const std::string& name, const Variable& variable,
                      const Dimension& dimension) {
  if (dimension.coordinates.empty()) return listed_axis(file, name, variable, dimension);
  if (dimension.coordinates.size() > 1) {
    const auto best = best_of(file, dimension, dimension.coordinates);
    const auto telling = std::ranges::find_if_not(best, is_counted);
    if (!best.empty()) return telling != best.end() ? *telling : best[0];
  }
  InputAxis own = axis_of(file, dimension, dimension.coordinates[0]);
  if (!is_counted(own)) return own;
  return placed_axis(file, auxiliaries_of(file, name, variable, dimension), dimension, own.role)
      .value_or(own);
}

/// Only times are taken for its coordinates.
InputAxis side_of_table(const ArrayFile& file, const std::string& name, const Variable& variable,
                        const Dimension& dimension) {
  std::string source = dimension.coordinates.empty() ? "" : dimension.coordinates[0];
  if (source.empty()) {
    for (const std::filesystem::path one : auxiliaries_of(file, name, variable, dimension).own) {
      if (role_of(one.filename(), file.describe(one)) == Role::kTime) source = one;
    }
  }
  InputAxis axis = axis_of(file, dimension, source);
  if (axis.role != Role::kTime) axis.role = Role::kUnknown;
  return axis;
}

/// Throws for cells that are out of order in space. But auxiliary coordinates need not be sorted,
/// and if nothing else speaks of a grid, they belong to the rows of a table.
void settle_unsorted(const Variable& variable, std::vector<InputAxis>& all) {
  const auto is_in_space = [](const InputAxis& axis) { return axis.role <= Role::kZ; };
  const bool is_grid = std::ranges::count_if(all, is_in_space) > 1;
  for (std::size_t d = 0; d < all.size(); ++d) {
    InputAxis& axis = all[d];
    if (!is_in_space(axis) || is_sorted(axis)) continue;
    if (is_grid || !variable.dimensions[d].coordinates.empty() ||
        role_of(axis.name, {}) != Role::kUnknown) {
      throw Error(
          "the coordinates of its axis '{}': they neither rise nor fall throughout; sort the cells "
          "by them",
          axis.name);
    }
    axis = {.size = axis.size, .name = axis.name};
  }
}

/// Names such as "x1" and "y1" tell only together, since "x2" beside "x1" is another axis.
void name_numbered(std::vector<InputAxis>& all) {
  std::map<Role, InputAxis*> numbered;
  for (InputAxis& axis : all) {
    const std::string name = lower_case(axis.name);
    const bool is_numbered = axis.role == Role::kUnknown && name.find_first_of("xyz") == 0 &&
                             name.find_last_not_of("0123456789") == 0;
    const Role role = is_numbered ? static_cast<Role>(name[0] - 'x') : axis.role;
    if (role <= Role::kZ && !numbered.emplace(role, &axis).second) return;
  }
  if (numbered.size() < 2) return;
  for (const auto& [role, axis] : numbered) axis->role = role;
}

/// "x1" is x to most codes, but the depth to some seismic ones. So such names are not followed,
/// and must agree with the file's order.
void check_numbered(const std::vector<InputAxis>& all) {
  const auto number_of = [](const InputAxis& axis) -> std::optional<int> {
    const std::string name = lower_case(axis.name);
    const std::size_t digit = name.starts_with("x_") ? 2 : 1;
    const bool is_numbered = name.starts_with('x') && name.find_first_of("0123456789") == digit &&
                             name.find_last_of("0123456789") == digit;
    if (!is_numbered || axis.role != Role::kUnknown || axis.size == 1) return std::nullopt;
    return name[digit] - '0';
  };
  const InputAxis* slower = nullptr;
  for (const InputAxis& axis : all) {
    if (!number_of(axis)) continue;
    if (slower != nullptr && number_of(*slower) < number_of(axis)) {
      throw Error(
          "its axis '{}' comes before '{}', which leaves open which is x, y and z; give them those "
          "names",
          slower->name, axis.name);
    }
    slower = &axis;
  }
}

/// The dimensions that stay, the fastest first. Of those with one cell, a time goes first, and one
/// in space last.
std::vector<std::size_t> kept_of(const std::vector<InputAxis>& all, std::optional<int> rank) {
  std::vector<std::size_t> kept(all.size());
  std::iota(kept.rbegin(), kept.rend(), 0);
  for (const Role role : {Role::kTime, Role::kUnknown, Role::kZ, Role::kY, Role::kX}) {
    const int fewest = rank.value_or(role == Role::kTime ? 1 : 3);
    for (std::size_t d = 0; d < all.size() && std::ssize(kept) > fewest; ++d) {
      if (all[d].size == 1 && all[d].role == role) std::erase(kept, d);
    }
  }
  return kept;
}

/// Whether the dimensions without a name could be given one so that x, y and z come in that order.
bool is_in_order(const std::vector<std::size_t>& dimensions, const std::vector<InputAxis>& all) {
  int next = 0;
  for (const std::size_t d : dimensions) {
    const int place = all[d].role <= Role::kZ ? static_cast<int>(all[d].role) : next;
    if (place < next) return false;
    next = place + 1;
  }
  return next <= 3;
}

/// The file's own order if its names allow that, or else the only one that they do.
std::vector<std::size_t> ordered(std::vector<std::size_t> kept, const std::vector<InputAxis>& all) {
  if (is_in_order(kept, all)) return kept;
  std::vector<std::vector<std::size_t>> orders;
  while (std::ranges::prev_permutation(kept).found) {
    if (is_in_order(kept, all)) orders.push_back(kept);
  }
  if (orders.size() == 1) return orders[0];
  std::vector<std::string> names;
  for (const InputAxis& axis : all) names.push_back(axis.name);
  throw Error("its axes are ({}), which leaves open which is x, y and z; give them those names",
              fmt::join(names, ", "));
}

/// Whether a long_name is about an axis, as "depth below the sea floor" and "distance east" are,
/// and does not merely have a word for one, as "distance at sea level" has.
bool is_plain(const std::string& long_name) {
  constexpr std::string_view kNeutral =
      " distance position coordinate axis direction along in to the cell grid centre center model"
      " vertical pressure sigma hybrid nominal rotated geographic geodetic cartesian t u v w ";
  std::string text = lower_case(long_name);
  std::ranges::replace_if(text, [](unsigned char letter) { return !std::isalnum(letter); }, ' ');
  std::istringstream words(text);
  std::string word, next;
  while (words >> word && has_word_in(word, kNeutral)) {
  }
  const auto is_named = [&](std::string_view names) { return has_word_in(word, names); };
  // These may be adjectives.
  if (is_named(" long east north level ") && words >> next)
    return has_word_in(next, " of at in from number m km degrees ");
  return std::ranges::any_of(kNames, is_named);
}

/// A stray word in free text is no reason to transpose a field, nor may it be passed over.
void check_free_text(const ArrayFile& file, const std::string& name, const Variable& variable,
                     const Dimension& dimension) {
  for (const std::string& source : dimension.coordinates.empty()
                                       ? auxiliaries_of(file, name, variable, dimension).all
                                       : dimension.coordinates) {
    Variable coordinates = file.describe(source);
    const std::string text = coordinates.text("long_name");
    const std::string names =
        dimension.name + ' ' + std::filesystem::path(source).filename().string();
    const Role role = role_of(names, coordinates);
    coordinates.attributes.erase("long_name");
    if (role > Role::kZ || role == role_of(names, coordinates) || is_plain(text)) continue;
    throw Error(
        "the long_name '{}' leaves open whether its axis '{}' is {}; give '{}' an attribute 'axis'",
        text, dimension.name, "xyz"[static_cast<int>(role)], source);
  }
}

/// An axis of one cell has no direction, so only now does its place matter. One that cannot be read
/// is left unknown.
InputAxis with_only_place(const ArrayFile& file, const Dimension& dimension, InputAxis axis) try {
  if (axis.size != 1 || dimension.coordinates.size() != 1) return axis;
  InputAxis placed = axis;
  const Variable coordinates = file.describe(dimension.coordinates[0]);
  if (!coordinates.type.empty())
    read_coordinates(file, dimension.coordinates[0], coordinates, placed);
  axis.coordinates = placed.coordinates;
  axis.rounding = placed.rounding;
  return axis;
} catch (const Error&) {
  return axis;
}

}  // namespace

Axes axes_of(const ArrayFile& file, const std::string& name, const Variable& variable,
             std::optional<int> rank, Form form) {
  std::vector<InputAxis> all;
  for (const Dimension& dimension : variable.dimensions) {
    all.push_back(form == Form::kGrid ? choose_axis(file, name, variable, dimension)
                                      : side_of_table(file, name, variable, dimension));
  }
  if (form == Form::kGrid) {
    name_numbered(all);
    check_numbered(all);
  }
  settle_unsorted(variable, all);
  const std::vector<std::size_t> kept = kept_of(all, rank);
  if (kept.size() > 3 || (rank && std::ssize(kept) != *rank)) {
    throw Error("its shape is ({}), but {} dimensions are needed",
                fmt::join(variable.shape(), ", "), rank ? std::to_string(*rank) : "at most 3");
  }
  Axes result{.dimensions = ordered(kept, all)};
  for (const std::size_t d : result.dimensions) {
    if (result.dimensions != kept) check_free_text(file, name, variable, variable.dimensions[d]);
    result.axes.push_back(with_only_place(file, variable.dimensions[d], all[d]));
  }
  return result;
}

}  // namespace bellows::hdf5
