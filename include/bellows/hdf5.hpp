#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <type_traits>
#include <vector>

#include "bellows/program.hpp"

// Input from HDF5 and NetCDF. Link Bellows::hdf5 as well as Bellows::bellows.

namespace bellows {

namespace hdf5 {
class LabelledArray;
}

/// Numbers in an HDF5 or NetCDF file that every node can read. They are indexed [z][y][x], as
/// `bellows export` writes them, unless the file names its axes.
/// The file must stay as it is while the job runs: a rollback to the start reads it again.
struct Hdf5Dataset {
  std::string path;
  std::string name;
  /// The unit that the program computes in. A file that states another is converted or refused.
  std::string units{};
  /// What to put in cells that the file marks as missing. Without it they are refused, but a NaN
  /// stays a NaN.
  std::optional<double> missing{};
  /// Which to take, if the dataset has an axis named `member`, as the export of a program with
  /// members does. Without it, load() gives each member its own.
  std::optional<Index> member{};
};

/// One dimension of an InputArray.
struct InputAxis {
  enum class Role { kX, kY, kZ, kTime, kUnknown };

  Index size = 0;
  std::string name;  ///< Empty if the file gives none, as are the next two.
  std::vector<double> coordinates;
  std::string units;    ///< Of the coordinates.
  double rounding = 0;  ///< How far a coordinate may be off for the way that it is stored.
  Role role = Role::kUnknown;
  std::optional<bool> points_up;  ///< The coordinates are heights, and not depths, if it says.
  bool is_reversed = false;       ///< The file has the last cell first.
};

/// A dataset as its labels say that it is to be read: unpacked, with x first, and with coordinates
/// that rise. Keeps its file open. Thread-safe. Errors name the file and the cause.
class InputArray {
 public:
  /// Drops axes of length one until `rank` are left. With no rank, it drops a single time.
  explicit InputArray(const Hdf5Dataset& dataset, std::optional<int> rank = {});

  /// For two dimensions that are no directions in space, such as traces and their samples. They
  /// keep the file's order, with the last first.
  static InputArray table(const Hdf5Dataset& dataset);

  const std::vector<InputAxis>& axes() const;
  std::vector<Index> extent() const;

  /// The unit that the file states, or nothing.
  const std::string& stated_units() const;

  /// Whether Bellows wrote its file, as an export or a snapshot.
  bool is_export() const;

  /// Throws if it is part of an export, and has been damaged since. It reads every cell, so call it
  /// in a preflight.
  void verify() const;

  /// The cells of `box`, with x varying fastest.
  std::vector<double> read(const Box& box) const;

 private:
  InputArray() = default;

  std::shared_ptr<const hdf5::LabelledArray> array_;
};

/// The shape of each dataset of numbers, as it is stored.
using DatasetShapes = std::map<std::string, std::vector<Index>>;

/// Nothing if the file is absent, or is neither HDF5 nor NetCDF.
std::optional<DatasetShapes> datasets_in(const std::string& path);

/// What a number in the unit `from` is multiplied by to be in `to`; 1 if either is empty. Throws
/// unless they are the same, or are known units of one quantity.
double unit_factor(const std::string& from, const std::string& to);

namespace hdf5 {

/// What the template below does, for a field that the definition has.
void load(grid::Definition& definition, std::uint32_t field, const Hdf5Dataset& dataset,
          bool is_bool = false);

/// For a program that calls HDF5 itself; both arguments are a `hid_t`. HDF5 gives zeros, and no
/// error, for cells that should lie in another file which is absent or short. This opens the files
/// behind a virtual dataset, or one with external storage, and throws unless they have its cells:
/// all of them, or at least those of the dataspace `wanted`. It also throws for chunks that were
/// never written.
void check_sources(std::int64_t dataset, std::int64_t wanted = 0);

}  // namespace hdf5

/// A dataset's extent, x first, for sizing a grid to it. Throws if it cannot be read.
std::vector<Index> extent_of(const Hdf5Dataset& dataset);

/// Adds a start kernel that fills `field`, so each node reads only its own tiles; and a preflight
/// that refuses a file which cannot fill it, before any node starts.
template <class Globals, class T>
void load(Program<Globals>& program, Field<T> field, const Hdf5Dataset& dataset) {
  static_assert(std::is_arithmetic_v<T> && sizeof(T) <= 8, "only a field of numbers can be loaded");
  hdf5::load(detail::definition_of(program), field.id, dataset, std::is_same_v<T, bool>);
}

}  // namespace bellows
