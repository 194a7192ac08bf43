// Stand-ins for gfortran's OPEN, READ, WRITE, and what moves a unit, since its library often
// serves them from a buffer: see file_calls.cpp, LeftOpen and the fence. The linker takes this file
// only for a program that has such a statement.

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdint>
#include <mutex>
#include <shared_mutex>
#include <utility>

#include "grid/call.hpp"
#include "node/computation/fence.hpp"
#include "node/computation/file_calls.hpp"
#include "node/computation/file_names.hpp"
#include "node/computation/open_units.hpp"
#include "node/computation/watched_call.hpp"

// NOLINTBEGIN(readability-identifier-naming)
extern "C" int _gfortran_fnum_i4(const std::int32_t* unit);
extern "C" void _gfortran_st_close(void* statement);
extern "C" void _gfortran_st_flush(void* statement);
extern "C" void _gfortran_flush_i4(std::int32_t* unit);
// NOLINTEND(readability-identifier-naming)

namespace bellows::node {

/// How the parameters of every statement begin, in the compiler's interface to its library.
struct Statement {
  std::uint32_t flags;
  std::int32_t unit;
};

// NOLINTNEXTLINE(readability-identifier-naming)
void stand_in__gfortran_st_write_done(Statement* what) __asm__("_gfortran_st_write_done");

namespace {

constexpr std::uint32_t kHasAction = 1 << 14;  ///< In OPEN.
constexpr std::uint32_t kHasNewUnit = 1 << 23;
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

/// A unit that one call has closed may since have been opened by another, as NEWUNIT does at once.
/// So each has its last opener, and none is closed here while any OPEN is under way.
[[BELLOWS_OWN_DATA]] std::array<std::atomic<const OpenUnits*>, 4096> openers;
[[BELLOWS_OWN_DATA]] std::shared_mutex opening;

std::atomic<const OpenUnits*>& opener_of(std::int32_t unit) {
  return openers[static_cast<std::uint32_t>(unit) % openers.size()];
}

void close_unit(std::int32_t unit) {
  constexpr std::uint32_t kHasErrorLabel = 1 << 2;  // So that it does not end the process.
  struct alignas(std::max_align_t) {
    Statement statement;
    std::array<char, 248> rest{};
  } whole{{kHasErrorLabel, unit}};
  _gfortran_st_close(&whole.statement);
}

void end_all(OpenUnits& open) {
  const std::vector<void*> writes = std::exchange(open.writes, {});
  for (auto write = writes.rbegin(); write != writes.rend(); ++write)
    stand_in__gfortran_st_write_done(static_cast<Statement*>(*write));
  depth_of_writes = 0;
  if (open.units.empty()) return;
  const std::lock_guard lock(opening);
  for (const std::int32_t unit : std::exchange(open.units, {})) {
    if (opener_of(unit) == &open && _gfortran_fnum_i4(&unit) > STDERR_FILENO) close_unit(unit);
  }
}

template <class Edit>
void edit_open_units(Edit edit) {
  OpenUnits* const open = OpenUnits::current();
  if (open == nullptr) return;
  open->end_all = end_all;
  edit(*open);
}

/// An OPEN may only change the modes of a unit that main() has opened.
template <class Open>
void open_unit(Statement& statement, Open open) {
  const int before = (statement.flags & kHasNewUnit) != 0 ? -1 : _gfortran_fnum_i4(&statement.unit);
  const auto file_before = before < 0 ? "" : pass_on([&] { return name_of(before, ""); });
  const std::shared_lock lock(opening);
  open();
  const int descriptor = _gfortran_fnum_i4(&statement.unit);
  if (descriptor <= STDERR_FILENO) return;
  if (descriptor == before && file_before == pass_on([&] { return name_of(before, ""); })) return;
  opener_of(statement.unit) = OpenUnits::current();
  edit_open_units([&](OpenUnits& all) { all.units.insert(statement.unit); });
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
  open_unit(*what, [&] { real(what); });
})
BELLOWS_WRAPS(_gfortran_st_read, void, (Statement * what), before_read(*what); real(what);)
BELLOWS_WRAPS(_gfortran_st_write, void, (Statement * what), {
  if ((what->flags & kHasInternalUnit) == 0) before_write(what->unit);
  ++depth_of_writes;
  edit_open_units([&](OpenUnits& open) {
    if (std::ranges::count(open.writes, what) == 0) open.writes.push_back(what);
  });
  real(what);
})
BELLOWS_WRAPS(_gfortran_st_write_done, void, (Statement * what), {
  real(what);
  --depth_of_writes;
  edit_open_units([&](OpenUnits& open) { std::erase(open.writes, what); });
})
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
