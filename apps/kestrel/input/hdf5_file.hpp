#pragma once

#include <hdf5.h>

#include <string>
#include <type_traits>
#include <vector>

#include "options.hpp"

namespace kestrel {

/// An HDF5 file of numeric datasets, for reading. Thread-safe. Errors name the file.
class Hdf5File {
 public:
  using Indices = std::vector<Index>;

  /// Whether the file exists and begins as HDF5 files do.
  static bool recognises(const std::string& path);

  explicit Hdf5File(std::string path);
  Hdf5File(const Hdf5File&) = delete;
  Hdf5File& operator=(const Hdf5File&) = delete;
  ~Hdf5File();

  /// Throws unless the dataset is there, with `rank` dimensions and all the files behind it.
  Indices shape(const std::string& dataset, int rank) const;

  /// A block of a dataset, with the last dimension varying fastest. T is float or double.
  template <class T>
  std::vector<T> read(const std::string& dataset, const Indices& first, const Indices& size) const {
    Index count = 1;
    for (const Index side : size) count *= side;
    std::vector<T> values(count);
    read_into(values.data(), std::is_same_v<T, double>, dataset, first, size);
    return values;
  }

 private:
  void read_into(void* values, bool as_double, const std::string& dataset, const Indices& first,
                 const Indices& size) const;

  std::string path_;
  hid_t file_;
};

}  // namespace kestrel
