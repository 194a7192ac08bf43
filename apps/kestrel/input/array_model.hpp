#pragma once

#include <bellows/hdf5.hpp>

#include "input/model_file.hpp"

namespace kestrel {

/// A dataset of an HDF5 or NetCDF file: (z, y, x), or (z, x) for a flat grid.
class ArrayModel : public ModelFile {
 public:
  ArrayModel(const bellows::DatasetShapes& datasets, const Options& options);

  Triple extent() const override;
  std::array<Coordinates, 3> coordinates() const override;
  void verify() const override { array_.verify(); }
  void read(const Box& box, bellows::View<float> velocity) const override;

 private:
  bool is_plane() const { return array_.axes().size() == 2; }

  /// The array counts upwards, and the grid downwards.
  bool is_upside_down() const;

  std::string path_;
  bool is_spacing_given_;
  bellows::InputArray array_;
  double unit_m_per_s_ = 1;
};

}  // namespace kestrel
