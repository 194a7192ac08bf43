#pragma once

#include <memory>
#include <string>

#include "scheme.hpp"

namespace kestrel {

/// A velocity for each cell, in a file. Thread-safe.
class ModelFile {
 public:
  virtual ~ModelFile() = default;

  virtual Triple extent() const = 0;

  /// Reads the cells of `box`, and no others.
  virtual void read(const Box& box, bellows::View<float> velocity) const = 0;
};

/// HDF5 or SEG-Y, by its contents. Throws if it is missing, truncated, not a whole box, or
/// says that its cells lie otherwise.
std::unique_ptr<ModelFile> open_model(const std::string& path, double spacing_m);

/// Throws if a velocity is outside the scheme's range, where time steps may be unstable.
void check_velocities(const ModelFile& file, const Scheme& scheme);

}  // namespace kestrel
