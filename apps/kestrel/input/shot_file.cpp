#include "input/shot_file.hpp"

#include <fmt/core.h>

#include <bellows/hdf5.hpp>

#include <algorithm>
#include <cmath>
#include <set>
#include <stdexcept>

#include "input/segy_file.hpp"

namespace kestrel {
namespace {

using bellows::InputArray;
using bellows::InputAxis;

Index count_shots(const std::vector<ShotFile::Geometry>& traces) {
  std::set<ShotFile::Position> sources;
  for (const auto& trace : traces) sources.insert(trace.source);
  return std::ssize(sources);
}

void require_count(const std::string& path, const char* things, Index found, const char* option,
                   Index given) {
  if (found == given) return;
  throw std::runtime_error(fmt::format("{} has {} {} and not {}, so {}{} is wrong", path, found,
                                       things, given, found < given ? "it is truncated or " : "",
                                       option));
}

/// The datasets `traces` (trace, sample), `source` and `receiver` (trace, 3), and `interval`.
class ArrayShots : public ShotFile {
 public:
  explicit ArrayShots(const std::string& path)
      : path_(path),
        traces_(InputArray::table({path, "traces"})),
        time_axis_(find_time_axis()),
        interval_s_(InputArray({path, "interval", "s"}, 0).read({})[0]) {
    if (across().size == 0) throw std::runtime_error(path + " holds no traces");
    check_times();
    const auto sources = positions("source"), receivers = positions("receiver");
    for (std::size_t n = 0; n < sources.size(); ++n)
      geometry_.push_back({sources[n], receivers[n]});
  }

  Index samples() const override { return traces_.axes()[time_axis_].size; }
  double interval_s() const override { return interval_s_; }
  const std::vector<Geometry>& geometry() const override { return geometry_; }

  std::vector<float> read(Index trace) const override {
    Box box;
    box.upper[time_axis_] = samples();
    box.lower[1 - time_axis_] = across().is_reversed ? across().size - 1 - trace : trace;
    box.upper[1 - time_axis_] = box.lower[1 - time_axis_] + 1;
    const std::vector<double> values = traces_.read(box);
    return {values.begin(), values.end()};
  }

 private:
  const InputAxis& across() const { return traces_.axes()[1 - time_axis_]; }

  /// The dimension that the positions do not have, or that is a time, or else the file's last.
  int find_time_axis() const {
    const InputArray sources = InputArray::table({path_, "source"});
    const auto is_shared = [&](int axis) {
      const std::string& name = traces_.axes()[axis].name;
      return !name.empty() && std::ranges::count(sources.axes(), name, &InputAxis::name) > 0;
    };
    if (is_shared(0) != is_shared(1)) return is_shared(0) ? 1 : 0;
    return traces_.axes()[1].role == InputAxis::Role::kTime ? 1 : 0;
  }

  /// In the file's order.
  std::vector<Position> positions(const std::string& name) const {
    const InputArray array = InputArray::table({path_, name, "m"});
    const bool is_turned = !across().name.empty() && array.axes()[0].name == across().name &&
                           array.axes()[1].name != across().name;
    const InputAxis& traces = array.axes()[is_turned ? 0 : 1];
    const Index count = across().size;
    if (traces.size != count || array.axes()[is_turned ? 1 : 0].size != 3) {
      throw std::runtime_error(
          fmt::format("'{}' in {} must have shape ({}, 3), a row a trace", name, path_, count));
    }
    const auto values = array.read({.upper = {array.extent()[0], array.extent()[1], 1}});
    std::vector<Position> rows(count);
    for (Index n = 0; n < count; ++n) {
      for (Index axis = 0; axis < 3; ++axis)
        rows[n][axis] = values[is_turned ? axis * count + n : 3 * n + axis];
    }
    if (traces.is_reversed) std::ranges::reverse(rows);
    return rows;
  }

  void check_times() const {
    const InputAxis& time = traces_.axes()[time_axis_];
    if (time.role != InputAxis::Role::kTime && time.units.empty()) return;
    const double unit_s =
        bellows::unit_factor(time.units.substr(0, time.units.find(" since ")), "s");
    for (std::size_t n = 0; n < time.coordinates.size(); ++n) {
      const double due_s = static_cast<double>(n) * interval_s_;
      if (std::abs(time.coordinates[n] * unit_s - due_s) <= interval_s_ / 4) continue;
      throw std::runtime_error(fmt::format(
          "{} has sample {} at {:g} s, and not at {:g} s; make its times begin at zero and "
          "advance by 'interval'",
          path_, n, time.coordinates[n] * unit_s, due_s));
    }
  }

  std::string path_;
  InputArray traces_;
  int time_axis_;
  double interval_s_;
  std::vector<Geometry> geometry_;
};

/// Depth counts down from an elevation of zero. Dead and auxiliary traces are left out.
class SegyShots : public ShotFile {
 public:
  explicit SegyShots(const Options& options) : path_(options.observed_path), file_(path_) {
    for (Index trace = 0; trace < file_.traces(); ++trace) {
      const SegyFile::Header header = file_.header(trace);
      if (!is_live(header)) continue;
      live_.push_back(trace);
      samples_ = std::min(samples_, file_.samples() - samples_before_shot(header));
      geometry_.push_back({{header.source[0], header.source[1], header.source_depth_m},
                           {header.group[0], header.group[1], header.group_depth_m}});
    }
    if (std::ranges::all_of(geometry_, [](const auto& at) { return at.source == at.receiver; }))
      throw std::runtime_error(path_ + " has no live trace with source and group coordinates");
    check_count(options);
  }

  Index samples() const override { return samples_; }
  double interval_s() const override { return file_.interval() * 1e-6; }
  const std::vector<Geometry>& geometry() const override { return geometry_; }

  std::vector<float> read(Index trace) const override {
    const SegyFile::Header header = file_.header(live_[trace]);
    const Index first = samples_before_shot(header);
    const std::vector<double> values = file_.read(header, first, first + samples_);
    return {values.begin(), values.end()};
  }

 private:
  /// Throws for a record of the earth that Kestrel cannot use.
  bool is_live(const SegyFile::Header& header) const {
    const auto refuse = [&](const std::string& complaint) {
      throw std::runtime_error(fmt::format("trace {} of {} {}", header.trace, path_, complaint));
    };
    constexpr Index kSeismic = 1, kPressure = 11, kFirstOfVibrator = 18, kTimeVelocity = 22;
    const Index kind = header.kind;
    if ((kind > kSeismic && kind < kPressure) ||
        (kind >= kFirstOfVibrator && kind <= kTimeVelocity))
      return false;
    if (kind != 0 && kind != kSeismic && kind != kPressure)
      refuse(fmt::format("is no record of pressure (its code is {}); leave it out", kind));
    if (header.has_angles)
      refuse(
          "has coordinates that are no lengths, but degrees or seconds of arc; project them to "
          "metres");
    return true;
  }

  Index samples_before_shot(const SegyFile::Header& header) const {
    const double count = header.delay == 0 ? 0 : -header.delay * 1000 / file_.interval();
    if (count >= 0 && std::abs(count - std::round(count)) < 0.01) return std::llround(count);
    throw std::runtime_error(fmt::format(
        "trace {} of {} has a delay of {:g} ms, and so no sample at time zero; pad or resample it",
        header.trace, path_, header.delay));
  }

  /// A file that is cut between two traces looks like a smaller survey, so someone must count them.
  void check_count(const Options& options) const {
    if (options.trace_count) {
      require_count(path_, "traces", file_.traces(), "--trace-count", *options.trace_count);
      return;
    }
    const Index shots = count_shots(geometry_);
    const SegyFile::Count count = file_.count(shots == 1);
    if (count == SegyFile::Count::kConfirmed) return;
    const std::string by_traces = fmt::format("--trace-count {}", file_.traces());
    if (count == SegyFile::Count::kContradicted) file_.refuse_count(by_traces);

    const auto is_other = [&](const Geometry& at) { return at.source != geometry_.back().source; };
    const Index in_last =
        std::find_if(geometry_.rbegin(), geometry_.rend(), is_other) - geometry_.rbegin();
    const bool has_whole_shots = in_last * shots == std::ssize(geometry_);
    if (has_whole_shots && options.shots) return;
    throw std::runtime_error(
        fmt::format("{} does not count its traces, so it would look whole if its end were lost; it "
                    "has {} in {} "
                    "shots, and {} in the last; if that is all of them, give {}",
                    path_, file_.traces(), shots, in_last,
                    has_whole_shots ? fmt::format("--shots {}", shots) : by_traces));
  }

  std::string path_;
  SegyFile file_;
  Index samples_ = file_.samples();  ///< That all traces have, from the time of the shot on.
  std::vector<Index> live_;          ///< The file's trace for each of `geometry_`.
  std::vector<Geometry> geometry_;
};

}  // namespace

std::unique_ptr<ShotFile> open_shots(const Options& options) {
  const std::string& path = options.observed_path;
  std::unique_ptr<ShotFile> file;
  if (bellows::datasets_in(path)) {
    file = std::make_unique<ArrayShots>(path);
    if (options.trace_count) {
      require_count(path, "traces", std::ssize(file->geometry()), "--trace-count",
                    *options.trace_count);
    }
  } else {
    file = std::make_unique<SegyShots>(options);
  }
  if (!std::isfinite(file->duration_s()) || file->duration_s() <= 0) {
    throw std::runtime_error(path + " needs samples, and a positive interval between them");
  }
  if (options.shots)
    require_count(path, "shots", count_shots(file->geometry()), "--shots", *options.shots);
  return file;
}

}  // namespace kestrel
