#include "cli/report/series.hpp"

#include <algorithm>
#include <cmath>
#include <limits>
#include <span>

#include "store/history/event_json.hpp"
#include "store/history/history.hpp"
#include "wire/output.hpp"

namespace bellows::cli::report {
namespace {

using Point = RecordedSeries::Point;

/// Of the points within each of some equal spans of supersteps, the least and the greatest stay. A
/// NaN counts as the greatest.
std::vector<Point> thinned(std::span<const Point> points) {
  const Step width =
      (points.back().step - points.front().step) / (RecordedSeries::kMaxPoints / 4) + 1;
  const auto height = [](const Point& point) {
    return std::isnan(point.value) ? std::numeric_limits<double>::infinity() : point.value;
  };
  std::vector<Point> kept{points.front()};
  for (auto from = points.begin() + 1; from < points.end() - 1;) {
    const auto to = std::find_if(from, points.end() - 1, [&](const Point& point) {
      return point.step / width != from->step / width;
    });
    const auto [least, greatest] = std::ranges::minmax_element(from, to, {}, height);
    kept.push_back(*std::min(least, greatest));
    if (least != greatest) kept.push_back(*std::max(least, greatest));
    from = to;
  }
  kept.push_back(points.back());
  return kept;
}

}  // namespace

void RecordedSeries::add(const wire::Event& event) {
  if (store::takes_back(event)) {
    for (auto& [name, points] : by_name_)
      std::erase_if(points, [&](const Point& point) { return point.step > event.step(); });
    std::erase_if(by_name_, [](const auto& series) { return series.second.empty(); });
  }
  if (event.event() != wire::kValue) return;
  if (by_name_.size() == kMaxSeries && !by_name_.contains(event.name())) {
    has_more_ = true;
    return;
  }
  std::vector<Point>& points = by_name_[event.name()];
  // Only a damaged history goes back without saying so.
  if (!points.empty() && event.step() < points.back().step) return;
  if (points.size() == kMaxPoints) points = thinned(points);
  points.push_back({event.step(), event.value()});
}

Json RecordedSeries::json() const {
  Json shown = Json::array();
  for (const auto& [name, points] : by_name_) {
    Json rows = Json::array();
    for (const Point& point : points)
      rows.push_back({point.step, Json::parse(store::json_number(point.value))});
    shown.push_back({{"name", name}, {"points", std::move(rows)}});
  }
  return {{"shown", std::move(shown)}, {"hasMore", has_more_}};
}

}  // namespace bellows::cli::report
