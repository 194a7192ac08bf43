#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "scheme.hpp"

namespace kestrel {

/// What a file says of where its cells lie along one axis, in metres.
struct Coordinates {
  std::optional<double> step;
  double step_error = 0;  ///< From the rounding of the stored numbers.
  double first = 0;       ///< Zero if it does not say, or counts from its own corner.
};

/// A velocity for each cell, in a file. Thread-safe.
class ModelFile {
 public:
  virtual ~ModelFile() = default;

  virtual Triple extent() const = 0;

  /// Along x, y and depth. Throws if they are uneven or no lengths, or if the user has to say.
  virtual std::array<Coordinates, 3> coordinates() const = 0;

  /// Throws if it has a checksum that its cells do not fit.
  virtual void verify() const {}

  /// Reads the cells of `box`, and no others, in m/s.
  virtual void read(const Box& box, bellows::View<float> velocity) const = 0;
};

/// That of --model: HDF5, NetCDF or SEG-Y, by its contents. Throws if it is missing, truncated or
/// not a whole box.
std::unique_ptr<ModelFile> open_model(const Options& options);

/// Sets the spacing and the origin that the command line left to the file. Throws if the two
/// disagree, or if the file's cells are no cubes.
void place_grid(const ModelFile& file, Options& options);

/// Of its velocities, whatever form the file has them in.
std::uint32_t fingerprint_of(const ModelFile& file);

/// Throws if a velocity is outside the scheme's range, where time steps may be unstable.
void check_velocities(const ModelFile& file, const Scheme& scheme);

}  // namespace kestrel
