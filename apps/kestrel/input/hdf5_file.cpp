#include "input/hdf5_file.hpp"

#include <fmt/core.h>

#include <bellows/hdf5.hpp>
#include <mutex>
#include <stdexcept>
#include <utility>

namespace kestrel {
namespace {

/// HDF5 may be built without locks of its own, and prints a stack for each error unless told not
/// to.
std::unique_lock<std::mutex> enter_library() {
  static std::mutex mutex;
  std::unique_lock lock(mutex);
  H5Eset_auto2(H5E_DEFAULT, nullptr, nullptr);
  return lock;
}

/// Calls on an invalid id fail in their turn, so only the last call of a series needs a check.
struct Handle {
  explicit Handle(hid_t opened) : id(opened) {}
  Handle(const Handle&) = delete;
  Handle& operator=(const Handle&) = delete;
  ~Handle() { H5Idec_ref(id); }

  hid_t id;
};

/// HDF5 would give zeros for a part that lies in another file, and is missing.
void check_sources(const std::string& path, const std::string& dataset, hid_t data, hid_t wanted) {
  try {
    bellows::hdf5::check_sources(data, wanted);
  } catch (const std::exception& error) {
    throw std::runtime_error(
        fmt::format("cannot read '{}' in {}: {}", dataset, path, error.what()));
  }
}

}  // namespace

bool Hdf5File::recognises(const std::string& path) {
  const auto lock = enter_library();
  return H5Fis_hdf5(path.c_str()) > 0;
}

Hdf5File::Hdf5File(std::string path) : path_(std::move(path)) {
  const auto lock = enter_library();
  const Handle access(H5Pcreate(H5P_FILE_ACCESS));
  H5Pset_file_locking(access.id, false, true);  // Parallel file systems often refuse locks.
  file_ = H5Fopen(path_.c_str(), H5F_ACC_RDONLY, access.id);
  if (file_ < 0) throw std::runtime_error(path_ + " is truncated, damaged or open for writing");
}

Hdf5File::~Hdf5File() {
  const auto lock = enter_library();
  H5Fclose(file_);
}

Hdf5File::Indices Hdf5File::shape(const std::string& dataset, int rank) const {
  const auto lock = enter_library();
  const Handle data(H5Dopen2(file_, dataset.c_str(), H5P_DEFAULT));
  const Handle space(H5Dget_space(data.id));
  if (H5Sget_simple_extent_ndims(space.id) != rank) {
    throw std::runtime_error(
        fmt::format("{} needs a dataset '{}' with {} dimensions", path_, dataset, rank));
  }
  check_sources(path_, dataset, data.id, H5S_ALL);
  std::vector<hsize_t> sides(rank);
  H5Sget_simple_extent_dims(space.id, sides.data(), nullptr);
  return {sides.begin(), sides.end()};
}

void Hdf5File::read_into(void* values, bool as_double, const std::string& dataset,
                         const Indices& first, const Indices& size) const {
  const auto lock = enter_library();
  const std::vector<hsize_t> start(first.begin(), first.end());
  const std::vector<hsize_t> count(size.begin(), size.end());
  const Handle data(H5Dopen2(file_, dataset.c_str(), H5P_DEFAULT));
  const Handle from(H5Dget_space(data.id));
  const Handle to(H5Screate_simple(static_cast<int>(count.size()), count.data(), nullptr));
  const bool selected = size.empty() || H5Sselect_hyperslab(from.id, H5S_SELECT_SET, start.data(),
                                                            nullptr, count.data(), nullptr) >= 0;
  const hid_t type = as_double ? H5T_NATIVE_DOUBLE : H5T_NATIVE_FLOAT;
  if (!selected || H5Dread(data.id, type, to.id, from.id, H5P_DEFAULT, values) < 0) {
    throw std::runtime_error(fmt::format("cannot read numbers from '{}' in {}", dataset, path_));
  }
  check_sources(path_, dataset, data.id, size.empty() ? H5S_ALL : from.id);
}

}  // namespace kestrel
