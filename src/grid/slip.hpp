#pragma once

#include <string_view>

#include "base/check.hpp"

// A slip is a mistake in the program that a check has proved. Checks only sample, so it may have
// spoilt earlier results, and it need not show again on a second node: it stops the job at once.
// Errors travel as text, between threads and between nodes, so it is their ending that marks one.
namespace bellows::grid {

Error slip(std::string_view what);

/// A slip that shows as other results for the same input. A faulty processor would look the same.
Error impurity(std::string_view what);

bool is_slip(std::string_view error);
bool is_impurity(std::string_view error);

/// No slip, and what is saved is sound. But a second try would pass on just the nodes that may be
/// wrong, so this too stops the job at once.
Error for_the_user(std::string_view what);
bool is_for_the_user(std::string_view error);

}  // namespace bellows::grid
