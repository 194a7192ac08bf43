#pragma once

#include <string>
#include <string_view>

#include "bellows/detail/definition.hpp"
#include "wire/job.pb.h"

// What a program says only for those who read its results: where its cells lie, the units of its
// fields, and the names of their components and of its series. No result depends on any of it.
namespace bellows::grid {

/// Throws Error for the first label that a file could not carry.
void validate_labels(const Definition& definition);

/// Throws a breach unless the loop may record values under that name.
void check_series_name(std::string_view name);

/// Adds the definition's labels to a schema that has its fields.
void add_labels(const Definition& definition, wire::Schema& schema);

/// Gives `schema` the labels of `other`, whose fields are alike, in place of its own.
void take_labels(const wire::Schema& other, wire::Schema& schema);

/// Whether it has any, or members. Its files then name all their axes.
bool is_labelled(const wire::Schema& schema);

inline constexpr const char* kMemberAxisName = "member";

/// In a file, of the axis along which a field has its points: as in `x`, `y_staggered` or `z_by_2`.
std::string axis_name(int dimension, bool is_staggered, Index coarsening);

/// And of those of a field's components, and of its frames.
std::string components_axis_name(const std::string& field);
std::string frames_axis_name(const std::string& field);

}  // namespace bellows::grid
