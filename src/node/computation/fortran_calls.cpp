// Stand-ins for gfortran's OPEN, READ, WRITE, REWIND and FSEEK, since its library often serves them
// from a buffer: see file_calls.cpp, LeftOpen and Logs. The linker takes this file only for a
// program that has such a statement.

#include <cstdint>

#include "grid/call.hpp"
#include "node/computation/file_calls.hpp"
#include "node/computation/watched_call.hpp"

// NOLINTBEGIN(readability-identifier-naming)
extern "C" int _gfortran_fnum_i4(const std::int32_t* unit);
extern "C" void _gfortran_st_backspace(void* statement);
extern "C" void _gfortran_flush_i4(std::int32_t* unit);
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
constexpr std::uint32_t kAsksForPlace = 1 << 11 | 1 << 13;  ///< In INQUIRE: NEXTREC or POS.

/// A static libgfortran has REWIND and FSEEK beside these. They must be linked in, to take the
/// place of ours.
[[gnu::used]] const auto kNeighbourOfRewind = _gfortran_st_backspace;
[[gnu::used]] const auto kNeighbourOfSeek = _gfortran_flush_i4;

bool names_place(const Statement& statement) {
  return (statement.flags & (kHasRecord | kHasPosition)) != 0;
}

template <class Tell>
void report_unit(std::int32_t unit, Tell tell) {
  if (Inputs* const inputs = Inputs::of_process())
    report([&] { tell(*inputs, _gfortran_fnum_i4(&unit)); });
}

void before_read(const Statement& statement) {
  if ((statement.flags & kHasInternalUnit) != 0) return;
  report_unit(statement.unit, [&](Inputs& inputs, int descriptor) {
    if (names_place(statement) && inputs.may_place()) inputs.left_open().placing(descriptor);
    if (grid::own_call() && !inputs.is_in_main()) inputs.left_open().reading_on(descriptor);
    inputs.left_open().unit_moves(descriptor, /*is_to_start=*/false);
  });
}

void before_write(const Statement& statement) {
  if ((statement.flags & kHasInternalUnit) != 0) return;
  report_unit(statement.unit, [&](Inputs& inputs, int descriptor) {
    using enum Logs::Statement;
    inputs.logs().unit_does(descriptor, names_place(statement) ? kWriteAt : kWriteOn);
  });
}

void before_move(std::int32_t unit, bool is_to_start, Logs::Statement statement) {
  report_unit(unit, [&](Inputs& inputs, int descriptor) {
    if (inputs.may_place()) inputs.left_open().placing(descriptor);
    inputs.left_open().unit_moves(descriptor, is_to_start);
    inputs.logs().unit_does(descriptor, statement);
  });
}

void before_inquire(const Statement& statement) {
  if ((statement.flags & kAsksForPlace) == 0) return;
  report_unit(statement.unit, [](Inputs& inputs, int descriptor) {
    if (inputs.may_place()) inputs.left_open().telling(descriptor);
  });
}

void before_rewind(const Statement& statement) {
  before_move(statement.unit, /*is_to_start=*/true, Logs::Statement::kRewind);
}

void before_seek(std::int32_t unit, std::int64_t offset, int whence) {
  if (whence == SEEK_SET) before_move(unit, offset == 0, Logs::Statement::kWriteAt);
  if (whence == SEEK_END) before_move(unit, false, Logs::Statement::kSeekEnd);
}

}  // namespace

// A static libgfortran displaces each stand-in, so the linker also wraps the program's own calls:
// see src/bindings/CMakeLists.txt. A statement that is reported twice does no harm.
// NOLINTBEGIN(bugprone-macro-parentheses, bugprone-reserved-identifier,
// readability-identifier-naming)
#define BELLOWS_PRECEDES(name, before, arguments, ...) \
  BELLOWS_WRAPS(name, void, (__VA_ARGS__), before; real arguments;)

BELLOWS_PRECEDES(_gfortran_st_read, before_read(*what), (what), Statement* what)
BELLOWS_PRECEDES(_gfortran_st_write, before_write(*what), (what), Statement* what)
BELLOWS_PRECEDES(_gfortran_st_rewind, before_rewind(*what), (what), Statement* what)
BELLOWS_PRECEDES(_gfortran_fseek_sub, before_seek(*unit, *offset, *whence),
                 (unit, offset, whence, status), std::int32_t* unit, std::int64_t* offset,
                 int* whence, int* status)

extern "C" [[gnu::weak]] void __real__gfortran_st_inquire(Statement* what);
extern "C" void __wrap__gfortran_st_inquire(Statement* what) {
  before_inquire(*what);
  __real__gfortran_st_inquire(what);
}

extern "C" [[gnu::weak]] void __real__gfortran_st_open(Statement* what);
extern "C" void __wrap__gfortran_st_open(Statement* what) {
  set_in_fortran_open(true);
  __real__gfortran_st_open(what);
  set_in_fortran_open(false);
}
// NOLINTEND(bugprone-macro-parentheses, bugprone-reserved-identifier,
// readability-identifier-naming)

}  // namespace bellows::node
