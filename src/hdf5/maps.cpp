#include "hdf5/maps.hpp"

#include <algorithm>
#include <cmath>
#include <functional>
#include <set>

#include "hdf5/encoding.hpp"

namespace bellows::hdf5 {
namespace {

using Line = std::vector<double>;

/// Missing cells are NaNs.
std::vector<Line> some_lines(const ArrayFile& file, const Map& map, const Variable& variable) {
  const Encoding encoding(variable);
  const std::vector<Index> shape = variable.shape();
  std::vector<Index> first(shape.size(), 0), size(shape.size(), 1);
  size[map.along] = shape[map.along];
  std::vector<Line> lines(std::min<Index>(5, shape[map.across]));
  for (Index nth = 0; nth < std::ssize(lines); ++nth) {
    for (std::size_t d = 0; d < shape.size(); ++d)
      first[d] = nth * (shape[d] - size[d]) / std::max<Index>(1, std::ssize(lines) - 1);
    for (const Number stored : file.read(map.name, first, size)) {
      const bool is_missing = encoding.why_missing(stored) != nullptr;
      lines[nth].push_back(is_missing ? NAN : static_cast<double>(encoding.value_of(stored)));
    }
  }
  return lines;
}

/// Nothing unless every line rises, or every line falls, from each cell to the next. The first and
/// the last are `cells_across` apart.
std::optional<Course> strict_course(std::vector<Line> lines, double cells_across) {
  Line merged(lines[0].size(), NAN), across(merged.size());
  std::set<bool> falls;
  double step = HUGE_VAL;
  for (Line& line : lines) {
    for (std::size_t n = 0; n < line.size(); ++n) {
      if (std::isnan(line[n])) continue;
      if (!std::isnan(merged[n])) across[n] += std::abs(line[n] - merged[n]);
      merged[n] = line[n];
    }
    std::erase_if(line, [](double value) { return std::isnan(value); });
    if (line.size() < 2) continue;
    falls.insert(line[0] > line[1]);
    if (line[0] > line[1]) std::ranges::reverse(line);
    if (std::ranges::adjacent_find(line, std::greater_equal()) != line.end()) return std::nullopt;
    step = std::min(step, (line.back() - line.front()) / static_cast<double>(line.size() - 1));
  }
  if (falls.size() != 1) return std::nullopt;
  const double bend = std::ranges::max(across);
  // A projection's rounding may have bent it, by far less than a cell.
  const bool is_straight =
      bend < step / 20 && std::ranges::none_of(merged, [](double one) { return std::isnan(one); });
  return Course{is_straight ? merged : Line(), *falls.begin(), step > bend / cells_across, true};
}

double median_of(Line values) {
  std::erase_if(values, [](double value) { return std::isnan(value); });
  std::ranges::sort(values);
  return values.empty() ? 0 : values[values.size() / 2];
}

/// By most of its steps: zeros over land, a repeated row or the date line do not hide the rest.
std::optional<Course> rough_course(const std::vector<Line>& lines, double cells_across) {
  Line along, across;
  std::size_t rises = 0, falls = 0;
  for (std::size_t nth = 0; nth < lines.size(); ++nth) {
    const Line& line = lines[nth];
    for (std::size_t n = 1; n < line.size(); ++n) {
      rises += line[n] > line[n - 1] ? 1 : 0;
      falls += line[n] < line[n - 1] ? 1 : 0;
      along.push_back(std::abs(line[n] - line[n - 1]));
      if (nth > 0) across.push_back(std::abs(line[n] - lines[nth - 1][n]));
    }
  }
  if (rises + falls == 0 || std::max(rises, falls) < 2 * std::min(rises, falls))
    return std::nullopt;
  const auto gaps = static_cast<double>(lines.size() - 1);
  return Course{{}, falls > rises, median_of(along) * cells_across >= median_of(across) * gaps};
}

}  // namespace

std::optional<Course> course_of(const ArrayFile& file, const Map& map) {
  const Variable variable = file.describe(map.name);
  const std::vector<Line> lines = some_lines(file, map, variable);
  if (lines.empty()) return std::nullopt;
  const auto cells_across = static_cast<double>(variable.shape()[map.across] - 1);
  const std::optional<Course> course = strict_course(lines, cells_across);
  return course ? course : rough_course(lines, cells_across);
}

}  // namespace bellows::hdf5
