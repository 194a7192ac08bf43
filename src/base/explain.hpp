#pragma once

#include <exception>
#include <string>

namespace bellows {

/// One line for the user. Where a library says only that a resource ran out, this names the limits
/// that the process is under.
std::string message_for(const std::exception& error);

/// From now on, a thread that finds no memory, descriptor or further thread and does not handle
/// that ends the process with such a line, and exit code 1.
void explain_uncaught_shortages();

}  // namespace bellows
