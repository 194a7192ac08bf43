// Stand-ins for the calls that wipe out a FILE's state: see file_calls.cpp and Streams.

#include <fcntl.h>

#include <cerrno>
#include <cstdio>
#include <filesystem>
#include <optional>
#include <sstream>

#include "node/computation/children.hpp"
#include "node/computation/file_calls.hpp"
#include "node/computation/repeated_commands.hpp"
#include "node/computation/watched_call.hpp"

namespace bellows::node {
namespace {

struct Move {
  off_t offset;
  int whence;
};

template <class Call>
int reset_watched(FILE* file, std::optional<Move> move, Call call) {
  Inputs* const inputs = Inputs::of_process();
  auto stream = inputs == nullptr ? std::nullopt : inputs->streams().take(file);
  if (inputs != nullptr && move) {
    report([&] {
      if (move->whence != SEEK_CUR && inputs->may_place())
        inputs->left_open().placing(fileno(file));
      inputs->logs().seeking(fileno(file), move->offset, move->whence, file);
    });
  }
  const int outcome = call();
  if (!stream) return outcome;
  const int error = errno;
  if (outcome != 0 && !may_be_true(error, {fileno(file), nullptr, "", stream->is_writable}))
    inputs->could_not_read(AT_FDCWD, stream->name.c_str(), error);
  stream->may_have_been_read = true;
  inputs->streams().add(*stream);
  errno = error;
  return outcome;
}

void before_telling(FILE* file) {
  Inputs* const inputs = programs_inputs();
  if (inputs != nullptr && inputs->may_place())
    report([&] {
      inputs->left_open().telling(fileno(file));
      inputs->logs().telling(fileno(file));
    });
}

void follow_pipe(FILE* pipe, const char* command) {
  Inputs* const inputs = programs_inputs();
  if (inputs == nullptr) return;
  report([&] {
    std::filesystem::path program;
    std::istringstream(command) >> program;
    struct stat status{};
    fstat(fileno(pipe), &status);
    inputs->left_open().add(fileno(pipe), kPipePrefix + program.filename().string(), status.st_ino,
                            pipe);
    if (inputs->may_place()) inputs->left_open().placing(fileno(pipe));
  });
}

}  // namespace

#define BELLOWS_SEEKS(name)                                                    \
  BELLOWS_STANDS_IN(name, int, FILE* file, off_t offset, int whence) {         \
    return reset_watched(file, Move{offset, whence},                           \
                         [&] { return next_##name()(file, offset, whence); }); \
  }
#define BELLOWS_PLACES(name)                                             \
  BELLOWS_STANDS_IN(name, int, FILE* file, const fpos_t* position) {     \
    return reset_watched(file, Move{position->__pos, SEEK_SET},          \
                         [&] { return next_##name()(file, position); }); \
  }
#define BELLOWS_CLEARS(name, ...)                                             \
  BELLOWS_STANDS_IN(name, void, FILE* file) {                                 \
    reset_watched(file, __VA_ARGS__, [&] { return next_##name()(file), 0; }); \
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
BELLOWS_CLEARS(rewind, Move{0, SEEK_SET})
BELLOWS_CLEARS(clearerr, std::nullopt)

BELLOWS_STANDS_IN(fgetpos, int, FILE* file, fpos_t* position) {
  before_telling(file);
  return next_fgetpos()(file, position);
}

BELLOWS_ALWAYS_STANDS_IN(fclose, int, FILE* file) {
  if (Inputs* const inputs = Inputs::of_process()) inputs->closing(file);
  return next_fclose()(file);
}

BELLOWS_STANDS_IN(fdopen, FILE*, int descriptor, const char* mode) {
  FILE* const file = next_fdopen()(descriptor, mode);
  if (Inputs* const inputs = file == nullptr ? nullptr : programs_inputs()) inputs->wrapped(file);
  return file;
}

BELLOWS_STANDS_IN(popen, FILE*, const char* command, const char* mode) {
  FILE* pipe = nullptr;
  if (Inputs::leaves_out_closing_command()) command = mode[0] == 'w' ? "cat >/dev/null" : ":";
  repeated_commands::running();
  repeated_commands::naming(command);
  const auto start = [&] { pipe = next_popen()(command, mode); };
  if (Inputs* const inputs = programs_inputs(); inputs != nullptr && inputs->confines_children()) {
    // The loop may log through one that it writes to.
    using enum children::Errand;
    children::start_confined(inputs->first_main(), mode[0] == 'w' ? kNew : kUsual, start);
  } else {
    start();
  }
  if (pipe != nullptr && mode[0] == 'r') follow_pipe(pipe, command);
  return pipe;
}

BELLOWS_STANDS_IN(pclose, int, FILE* pipe) {
  if (Inputs* const inputs = Inputs::of_process()) inputs->closing(pipe);
  const int status = next_pclose()(pipe);
  repeated_commands::ended(status);
  return status;
}

void link_stream_calls() {}

}  // namespace bellows::node
