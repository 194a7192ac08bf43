#pragma once

#include <fmt/core.h>

#include <array>
#include <string>

namespace kestrel {

/// As the command line writes a cell or a position.
template <class T>
std::string with_commas(const std::array<T, 3>& values) {
  return fmt::format("{},{},{}", values[0], values[1], values[2]);
}

}  // namespace kestrel
