#include "node/computation/file_buffers.hpp"

#include <stdio_ext.h>
#include <unistd.h>

#include <array>
#include <cstddef>
#include <fstream>
#include <map>
#include <mutex>
#include <set>
#include <utility>

#include "grid/call.hpp"
#include "node/computation/file_calls.hpp"
#include "node/computation/watched_call.hpp"

// NOLINTBEGIN(bugprone-reserved-identifier, readability-identifier-naming)
extern "C" {
// The C library's list of open streams.
void _IO_list_lock();
void _IO_list_unlock();
FILE* _IO_iter_begin();
// Null unless the program links libgfortran.
[[gnu::weak]] void _gfortran_flush_i4(int* unit);
}
// NOLINTEND(bugprone-reserved-identifier, readability-identifier-naming)

namespace bellows::node {
namespace {

/// What libstdc++ has between a buffer and its FILE.
using BasicFile = std::__basic_file<char>;

/// Opens the members of any filebuf to view.
struct View : std::filebuf {
  static std::filebuf& around(BasicFile* file) {
#pragma GCC diagnostic push
#pragma GCC diagnostic ignored "-Winvalid-offsetof"
    return *reinterpret_cast<std::filebuf*>(reinterpret_cast<char*>(file) -
                                            offsetof(View, _M_file));
#pragma GCC diagnostic pop
  }

  static BasicFile* inside(std::filebuf* buffer) { return &(buffer->*&View::_M_file); }

  /// A kernel may be reading meanwhile. It has then placed the file, and this is not used.
  __attribute__((no_sanitize("thread", "undefined"))) static off_t unread(std::filebuf& buffer) {
    return buffer.*&View::_M_in_end - buffer.*&View::_M_in_cur;
  }

  __attribute__((no_sanitize("thread", "undefined"))) static off_t unwritten(std::filebuf& buffer) {
    const char* const begin = buffer.*&View::_M_out_beg;
    return begin == nullptr ? 0 : buffer.*&View::_M_out_cur - begin;
  }

  /// It is left as after a seek, so that not even one letter can be put there unseen.
  __attribute__((no_sanitize("undefined"))) static void empty(std::filebuf& buffer) {
    if (!(buffer.*&View::_M_writing) || buffer.pubsync() != 0) return;
    (buffer.*&View::_M_set_buffer)(-1);
    buffer.*& View::_M_writing = false;
  }
};

/// The program's own lock on a stream is not held as a call ends, so all writers take this too.
struct Guard {
  std::recursive_mutex mutex;
  std::set<std::filebuf*> filled;  ///< And not destroyed since.
};

Guard& guard_of(const std::filebuf* buffer) {
  constexpr std::size_t kGuards = 61;
  [[BELLOWS_OWN_DATA]] static auto* const guards = new std::array<Guard, kGuards>;  // Never freed.
  return (*guards)[reinterpret_cast<std::uintptr_t>(buffer) % kGuards];
}
[[maybe_unused]] const Guard& kMadeEarly = guard_of(nullptr);

struct Touched {
  pid_t process = getpid();  ///< The child of vfork() shares this.
  std::set<FILE*> files;
  std::set<std::filebuf*> buffers;
  std::map<int, int> units;  ///< By descriptor. To flush one that has been closed may crash.
};
thread_local Touched* touched = nullptr;  ///< Owned. Null between calls.

Touched* make_touched() {
  struct ThreadsEnd {
    ~ThreadsEnd() { delete std::exchange(touched, nullptr); }
  };
  thread_local const ThreadsEnd end;
  if (touched == nullptr) touched = new Touched;
  return touched;
}

/// Null unless this thread is in a call, in a process of a job.
Touched* own_touched() {
  if (grid::repeat_watch == nullptr || Inside::flag() || !grid::own_call()) return nullptr;
  return make_touched();
}

/// Gives what `write` does, or nothing if the bytes have been swallowed.
template <class Write>
auto fill(std::filebuf* buffer, std::string_view bytes, Write write)
    -> std::optional<decltype(write())> {
  if (const int descriptor = buffer->is_open() ? View::inside(buffer)->fd() : -1;
      !bytes.empty() && is_write_swallowed(descriptor)) {
    if (Repeat::for_writes()->swallow(descriptor, bytes))
      report([&] { buffer->pubseekoff(std::ssize(bytes), std::ios::cur); });
    return std::nullopt;
  }
  if (grid::repeat_watch == nullptr || programs_inputs() == nullptr) return write();
  Guard& guard = guard_of(buffer);
  const std::lock_guard lock(guard.mutex);
  if (Touched* const own = bytes.empty() ? nullptr : own_touched()) {
    own->buffers.insert(buffer);
    guard.filled.insert(buffer);
  }
  return write();
}

/// Null for any other. A program's own kind of buffer may have no type to ask for.
std::filebuf* filled_buffer(void* buffer) {
  if (programs_inputs() == nullptr) return nullptr;
  auto* const as_files = static_cast<std::filebuf*>(buffer);
  Guard& guard = guard_of(as_files);
  const std::lock_guard lock(guard.mutex);
  return guard.filled.contains(as_files) ? as_files : nullptr;
}

struct LoopsOpening {
  std::uint64_t run = 0;
  Step first_step = 0;  ///< Of its iteration.
  std::string path;
};

struct Known {
  std::mutex mutex;
  std::map<BasicFile*, FILE*> files;  ///< They may have been closed or moved from since.
  std::map<BasicFile*, LoopsOpening> loops;

  BasicFile* find(FILE* file) {
    for (const auto& [basic, last] : files) {
      if (last == file && basic->file() == file) return basic;
    }
    return nullptr;
  }
};

Known& known() {
  static auto* const known = new Known;  // Never freed: streams are closed until the very end.
  return *known;
}

void note(BasicFile* basic) {
  if (programs_inputs() == nullptr) return;
  const std::lock_guard lock(known().mutex);
  known().files[basic] = basic->file();
}

void forget(BasicFile* basic) {
  if (grid::repeat_watch != nullptr && programs_inputs() != nullptr) {
    Guard& guard = guard_of(&View::around(basic));
    const std::lock_guard lock(guard.mutex);
    guard.filled.erase(&View::around(basic));
  }
  const std::lock_guard lock(known().mutex);
  known().files.erase(basic);
  known().loops.erase(basic);
}

/// A replay or a second try finds a stream open from the first, and would fail it for good.
/// A program that opens it in every iteration counts on that failure.
void before_opening(std::filebuf& buffer, const char* path, int mode) {
  const auto call = grid::own_call();
  Inputs* const inputs =
      call && !call->tile && grid::repeat_watch != nullptr ? Inputs::of_process() : nullptr;
  if (inputs == nullptr || path == nullptr) return;
  const LoopsOpening now{inputs->logs().runs(), inputs->logs().iterations_first_step(), path};
  std::unique_lock lock(known().mutex);
  if (!buffer.is_open()) return void(known().loops[View::inside(&buffer)] = now);
  const auto found = known().loops.find(View::inside(&buffer));
  if (found == known().loops.end() || found->second.run == now.run) return;
  const bool writes = (mode & (std::ios::out | std::ios::app)) != 0;
  if (writes && found->second.first_step < now.first_step && found->second.path == path) return;
  found->second = now;
  lock.unlock();
  buffer.close();
}

}  // namespace

off_t file_buffers::unread(FILE* file) {
  const std::lock_guard lock(known().mutex);
  BasicFile* const basic = known().find(file);
  return basic == nullptr ? 0 : View::unread(View::around(basic));
}

off_t file_buffers::unwritten(FILE* file) {
  const std::lock_guard lock(known().mutex);
  BasicFile* const basic = known().find(file);
  return basic == nullptr ? 0 : View::unwritten(View::around(basic));
}

void file_buffers::flush(FILE* file) {
  std::unique_lock lock(known().mutex);
  BasicFile* const basic = known().find(file);
  lock.unlock();
  if (basic != nullptr) View::empty(View::around(basic));
  std::fflush(file);
}

void file_buffers::touch(FILE* file) {
  if (Touched* const own = own_touched()) own->files.insert(file);
}

void file_buffers::touch_unit(int unit, int descriptor) {
  const Inputs* const inputs = programs_inputs();
  const bool is_mains = inputs != nullptr && inputs->is_in_main() && gettid() == getpid();
  if (Touched* const own = is_mains ? make_touched() : own_touched()) own->units[descriptor] = unit;
}

BELLOWS_STANDS_IN(close, int, int descriptor) {
  if (touched != nullptr && getpid() == touched->process) touched->units.erase(descriptor);
  return next_close()(descriptor);
}

/// A sanitizer knows nothing of the list's lock.
__attribute__((no_sanitize("thread"))) std::unique_ptr<FILE, void (*)(FILE*)>
file_buffers::lock_if_open(FILE* file) {
  // All streams wait for the list, so that is not held for one that hangs.
  for (constexpr useconds_t kGapUs = 50;; usleep(kGapUs)) {
    _IO_list_lock();
    FILE* found = _IO_iter_begin();
    while (found != nullptr && found != file) found = found->_chain;
    const bool is_busy = found != nullptr && ftrylockfile(found) != 0;
    _IO_list_unlock();
    if (!is_busy) return {found, funlockfile};
  }
}

void file_buffers::flush_touched() {
  const std::unique_ptr<Touched> own(std::exchange(touched, nullptr));
  if (!own) return;
  for (std::filebuf* const buffer : own->buffers) {
    Guard& guard = guard_of(buffer);
    const std::lock_guard lock(guard.mutex);
    if (guard.filled.erase(buffer) > 0) View::empty(*buffer);
  }
  for (FILE* const file : own->files) {
    if (const auto lock = lock_if_open(file); lock && __fwriting(file) != 0) std::fflush(file);
  }
  for (auto& [descriptor, unit] : own->units) _gfortran_flush_i4(&unit);
}

// BasicFile's open() and destructor. A static libstdc++ takes the place of both, so the linker also
// wraps them: see src/node/CMakeLists.txt.
// NOLINTBEGIN(bugprone-macro-parentheses, bugprone-reserved-identifier)
BELLOWS_WRAPS(_ZNSt12__basic_fileIcE4openEPKcSt13_Ios_Openmodei, void*,
              (BasicFile * basic, const char* path, int mode, int rights), {
                void* const opened = real(basic, path, mode, rights);
                note(basic);
                return opened;
              })

BELLOWS_WRAPS(_ZNSt12__basic_fileIcED1Ev, void, (BasicFile * basic), {
  forget(basic);
  real(basic);
})

BELLOWS_STANDS_IN(_ZNSt13basic_filebufIcSt11char_traitsIcEE4openEPKcSt13_Ios_Openmode, void*,
                  std::filebuf* buffer, const char* path, int mode) {
  before_opening(*buffer, path, mode);
  void* const opened = next__ZNSt13basic_filebufIcSt11char_traitsIcEE4openEPKcSt13_Ios_Openmode()(
      buffer, path, mode);
  note(View::inside(buffer));  // That call goes past the wraps for a static libstdc++.
  return opened;
}

// BasicFile's xsgetn(), for a buffer that has been put over a descriptor.
BELLOWS_STANDS_IN(_ZNSt12__basic_fileIcE6xsgetnEPcl, std::streamsize, BasicFile* basic, char* to,
                  std::streamsize bytes) {
  note(basic);
  return next__ZNSt12__basic_fileIcE6xsgetnEPcl()(basic, to, bytes);
}

// A filebuf's xsputn() and overflow(), and an ostream's put().
BELLOWS_STANDS_IN(_ZNSt13basic_filebufIcSt11char_traitsIcEE6xsputnEPKcl, std::streamsize,
                  std::filebuf* buffer, const char* from, std::streamsize bytes) {
  const auto real = next__ZNSt13basic_filebufIcSt11char_traitsIcEE6xsputnEPKcl();
  const std::string_view text(from, bytes);
  return fill(buffer, text, [&] { return real(buffer, from, bytes); }).value_or(bytes);
}

BELLOWS_STANDS_IN(_ZNSt13basic_filebufIcSt11char_traitsIcEE8overflowEi, int, std::filebuf* buffer,
                  int letter) {
  const auto real = next__ZNSt13basic_filebufIcSt11char_traitsIcEE8overflowEi();
  if (letter == EOF) {
    const Repeat::Pause pause;  // What waits there is other code's.
    return fill(buffer, "", [&] { return real(buffer, letter); }).value_or(0);
  }
  const auto byte = static_cast<char>(letter);
  return fill(buffer, {&byte, 1}, [&] { return real(buffer, letter); }).value_or(letter);
}

BELLOWS_STANDS_IN(_ZNSo3putEc, std::ostream*, std::ostream* stream, char letter) {
  const auto put = [&] { return next__ZNSo3putEc()(stream, letter); };
  auto* const buffer = grid::repeat_watch == nullptr ? nullptr : filled_buffer(stream->rdbuf());
  return buffer == nullptr ? put() : fill(buffer, {&letter, 1}, put).value_or(stream);
}

// The ways in which a filebuf gets another's file: two constructors, assignment and swap().
#define BELLOWS_MOVES(member)                                                                   \
  BELLOWS_STANDS_IN(_ZNSt13basic_filebufIcSt11char_traitsIcEE##member, void*, std::filebuf* to, \
                    std::filebuf* from) {                                                       \
    next__ZNSt13basic_filebufIcSt11char_traitsIcEE##member()(to, from);                         \
    note(View::inside(to));                                                                     \
    note(View::inside(from));                                                                   \
    return to;                                                                                  \
  }
BELLOWS_MOVES(C1EOS2_)
BELLOWS_MOVES(C2EOS2_)
BELLOWS_MOVES(aSEOS2_)
BELLOWS_MOVES(4swapERS2_)
// NOLINTEND(bugprone-macro-parentheses, bugprone-reserved-identifier)

}  // namespace bellows::node
