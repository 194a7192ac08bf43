#include "grid/labels.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <set>

#include "base/check.hpp"
#include "grid/slip.hpp"
#include "grid/user_code.hpp"

namespace bellows::grid {
namespace {

constexpr std::size_t kLongestLabel = 64;

bool is_fit(std::string_view label) {
  return label.size() <= kLongestLabel && label == one_line(label) &&
         std::ranges::none_of(label, [](unsigned char byte) { return byte < ' '; });
}

std::string flaw_of(std::string_view label) {
  return fmt::format("'{}': give it one line of UTF-8, of at most {} bytes",
                     one_line(label.substr(0, 2 * kLongestLabel)), kLongestLabel);
}

void validate_coordinates(const Coordinates& coordinates, std::size_t dimensions) {
  if (!is_fit(coordinates.units))
    throw Error("the unit of the coordinates is {}", flaw_of(coordinates.units));
  for (std::size_t d = 0; d < dimensions; ++d) {
    const double spacing = coordinates.spacing[d];
    if (std::isfinite(spacing) && spacing > 0 && std::isfinite(coordinates.origin[d])) continue;
    throw Error(
        "along {} the spacing is {} and the origin {}: both must be finite, and the spacing above "
        "0",
        "xyz"[d], spacing, coordinates.origin[d]);
  }
}

void validate_field(const FieldSpec& field) {
  if (!is_fit(field.units)) throw Error("the unit of '{}' is {}", field.name, flaw_of(field.units));
  if (field.components.empty()) return;
  if (!field.has_width && field.width == 1)
    throw Error("'{}' has names of components, but no width", field.name);
  if (field.components.size() != field.width) {
    throw Error("'{}' has {} values in a cell, but {} names of components", field.name, field.width,
                field.components.size());
  }
  std::set<std::string_view> names;
  for (const std::string& name : field.components) {
    if (name.empty() || !is_fit(name))
      throw Error("a component of '{}' is named {}", field.name, flaw_of(name));
    if (!names.insert(name).second)
      throw Error("two components of '{}' are named '{}'", field.name, name);
  }
}

/// In a file, an axis is a dataset beside the fields.
void validate_names_of_axes(const Definition& definition) {
  std::set<std::string> axes;
  if (definition.members) axes.insert(kMemberAxisName);
  for (const FieldSpec& field : definition.fields) {
    if (field.per_tile) continue;
    for (int d = 0; d < std::ssize(definition.grid.extent); ++d)
      axes.insert(axis_name(d, field.staggered[d], field.coarsen[d]));
    axes.insert({components_axis_name(field.name), frames_axis_name(field.name)});
  }
  for (const FieldSpec& field : definition.fields) {
    if (field.per_tile || !axes.contains(field.name)) continue;
    throw Error(
        "'{}' cannot name a field of a program with members, coordinates or units: its snapshots "
        "and exports have an axis of that name",
        field.name);
  }
}

}  // namespace

void validate_labels(const Definition& definition) {
  if (definition.coordinates)
    validate_coordinates(*definition.coordinates, definition.grid.extent.size());
  bool has_labels = definition.coordinates || definition.members;
  for (const FieldSpec& field : definition.fields) {
    validate_field(field);
    has_labels |= !field.units.empty() || !field.components.empty();
  }
  if (has_labels) validate_names_of_axes(definition);
}

void check_series_name(std::string_view name) {
  if (name.empty() || !is_fit(name))
    throw breach(fmt::format("it recorded a value under the name {}", flaw_of(name)));
}

void add_labels(const Definition& definition, wire::Schema& schema) {
  for (int d = 0; definition.coordinates && d < schema.extent_size(); ++d) {
    wire::Axis& axis = *schema.add_axes();
    axis.set_spacing(definition.coordinates->spacing[d]);
    axis.set_origin(definition.coordinates->origin[d]);
    axis.set_units(definition.coordinates->units);
    axis.set_is_depth(d == 2 && definition.coordinates->is_z_depth);
  }
  for (int nth = 0; const FieldSpec& spec : definition.fields) {
    wire::FieldSchema& field = *schema.mutable_fields(nth++);
    field.set_units(spec.units);
    field.mutable_components()->Assign(spec.components.begin(), spec.components.end());
  }
}

void take_labels(const wire::Schema& other, wire::Schema& schema) {
  *schema.mutable_axes() = other.axes();
  for (int nth = 0; nth < std::min(schema.fields_size(), other.fields_size()); ++nth) {
    schema.mutable_fields(nth)->set_units(other.fields(nth).units());
    *schema.mutable_fields(nth)->mutable_components() = other.fields(nth).components();
  }
}

bool is_labelled(const wire::Schema& schema) {
  const auto has_labels = [](const wire::FieldSchema& field) {
    return !field.units().empty() || !field.components().empty();
  };
  return schema.members() > 0 || !schema.axes().empty() ||
         std::ranges::any_of(schema.fields(), has_labels);
}

std::string axis_name(int dimension, bool is_staggered, Index coarsening) {
  return fmt::format("{}{}{}", "xyz"[dimension], is_staggered ? "_staggered" : "",
                     coarsening > 1 ? fmt::format("_by_{}", coarsening) : "");
}

std::string components_axis_name(const std::string& field) {
  return field + "_component";
}

std::string frames_axis_name(const std::string& field) {
  return field + "_frame";
}

}  // namespace bellows::grid
