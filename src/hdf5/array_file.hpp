#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "bellows/geometry.hpp"

namespace bellows::hdf5 {

/// Holds every integer of 64 bits, and every double, exactly.
using Number = long double;

struct Attribute {
  std::string type;  ///< As a schema has it, such as "f32". Empty unless it holds numbers.
  std::vector<Number> numbers;
  std::string text;
};

struct Dimension {
  Index size = 0;
  std::string name;
  std::string identity;                  ///< The same for all variables of a file that share it.
  std::vector<std::string> coordinates;  ///< Its coordinate variable, or its scales.
};

/// What a file says of one of its arrays.
struct Variable {
  std::string type;                   ///< As for an Attribute.
  std::vector<Dimension> dimensions;  ///< The slowest first.
  std::map<std::string, Attribute> attributes;
  bool has_netcdf_fill = false;  ///< Cells that were not written hold netcdf_fill(type).

  /// An attribute's text, or nothing.
  std::string text(const std::string& attribute) const;
  std::string units() const;
  std::vector<Index> shape() const;
};

/// Where a variable is stored.
struct Place {
  std::string path;
  std::string name;
};

/// Arrays as they are stored, with their labels not yet applied. Thread-safe.
class ArrayFile {
 public:
  virtual ~ArrayFile() = default;

  virtual std::vector<std::string> names() const = 0;
  virtual bool has(const std::string& name) const = 0;
  virtual Variable describe(const std::string& name) const = 0;

  /// At least its type, its shape and its attribute `coordinates`. Follows no label.
  virtual Variable outline(const std::string& name) const { return describe(name); }

  /// What it leads to, if it is a link. Its labels refer to the names there.
  virtual std::optional<Place> target_of(const std::string& /*name*/) const { return std::nullopt; }

  /// Throws unless all of its cells are there.
  virtual void check_whole(const std::string& name) const = 0;

  virtual bool is_export() const { return false; }

  /// Throws if it has a checksum that its cells do not fit. That may read them all.
  virtual void verify(const std::string& /*name*/) const {}

  /// A block, with the last dimension varying fastest.
  virtual std::vector<Number> read(const std::string& name, const std::vector<Index>& first,
                                   const std::vector<Index>& size) const = 0;
};

/// NetCDF-4 is HDF5 too.
bool is_hdf5(const std::string& path);
std::unique_ptr<ArrayFile> open_hdf5(const std::string& path);

/// The formats CDF-1, CDF-2 and CDF-5.
bool is_classic_netcdf(const std::string& path);
std::unique_ptr<ArrayFile> open_classic_netcdf(const std::string& path);
/// Fills `bytes` from that offset on, or gives false. Kernels call it, so it must keep no position.
using ReadAt = std::function<bool(Index offset, std::span<char> bytes)>;
std::unique_ptr<ArrayFile> open_classic_netcdf(Index file_bytes, ReadAt read_at);

/// What NetCDF puts in the missing cells of a variable that has no _FillValue. NaN for bytes, all
/// of whose values count.
Number netcdf_fill(const std::string& type);

/// Labels are compared in this form.
std::string lower_case(std::string text);

}  // namespace bellows::hdf5
