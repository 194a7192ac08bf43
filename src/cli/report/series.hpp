#pragma once

#include <cstddef>
#include <map>
#include <string>
#include <vector>

#include "base/types.hpp"
#include "cli/show/json.hpp"
#include "wire/record.pb.h"

namespace bellows::cli::report {

/// What the program has recorded, in bounded memory. A long series is thinned in a way that keeps
/// its ends, its peaks and its troughs.
class RecordedSeries {
 public:
  static constexpr std::size_t kMaxSeries = 64;
  static constexpr std::size_t kMaxPoints = 2048;

  struct Point {
    Step step = 0;
    double value = 0;
  };

  /// Any event of the history.
  void add(const wire::Event& event);

  const std::map<std::string, std::vector<Point>>& by_name() const { return by_name_; }
  Json json() const;

 private:
  std::map<std::string, std::vector<Point>> by_name_;
  bool has_more_ = false;
};

}  // namespace bellows::cli::report
