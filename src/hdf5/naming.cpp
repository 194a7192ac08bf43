#include "hdf5/naming.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cstddef>
#include <map>
#include <numeric>
#include <vector>

#include "grid/labels.hpp"
#include "grid/schema.hpp"
#include "hdf5/handle.hpp"
#include "hdf5/scales.hpp"

namespace bellows::hdf5 {
namespace {

/// One process holds a file's coordinates, and writes them. A longer axis has only its name.
constexpr Index kMostCoordinates = 1 << 22;

Handle line_of(hsize_t size) {
  return Handle(H5Screate_simple(1, &size, nullptr));
}

void write_list_attribute(hid_t object, const char* name, hid_t type, hsize_t size,
                          const void* values) {
  const Handle attribute(H5Acreate2(object, name, type, *line_of(size), H5P_DEFAULT, H5P_DEFAULT));
  checked(H5Awrite(*attribute, type, values));
}

hobj_ref_t reference_to(hid_t object) {
  hobj_ref_t reference = 0;
  checked(H5Rcreate(&reference, object, ".", H5R_OBJECT, -1));
  return reference;
}

Handle text_type(std::size_t bytes, H5T_cset_t characters) {
  Handle type(H5Tcopy(H5T_C_S1));
  checked(H5Tset_size(*type, bytes));
  checked(H5Tset_cset(*type, characters));
  return type;
}

class Scales {
 public:
  Scales(hid_t file, const wire::Schema& schema, const grid::Selection& selection)
      : file_(file), schema_(schema), selection_(selection) {}

  /// For the dataset of the selection's nth field.
  void attach(hid_t dataset, int nth);

  /// Once all are attached.
  void finish() const;
  const Extents& coordinates() const { return coordinates_; }

 private:
  /// One dimension of a dataset that has the scale.
  struct Use {
    hobj_ref_t dataset;
    int dimension;
    int padding = 0;  ///< The file is to have the same bytes every time.
  };

  struct Scale {
    Handle dataset;
    std::vector<Use> uses{};
  };

  // Each makes the scale if it is new.
  Scale& bare(const std::string& name, hsize_t size);
  Scale& of_members();
  Scale& of_space(int nth, int dimension);
  Scale& of_components(const wire::FieldSchema& field);
  Scale& add(const std::string& name, hid_t type, hsize_t size, const void* values);

  hid_t file_;
  const wire::Schema& schema_;
  const grid::Selection& selection_;
  std::map<std::string, Scale> scales_;
  Extents coordinates_;
};

Scales::Scale& Scales::add(const std::string& name, hid_t type, hsize_t size, const void* values) {
  if (const auto known = scales_.find(name); known != scales_.end()) return known->second;
  const Handle storage(H5Pcreate(H5P_DATASET_CREATE));
  checked(H5Pset_obj_track_times(*storage, false));
  Handle dataset(
      H5Dcreate2(file_, name.c_str(), type, *line_of(size), H5P_DEFAULT, *storage, H5P_DEFAULT));
  if (values != nullptr && size > 0)
    checked(H5Dwrite(*dataset, type, H5S_ALL, H5S_ALL, H5P_DEFAULT, values));
  write_text_attribute(*dataset, "CLASS", "DIMENSION_SCALE");
  write_text_attribute(*dataset, "NAME",
                       values != nullptr ? name : fmt::format("{}{:10}", kBareDimension, size));
  return scales_.emplace(name, Scale{std::move(dataset)}).first->second;
}

Scales::Scale& Scales::bare(const std::string& name, hsize_t size) {
  return add(name, H5T_NATIVE_FLOAT, size, nullptr);
}

Scales::Scale& Scales::of_members() {
  std::vector<std::int32_t> numbers(selection_.members());
  std::iota(numbers.begin(), numbers.end(), 0);
  return add(grid::kMemberAxisName, H5T_NATIVE_INT32, numbers.size(), numbers.data());
}

Scales::Scale& Scales::of_space(int nth, int dimension) {
  const wire::FieldSchema& field = selection_.field(nth);
  const bool is_staggered = dimension < field.staggered_size() && field.staggered(dimension);
  const std::string name =
      grid::axis_name(dimension, is_staggered, grid::coarsening_of(field)[dimension]);
  const Index size = selection_.extent(nth)[dimension];
  if (scales_.contains(name) || schema_.axes().empty() || size > kMostCoordinates)
    return bare(name, size);
  std::vector<double> places;
  for (Index at = 0; at < size; ++at) places.push_back(selection_.coordinate(nth, dimension, at));
  Scale& scale = add(name, H5T_NATIVE_DOUBLE, size, places.data());
  if (const haddr_t begin = H5Dget_offset(*scale.dataset); size > 0)
    coordinates_.emplace_back(begin, begin + size * sizeof(double));
  write_text_attribute(*scale.dataset, "axis", std::string(1, "XYZ"[dimension]));
  if (schema_.axes(dimension).is_depth()) write_text_attribute(*scale.dataset, "positive", "down");
  if (const std::string& units = schema_.axes(dimension).units(); !units.empty())
    write_text_attribute(*scale.dataset, "units", units);
  return scale;
}

Scales::Scale& Scales::of_components(const wire::FieldSchema& field) {
  const std::string name = grid::components_axis_name(field.name());
  if (field.components_size() != static_cast<int>(field.width())) return bare(name, field.width());
  std::vector<const char*> names;
  for (const std::string& component : field.components()) names.push_back(component.c_str());
  return add(name, *text_type(H5T_VARIABLE, H5T_CSET_UTF8), names.size(),
             static_cast<const void*>(names.data()));
}

void Scales::attach(hid_t dataset, int nth) {
  const wire::FieldSchema& field = selection_.field(nth);
  std::vector<Scale*> scales;
  if (field.frames() > 0)
    scales.push_back(&bare(grid::frames_axis_name(field.name()), field.frames()));
  if (field.width_last()) scales.push_back(&of_components(field));
  if (selection_.has_member_axis()) scales.push_back(&of_members());
  for (int d = schema_.extent_size() - 1; d >= 0; --d) scales.push_back(&of_space(nth, d));
  if (field.width() > 0 && !field.width_last()) scales.push_back(&of_components(field));
  // Those of a cell that is an array. No field can have a dot in its name.
  const std::vector<Index> shape = shape_of(dataset);
  for (int within = 0; scales.size() < shape.size(); ++within)
    scales.push_back(&bare(fmt::format("{}.{}", field.name(), within), shape[scales.size()]));

  std::vector<hobj_ref_t> references;
  std::vector<hvl_t> lists;
  references.reserve(scales.size());
  for (Scale* const scale : scales) {
    scale->uses.push_back({reference_to(dataset), static_cast<int>(lists.size())});
    lists.push_back({1, &references.emplace_back(reference_to(*scale->dataset))});
  }
  write_list_attribute(dataset, "DIMENSION_LIST", *Handle(H5Tvlen_create(H5T_STD_REF_OBJ)),
                       lists.size(), lists.data());
}

void Scales::finish() const {
  const Handle type(H5Tcreate(H5T_COMPOUND, sizeof(Use)));
  checked(H5Tinsert(*type, "dataset", offsetof(Use, dataset), H5T_STD_REF_OBJ));
  checked(H5Tinsert(*type, "dimension", offsetof(Use, dimension), H5T_NATIVE_INT));
  for (const auto& [name, scale] : scales_)
    write_list_attribute(*scale.dataset, "REFERENCE_LIST", *type, scale.uses.size(),
                         scale.uses.data());
}

}  // namespace

void write_text_attribute(hid_t object, const char* name, const std::string& text) {
  const bool is_ascii = std::ranges::all_of(text, [](unsigned char byte) { return byte < 128; });
  const Handle type = text_type(text.size() + 1, is_ascii ? H5T_CSET_ASCII : H5T_CSET_UTF8);
  const Handle attribute(
      H5Acreate2(object, name, *type, *Handle(H5Screate(H5S_SCALAR)), H5P_DEFAULT, H5P_DEFAULT));
  checked(H5Awrite(*attribute, *type, text.c_str()));
}

Extents name_axes(hid_t file, const wire::Schema& schema, const grid::Selection& selection) {
  Scales scales(file, schema, selection);
  for (int nth = 0; nth < selection.field_count(); ++nth) {
    if (selection.field(nth).per_tile() || selection.frame(nth) > 0) continue;
    scales.attach(*Handle(H5Dopen2(file, selection.field(nth).name().c_str(), H5P_DEFAULT)), nth);
  }
  scales.finish();
  return scales.coordinates();
}

}  // namespace bellows::hdf5
