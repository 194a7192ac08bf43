#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <mutex>
#include <set>
#include <string>

#include "base/types.hpp"

namespace bellows::node {

/// The files for which one phase's kernel asks, and that have come or gone since the job first did.
/// See Twin. Thread-safe.
class Cues {
 public:
  /// By name: whether the file was there at first.
  using Answers = std::map<std::string, bool>;

  /// Those with whose first answers every run of the kernel is to be rehearsed.
  Answers to_rehearse() const;

  /// For a question that was not rehearsed. Always, unless that has proved nothing before: then
  /// ever more seldom, since it takes a fork, and may take seconds.
  bool is_worth_a_split(const std::string& name);

  /// With its first answer, the kernel has done nothing but compute.
  void trust(const std::string& name, bool existed);
  /// It has waited for the file, or has done what a confined copy may not.
  void distrust(const std::string& name);
  /// A rehearsal has changed files that the real run left alone. It may do that only now and then,
  /// so no later copy can clear it.
  void distrust_for_good(const std::string& name);
  /// The file is again as it was at first.
  void forget(const std::string& name);

  /// Whether a rehearsal took far longer than the real run. If several in a row do, the first
  /// answers slow the kernel down, and the user has changed them for that very reason.
  void note_pace(bool was_slow);

  void note_real_run(Seconds took);
  Seconds longest_real_run() const;

 private:
  mutable std::mutex mutex_;
  Answers trusted_;
  std::atomic<bool> trusts_any_ = false;
  std::map<std::string, std::uint64_t> distrusted_;  ///< With the questions since.
  std::set<std::string> distrusted_for_good_;
  Seconds longest_real_run_ = 0;
  int slow_rehearsals_ = 0;
};

}  // namespace bellows::node
