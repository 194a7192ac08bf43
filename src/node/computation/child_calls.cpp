// Stand-ins for the calls that start a process: see file_calls.cpp and children.hpp.

#include <spawn.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>
#include <cstdarg>
#include <cstring>
#include <string>
#include <vector>

#include "node/computation/children.hpp"
#include "node/computation/file_calls.hpp"
#include "node/computation/repeated_commands.hpp"
#include "node/computation/watched_call.hpp"

namespace bellows::node {
namespace {

/// A node holds these back until run(), and then catches them. Its children must do neither, or the
/// program could not end them.
constexpr std::array kNodesSignals{SIGTERM, SIGINT};

/// Null unless it is the program that starts a process.
Inputs* parents_inputs() {
  Inputs* const inputs = programs_inputs();
  return inputs != nullptr && Inputs::is_the_program() ? inputs : nullptr;
}

/// Before this thread starts a process. Null unless that is to be confined.
FirstMain* confining_main() {
  Inputs* const inputs = parents_inputs();
  if (inputs == nullptr) return nullptr;
  if (inputs->is_in_main()) inputs->forked_reads().prepare();
  return inputs->confines_children() ? &inputs->first_main() : nullptr;
}

/// The C library opens these files unseen. A confined child that opens one too must get no draft.
void share_with_children(const char* prefix, const char* name) {
  Inputs* const inputs = programs_inputs();
  if (inputs == nullptr || !inputs->confines_children()) return;
  report([&] { inputs->first_main().own(std::string(prefix) + (name + std::strspn(name, "/"))); });
}

sigset_t childs_mask() {
  sigset_t mask;
  pthread_sigmask(SIG_SETMASK, nullptr, &mask);
  for (const int number : kNodesSignals) sigdelset(&mask, number);
  return mask;
}

void release_signals(const Inputs& inputs) {
  for (const int number : kNodesSignals) {
    if (!inputs.is_in_main()) std::signal(number, SIG_DFL);
  }
  const sigset_t mask = childs_mask();
  pthread_sigmask(SIG_SETMASK, &mask, nullptr);
}

/// A pool would start such a one again for ever.
bool is_pythons_worker(char* const* words) {
  for (; words != nullptr && *words != nullptr; ++words) {
    if (std::strstr(*words, "from multiprocessing.") != nullptr) return true;
  }
  return false;
}

/// A search along the PATH tries many that are no programs.
void before_exec(const char* path, char* const* words) {
  if (std::strchr(path, '/') != nullptr && pass_on([&] { return access(path, X_OK); }) != 0) return;
  Inputs::becoming_another_program();
  if (!is_pythons_worker(words) && Inputs::leaves_out_closing_command()) syscall(SYS_exit_group, 0);
  const Inputs* const inputs = parents_inputs();
  if (inputs == nullptr || !inputs->is_child()) return;
  if (repeated_commands::leaves_out(path, words)) syscall(SYS_exit_group, 0);
  release_signals(*inputs);
}

posix_spawnattr_t with_childs_mask(const void* given) {
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  if (given != nullptr) attributes = *static_cast<const posix_spawnattr_t*>(given);
  std::int16_t flags = 0;
  posix_spawnattr_getflags(&attributes, &flags);
  if (parents_inputs() == nullptr || (flags & POSIX_SPAWN_SETSIGMASK) != 0) return attributes;
  const sigset_t mask = childs_mask();
  posix_spawnattr_setsigmask(&attributes, &mask);
  posix_spawnattr_setflags(&attributes, static_cast<std::int16_t>(flags | POSIX_SPAWN_SETSIGMASK));
  return attributes;
}

}  // namespace

// NOLINTBEGIN(bugprone-macro-parentheses)
#define BELLOWS_SPAWNS(name)                                                                      \
  BELLOWS_STANDS_IN(name, int, pid_t* child, const char* path, const void* actions,               \
                    const void* attributes, char* const* words, char* const* environment) {       \
    const posix_spawnattr_t own = with_childs_mask(attributes);                                   \
    int error = 0;                                                                                \
    const auto start = [&] {                                                                      \
      error = next_##name()(child, path, actions, &own, words, environment);                      \
    };                                                                                            \
    FirstMain* const main = confining_main();                                                     \
    actions == nullptr ? repeated_commands::starting() : repeated_commands::running();            \
    if (Inputs::leaves_out_closing_command() || repeated_commands::leaves_out(path, words))       \
      path = "/bin/true";                                                                         \
    main != nullptr ? children::start_confined(*main, children::Errand::kUsual, start) : start(); \
    return error;                                                                                 \
  }
BELLOWS_SPAWNS(posix_spawn)
BELLOWS_SPAWNS(posix_spawnp)
// NOLINTEND(bugprone-macro-parentheses)

BELLOWS_STANDS_IN(fork, pid_t) {
  Inputs::leaves_out_closing_command();  // The child could not wait for the other nodes.
  repeated_commands::running();
  FirstMain* const main = confining_main();
  const Inputs* const inputs = parents_inputs();
  const pid_t child = main != nullptr ? children::fork_confined(*main, next_fork()) : next_fork()();
  if (child == 0 && inputs != nullptr) release_signals(*inputs);
  return child;
}

// After vfork() this runs in the parent's memory, so it may hold no lock over the real call.
BELLOWS_STANDS_IN(execve, int, const char* path, char* const* words, char* const* environment) {
  before_exec(path, words);
  Inputs* const inputs = parents_inputs();
  if (inputs == nullptr || !inputs->is_child()) return next_execve()(path, words, environment);
  std::vector<std::string> entries;
  if (inputs->is_in_main()) entries = inputs->forked_reads().environment_for(words, environment);
  if (entries.empty()) return next_execve()(path, words, environment);
  std::vector<char*> pointers(entries.size() + 1);
  for (std::size_t nth = 0; nth < entries.size(); ++nth) pointers[nth] = entries[nth].data();
  return next_execve()(path, words, pointers.data());
}

BELLOWS_STANDS_IN(execv, int, const char* path, char* const* words) {
  return stand_in_execve(path, words, environ);
}

BELLOWS_STANDS_IN(execvpe, int, const char* name, char* const* words, char* const* environment) {
  before_exec(name, words);
  return next_execvpe()(name, words, environment);
}

BELLOWS_STANDS_IN(execvp, int, const char* name, char* const* words) {
  return stand_in_execvpe(name, words, environ);
}

// NOLINTBEGIN(bugprone-macro-parentheses, cert-dcl50-cpp)
#define BELLOWS_EXECUTES_LIST(name, by_array, environment)                \
  BELLOWS_STANDS_IN(name, int, const char* path, char* first, ...) {      \
    va_list rest;                                                         \
    va_start(rest, first);                                                \
    std::vector words{first};                                             \
    while (words.back() != nullptr) words.push_back(va_arg(rest, char*)); \
    char** const entries = environment;                                   \
    va_end(rest);                                                         \
    return stand_in_##by_array(path, words.data(), entries);              \
  }
BELLOWS_EXECUTES_LIST(execl, execve, environ)
BELLOWS_EXECUTES_LIST(execle, execve, va_arg(rest, char**))
BELLOWS_EXECUTES_LIST(execlp, execvpe, environ)
// NOLINTEND(bugprone-macro-parentheses, cert-dcl50-cpp)

BELLOWS_STANDS_IN(waitpid, pid_t, pid_t child, int* status, int options) {
  const pid_t ended = next_waitpid()(child, status, options);
  if (ended > 0 && status != nullptr) repeated_commands::ended(*status);
  return ended;
}

BELLOWS_STANDS_IN(shm_open, int, const char* name, int flags, mode_t mode) {
  share_with_children("/dev/shm/", name);
  return next_shm_open()(name, flags, mode);
}

BELLOWS_STANDS_IN(sem_open, void*, const char* name, int flags, mode_t mode, unsigned value) {
  share_with_children("/dev/shm/sem.", name);
  return next_sem_open()(name, flags, mode, value);
}

extern "C" [[gnu::used, gnu::visibility("hidden")]] Call_fork* bellows_choose_vfork() {
  Inputs::leaves_out_closing_command();
  repeated_commands::starting();
  return confining_main() != nullptr ? stand_in_fork : next<Call_fork>("vfork");
}

// The child of vfork() borrows its caller's stack, so a stand-in may leave no frame there.
__asm__(R"(
  .pushsection .text
  .weak vfork
  .type vfork, @function
vfork:
  sub $8, %rsp
  call bellows_choose_vfork
  add $8, %rsp
  jmp *%rax
  .size vfork, . - vfork
  .popsection
)");

void link_child_calls() {}

}  // namespace bellows::node
