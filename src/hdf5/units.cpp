#include <array>
#include <optional>
#include <span>
#include <string_view>

#include "base/check.hpp"
#include "bellows/hdf5.hpp"
#include "hdf5/array_file.hpp"

namespace bellows {
namespace {

struct Unit {
  std::string_view spellings;  ///< With a blank on each side of each.
  double size;                 ///< In metres or seconds.
};

constexpr std::array<Unit, 6> kLengths{
    {{" m meter meters metre metres ", 1},
     {" km kilometer kilometers kilometre kilometres ", 1e3},
     {" cm centimeter centimeters centimetre centimetres ", 1e-2},
     {" mm millimeter millimeters millimetre millimetres ", 1e-3},
     {" ft foot feet ", 0.3048},
     {" kft ", 304.8}}};
constexpr std::array<Unit, 3> kTimes{{{" s sec second seconds ", 1},
                                      {" ms msec millisecond milliseconds ", 1e-3},
                                      {" us µs usec microsecond microseconds ", 1e-6}}};

/// So that "m s**-1", "m.s^-1" and "M S-1" are the same.
std::string compact(const std::string& units) {
  std::string text = hdf5::lower_case(units);
  for (const char filler : {' ', '_', '.', '*', '^', '{', '}'}) std::erase(text, filler);
  return text;
}

std::optional<double> size_of(const std::string& name, std::span<const Unit> units) {
  for (const Unit& unit : units) {
    if (unit.spellings.find(fmt::format(" {} ", name)) != std::string::npos) return unit.size;
  }
  return std::nullopt;
}

std::optional<double> as_length(const std::string& name) {
  return size_of(name, kLengths);
}
std::optional<double> as_time(const std::string& name) {
  return size_of(name, kTimes);
}

std::optional<double> as_speed(const std::string& name) {
  for (std::size_t cut = 1; cut < name.size(); ++cut) {
    const std::string rest = name.substr(cut);
    const auto metres = as_length(name.substr(0, cut));
    const auto seconds = rest.starts_with('/')     ? as_time(rest.substr(1))
                         : rest.starts_with("per") ? as_time(rest.substr(3))
                         : rest.ends_with("-1")    ? as_time(rest.substr(0, rest.size() - 2))
                                                   : std::nullopt;
    if (metres && seconds) return *metres / *seconds;
  }
  return std::nullopt;
}

}  // namespace

double unit_factor(const std::string& from, const std::string& to) {
  if (from.empty() || to.empty() || from == to) return 1;
  for (const auto size : {as_length, as_time, as_speed}) {
    const auto given = size(compact(from)), wanted = size(compact(to));
    if (given && wanted) return *given / *wanted;
  }
  throw Error("the unit '{}' cannot be converted to {}", from, to);
}

}  // namespace bellows
