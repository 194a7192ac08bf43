#include <bit>
#include <cstring>
#include <filesystem>

#include "base/check.hpp"
#include "bellows/hdf5.hpp"
#include "hdf5/array_file.hpp"
#include "hdf5/handle.hpp"
#include "hdf5/number_type.hpp"

namespace bellows::hdf5 {
namespace {

/// The name of the type of number that is most like `stored`, or nothing.
std::string name_of_type(hid_t stored) {
  const H5T_class_t kind = H5Tget_class(stored);
  const std::size_t bits = 8 * std::bit_ceil(H5Tget_size(stored));
  if (kind == H5T_FLOAT) return bits <= 32 ? "f32" : "f64";
  if ((kind != H5T_INTEGER && kind != H5T_ENUM) || bits > 64) return "";
  return fmt::format("{}{}", H5Tget_sign(stored) == H5T_SGN_NONE ? 'u' : 'i', bits);
}

std::size_t count_of(hid_t attribute) {
  return checked(H5Sget_simple_extent_npoints(*Handle(H5Aget_space(attribute))));
}

std::vector<std::string> texts_of(hid_t attribute) {
  const Handle type(H5Aget_type(attribute));
  const std::size_t count = count_of(attribute);
  std::vector<std::string> texts;
  if (H5Tget_class(*type) != H5T_STRING || count == 0) return texts;
  if (checked(H5Tis_variable_str(*type)) > 0) {
    std::vector<char*> pointers(count);
    checked(H5Aread(attribute, *type, static_cast<void*>(pointers.data())));
    for (char* text : pointers) {
      texts.emplace_back(text != nullptr ? text : "");
      H5free_memory(text);
    }
    return texts;
  }
  const std::size_t size = H5Tget_size(*type);
  std::string all(count * size, '\0');
  checked(H5Aread(attribute, *type, all.data()));
  for (std::size_t at = 0; at < all.size(); at += size)
    texts.emplace_back(&all[at], strnlen(&all[at], size));
  return texts;
}

Attribute read_attribute(hid_t attribute) {
  Attribute result{.type = name_of_type(*Handle(H5Aget_type(attribute)))};
  if (!result.type.empty()) result.numbers.resize(count_of(attribute));
  if (!result.numbers.empty())
    checked(H5Aread(attribute, H5T_NATIVE_LDOUBLE, result.numbers.data()));
  if (const auto texts = texts_of(attribute); !texts.empty()) result.text = texts[0];
  return result;
}

/// For HDF5's iterations, over a vector of strings.
template <class Info>
herr_t collect_name(hid_t /*parent*/, const char* name, const Info* /*info*/, void* names) {
  static_cast<std::vector<std::string>*>(names)->emplace_back(name);
  return 0;
}

std::map<std::string, Attribute> attributes_of(hid_t data) {
  std::vector<std::string> names;
  checked(H5Aiterate2(data, H5_INDEX_NAME, H5_ITER_NATIVE, nullptr, collect_name, &names));
  std::map<std::string, Attribute> attributes;
  for (const std::string& name : names)
    attributes[name] = read_attribute(*Handle(H5Aopen(data, name.c_str(), H5P_DEFAULT)));
  return attributes;
}

/// The first dimension scale of each dimension that has any.
std::map<std::size_t, hobj_ref_t> scales_of(hid_t data) {
  std::map<std::size_t, hobj_ref_t> scales;
  if (checked(H5Aexists(data, "DIMENSION_LIST")) == 0) return scales;
  const Handle attribute(H5Aopen(data, "DIMENSION_LIST", H5P_DEFAULT));
  std::vector<hvl_t> lists(count_of(*attribute));
  checked(H5Aread(*attribute, *Handle(H5Tvlen_create(H5T_STD_REF_OBJ)), lists.data()));
  for (std::size_t d = 0; d < lists.size(); ++d) {
    if (lists[d].len > 0) scales[d] = *static_cast<const hobj_ref_t*>(lists[d].p);
    H5free_memory(lists[d].p);
  }
  return scales;
}

std::vector<Dimension> dimensions_of(hid_t data) {
  const Handle space(H5Dget_space(data));
  std::vector<hsize_t> shape(checked(H5Sget_simple_extent_ndims(*space)));
  checked(H5Sget_simple_extent_dims(*space, shape.data(), nullptr));
  std::vector<std::string> labels;
  if (checked(H5Aexists(data, "DIMENSION_LABELS")) > 0)
    labels = texts_of(*Handle(H5Aopen(data, "DIMENSION_LABELS", H5P_DEFAULT)));
  labels.resize(shape.size());
  const auto scales = scales_of(data);

  std::vector<Dimension> dimensions;
  for (std::size_t d = 0; d < shape.size(); ++d) {
    dimensions.push_back({.size = static_cast<Index>(shape[d]), .name = labels[d]});
    if (!scales.contains(d)) continue;
    // A dataset that was copied by itself still refers to the scales of its old file.
    const hid_t target = H5Rdereference2(data, H5P_DEFAULT, H5R_OBJECT, &scales.at(d));
    if (target < 0) continue;
    const Handle scale(target);
    if (checked(H5Aexists(*scale, "CLASS")) == 0) continue;
    const std::filesystem::path path =
        text_from([&](char* to, std::size_t size) { return H5Iget_name(*scale, to, size); });
    if (labels[d].empty()) dimensions[d].name = path.filename();
    // NetCDF-4 gives an empty scale to a dimension that has no coordinates.
    if (!attributes_of(*scale)["NAME"].text.starts_with("This is a netCDF dimension but not"))
      dimensions[d].coordinates = path;
  }
  return dimensions;
}

bool has_netcdf_fill(hid_t data, const std::string& type) {
  Number fill = 0;
  return H5Pget_fill_value(*Handle(H5Dget_create_plist(data)), H5T_NATIVE_LDOUBLE, &fill) >= 0 &&
         fill == netcdf_fill(type);
}

/// HDF5's own complaint of a filter that it lacks is about a folder of plugins.
void check_filters(hid_t data) {
  const Handle creation(H5Dget_create_plist(data));
  for (int nth = 0; nth < checked(H5Pget_nfilters(*creation)); ++nth) {
    H5Z_filter_t filter = 0;
    const std::string name = text_from([&](char* to, std::size_t size) {
      return filter = H5Pget_filter2(*creation, nth, nullptr, nullptr, nullptr, size, to, nullptr);
    });
    if (H5Zfilter_avail(filter) <= 0) {
      throw Error(
          "it is compressed by the filter {} '{}', which this HDF5 lacks; save it with gzip",
          filter, name);
    }
  }
}

class Hdf5File : public ArrayFile {
 public:
  explicit Hdf5File(const std::string& path) {
    const auto lock = lock_library();
    const Handle access(H5Pcreate(H5P_FILE_ACCESS));
    // Parallel file systems often refuse locks, and readers need none.
    checked(H5Pset_file_locking(*access, false, true));
    file_ = checked(H5Fopen(path.c_str(), H5F_ACC_RDONLY, *access));
  }
  Hdf5File(const Hdf5File&) = delete;
  Hdf5File& operator=(const Hdf5File&) = delete;
  ~Hdf5File() override {
    const auto lock = lock_library();
    H5Fclose(file_);
  }

  std::vector<std::string> names() const override {
    std::vector<std::string> names;
    {
      const auto lock = lock_library();
      checked(H5Lvisit(file_, H5_INDEX_NAME, H5_ITER_INC, collect_name, &names));
    }
    std::erase_if(names, [&](const std::string& name) { return !is_dataset(name); });
    return names;
  }

  bool has(const std::string& name) const override {
    const auto lock = lock_library();
    return H5Lexists(file_, name.c_str(), H5P_DEFAULT) > 0;
  }

  Variable describe(const std::string& name) const override {
    const auto lock = lock_library();
    const Handle data = open(name);
    const std::string type = name_of_type(*Handle(H5Dget_type(*data)));
    return {type, dimensions_of(*data), attributes_of(*data), has_netcdf_fill(*data, type)};
  }

  void check_whole(const std::string& name) const override {
    const auto lock = lock_library();
    const Handle data = open(name);
    check_filters(*data);
    check_sources(*data);
  }

  std::vector<Number> read(const std::string& name, const std::vector<Index>& first,
                           const std::vector<Index>& size) const override {
    const auto lock = lock_library();
    const std::vector<hsize_t> start(first.begin(), first.end()), count(size.begin(), size.end());
    const Handle data = open(name);
    const Handle from(H5Dget_space(*data));
    const Handle to(H5Screate_simple(static_cast<int>(count.size()), count.data(), nullptr));
    if (!count.empty()) {
      checked(
          H5Sselect_hyperslab(*from, H5S_SELECT_SET, start.data(), nullptr, count.data(), nullptr));
    }
    // In two steps, because HDF5 widens only this machine's own types quickly.
    const Handle stored(H5Dget_type(*data));
    const hid_t native = H5Tget_size(*stored) > sizeof(double)
                             ? H5T_NATIVE_LDOUBLE
                             : number_type(name_of_type(*stored)).value();
    std::vector<Number> numbers(checked(H5Sget_simple_extent_npoints(*to)));
    checked(H5Dread(*data, native, *to, *from, H5P_DEFAULT, numbers.data()));
    checked(H5Tconvert(native, H5T_NATIVE_LDOUBLE, numbers.size(), numbers.data(), nullptr,
                       H5P_DEFAULT));
    check_sources(*data, *from);
    return numbers;
  }

 private:
  Handle open(const std::string& name) const {
    return Handle(H5Dopen2(file_, name.c_str(), H5P_DEFAULT));
  }

  bool is_dataset(const std::string& name) const {
    const auto lock = lock_library();
    return H5Dclose(H5Dopen2(file_, name.c_str(), H5P_DEFAULT)) >= 0;
  }

  hid_t file_;
};

}  // namespace

bool is_hdf5(const std::string& path) {
  const auto lock = lock_library();
  return H5Fis_hdf5(path.c_str()) > 0;
}

std::unique_ptr<ArrayFile> open_hdf5(const std::string& path) {
  return std::make_unique<Hdf5File>(path);
}

}  // namespace bellows::hdf5
