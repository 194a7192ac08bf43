#pragma once

#include "input/model_file.hpp"
#include "input/segy_file.hpp"

namespace kestrel {

/// One trace for each column, sorted by inline or by crossline. Traces lie where their coordinates
/// say. Without those, crosslines count along x and inlines along y. A flat --grid makes all the
/// traces one line along x.
class SegyModel : public ModelFile {
 public:
  explicit SegyModel(const Options& options);

  Triple extent() const override { return {sides_[0].size, sides_[1].size, file_.samples()}; }
  std::array<Coordinates, 3> coordinates() const override;
  void read(const Box& box, bellows::View<float> velocity) const override;

 private:
  /// One side of the cube, and what changes from one of its traces to the next.
  struct Side {
    Index size = 0;
    Index stride = 0;  ///< In traces.
    std::array<Index, 2> lines{};
    SegyFile::Point step_m{};
  };

  void choose_lines();
  void choose_positions(Index line);
  bool is_line() const;
  void follow_line();
  void find_sides();
  Side side_of(Index size, Index stride) const;
  void orient();
  Coordinates depths(double expected_m) const;
  SegyFile::Point position_of(const SegyFile::Header& header) const;
  bool has_positions() const;

  /// Of the trace so many along each side. Throws unless it agrees with that place.
  SegyFile::Header header_at(const std::array<Index, 2>& along) const;

  Options options_;
  SegyFile file_;
  SegyFile::Header first_;
  double unit_m_per_s_;
  // The fields in use. One trace cannot tell: zero is a number too, and spare bytes hold anything.
  std::array<Index, 2> SegyFile::Header::* lines_ = &SegyFile::Header::lines;
  SegyFile::Point SegyFile::Header::* position_ = nullptr;
  std::array<Side, 2> sides_;  ///< Along x and y.
};

}  // namespace kestrel
