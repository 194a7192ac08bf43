// Stand-ins for gfortran's READ and REWIND, which its library often serves from a buffer: see
// file_calls.cpp and LeftOpen. The linker takes this file only for a program that has such a
// statement.

#include <cstdint>

#include "node/computation/watched_call.hpp"

// NOLINTBEGIN(readability-identifier-naming)
extern "C" int _gfortran_fnum_i4(const std::int32_t* unit);
extern "C" void _gfortran_st_backspace(void* statement);
// NOLINTEND(readability-identifier-naming)

namespace bellows::node {

/// How the parameters of every statement begin, in the compiler's interface to its library.
struct Statement {
  std::uint32_t flags;
  std::int32_t unit;
};

namespace {

constexpr std::uint32_t kHasRecord = 1 << 9;
constexpr std::uint32_t kHasInternalUnit = 1 << 14;
constexpr std::uint32_t kHasPosition = 1 << 17;

/// A static libgfortran has REWIND beside this. It must be linked in, to take the place of ours.
[[gnu::used]] const auto kNeighbourOfRewind = _gfortran_st_backspace;

}  // namespace

BELLOWS_STANDS_IN(_gfortran_st_read, void, Statement* statement) {
  Inputs* const inputs = programs_inputs();
  if (inputs != nullptr && !inputs->is_in_main() && (statement->flags & kHasInternalUnit) == 0) {
    const int descriptor = _gfortran_fnum_i4(&statement->unit);
    if ((statement->flags & (kHasRecord | kHasPosition)) != 0) inputs->placing(descriptor);
    inputs->reading_on(descriptor);
  }
  next__gfortran_st_read()(statement);
}

BELLOWS_STANDS_IN(_gfortran_st_rewind, void, Statement* statement) {
  if (Inputs* const inputs = programs_inputs())
    inputs->placing(_gfortran_fnum_i4(&statement->unit));
  next__gfortran_st_rewind()(statement);
}

}  // namespace bellows::node
