#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <optional>
#include <vector>

#include "base/types.hpp"
#include "wire/record.pb.h"

namespace bellows::cli::report {

/// Supersteps that follow one another.
struct Stretch {
  Seconds end = 0;
  Step last_step = 0;
  std::uint64_t supersteps = 0;
  Seconds total_s = 0;
  Seconds longest_s = 0;
  std::uint32_t nodes = 0;               ///< That computed the last one.
  std::size_t nodes_held = 0;            ///< The most.
  std::array<std::uint64_t, 4> bytes{};  ///< Halos, follows, seeds and saves.
};

/// A job's history, in bounded memory however long it is. Neighbouring supersteps are merged as it
/// grows, in a way that never hides a slow one.
class Timeline {
 public:
  static constexpr std::size_t kMaxStretches = 32768;
  static constexpr std::size_t kMaxMarks = 50'000;
  static constexpr std::size_t kMaxOutput = 200;

  void add(const wire::Event& event, std::size_t nodes_held);

  Seconds began() const { return began_.value_or(0); }
  Seconds ended() const { return ended_; }
  const std::vector<Stretch>& stretches() const { return stretches_; }

  /// The latest events that are neither supersteps, saves nor output.
  const std::deque<wire::Event>& marks() const { return marks_; }
  std::uint64_t marks_dropped() const { return marks_dropped_; }

  /// The latest.
  const std::deque<wire::Event>& output() const { return output_; }

 private:
  void add_superstep(const wire::Event& event, std::size_t nodes_held);
  void merge_pairs();

  std::optional<Seconds> began_;
  Seconds ended_ = 0;
  std::optional<Seconds> step_began_;  ///< Unset while the job is not running.
  std::uint64_t supersteps_in_stretch_ = 1;
  std::vector<Stretch> stretches_;
  std::deque<wire::Event> marks_;
  std::uint64_t marks_dropped_ = 0;
  std::deque<wire::Event> output_;
};

}  // namespace bellows::cli::report
