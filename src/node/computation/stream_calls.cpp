// Stand-ins for the calls that wipe out a FILE's state: see file_calls.cpp and LeftOpen.

#include <cerrno>
#include <cstdio>

#include "node/computation/file_calls.hpp"
#include "node/computation/watched_call.hpp"

namespace bellows::node {
namespace {

template <class Call>
int reset_watched(FILE* file, bool places, Call call) {
  Inputs* const inputs = Inputs::of_process();
  if (inputs == nullptr) return call();
  report([&] {
    inputs->left_open().check(file);
    if (places && inputs->may_place()) inputs->left_open().placing(fileno(file));
  });
  const int outcome = call();
  if (outcome != 0 && !may_be_true(errno, {fileno(file), nullptr, ""}))
    report([&] { inputs->left_open().check(file, /*has_failed=*/true); });
  return outcome;
}

void before_telling(FILE* file) {
  Inputs* const inputs = programs_inputs();
  if (inputs != nullptr && inputs->may_place())
    report([&] { inputs->left_open().telling(fileno(file)); });
}

}  // namespace

#define BELLOWS_SEEKS(name)                                                    \
  BELLOWS_STANDS_IN(name, int, FILE* file, off_t offset, int whence) {         \
    return reset_watched(file, whence != SEEK_CUR,                             \
                         [&] { return next_##name()(file, offset, whence); }); \
  }
#define BELLOWS_PLACES(name)                                                                    \
  BELLOWS_STANDS_IN(name, int, FILE* file, const fpos_t* position) {                            \
    return reset_watched(file, /*places=*/true, [&] { return next_##name()(file, position); }); \
  }
#define BELLOWS_CLEARS(name, places)                                     \
  BELLOWS_STANDS_IN(name, void, FILE* file) {                            \
    reset_watched(file, places, [&] { return next_##name()(file), 0; }); \
  }

#define BELLOWS_TELLS(name)                    \
  BELLOWS_STANDS_IN(name, off_t, FILE* file) { \
    before_telling(file);                      \
    return next_##name()(file);                \
  }

BELLOWS_TELLS(ftell)
BELLOWS_TELLS(ftello)
BELLOWS_TELLS(ftello64)
BELLOWS_SEEKS(fseek)
BELLOWS_SEEKS(fseeko)
BELLOWS_SEEKS(fseeko64)
BELLOWS_PLACES(fsetpos)
BELLOWS_PLACES(fsetpos64)
BELLOWS_CLEARS(rewind, /*places=*/true)
BELLOWS_CLEARS(clearerr, /*places=*/false)

BELLOWS_STANDS_IN(fgetpos, int, FILE* file, fpos_t* position) {
  before_telling(file);
  return next_fgetpos()(file, position);
}

BELLOWS_ALWAYS_STANDS_IN(fclose, int, FILE* file) {
  before_closing(file);
  return next_fclose()(file);
}

BELLOWS_STANDS_IN(fdopen, FILE*, int descriptor, const char* mode) {
  FILE* const file = next_fdopen()(descriptor, mode);
  if (Inputs* const inputs = file == nullptr ? nullptr : programs_inputs())
    report([&] { inputs->left_open().wrapped(file); });
  return file;
}

void before_closing(FILE* file) {
  if (Inputs* const inputs = file == nullptr ? nullptr : Inputs::of_process())
    report([&] { inputs->left_open().closing(file); });
}

}  // namespace bellows::node
