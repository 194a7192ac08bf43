#include "node/computation/file_buffers.hpp"

#include <cstddef>
#include <fstream>
#include <map>
#include <mutex>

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

}  // namespace

off_t file_buffers::unread(FILE* file) {
  const std::lock_guard lock(known().mutex);
  BasicFile* const basic = known().find(file);
  return basic == nullptr ? 0 : View::unread(View::around(basic));
}

void file_buffers::flush(FILE* file) {
  std::unique_lock lock(known().mutex);
  BasicFile* const basic = known().find(file);
  lock.unlock();
  if (basic != nullptr) View::around(basic).pubsync();
  std::fflush(file);
}

// BasicFile's open(), xsgetn() and destructor. A static libstdc++ takes the place of all three.
// NOLINTBEGIN(bugprone-reserved-identifier)
BELLOWS_STANDS_IN(_ZNSt12__basic_fileIcE4openEPKcSt13_Ios_Openmodei, void*, BasicFile* basic,
                  const char* path, int mode, int rights) {
  void* const opened =
      next__ZNSt12__basic_fileIcE4openEPKcSt13_Ios_Openmodei()(basic, path, mode, rights);
  note(basic);
  return opened;
}

BELLOWS_STANDS_IN(_ZNSt12__basic_fileIcE6xsgetnEPcl, std::streamsize, BasicFile* basic, char* to,
                  std::streamsize bytes) {
  note(basic);
  return next__ZNSt12__basic_fileIcE6xsgetnEPcl()(basic, to, bytes);
}

BELLOWS_STANDS_IN(_ZNSt12__basic_fileIcED1Ev, void, BasicFile* basic) {
  {
    const std::lock_guard lock(known().mutex);
    known().files.erase(basic);
  }
  next__ZNSt12__basic_fileIcED1Ev()(basic);
}
// NOLINTEND(bugprone-reserved-identifier)

}  // namespace bellows::node
