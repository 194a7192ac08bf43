// Stand-ins for zlib's reads and seeks, which it mostly serves from a buffer: see file_calls.cpp
// and LeftOpen.

#include <map>
#include <mutex>

#include "node/computation/file_calls.hpp"
#include "node/computation/watched_call.hpp"

namespace bellows::node {
namespace {

struct Known {
  std::mutex mutex;
  std::map<int, void*> files;  ///< By descriptor. They may have been closed.
};

Known& known() {
  static auto* const known = new Known;  // Never freed: files are used until the very end.
  return *known;
}

void* note_opened(void* file, int descriptor) {
  if (file == nullptr || programs_inputs() == nullptr) return file;
  const std::lock_guard lock(known().mutex);
  std::erase_if(known().files, [&](const auto& entry) { return entry.second == file; });
  return known().files[descriptor] = file;
}

void before(void (LeftOpen::*use)(int), void* file) {
  Inputs* const inputs = programs_inputs();
  if (inputs == nullptr || !inputs->may_place()) return;
  const std::lock_guard lock(known().mutex);
  for (const auto& entry : known().files) {
    if (entry.second == file) report([&] { (inputs->left_open().*use)(entry.first); });
  }
}

}  // namespace

#define BELLOWS_OPENS_AND_SEEKS(suffix)                                            \
  BELLOWS_STANDS_IN(gzopen##suffix, void*, const char* path, const char* mode) {   \
    void* const file = next_gzopen##suffix()(path, mode);                          \
    return note_opened(file, last_opened_descriptor());                            \
  }                                                                                \
  BELLOWS_STANDS_IN(gzseek##suffix, off_t, void* file, off_t offset, int whence) { \
    if (whence == SEEK_SET) before(&LeftOpen::placing, file);                      \
    return next_gzseek##suffix()(file, offset, whence);                            \
  }

BELLOWS_OPENS_AND_SEEKS()
BELLOWS_OPENS_AND_SEEKS(64)

BELLOWS_STANDS_IN(gzdopen, void*, int descriptor, const char* mode) {
  return note_opened(next_gzdopen()(descriptor, mode), descriptor);
}

BELLOWS_STANDS_IN(gzrewind, int, void* file) {
  before(&LeftOpen::placing, file);
  return next_gzrewind()(file);
}

BELLOWS_STANDS_IN(gzread, int, void* file, void* to, unsigned bytes) {
  before(&LeftOpen::reading_on, file);
  return next_gzread()(file, to, bytes);
}

BELLOWS_STANDS_IN(gzfread, std::size_t, void* to, std::size_t bytes, std::size_t count,
                  void* file) {
  before(&LeftOpen::reading_on, file);
  return next_gzfread()(to, bytes, count, file);
}

BELLOWS_STANDS_IN(gzgets, char*, void* file, char* to, int bytes) {
  before(&LeftOpen::reading_on, file);
  return next_gzgets()(file, to, bytes);
}

void link_zlib_calls() {}

}  // namespace bellows::node
