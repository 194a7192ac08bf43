#include "input/model_file.hpp"

#include <fmt/core.h>

#include <cmath>
#include <stdexcept>
#include <vector>

#include "input/hdf5_file.hpp"
#include "input/segy_file.hpp"

namespace kestrel {
namespace {

/// The dataset `velocity`, of shape (z, y, x), as `bellows export` writes it.
class Hdf5Model : public ModelFile {
 public:
  explicit Hdf5Model(const std::string& path) : file_(path), shape_(file_.shape("velocity", 3)) {}

  Triple extent() const override { return {shape_[2], shape_[1], shape_[0]}; }

  void read(const Box& box, bellows::View<float> velocity) const override {
    const auto values = file_.read<float>("velocity", {box.lower[2], box.lower[1], box.lower[0]},
                                          {box.size(2), box.size(1), box.size(0)});
    auto next = values.begin();
    box.for_each([&](Index i, Index j, Index k) { velocity(i, j, k) = *next++; });
  }

 private:
  Hdf5File file_;
  std::vector<Index> shape_;
};

/// One trace for each column. Crosslines count along x and inlines along y.
class SegyModel : public ModelFile {
 public:
  SegyModel(const std::string& path, double spacing_m) : path_(path), file_(path) {
    const Index traces = file_.traces();
    const auto first = lines_of(0);
    const int slow = traces > 1 && lines_of(1)[0] == first[0] ? 0 : 1;
    const int fast = 1 - slow;
    Index line = 1;
    while (line < traces && lines_of(line)[slow] == first[slow]) ++line;
    if (line == traces || traces % line != 0 || lines_of(1) == first ||
        lines_of(traces - 1)[fast] != lines_of(line - 1)[fast]) {
      throw std::runtime_error(fmt::format(
          "{} is truncated, or its {} traces are not a whole cube sorted by inline or crossline",
          path, traces));
    }
    extent_[fast] = line;
    extent_[slow] = traces / line;
    extent_[2] = file_.samples();
    stride_[fast] = 1;
    stride_[slow] = line;
    first_ = first;
    increment_[fast] = lines_of(1)[fast] - first[fast];
    increment_[slow] = lines_of(line)[slow] - first[slow];
    // The origin may be meant to lie at the first trace or at the lowest numbers. The wrong guess
    // would mirror the model under its shots.
    if (increment_[0] < 0 || increment_[1] < 0) {
      throw std::runtime_error(fmt::format(
          "{} has lines whose numbers fall; sort or renumber them, so that they rise with x and y",
          path));
    }
    check_corners(spacing_m);
  }

  Triple extent() const override { return extent_; }

  void read(const Box& box, bellows::View<float> velocity) const override {
    for (Index j = box.lower[1]; j < box.upper[1]; ++j) {
      for (Index i = box.lower[0]; i < box.upper[0]; ++i) {
        const auto column = file_.read(trace_at(i, j), box.lower[2], box.upper[2]);
        for (Index n = 0; n < box.size(2); ++n) velocity(i, j, box.lower[2] + n) = column[n];
      }
    }
  }

 private:
  /// A crossline and an inline.
  using Lines = std::array<Index, 2>;

  Lines lines_of(Index trace) const {
    const SegyFile::Header header = file_.header(trace);
    return {header[SEGY_TR_CROSSLINE], header[SEGY_TR_INLINE]};
  }

  std::array<double, 2> position_of(Index trace) const {
    const SegyFile::Header header = file_.header(trace);
    return {header.scaled(SEGY_TR_CDP_X, SEGY_TR_SOURCE_GROUP_SCALAR),
            header.scaled(SEGY_TR_CDP_Y, SEGY_TR_SOURCE_GROUP_SCALAR)};
  }

  /// If the file says where its traces are, the grid must not stretch, turn or mirror them.
  void check_corners(double spacing_m) const {
    const auto origin = position_of(0);
    for (const int axis : {0, 1}) {
      const auto end = position_of((extent_[axis] - 1) * stride_[axis]);
      std::array<double, 2> due{};
      due[axis] = static_cast<double>(extent_[axis] - 1) * spacing_m;
      const std::array found{end[0] - origin[0], end[1] - origin[1]};
      if (end == origin || std::hypot(found[0] - due[0], found[1] - due[1]) <= spacing_m / 2)
        continue;
      throw std::runtime_error(fmt::format(
          "by their CDP X and Y, the {} of {} advance by {:g},{:g} m in all, where the grid has "
          "{:g},{:g}; check --spacing, or clear those fields if they are in another frame than the "
          "shots",
          axis == 0 ? "crosslines" : "inlines", path_, found[0], found[1], due[0], due[1]));
    }
  }

  /// Throws unless its header agrees with its place in the file.
  Index trace_at(Index i, Index j) const {
    const Index trace = i * stride_[0] + j * stride_[1];
    const Lines expected{first_[0] + i * increment_[0], first_[1] + j * increment_[1]};
    const Lines found = lines_of(trace);
    if (found == expected) return trace;
    throw std::runtime_error(fmt::format(
        "{} is not a whole cube sorted by inline or crossline: trace {} is at inline {} and "
        "crossline {}, where {} and {} are due",
        path_, trace, found[1], found[0], expected[1], expected[0]));
  }

  std::string path_;
  SegyFile file_;
  Lines first_{};
  Lines increment_{};
  Triple extent_{};
  std::array<Index, 2> stride_{};
};

}  // namespace

std::unique_ptr<ModelFile> open_model(const std::string& path, double spacing_m) {
  if (Hdf5File::recognises(path)) return std::make_unique<Hdf5Model>(path);
  return std::make_unique<SegyModel>(path, spacing_m);
}

void check_velocities(const ModelFile& file, const Scheme& scheme) {
  const auto [nx, ny, nz] = file.extent();
  std::vector<float> section(nx * nz);
  for (Index y = 0; y < ny; ++y) {
    const Box box{{0, y, 0}, {nx, y + 1, nz}};
    const bellows::View<float> velocity(section.data(), box.lower, nx, nx);
    file.read(box, velocity);
    box.for_each([&](Index i, Index j, Index k) {
      const float value = velocity(i, j, k);
      if (value >= scheme.min_velocity() && value <= scheme.max_velocity()) return;
      throw std::runtime_error(fmt::format(
          "the model has {} m/s in cell {},{},{}; mend it or widen --velocity-range {},{}", value,
          i, j, k, scheme.min_velocity(), scheme.max_velocity()));
    });
  }
}

}  // namespace kestrel
