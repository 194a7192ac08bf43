#include "hdf5/member_axis.hpp"

#include <algorithm>
#include <cmath>
#include <filesystem>
#include <map>

#include "base/check.hpp"
#include "grid/labels.hpp"
#include "hdf5/encoding.hpp"

namespace bellows::hdf5 {

Index place_of_member(const ArrayFile& file, const Dimension& axis, Index member,
                      MemberChoice choice) {
  // Its other scales, such as a viscosity for each member, say nothing of their order.
  const auto scale =
      std::ranges::find(axis.coordinates, grid::kMemberAxisName,
                        [](const std::filesystem::path& name) { return name.filename().string(); });
  if (scale == axis.coordinates.end()) return member;
  const Variable numbers = file.describe(*scale);
  if (numbers.type.empty()) return member;  // Names have no order but the file's.
  if (numbers.shape() != std::vector{axis.size})
    throw Error("its axis of members does not have one number for each of {}", axis.size);
  const Encoding encoding(numbers);
  std::map<double, Index> places;
  for (const Number stored : file.read(*scale, {0}, {axis.size})) {
    const auto number = static_cast<double>(encoding.value_of(stored));
    if (std::isnan(number) || encoding.why_missing(stored) != nullptr ||
        !places.emplace(number, std::ssize(places)).second)
      throw Error("its members' numbers are missing or repeated; number them from 0");
  }
  const auto [number, place] = *std::next(places.begin(), member);
  if (choice == MemberChoice::kByNumber && number != static_cast<double>(member)) {
    throw Error(
        "its members are numbered from {:g} to {:g}, which leaves open which is member {} (from "
        "0); number them from 0",
        places.begin()->first, places.rbegin()->first, member);
  }
  return place;
}

}  // namespace bellows::hdf5
