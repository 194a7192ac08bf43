#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <optional>
#include <vector>

// A check repeats the program's code. Alone, that would show in what the program prints.

namespace bellows::grid {

/// A program that runs alone has this. It runs a check in a copy of the process
/// that has no files, and gives nothing unless the check has come to its end there.
using Findings = std::vector<std::uint64_t>;
/// After a copy has failed, no more are made, unless that was to be expected.
enum class CopyMay : bool { kNotFail, kFail };
inline std::atomic<std::optional<Findings> (*)(const std::function<Findings()>&, CopyMay)>
    check_in_copy;

/// `check` repeats the program's code, and need leave nothing behind. If it throws, it does so
/// here.
template <class Check>
Findings run_check(const Check& check) {
  const auto in_copy = check_in_copy.load(std::memory_order_acquire);
  const std::optional<Findings> found =
      in_copy != nullptr ? in_copy(check, CopyMay::kNotFail) : std::nullopt;
  return found ? *found : check();
}

}  // namespace bellows::grid
