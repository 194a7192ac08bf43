#pragma once

#include <array>
#include <memory>
#include <string>
#include <vector>

#include "options.hpp"

namespace kestrel {

/// Recorded traces, in a file. Thread-safe.
class ShotFile {
 public:
  using Position = std::array<double, 3>;  ///< x, y and depth, in metres.

  struct Geometry {
    Position source;
    Position receiver;
  };

  virtual ~ShotFile() = default;

  virtual Index samples() const = 0;
  virtual double interval_s() const = 0;

  /// For each trace.
  virtual const std::vector<Geometry>& geometry() const = 0;

  virtual std::vector<float> read(Index trace) const = 0;

  double duration_s() const { return static_cast<double>(samples()) * interval_s(); }
};

/// That of --observed: HDF5, NetCDF or SEG-Y, by its contents. Throws if it is missing, truncated
/// or wrongly shaped.
std::unique_ptr<ShotFile> open_shots(const Options& options);

}  // namespace kestrel
