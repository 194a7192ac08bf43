#include "hdf5/scales.hpp"

#include <algorithm>
#include <cstddef>
#include <filesystem>
#include <optional>
#include <utility>

#include "base/check.hpp"
#include "hdf5/attributes.hpp"
#include "hdf5/handle.hpp"

namespace bellows::hdf5 {
namespace {

namespace fs = std::filesystem;

/// A dimension of a dataset, to which a scale says that it is attached.
struct Use {
  hobj_ref_t dataset;
  int dimension;
};

std::optional<Handle> if_dataset(hid_t object) {
  if (object < 0) return std::nullopt;
  Handle handle(object);
  if (H5Iget_type(object) != H5I_DATASET) return std::nullopt;
  return handle;
}

std::optional<Handle> follow(hid_t from, hobj_ref_t reference) {
  return if_dataset(H5Rdereference2(from, H5P_DEFAULT, H5R_OBJECT, &reference));
}

bool is_scale(hid_t data) {
  return attribute_of(data, "CLASS").text == "DIMENSION_SCALE";
}

std::string path_of(hid_t data) {
  return text_from([&](char* to, std::size_t size) { return H5Iget_name(data, to, size); });
}

std::vector<Use> uses_of(hid_t scale) {
  if (!has_attribute(scale, "REFERENCE_LIST")) return {};
  const Handle attribute(H5Aopen(scale, "REFERENCE_LIST", H5P_DEFAULT));
  const Handle stored(H5Aget_type(*attribute));
  const Handle type(H5Tcreate(H5T_COMPOUND, sizeof(Use)));
  // Writers differ in what they call the two members.
  const auto add = [&](unsigned member, std::size_t offset, hid_t kind) {
    const std::unique_ptr<char, herr_t (*)(void*)> name(H5Tget_member_name(*stored, member),
                                                        H5free_memory);
    checked(H5Tinsert(*type, name.get(), offset, kind));
  };
  add(0, offsetof(Use, dataset), H5T_STD_REF_OBJ);
  add(1, offsetof(Use, dimension), H5T_NATIVE_INT);
  std::vector<Use> uses(count_of(*attribute));
  if (!uses.empty()) checked(H5Aread(*attribute, *type, uses.data()));
  return uses;
}

std::vector<hobj_ref_t> references_of(hid_t data, std::size_t dimension) {
  if (!has_attribute(data, "DIMENSION_LIST")) return {};
  const Handle attribute(H5Aopen(data, "DIMENSION_LIST", H5P_DEFAULT));
  std::vector<hvl_t> lists(count_of(*attribute));
  checked(H5Aread(*attribute, *Handle(H5Tvlen_create(H5T_STD_REF_OBJ)), lists.data()));
  std::vector<hobj_ref_t> references;
  for (std::size_t d = 0; d < lists.size(); ++d) {
    const auto* first = static_cast<const hobj_ref_t*>(lists[d].p);
    if (d == dimension) references.assign(first, first + lists[d].len);
    H5free_memory(lists[d].p);
  }
  return references;
}

/// A reference is an address, which a copy keeps though something else lies there in the new file.
/// So it counts only if the scale refers back.
bool is_attached(hid_t scale, hid_t data, std::size_t dimension) {
  const std::vector<Use> uses = uses_of(scale);
  if (uses.empty()) return has_attribute(scale, "_Netcdf4Dimid");
  hobj_ref_t own = 0;
  checked(H5Rcreate(&own, data, ".", H5R_OBJECT, -1));
  return std::ranges::any_of(uses, [&](const Use& use) {
    return use.dataset == own && std::cmp_equal(use.dimension, dimension);
  });
}

std::optional<Handle> find_scale(hid_t beside, const auto& is_wanted) {
  for (const std::string& link : links_beside(beside)) {
    auto found = if_dataset(H5Oopen(beside, ('/' + link).c_str(), H5P_DEFAULT));
    if (found && is_scale(**found) && is_wanted(**found)) return found;
  }
  return std::nullopt;
}

std::vector<Handle> attached_scales(hid_t data, std::size_t dimension) {
  std::vector<Handle> scales;
  for (const hobj_ref_t reference : references_of(data, dimension)) {
    auto scale = follow(data, reference);
    const bool is_found = scale && is_scale(**scale);
    if (is_found && is_attached(**scale, data, dimension) && !path_of(**scale).empty()) {
      scales.push_back(std::move(*scale));
    } else if (is_found || find_scale(data, [](hid_t) { return true; })) {
      throw Error(
          "its DIMENSION_LIST leads to no named scale that is attached to dimension {}, as after a "
          "copy from another file; delete that attribute, and attach its scales again",
          dimension);
    }  // Otherwise it was copied to a file without scales, where it is a plain array.
  }
  return scales;
}

std::vector<Handle> scales_of(hid_t data, std::size_t dimension) {
  std::vector<Handle> scales = attached_scales(data, dimension);
  if (has_attribute(data, "DIMENSION_LIST")) return scales;
  // A scale can have no scales, and NetCDF-4 may be told to attach none. It numbers them as well.
  const std::vector<Number> ids = attribute_of(data, "_Netcdf4Coordinates").numbers;
  if (is_scale(data) && shape_of(data).size() == 1) {
    scales.emplace_back(H5Oopen(data, ".", H5P_DEFAULT));
  } else if (dimension < ids.size()) {
    auto scale = find_scale(data, [&](hid_t one) {
      return attribute_of(one, "_Netcdf4Dimid").numbers == std::vector{ids[dimension]};
    });
    if (scale) scales.push_back(std::move(*scale));
  }
  return scales;
}

}  // namespace

std::vector<Dimension> dimensions_of(hid_t data, const std::string& path) {
  const std::vector<Index> shape = shape_of(data);
  std::vector<std::string> labels;
  if (has_attribute(data, "DIMENSION_LABELS"))
    labels = texts_of(*Handle(H5Aopen(data, "DIMENSION_LABELS", H5P_DEFAULT)));
  labels.resize(shape.size());

  std::vector<Dimension> dimensions;
  for (std::size_t d = 0; d < shape.size(); ++d) {
    Dimension dimension{.size = shape[d], .name = labels[d]};
    for (const Handle& scale : scales_of(data, d)) {
      const fs::path place = path_of(*scale);
      if (dimension.name.empty()) dimension.name = place.filename();
      if (dimension.identity.empty()) dimension.identity = place;
      // NetCDF-4 makes a scale of any variable that is named after its first dimension.
      if (!is_bare_dimension(*scale) && !(is_netcdf(*scale) && shape_of(*scale).size() > 1))
        dimension.coordinates.push_back(place);
    }
    if (dimension.identity.empty()) dimension.identity = fs::path(path).parent_path() / labels[d];
    dimensions.push_back(dimension);
  }
  return dimensions;
}

bool is_bare_dimension(hid_t data) {
  return attribute_of(data, "NAME").text.starts_with(kBareDimension);
}

bool is_netcdf(hid_t data) {
  const Handle root(H5Oopen(data, "/", H5P_DEFAULT));
  if (has_attribute(*root, "_NCProperties") || has_attribute(*root, "_nc3_strict")) return true;
  const auto is_marked = [](hid_t one) {
    return has_attribute(one, "_Netcdf4Dimid") || has_attribute(one, "_Netcdf4Coordinates") ||
           is_bare_dimension(one);
  };
  return is_marked(data) || std::ranges::any_of(attached_scales(data, 0), [&](const Handle& scale) {
           return is_marked(*scale);
         });
}

void check_records(hid_t data) {
  if (!is_netcdf(data)) return;
  const std::vector<Index> shape = shape_of(data);
  for (std::size_t d = 0; d < shape.size(); ++d) {
    for (const Handle& scale : attached_scales(data, d)) {
      for (const Use& use : uses_of(*scale)) {
        const auto other = follow(data, use.dataset);
        const std::vector<Index> sizes = other ? shape_of(**other) : std::vector<Index>{};
        const auto along = static_cast<std::size_t>(use.dimension);
        if (along >= sizes.size() || sizes[along] <= shape[d]) continue;
        throw Error("only {} of its {} records along '{}' were written", shape[d], sizes[along],
                    fs::path(path_of(*scale)).filename().string());
      }
    }
  }
}

std::vector<std::string> links_beside(hid_t object) {
  std::vector<std::string> links;
  checked(
      H5Lvisit_by_name(object, "/", H5_INDEX_NAME, H5_ITER_INC, collect_name, &links, H5P_DEFAULT));
  return links;
}

std::vector<Index> shape_of(hid_t data) {
  const Handle space(H5Dget_space(data));
  std::vector<hsize_t> shape(checked(H5Sget_simple_extent_ndims(*space)));
  checked(H5Sget_simple_extent_dims(*space, shape.data(), nullptr));
  return {shape.begin(), shape.end()};
}

}  // namespace bellows::hdf5
