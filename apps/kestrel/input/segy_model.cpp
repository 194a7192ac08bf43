#include "input/segy_model.hpp"

#include <fmt/core.h>

#include <bellows/hdf5.hpp>

#include <algorithm>
#include <cmath>
#include <numbers>
#include <stdexcept>

#include "text.hpp"

namespace kestrel {
namespace {

using Point = SegyFile::Point;

double length_of(const Point& step) {
  return std::max(std::abs(step[0]), std::abs(step[1]));
}

}  // namespace

SegyModel::SegyModel(const Options& options)
    : options_(options),
      file_(options.model_path),
      first_(file_.header(0)),
      unit_m_per_s_(bellows::unit_factor(options.velocity_unit, "m/s")) {
  choose_lines();
  is_line() ? follow_line() : find_sides();
  orient();
  if (file_.is_in_feet() && !first_.is_in_metres_per_second && options.velocity_unit.empty()) {
    throw std::runtime_error(options.model_path +
                             " has its lengths in feet, and gives no unit for its velocities; give "
                             "--velocity-unit ft/s or m/s");
  }
  // Few writers count their traces. Without a count, a file that has lost whole lines equals a
  // smaller model.
  if (file_.count(false) == SegyFile::Count::kContradicted && options.grid != SegyModel::extent())
    file_.refuse_count("--grid " + with_commas(SegyModel::extent()));
}

void SegyModel::choose_lines() {
  const SegyFile::Header last = file_.header(file_.traces() - 1);
  const auto changes = [&](auto field) {
    return ((first_.*field)[0] != (last.*field)[0] ? 1 : 0) +
           ((first_.*field)[1] != (last.*field)[1] ? 1 : 0);
  };
  const bool tells_traces_apart =
      file_.header(std::min<Index>(1, last.trace)).lines != first_.lines;
  if (!tells_traces_apart && changes(&SegyFile::Header::old_lines) > changes(lines_))
    lines_ = &SegyFile::Header::old_lines;
}

/// The first of the fields that changes along most sides of the cube.
void SegyModel::choose_positions(Index line) {
  if (options_.ignore_coordinates) return;
  using Header = SegyFile::Header;
  const std::array corners{file_.header(line - 1),
                           file_.header((file_.traces() - 1) / line * line)};
  Index most = 0;
  for (const auto field : {&Header::midpoint, &Header::source, &Header::group}) {
    const Index sides = 2 - std::ranges::count(corners, first_.*field, field);
    if (sides > most) position_ = field;
    most = std::max(most, sides);
  }
}

bool SegyModel::is_line() const {
  return options_.grid && (*options_.grid)[1] == 1;
}

void SegyModel::follow_line() {
  if (file_.traces() == 1) throw std::runtime_error(options_.model_path + " has only one trace");
  choose_positions(file_.traces());
  sides_ = {side_of(file_.traces(), 1), {.size = 1}};
}

void SegyModel::find_sides() {
  const auto refuse = [&](const std::string& complaint) {
    throw std::runtime_error(options_.model_path + " " + complaint);
  };
  const Index traces = file_.traces();
  const std::string as_line = fmt::format("give --grid {},1,{}", traces, file_.samples());
  const auto second = file_.header(std::min<Index>(1, traces - 1)).*lines_;
  if (second == first_.*lines_) {
    refuse(file_.header(traces - 1).*lines_ == std::array<Index, 2>{}
               ? "has no inline and crossline numbers, in bytes 189 and 193 or in 9 and 21; if it "
                 "is a 2-D line, " +
                     as_line
               : "is not a whole cube with one trace at each inline and crossline");
  }
  const int slow = second[0] == (first_.*lines_)[0] ? 0 : 1;
  Index line = 1;
  while (line < traces && (file_.header(line).*lines_)[slow] == (first_.*lines_)[slow]) ++line;
  if (line == traces || line == 1)
    refuse("is a single 2-D line; if it has lost no others, " + as_line);
  choose_positions(line);
  sides_ = {side_of(line, 1), side_of((traces + line - 1) / line, line)};
  sides_[1].lines[1 - slow] = 0;  // Each line begins where the first does.
  if (traces % line != 0) {
    for (Index trace = 0; trace < traces; ++trace) header_at({trace % line, trace / line});
    refuse("is truncated: its last line is shorter than the others");
  }
  // The sides were measured to these traces, so they mean nothing unless those are the corners.
  header_at({sides_[0].size - 1, 0});
  header_at({0, sides_[1].size - 1});
  if (slow == 0) std::swap(sides_[0], sides_[1]);
}

SegyModel::Side SegyModel::side_of(Index size, Index stride) const {
  const auto next = file_.header(stride).*lines_;
  const Point from = position_of(first_), to = position_of(file_.header((size - 1) * stride));
  const auto steps = static_cast<double>(size - 1);
  return {size,
          stride,
          {next[0] - (first_.*lines_)[0], next[1] - (first_.*lines_)[1]},
          {(to[0] - from[0]) / steps, (to[1] - from[1]) / steps}};
}

void SegyModel::orient() {
  const auto reach = [&](int side, int axis) {
    return std::abs(sides_[side].step_m[axis]) * static_cast<double>(sides_[side].size - 1);
  };
  if (!is_line() && reach(0, 1) + reach(1, 0) > reach(0, 0) + reach(1, 1))
    std::swap(sides_[0], sides_[1]);
  for (const int axis : {0, 1}) {
    const Side& side = sides_[axis];
    if (reach(axis, 1 - axis) > length_of(side.step_m) / 2) {
      throw std::runtime_error(fmt::format(
          "the lines of {} are rotated by {:.3g} degrees from x and y; give the shots in the "
          "model's own frame, and --spacing with --ignore-coordinates",
          options_.model_path,
          std::atan2(reach(axis, 1 - axis), reach(axis, axis)) * 180 / std::numbers::pi));
    }
    // The origin may be meant to lie at the first trace or at the lowest numbers. The wrong guess
    // would mirror the model under its shots.
    if (side.step_m == Point{} && side.lines[0] + side.lines[1] < 0) {
      throw std::runtime_error(fmt::format(
          "{} has lines whose numbers fall; sort or renumber them, so that they rise with x and y",
          options_.model_path));
    }
  }
}

Point SegyModel::position_of(const SegyFile::Header& header) const {
  return position_ == nullptr ? Point{} : header.*position_;
}

bool SegyModel::has_positions() const {
  return sides_[0].step_m != Point{} || sides_[1].step_m != Point{};
}

std::array<Coordinates, 3> SegyModel::coordinates() const {
  if (first_.has_angles && has_positions()) {
    throw std::runtime_error(options_.model_path +
                             " has coordinates in degrees or seconds of arc; project it to metres");
  }
  std::array<Coordinates, 3> result;
  for (const int axis : {0, 1}) {
    const double step = sides_[axis].step_m[axis];
    const auto steps = static_cast<double>(sides_[axis].size - 1);
    if (step == 0) continue;
    result[axis] = {std::abs(step), first_.rounding_m / steps,
                    position_of(file_.header(
                        step > 0 ? 0 : (sides_[axis].size - 1) * sides_[axis].stride))[axis]};
  }
  if (is_line()) result[1].first = position_of(first_)[1];
  result[2] = depths(result[0].step.value_or(result[1].step.value_or(options_.spacing_m)));
  // The default spacing stands only if the file bears it out.
  if (options_.is_spacing_given || has_positions() ||
      std::abs(result[2].step.value_or(0) - options_.spacing_m) <= result[2].step_error)
    return result;
  throw std::runtime_error(fmt::format(
      "{} does not say how far apart its traces are, and has a sample interval of {:g}; give the "
      "size of its cells in metres with --spacing",
      options_.model_path, file_.interval()));
}

Coordinates SegyModel::depths(double expected_m) const {
  const double unit_m = file_.unit_m(), interval = file_.interval();
  Coordinates result{.step_error = unit_m / 2000, .first = first_.delay * unit_m};
  // segyio puts one of these in a file that it makes of a bare array.
  const bool is_default =
      file_.is_from_segyio() && !has_positions() && (interval == 1000 || interval == 4000);
  if (interval == 0 || is_default) return result;
  // Writers put whole units there, or thousandths, of which only the low 16 bits fit.
  const double wraps = std::floor(expected_m / unit_m * 1000 / 65536);
  const std::array readings{interval * unit_m, interval / 1000 * unit_m,
                            (interval + wraps * 65536) / 1000 * unit_m};
  const auto* fitting = std::ranges::find_if(
      readings, [&](double reading) { return std::abs(reading - expected_m) < expected_m / 100; });
  result.step = fitting != readings.end() ? *fitting : readings[interval < 1000 ? 0 : 1];
  return result;
}

SegyFile::Header SegyModel::header_at(const std::array<Index, 2>& along) const {
  const Index trace = along[0] * sides_[0].stride + along[1] * sides_[1].stride;
  const SegyFile::Header header = file_.header(trace);
  auto lines = first_.*lines_;
  Point offset = position_of(header);
  for (const int n : {0, 1}) {
    lines[n] += along[0] * sides_[0].lines[n] + along[1] * sides_[1].lines[n];
    offset[n] -= position_of(first_)[n] + static_cast<double>(along[0]) * sides_[0].step_m[n] +
                 static_cast<double>(along[1]) * sides_[1].step_m[n];
  }
  if (header.*lines_ != lines) {
    throw std::runtime_error(fmt::format(
        "{} is not a whole cube sorted by inline or crossline: trace {} is at inline {} and "
        "crossline {}, where {} and {} are due",
        options_.model_path, trace, (header.*lines_)[1], (header.*lines_)[0], lines[1], lines[0]));
  }
  const double cell_m = std::max(length_of(sides_[0].step_m), length_of(sides_[1].step_m));
  if (length_of(offset) > cell_m / 4 + first_.rounding_m) {
    throw std::runtime_error(fmt::format(
        "the traces of {} are not evenly spaced: trace {} is {:.3g} m from its place; resample it",
        options_.model_path, trace, length_of(offset)));
  }
  constexpr Index kDead = 2, kDummy = 3;
  if (header.kind == kDead || header.kind == kDummy) {
    throw std::runtime_error(fmt::format(
        "trace {} of {} is marked in byte 29 as dead or a dummy; give that column velocities",
        trace, options_.model_path));
  }
  if (header.delay != first_.delay) {
    throw std::runtime_error(fmt::format(
        "trace {} of {} has a delay of {:g}, and the first of {:g}; make all begin at one depth",
        trace, options_.model_path, header.delay, first_.delay));
  }
  return header;
}

void SegyModel::read(const Box& box, bellows::View<float> velocity) const {
  const auto along = [&](int axis, Index cell) {
    return sides_[axis].step_m[axis] < 0 ? sides_[axis].size - 1 - cell : cell;
  };
  for (Index j = box.lower[1]; j < box.upper[1]; ++j) {
    for (Index i = box.lower[0]; i < box.upper[0]; ++i) {
      const auto column =
          file_.read(header_at({along(0, i), along(1, j)}), box.lower[2], box.upper[2]);
      for (Index n = 0; n < box.size(2); ++n)
        velocity(i, j, box.lower[2] + n) = static_cast<float>(column[n] * unit_m_per_s_);
    }
  }
}

}  // namespace kestrel
