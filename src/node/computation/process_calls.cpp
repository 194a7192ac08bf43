// Stand-ins for the calls that block signals, since a trap kills a thread that has blocked it: see
// file_calls.cpp and fence.hpp.

#include <gnu/lib-names.h>
#include <spawn.h>
#include <unistd.h>

#include <array>
#include <csignal>

#include "node/computation/fence.hpp"
#include "node/computation/file_calls.hpp"
#include "node/computation/watched_call.hpp"

namespace bellows::node {
namespace {

template <class Call>
int mask_all_but_traps(int how, const sigset_t* signals, Call call) {
  if (signals == nullptr || how == SIG_UNBLOCK) return call(signals);
  sigset_t others = *signals;
  for (const int trap : {SIGSYS, SIGSEGV}) sigdelset(&others, trap);
  return call(&others);
}

/// A program that runs alone keeps its filter after run(), but only for its own C library. A second
/// copy of that library is elsewhere. Null if none is needed, or can be had.
void* in_unfiltered_library(const char* name) {
  if (!fence::has_filter_after_run()) return nullptr;
  [[BELLOWS_OWN_DATA]] static void* const library = dlmopen(LM_ID_NEWLM, LIBC_SO, RTLD_NOW);
  if (library == nullptr) return nullptr;
  *static_cast<char***>(dlsym(library, "environ")) = environ;  // It looks for PATH there.
  return dlsym(library, name);
}

}  // namespace

#define BELLOWS_MASKS(name)                                                                  \
  BELLOWS_ALWAYS_STANDS_IN(name, int, int how, const sigset_t* signals, sigset_t* before) {  \
    return mask_all_but_traps(                                                               \
        how, signals, [&](const sigset_t* set) { return next_##name()(how, set, before); }); \
  }
BELLOWS_MASKS(pthread_sigmask)
BELLOWS_MASKS(sigprocmask)

// The C library opens the child's files with all signals blocked.
#define BELLOWS_SPAWNS(name)                                                                       \
  BELLOWS_ALWAYS_STANDS_IN(name, int, pid_t* child, const char* path, const void* actions,         \
                           const void* attributes, char* const* words, char* const* environment) { \
    if (fence::holds_here()) return fence::refuse_command(path, words);                            \
    void* const other = actions == nullptr ? nullptr : in_unfiltered_library(#name);               \
    const auto spawn = other != nullptr ? reinterpret_cast<Call_##name*>(other) : next_##name();   \
    return spawn(child, path, actions, attributes, words, environment);                            \
  }
BELLOWS_SPAWNS(posix_spawn)
BELLOWS_SPAWNS(posix_spawnp)

// Both start their shells by the library's own posix_spawn(), so a copy that has a filter of its
// own would not learn which command that is for.
BELLOWS_STANDS_IN(system, int, const char* command) {
  if (!fence::holds_here()) return next_system()(command);
  if (command == nullptr) return 0;  // There is no shell to be had.
  return fence::refuse_command("", std::array<const char*, 4>{"sh", "-c", command}.data());
}

BELLOWS_ALWAYS_STANDS_IN(popen, FILE*, const char* command, const char* mode) {
  if (fence::holds_here())
    fence::refuse_command("", std::array<const char*, 4>{"sh", "-c", command}.data());
  return next_popen()(command, mode);
}

void link_process_calls() {}

}  // namespace bellows::node
