// A classic NetCDF file: a variable that is said to be whole has its first cell too.

#include "fuzz/target.hpp"
#include "hdf5/axes.hpp"
#include "hdf5/encoding.hpp"

namespace bellows::fuzz {

std::vector<Bytes> seeds() {
  constexpr std::uint32_t kX = 'x' << 24, kV = 'v' << 24;
  Bytes file = "CDF\1";
  const auto add = [&](std::initializer_list<std::uint32_t> words) {
    for (const std::uint32_t word : words) {
      for (const int shift : {24, 16, 8, 0}) file += static_cast<char>(word >> shift);
    }
  };
  add({1});                                    // One record.
  add({10, 2, 1, 't' << 24, 0, 1, kX, 2});     // The dimensions t and x.
  add({12, 1, 1, kV, 4, 1, 7});                // An attribute.
  add({11, 2, 1, kX, 1, 1, 0, 0, 4, 8, 152});  // Two variables: x(x),
  add({1, kV, 2, 0, 1, 0, 0, 4, 8, 160});      // and v(t, x).
  add({20, 10, 5, 6});
  return {file};
}

void decode(std::string_view input) {
  const auto file =
      hdf5::open_classic_netcdf(std::ssize(input), [&](Index offset, std::span<char> bytes) {
        return input.copy(bytes.data(), bytes.size(), offset) == bytes.size();
      });
  for (const std::string& name : file->names()) {
    const hdf5::Variable variable = file->describe(name);
    if (variable.type.empty() || std::ranges::count(variable.shape(), 0) > 0) continue;
    const hdf5::Encoding encoding(variable);
    hdf5::axes_of(*file, name, variable, {});
    file->check_whole(name);
    const std::size_t rank = variable.dimensions.size();
    const auto first = file->read(name, std::vector<Index>(rank, 0), std::vector<Index>(rank, 1));
    BELLOWS_CHECK(first.size() == 1);
    encoding.why_missing(first[0]);
  }
}

}  // namespace bellows::fuzz
