// Stand-ins for gfortran's OPEN, READ, WRITE, and what moves a unit, since its library often
// serves them from a buffer: see file_calls.cpp, LeftOpen and Logs. The linker takes this file only
// for a program that has such a statement.

#include <strings.h>

#include <array>
#include <cstdint>
#include <map>
#include <mutex>
#include <optional>
#include <utility>

#include "grid/call.hpp"
#include "grid/user_code.hpp"
#include "node/computation/file_buffers.hpp"
#include "node/computation/file_calls.hpp"
#include "node/computation/watched_call.hpp"

// NOLINTBEGIN(readability-identifier-naming)
extern "C" int _gfortran_fnum_i4(const std::int32_t* unit);
extern "C" void _gfortran_st_flush(void* statement);
extern "C" void _gfortran_st_close(void* statement);
extern "C" void _gfortran_flush_i4(std::int32_t* unit);
// NOLINTEND(readability-identifier-naming)

namespace bellows::node {

/// How the parameters of every statement begin, in the compiler's interface to its library.
struct Statement {
  std::uint32_t flags;
  std::int32_t unit;
};

namespace {

constexpr std::uint32_t kMayFail = 1 << 2;
constexpr std::uint32_t kHasNewUnit = 1 << 23;  ///< In OPEN.
constexpr std::uint32_t kOpensWithAccess = 1 << 10;
constexpr std::uint32_t kOpensWithPosition = 1 << 13;
/// All but its errors, FILE, STATUS, FORM, POSITION and ACTION, and a bit that is always set.
constexpr std::uint32_t kSpecialOpen =
    ~(0x7FU | 1 << 8 | 1 << 9 | 1 << 11 | 1 << 13 | 1 << 14 | 1 << 24);
constexpr std::uint32_t kHasRecord = 1 << 9;
constexpr std::uint32_t kHasInternalUnit = 1 << 14;
constexpr std::uint32_t kHasPosition = 1 << 17;
constexpr std::uint32_t kAsksForPlace = 1 << 11 | 1 << 13;  ///< In INQUIRE: NEXTREC or POS.

/// A static libgfortran has REWIND and FSEEK beside these. They must be linked in, to take the
/// place of ours.
[[gnu::used]] const auto kNeighbourOfRewind = _gfortran_st_flush;
[[gnu::used]] const auto kNeighbourOfSeek = _gfortran_flush_i4;

/// The parameters of OPEN, as far as POSITION. A word is set only if its flag is.
struct Opening {
  Statement statement;
  std::array<std::uint64_t, 11> before_access;
  const char* access;
  std::array<std::uint64_t, 4> before_position;
  const char* position;
};

bool appends(const Statement& statement) {
  const auto& opening = reinterpret_cast<const Opening&>(statement);
  return ((statement.flags & kOpensWithAccess) != 0 && strncasecmp(opening.access, "ap", 2) == 0) ||
         ((statement.flags & kOpensWithPosition) != 0 &&
          strncasecmp(opening.position, "ap", 2) == 0);
}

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

void close_unit(std::int32_t unit) {
  std::array<Statement, 16> closing{{{kMayFail, unit}}};  // With room for the rest.
  const grid::InRepeat repeat;
  _gfortran_st_close(closing.data());
}

/// After a rollback, the loop then finds it as in a process to which it has just moved.
void close_if_opened_later(std::int32_t unit) {
  bool is_later = false;
  report_unit(unit, [&](Inputs& inputs, int descriptor) {
    is_later = unit >= 0 && inputs.logs().is_of_later_iteration(descriptor);
  });
  if (is_later) close_unit(unit);
}

/// Kernels share a unit's buffer, and no other's bytes may be in it while a repeat's are.
std::recursive_mutex& mutex_of(std::int32_t unit) {
  [[BELLOWS_OWN_DATA]] static std::array<std::recursive_mutex, 61> mutexes;
  return mutexes[static_cast<std::uint32_t>(unit) % mutexes.size()];
}

/// The WRITE that this thread's kernel is in. Others may lie within it.
thread_local const Statement* locked_for = nullptr;

/// What the loop has last done with a unit that is open only in an earlier process. A WRITE alone
/// can open that, since no other statement tells its form.
enum class Move : std::uint8_t { kNone, kRewind, kEndFile };

Move& last_move_of(std::int32_t unit) {
  [[BELLOWS_OWN_DATA]] static auto* const moves = new std::map<std::int32_t, Move>;  // Never freed.
  return (*moves)[unit];
}
[[maybe_unused]] const Move kMadeEarly = last_move_of(0);

bool is_open_elsewhere(std::int32_t unit) {
  // The trial of an amendment does not know its iteration.
  const bool is_trial = grid::call_watch == nullptr && Repeat::for_names() != nullptr;
  bool is_so = false;
  report_unit(unit, [&](Inputs& inputs, int descriptor) {
    is_so = descriptor < 0 && unit >= 0 && (is_trial || inputs.logs().path_of_unit(unit));
  });
  return is_so;
}

/// Whether the statement is left out, for such a unit.
bool puts_off(const Statement& statement, std::optional<Move> only_after, Move move) {
  close_if_opened_later(statement.unit);
  if (!is_open_elsewhere(statement.unit)) return false;
  Move& last = last_move_of(statement.unit);
  if (last != only_after.value_or(last)) return false;
  last = move;
  return true;
}

template <class Begin>
void begin_write(Statement& statement, Begin begin) {
  if ((statement.flags & kHasInternalUnit) != 0) return begin();
  if (const auto call = grid::own_call();
      call && call->tile && grid::repeat_watch != nullptr && locked_for == nullptr) {
    mutex_of(statement.unit).lock();
    locked_for = &statement;
  }
  close_if_opened_later(statement.unit);
  const auto kind = names_place(statement) ? Logs::Statement::kWriteAt : Logs::Statement::kWriteOn;
  std::optional<int> found;
  report_unit(statement.unit, [&](Inputs& inputs, int descriptor) {
    inputs.logs().unit_does(found.emplace(descriptor), kind);
  });
  if (found && is_write_swallowed(*found)) {
    const Repeat::Pause pause;
    _gfortran_flush_i4(&statement.unit);
  }
  if (found && *found >= 0) file_buffers::touch_unit(statement.unit, *found);
  if (!found || *found >= 0 || statement.unit < 0) return begin();
  Logs& logs = Inputs::of_process()->logs();
  const auto inherited = pass_on([&] { return logs.inherit_unit(statement.unit); });
  set_in_fortran_open(true, inherited ? inherited->c_str() : nullptr);
  begin();
  set_in_fortran_open(false);
  file_buffers::touch_unit(statement.unit, last_opened_descriptor());
  report([&] {
    logs.unit_opened(last_opened_descriptor(), statement.unit,
                     inherited ? Logs::Connection::kPlain : Logs::Connection::kByWrite);
    if (inherited && std::exchange(last_move_of(statement.unit), Move::kNone) == Move::kRewind)
      logs.unit_does(last_opened_descriptor(), Logs::Statement::kRewind);
    logs.unit_does(last_opened_descriptor(), kind);
  });
}

void after_write(Statement& statement) {
  if ((statement.flags & kHasInternalUnit) != 0) return;
  if (Repeat::for_writes() != nullptr) _gfortran_flush_i4(&statement.unit);
  if (locked_for != &statement) return;
  locked_for = nullptr;
  mutex_of(statement.unit).unlock();
}

/// A replay may find the unit open from an earlier run. If that was given up, it begins anew.
void before_open(Statement& statement) {
  if ((statement.flags & kHasNewUnit) != 0) return;
  bool is_open = false;
  bool is_abandoned = false;
  report_unit(statement.unit, [&](Inputs& inputs, int descriptor) {
    is_open = descriptor >= 0;
    is_abandoned = is_open && inputs.logs().is_abandoned(descriptor, statement.unit);
  });
  if (is_abandoned) {
    close_unit(statement.unit);
  } else if (is_open && Repeat::for_names() != nullptr) {
    statement.flags |= kMayFail;
  }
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

void before_backspace(const Statement& statement) {
  report_unit(statement.unit,
              [](Inputs& inputs, int descriptor) { inputs.logs().unit_goes_back(descriptor); });
}

void set_past_end(const Statement& statement, bool is_so) {
  report_unit(statement.unit, [&](Inputs& inputs, int descriptor) {
    if (is_so && !inputs.is_in_main())
      inputs.logs().unit_does(descriptor, Logs::Statement::kWriteOn);
    inputs.logs().unit_is_past_end(descriptor, is_so);
  });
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
BELLOWS_WRAPS(_gfortran_st_write, void, (Statement * what),
              begin_write(*what, [&] { real(what); });)
BELLOWS_WRAPS(_gfortran_st_write_done, void, (Statement * what), real(what); after_write(*what);)
BELLOWS_WRAPS(_gfortran_st_rewind, void, (Statement * what), {
  if (puts_off(*what, std::nullopt, Move::kRewind)) return;
  before_rewind(*what);
  real(what);
})
BELLOWS_WRAPS(_gfortran_st_endfile, void, (Statement * what), {
  if (puts_off(*what, Move::kNone, Move::kEndFile)) return;
  set_past_end(*what, true);
  real(what);
})
BELLOWS_WRAPS(_gfortran_st_backspace, void, (Statement * what), {
  if (puts_off(*what, Move::kEndFile, Move::kNone)) return;
  before_backspace(*what);
  real(what);
  set_past_end(*what, false);
})
BELLOWS_PRECEDES(_gfortran_fseek_sub, before_seek(*unit, *offset, *whence),
                 (unit, offset, whence, status), std::int32_t* unit, std::int64_t* offset,
                 int* whence, int* status)

extern "C" [[gnu::weak]] void __real__gfortran_st_inquire(Statement* what);
extern "C" void __wrap__gfortran_st_inquire(Statement* what) {
  before_inquire(*what);
  __real__gfortran_st_inquire(what);
}

extern "C" [[gnu::weak]] void __real__gfortran_st_flush(Statement* what);
extern "C" void __wrap__gfortran_st_flush(Statement* what) {
  if (!is_open_elsewhere(what->unit)) __real__gfortran_st_flush(what);
}

extern "C" [[gnu::weak]] void __real__gfortran_st_open(Statement* what);
extern "C" void __wrap__gfortran_st_open(Statement* what) {
  before_open(*what);
  set_in_fortran_open(true);
  __real__gfortran_st_open(what);
  set_in_fortran_open(false);
  report_unit(what->unit, [&](Inputs& inputs, int descriptor) {
    if (descriptor >= 0 && !appends(*what)) inputs.logs().unit_is_at_start(descriptor);
    inputs.logs().unit_opened(
        descriptor, what->unit,
        (what->flags & kSpecialOpen) == 0 ? Logs::Connection::kPlain : Logs::Connection::kSpecial);
  });
}
// NOLINTEND(bugprone-macro-parentheses, bugprone-reserved-identifier,
// readability-identifier-naming)

}  // namespace bellows::node
