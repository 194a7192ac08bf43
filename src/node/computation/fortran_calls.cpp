// Stand-ins for gfortran's OPEN, READ, WRITE, and what moves a unit, since its library often
// serves them from a buffer: see file_calls.cpp, LeftOpen and the fence. The linker takes this file
// only for a program that has such a statement.

#include <fcntl.h>
#include <sys/stat.h>

#include <cstdint>

#include "grid/call.hpp"
#include "node/computation/fence.hpp"
#include "node/computation/file_calls.hpp"
#include "node/computation/file_names.hpp"
#include "node/computation/watched_call.hpp"

// NOLINTBEGIN(readability-identifier-naming)
extern "C" int _gfortran_fnum_i4(const std::int32_t* unit);
extern "C" void _gfortran_st_flush(void* statement);
extern "C" void _gfortran_flush_i4(std::int32_t* unit);
// NOLINTEND(readability-identifier-naming)

namespace bellows::node {

/// How the parameters of every statement begin, in the compiler's interface to its library.
struct Statement {
  std::uint32_t flags;
  std::int32_t unit;
};

namespace {

constexpr std::uint32_t kHasAction = 1 << 14;  ///< In OPEN.
constexpr std::uint32_t kHasRecord = 1 << 9;
constexpr std::uint32_t kHasInternalUnit = 1 << 14;
constexpr std::uint32_t kHasPosition = 1 << 17;
constexpr std::uint32_t kAsksForPlace = 1 << 11 | 1 << 13;  ///< In INQUIRE: NEXTREC or POS.
constexpr std::int32_t kOutputUnit = 6;
constexpr std::int32_t kErrorUnit = 0;

/// A static libgfortran has REWIND and FSEEK beside these. They must be linked in, to take the
/// place of ours.
[[gnu::used]] const auto kNeighbourOfRewind = _gfortran_st_flush;
[[gnu::used]] const auto kNeighbourOfSeek = _gfortran_flush_i4;

template <class Tell>
void report_unit(std::int32_t unit, Tell tell) {
  if (Inputs* const inputs = Inputs::of_process())
    report([&] { tell(*inputs, _gfortran_fnum_i4(&unit)); });
}

void before_read(const Statement& statement) {
  if ((statement.flags & kHasInternalUnit) != 0) return;
  const bool names_place = (statement.flags & (kHasRecord | kHasPosition)) != 0;
  report_unit(statement.unit, [&](Inputs& inputs, int descriptor) {
    if (names_place && inputs.may_place()) inputs.left_open().placing(descriptor);
    if (grid::own_call() && !inputs.is_in_main()) inputs.left_open().reading_on(descriptor);
    inputs.left_open().unit_moves(descriptor, /*is_to_start=*/false);
  });
}

/// A derived type's own WRITE lies within another, which holds the unit's lock.
thread_local int depth_of_writes = 0;

/// Only now does it show that an OPEN which has settled for reading was meant for writing.
void before_write(std::int32_t unit) {
  if (unit == kOutputUnit || unit == kErrorUnit || depth_of_writes > 0 || !fence::holds_here())
    return;
  const int descriptor = _gfortran_fnum_i4(&unit);
  if (descriptor <= 0 || (fcntl(descriptor, F_GETFL) & O_ACCMODE) != O_RDONLY) return;
  const Inputs* const inputs = Inputs::of_process();
  const std::string line = pass_on([&] {
    const std::string name = name_of(descriptor, "");
    return fence::explain_change("write", inputs ? inputs->kept().original_of(name) : name);
  });
  fence::refuse(line.c_str());
}

void before_move(std::int32_t unit, bool is_to_start) {
  report_unit(unit, [&](Inputs& inputs, int descriptor) {
    if (inputs.may_place()) inputs.left_open().placing(descriptor);
    inputs.left_open().unit_moves(descriptor, is_to_start);
  });
}

void before_inquire(const Statement& statement) {
  if ((statement.flags & kAsksForPlace) == 0) return;
  report_unit(statement.unit, [](Inputs& inputs, int descriptor) {
    if (inputs.may_place()) inputs.left_open().telling(descriptor);
  });
}

}  // namespace

// A static libgfortran displaces each stand-in, so the linker also wraps the program's own calls:
// see src/bindings/CMakeLists.txt. A statement that is reported twice does no harm.
// NOLINTBEGIN(bugprone-macro-parentheses, bugprone-reserved-identifier,
// readability-identifier-naming)

BELLOWS_WRAPS(_gfortran_st_open, void, (Statement * what), {
  const fence::MayOnlyRead deck((what->flags & kHasAction) == 0);
  real(what);
})
BELLOWS_WRAPS(_gfortran_st_read, void, (Statement * what), before_read(*what); real(what);)
BELLOWS_WRAPS(_gfortran_st_write, void, (Statement * what), {
  if ((what->flags & kHasInternalUnit) == 0) before_write(what->unit);
  ++depth_of_writes;
  real(what);
})
BELLOWS_WRAPS(_gfortran_st_write_done, void, (Statement * what), real(what); --depth_of_writes;)
BELLOWS_WRAPS(_gfortran_st_endfile, void, (Statement * what), before_write(what->unit); real(what);)
BELLOWS_WRAPS(_gfortran_st_rewind, void, (Statement * what), {
  before_move(what->unit, /*is_to_start=*/true);
  real(what);
})
BELLOWS_WRAPS(_gfortran_fseek_sub, void,
              (std::int32_t* unit, std::int64_t* offset, int* whence, int* status), {
                if (*whence != SEEK_CUR) before_move(*unit, *whence == SEEK_SET && *offset == 0);
                real(unit, offset, whence, status);
              })

extern "C" [[gnu::weak]] void __real__gfortran_st_inquire(Statement* what);
extern "C" void __wrap__gfortran_st_inquire(Statement* what) {
  before_inquire(*what);
  __real__gfortran_st_inquire(what);
}

// NOLINTEND(bugprone-macro-parentheses, bugprone-reserved-identifier,
// readability-identifier-naming)

}  // namespace bellows::node
