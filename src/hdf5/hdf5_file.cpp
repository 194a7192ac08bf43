#include <filesystem>
#include <fstream>

#include "base/check.hpp"
#include "bellows/hdf5.hpp"
#include "hdf5/array_file.hpp"
#include "hdf5/attributes.hpp"
#include "hdf5/handle.hpp"
#include "hdf5/number_type.hpp"
#include "hdf5/scales.hpp"
#include "hdf5/sources.hpp"
#include "store/snapshot/seal.hpp"

namespace bellows::hdf5 {
namespace {

namespace fs = std::filesystem;

/// NetCDF-4 puts this before the name of a variable that is not the dimension of that name.
constexpr std::string_view kNamesake = "_nc4_non_coord_";

std::string file_of(hid_t object) {
  return text_from([&](char* to, std::size_t size) { return H5Fget_name(object, to, size); });
}

bool has_netcdf_fill(hid_t data, const std::string& type) {
  if (is_netcdf(data)) return true;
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

bool is_from_bellows(hid_t file) {
  return H5Aexists(file, "globals") > 0 && H5Aexists(file, "tiles") > 0;
}

/// Only then can nothing but a seal follow the file's end. Other writers may leave anything there.
bool is_as_bellows_left_it(hid_t file) {
  unsigned intent = 0;
  checked(H5Fget_intent(file, &intent));
  hsize_t start = 0;
  checked(H5Pget_userblock(*Handle(H5Fget_create_plist(file)), &start));
  return (intent & H5F_ACC_RDWR) == 0 && start == 0 && is_from_bellows(file);
}

class Hdf5File : public ArrayFile {
 public:
  explicit Hdf5File(const std::string& path) {
    const LibraryLock lock;
    const Handle access(H5Pcreate(H5P_FILE_ACCESS));
    // HDF5 shares one state among all openings of a file by one driver, and refuses those whose
    // options differ. This driver is the usual one under another name, as it is told to log
    // nothing. So the program may open the same file, in any way.
    checked(H5Pset_fapl_log(*access, nullptr, 0, 0));
    // Parallel file systems often refuse locks, and readers need none.
    checked(H5Pset_file_locking(*access, false, true));
    file_ = checked(H5Fopen(path.c_str(), H5F_ACC_RDONLY, *access));
  }
  Hdf5File(const Hdf5File&) = delete;
  Hdf5File& operator=(const Hdf5File&) = delete;
  ~Hdf5File() override {
    const LibraryLock lock;
    H5Fclose(file_);
  }

  std::vector<std::string> names() const override {
    const LibraryLock lock;
    std::vector<std::string> names = links_beside(file_);
    std::erase_if(names, [&](const std::string& name) { return !is_variable(name); });
    for (std::string& name : names) {
      if (const auto at = name.find(kNamesake); at != std::string::npos)
        name.erase(at, kNamesake.size());
    }
    return names;
  }

  bool has(const std::string& name) const override {
    const LibraryLock lock;
    return is_variable(stored_name(name));
  }

  std::optional<Place> target_of(const std::string& name) const override {
    const LibraryLock lock;
    H5L_info_t link{};
    if (H5Lget_info(file_, name.c_str(), &link, H5P_DEFAULT) < 0) return std::nullopt;
    const Handle object(H5Oopen(file_, name.c_str(), H5P_DEFAULT));
    if (link.type == H5L_TYPE_HARD && file_of(*object) == file_of(file_)) return std::nullopt;
    hobj_ref_t address = 0;
    checked(H5Rcreate(&address, *object, ".", H5R_OBJECT, -1));
    return Place{file_of(*object), text_from([&](char* to, std::size_t size) {
                   return H5Rget_name(*object, H5R_OBJECT, &address, to, size);
                 })};
  }

  Variable outline(const std::string& name) const override {
    const LibraryLock lock;
    const Handle data = open(name);
    Variable variable{.type = name_of_type(*Handle(H5Dget_type(*data))),
                      .attributes = {{"coordinates", attribute_of(*data, "coordinates")}}};
    for (const Index size : shape_of(*data)) variable.dimensions.push_back({.size = size});
    return variable;
  }

  Variable describe(const std::string& name) const override {
    const LibraryLock lock;
    const Handle data = open(name);
    const std::string type = name_of_type(*Handle(H5Dget_type(*data)));
    return {type, dimensions_of(*data, fs::path("/") / name), attributes_of(*data),
            has_netcdf_fill(*data, type)};
  }

  void check_whole(const std::string& name) const override {
    const LibraryLock lock;
    const Handle data = open(name);
    check_filters(*data);
    check_sources(*data);
    check_records(*data);
  }

  bool is_export() const override {
    const LibraryLock lock;
    return is_from_bellows(file_);
  }

  void verify(const std::string& name) const override {
    const LibraryLock lock;
    for_each_store(*open(name), [](hid_t data) {
      const haddr_t offset = H5Dget_offset(data);
      const Handle home(H5Iget_file_id(data));
      if (offset == HADDR_UNDEF || !is_as_bellows_left_it(*home)) return;
      haddr_t end = 0;
      checked(H5Fget_eoa(*home, &end));
      std::ifstream file(file_of(data), std::ios::binary);
      store::check_seal(file, end, offset);
    });
  }

  std::vector<Number> read(const std::string& name, const std::vector<Index>& first,
                           const std::vector<Index>& size) const override {
    const LibraryLock lock;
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
  std::string stored_name(const fs::path& name) const {
    const fs::path other = name.parent_path() / (std::string(kNamesake) + name.filename().string());
    return H5Lexists(file_, other.c_str(), H5P_DEFAULT) > 0 ? other : name;
  }

  Handle open(const std::string& name) const {
    return Handle(H5Dopen2(file_, stored_name(name).c_str(), H5P_DEFAULT));
  }

  bool is_variable(const std::string& stored) const {
    const hid_t data = H5Dopen2(file_, stored.c_str(), H5P_DEFAULT);
    return data >= 0 && !is_bare_dimension(*Handle(data));
  }

  hid_t file_;
};

}  // namespace

bool is_hdf5(const std::string& path) {
  const LibraryLock lock;
  return H5Fis_hdf5(path.c_str()) > 0;
}

std::unique_ptr<ArrayFile> open_hdf5(const std::string& path) {
  return std::make_unique<Hdf5File>(path);
}

}  // namespace bellows::hdf5
