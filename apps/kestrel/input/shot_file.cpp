#include "input/shot_file.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <optional>
#include <stdexcept>

#include "input/hdf5_file.hpp"
#include "input/segy_file.hpp"

namespace kestrel {
namespace {

/// The datasets `traces` (trace, sample), `source` and `receiver` (trace, 3), and `interval`.
class Hdf5Shots : public ShotFile {
 public:
  explicit Hdf5Shots(const std::string& path) : file_(path), shape_(file_.shape("traces", 2)) {
    file_.shape("interval", 0);
    if (shape_[0] == 0) throw std::runtime_error(path + " holds no traces");
    for (const char* dataset : {"source", "receiver"}) {
      if (file_.shape(dataset, 2) != Hdf5File::Indices{shape_[0], 3}) {
        throw std::runtime_error(fmt::format("'{}' in {} must have shape ({}, 3), a row a trace",
                                             dataset, path, shape_[0]));
      }
    }
  }

  Index samples() const override { return shape_[1]; }
  double interval_s() const override { return file_.read<double>("interval", {}, {})[0]; }

  std::vector<Geometry> geometry() const override {
    const auto source = file_.read<double>("source", {0, 0}, {shape_[0], 3});
    const auto receiver = file_.read<double>("receiver", {0, 0}, {shape_[0], 3});
    std::vector<Geometry> result;
    for (std::size_t n = 0; n < source.size(); n += 3) {
      result.push_back({{source[n], source[n + 1], source[n + 2]},
                        {receiver[n], receiver[n + 1], receiver[n + 2]}});
    }
    return result;
  }

  std::vector<float> read(Index trace) const override {
    return file_.read<float>("traces", {trace, 0}, {1, samples()});
  }

 private:
  Hdf5File file_;
  Hdf5File::Indices shape_;
};

/// The number of traces in the last shot, if they seem to be only its first: their receivers begin
/// the list of the shot before, or several shots come before that are all of one greater size.
std::optional<Index> find_short_last_shot(const std::vector<ShotFile::Geometry>& traces) {
  std::vector<std::vector<ShotFile::Position>> shots;
  for (std::size_t n = 0; n < traces.size(); ++n) {
    if (n == 0 || traces[n].source != traces[n - 1].source) shots.emplace_back();
    shots.back().push_back(traces[n].receiver);
  }
  const std::vector<ShotFile::Position> last = std::move(shots.back());
  shots.pop_back();
  if (shots.empty() || last.size() >= shots.back().size()) return std::nullopt;
  const auto is_as_long = [&](const auto& shot) { return shot.size() == shots.back().size(); };
  const bool seems_cut = std::equal(last.begin(), last.end(), shots.back().begin()) ||
                         (shots.size() > 1 && std::ranges::all_of(shots, is_as_long));
  return seems_cut ? std::optional(std::ssize(last)) : std::nullopt;
}

/// Depth counts down from an elevation of zero.
class SegyShots : public ShotFile {
 public:
  explicit SegyShots(const std::string& path) : path_(path), file_(path) {}

  Index samples() const override { return file_.samples(); }
  double interval_s() const override { return file_.interval_s(); }

  std::vector<Geometry> geometry() const override {
    std::vector<Geometry> result;
    for (Index trace = 0; trace < file_.traces(); ++trace) {
      const SegyFile::Header header = file_.header(trace);
      check_kind(header, trace);
      const auto across = [&](SEGY_FIELD field) {
        return header.scaled(field, SEGY_TR_SOURCE_GROUP_SCALAR);
      };
      const auto vertical = [&](SEGY_FIELD field) {
        return header.scaled(field, SEGY_TR_ELEV_SCALAR);
      };
      const double depth = vertical(SEGY_TR_SOURCE_DEPTH) - vertical(SEGY_TR_SOURCE_SURF_ELEV);
      result.push_back(
          {{across(SEGY_TR_SOURCE_X), across(SEGY_TR_SOURCE_Y), depth},
           {across(SEGY_TR_GROUP_X), across(SEGY_TR_GROUP_Y), -vertical(SEGY_TR_RECV_GROUP_ELEV)}});
    }
    check_last_shot(result);
    return result;
  }

  std::vector<float> read(Index trace) const override { return file_.read(trace, 0, samples()); }

 private:
  /// Zero stands for a field that was left unset.
  void check_kind(const SegyFile::Header& header, Index trace) const {
    constexpr std::int32_t kLength = 1, kSeismic = 1, kPressure = 11;
    if (const auto units = header[SEGY_TR_COORD_UNITS]; units != 0 && units != kLength) {
      throw std::runtime_error(
          fmt::format("trace {} of {} has coordinates that are no lengths; project them to metres",
                      trace, path_));
    }
    if (const auto kind = header[SEGY_TR_TRACE_ID];
        kind != 0 && kind != kSeismic && kind != kPressure) {
      throw std::runtime_error(fmt::format(
          "trace {} of {} is dead, or no record of pressure (its code is {}); leave it out", trace,
          path_, kind));
    }
  }

  void check_last_shot(const std::vector<Geometry>& traces) const {
    const std::optional<Index> last = find_short_last_shot(traces);
    const Index declared = file_.traces_in_ensemble();
    if (!last || declared == *last || declared == file_.traces()) return;
    throw std::runtime_error(fmt::format(
        "{0} seems truncated, as its last shot has only {1} traces; if it is whole, give {1} as "
        "the traces in an ensemble, in its binary header",
        path_, *last));
  }

  std::string path_;
  SegyFile file_;
};

}  // namespace

std::unique_ptr<ShotFile> open_shots(const std::string& path) {
  std::unique_ptr<ShotFile> file;
  if (Hdf5File::recognises(path)) {
    file = std::make_unique<Hdf5Shots>(path);
  } else {
    file = std::make_unique<SegyShots>(path);
  }
  if (!std::isfinite(file->duration_s()) || file->duration_s() <= 0) {
    throw std::runtime_error(path + " needs samples, and a positive interval between them");
  }
  return file;
}

}  // namespace kestrel
