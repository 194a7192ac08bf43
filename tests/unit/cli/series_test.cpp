#include "cli/report/series.hpp"

#include <gtest/gtest.h>

#include <algorithm>

#include "wire/output.hpp"

namespace bellows::cli::report {
namespace {

wire::Event value_at(Step step, double value, const std::string& name = "misfit") {
  wire::Event event = wire::event_of(wire::line_of_value(name, value));
  event.set_step(step);
  return event;
}

TEST(RecordedSeries, ALongOneKeepsItsEndsAndItsPeaksInBoundedMemory) {
  for (const Step values_in_a_step : {1, 100'000}) {
    RecordedSeries series;
    for (Step n = 0; n < 200'000; ++n)
      series.add(value_at(n / values_in_a_step, n == 777 ? 1e9 : static_cast<double>(n)));
    const auto& points = series.by_name().at("misfit");
    EXPECT_LE(points.size(), RecordedSeries::kMaxPoints);
    EXPECT_TRUE(std::ranges::is_sorted(points, {}, &RecordedSeries::Point::step));
    EXPECT_EQ(points.front().value, 0);
    EXPECT_EQ(points.back().value, 199'999);
    EXPECT_EQ(std::ranges::count(points, 1e9, &RecordedSeries::Point::value), 1);
  }
}

TEST(RecordedSeries, LosesWhatAnAmendmentHasTakenBack) {
  RecordedSeries series;
  for (const Step step : {1, 2, 3}) series.add(value_at(step, 1));
  series.add(value_at(3, 1, "late"));
  wire::Event amended;
  amended.set_event("amended");
  amended.set_step(2);
  series.add(amended);
  ASSERT_EQ(series.by_name().size(), 1U);
  EXPECT_EQ(series.by_name().at("misfit").size(), 2U);
}

}  // namespace
}  // namespace bellows::cli::report
