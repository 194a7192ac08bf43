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

#include "node/computation/file_calls.hpp"
#include "node/computation/watched_call.hpp"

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
};

struct Known {
  std::mutex mutex;
  std::map<BasicFile*, FILE*> files;  ///< They may have been closed or moved from since.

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
  const std::lock_guard lock(known().mutex);
  known().files.erase(basic);
}

}  // namespace

off_t file_buffers::unread(FILE* file) {
  const std::lock_guard lock(known().mutex);
  BasicFile* const basic = known().find(file);
  return basic == nullptr ? 0 : View::unread(View::around(basic));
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
