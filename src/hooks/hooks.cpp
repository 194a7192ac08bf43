// Stand-ins for calls of the C and C++ libraries, through which the freeze learns what the program
// allocates, and where its locks are. They are weak, so a sanitizer or an allocator that is linked
// into the program takes their place. An interpreter has them from libbellows.so.

#include <linux/futex.h>
#include <malloc.h>
#include <pthread.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include <algorithm>
#include <bit>
#include <cstdarg>
#include <cstddef>
#include <cstdint>
#include <cstdlib>
#include <cstring>
#include <memory>
#include <new>
#include <utility>

#include "node/computation/watched_call.hpp"
#include "node/state/freeze.hpp"
#include "node/state/heap.hpp"

/// The linker script asks for this, and so gets the whole file.
extern "C" void bellows_hooks() {}

namespace bellows::node {

// A shared library that is linked with a program's flags gets this file too. It must not bring in
// the runtime, and there it only passes calls on.
// NOLINTBEGIN(readability-redundant-declaration)
[[gnu::weak]] void note_lock(const void* place, std::size_t bytes);
[[gnu::weak]] void note_futex(const void* place);
namespace heap {
[[gnu::weak]] void* allocate(std::size_t bytes, std::size_t alignment, const void* caller,
                             bool is_object);
[[gnu::weak]] bool may_serve(const void* caller);
[[gnu::weak]] void release(void* block);
[[gnu::weak]] std::size_t size_of(const void* block);
[[gnu::weak]] void note_mapping(const void* place, std::size_t bytes, bool is_mapped,
                                const void* caller);
[[gnu::weak]] void note_stack(const void* place, std::size_t bytes);
}  // namespace heap
// NOLINTEND(readability-redundant-declaration)

// NOLINTBEGIN(bugprone-reserved-identifier, readability-identifier-naming)

// A sanitizer makes these calls before it is ready to run code that was compiled for it.
#ifndef BELLOWS_SANITIZED

namespace {

constexpr std::size_t kUsualAlignment = alignof(std::max_align_t);

/// The C++ library's call of malloc() would otherwise pass for the program's.
thread_local bool is_in_new = false;

/// While one form of operator new calls another: who has called the first, and if for an array.
thread_local const void* first_caller = nullptr;
thread_local bool is_for_array = false;

void* from_heap(std::size_t bytes, std::size_t alignment, const void* caller,
                bool is_object = false) {
  const bool is_served = heap::serves.load(std::memory_order_relaxed) && heap::allocate != nullptr;
  return is_served && heap::may_serve(caller) && !is_in_new && std::has_single_bit(alignment)
             ? heap::allocate(bytes, alignment, caller, is_object)
             : nullptr;
}

bool give_back(void* block) {
  if (!heap::owns(address_of(block))) return false;
  heap::release(block);
  return true;
}

/// The C library has allocated that block, and hands it to the code at `caller`.
template <class Item>
Item* adopt(Item* block, const void* caller) {
  if (block == nullptr || !heap::serves || heap::owns(address_of(block))) return block;
  const std::size_t bytes = malloc_usable_size(block);
  void* const moved = from_heap(bytes, kUsualAlignment, caller);
  if (moved == nullptr) return block;
  std::memcpy(moved, block, bytes);
  std::free(block);
  return static_cast<Item*>(moved);
}

int adopt_unless_failed(int outcome, char** text, const void* caller) {
  if (outcome >= 0) *text = adopt(*text, caller);
  return outcome;
}

std::size_t in_whole_pages(std::size_t bytes) {
  return (bytes + kPageBytes - 1) & -kPageBytes;
}

void* note(void* place, std::size_t bytes, bool is_mapped, const void* caller) {
  if (place != MAP_FAILED && heap::note_mapping != nullptr)
    heap::note_mapping(place, in_whole_pages(bytes), is_mapped, caller);
  return place;
}

template <class Next>
void* new_block(std::size_t bytes, std::size_t alignment, const void* caller, Next next) {
  if (!heap::serves.load(std::memory_order_relaxed)) return next();
  if (first_caller != nullptr) caller = first_caller;
  if (void* const block = from_heap(bytes, alignment, caller, !is_for_array)) return block;
  is_in_new = true;
  const std::unique_ptr<bool, decltype([](bool* flag) { *flag = false; })> reset(&is_in_new);
  return next();
}

template <class Plainer>
void* new_by(const void* caller, bool is_array, Plainer plainer) {
  if (!heap::serves.load(std::memory_order_relaxed) || first_caller != nullptr) return plainer();
  first_caller = caller, is_for_array = is_array;
  const auto forget = [](bool* flag) { first_caller = nullptr, *flag = false; };
  const std::unique_ptr<bool, decltype(forget)> reset(&is_for_array, forget);
  return plainer();
}

}  // namespace

#define BELLOWS_CALLER __builtin_return_address(0)
#define BELLOWS_TRY_HEAP(bytes, alignment) \
  if (void* const block = from_heap(bytes, alignment, BELLOWS_CALLER)) return block

BELLOWS_STANDS_IN(free, void, void* block) {
  if (block != nullptr && !give_back(block)) next_free()(block);
}

// dlsym() frees the message of an earlier failure, so free() must be found before there is one.
BELLOWS_STANDS_IN(malloc, void*, std::size_t bytes) {
  BELLOWS_TRY_HEAP(bytes, kUsualAlignment);
  if (!heap::is_led_here.load(std::memory_order_relaxed)) heap::is_led_here = true;
  next_free();
  return next_malloc()(bytes);
}

// Before glibc 2.34 dlsym() calls this, but can do without the memory.
BELLOWS_STANDS_IN(calloc, void*, std::size_t count, std::size_t each) {
  if (std::size_t bytes = 0; !__builtin_mul_overflow(count, each, &bytes)) {
    BELLOWS_TRY_HEAP(bytes, kUsualAlignment);
  }
  thread_local bool may_look = true;
  if (!std::exchange(may_look, false)) return nullptr;
  Call_calloc* const real = next_calloc();
  may_look = true;
  return real(count, each);
}

BELLOWS_STANDS_IN(aligned_alloc, void*, std::size_t alignment, std::size_t bytes) {
  BELLOWS_TRY_HEAP(bytes, alignment);
  return next_aligned_alloc()(alignment, bytes);
}

BELLOWS_STANDS_IN(memalign, void*, std::size_t alignment, std::size_t bytes) {
  BELLOWS_TRY_HEAP(bytes, alignment);
  return next_memalign()(alignment, bytes);
}

BELLOWS_STANDS_IN(posix_memalign, int, void** result, std::size_t alignment, std::size_t bytes) {
  void* const block = from_heap(bytes, alignment, BELLOWS_CALLER);
  if (block == nullptr) return next_posix_memalign()(result, alignment, bytes);
  *result = block;
  return 0;
}

BELLOWS_STANDS_IN(realloc, void*, void* old, std::size_t bytes) {
  if (old == nullptr) BELLOWS_TRY_HEAP(bytes, kUsualAlignment);
  if (!heap::owns(address_of(old))) return adopt(next_realloc()(old, bytes), BELLOWS_CALLER);
  const std::size_t room = heap::size_of(old);
  if (bytes <= room && bytes > room / 2) return old;
  void* moved = from_heap(bytes, kUsualAlignment, BELLOWS_CALLER);
  if (moved == nullptr) moved = next_malloc()(bytes);
  if (moved == nullptr) return nullptr;
  std::memcpy(moved, old, std::min(bytes, room));
  heap::release(old);
  return moved;
}

BELLOWS_STANDS_IN(malloc_usable_size, std::size_t, void* block) {
  return heap::owns(address_of(block)) ? heap::size_of(block) : next_malloc_usable_size()(block);
}

// These hand a block to their caller. What the C library keeps, as for a FILE, is its own state.
#define BELLOWS_HANDS_OVER(name, parameters, arguments)                    \
  BELLOWS_STANDS_IN(name, void*, BELLOWS_UNPACK parameters) {              \
    return adopt(next_##name()(BELLOWS_UNPACK arguments), BELLOWS_CALLER); \
  }
BELLOWS_HANDS_OVER(strdup, (const char* text), (text))
BELLOWS_HANDS_OVER(strndup, (const char* text, std::size_t most), (text, most))
BELLOWS_HANDS_OVER(wcsdup, (const wchar_t* text), (text))
BELLOWS_HANDS_OVER(get_current_dir_name, (), ())
BELLOWS_HANDS_OVER(canonicalize_file_name, (const char* path), (path))
BELLOWS_HANDS_OVER(reallocarray, (void* old, std::size_t count, std::size_t each),
                   (old, count, each))

BELLOWS_STANDS_IN(valloc, void*, std::size_t bytes) {
  BELLOWS_TRY_HEAP(bytes, kPageBytes);
  return next_valloc()(bytes);
}

BELLOWS_STANDS_IN(pvalloc, void*, std::size_t bytes) {
  BELLOWS_TRY_HEAP(std::max(in_whole_pages(bytes), bytes), kPageBytes);
  return next_pvalloc()(bytes);
}

BELLOWS_STANDS_IN(sbrk, void*, std::intptr_t more) {
  char* const old = static_cast<char*>(next_sbrk()(more));
  if (old != MAP_FAILED && more != 0 && heap::note_mapping != nullptr)
    heap::note_mapping(std::min(old, old + more), std::abs(more), more > 0, BELLOWS_CALLER);
  return old;
}

BELLOWS_STANDS_IN(getcwd, char*, char* to, std::size_t bytes) {
  char* const name = next_getcwd()(to, bytes);
  return to == nullptr ? adopt(name, BELLOWS_CALLER) : name;
}

BELLOWS_STANDS_IN(vasprintf, int, char** text, const char* format, va_list rest) {
  return adopt_unless_failed(next_vasprintf()(text, format, rest), text, BELLOWS_CALLER);
}

BELLOWS_STANDS_IN(__vasprintf_chk, int, char** text, int level, const char* format, va_list rest) {
  return adopt_unless_failed(next___vasprintf_chk()(text, level, format, rest), text,
                             BELLOWS_CALLER);
}

#define BELLOWS_PRINTS(name, parameters, ...)                            \
  BELLOWS_STANDS_IN(name, int, char** text, BELLOWS_UNPACK parameters) { \
    va_list rest;                                                        \
    va_start(rest, format);                                              \
    const int outcome = __VA_ARGS__;                                     \
    va_end(rest);                                                        \
    return adopt_unless_failed(outcome, text, BELLOWS_CALLER);           \
  }
BELLOWS_PRINTS(asprintf, (const char* format, ...), next_vasprintf()(text, format, rest))
BELLOWS_PRINTS(__asprintf_chk, (int level, const char* format, ...),
               next___vasprintf_chk()(text, level, format, rest))

#define BELLOWS_READS_LINE(name, parameters, arguments)                      \
  BELLOWS_STANDS_IN(name, ssize_t, char** line, BELLOWS_UNPACK parameters) { \
    const ssize_t bytes = next_##name()(line, BELLOWS_UNPACK arguments);     \
    if (line != nullptr) *line = adopt(*line, BELLOWS_CALLER);               \
    return bytes;                                                            \
  }
BELLOWS_READS_LINE(getline, (std::size_t* room, void* file), (room, file))
BELLOWS_READS_LINE(getdelim, (std::size_t* room, int last, void* file), (room, last, file))
BELLOWS_READS_LINE(__getdelim, (std::size_t* room, int last, void* file), (room, last, file))

#define BELLOWS_MAPS(name)                                                                         \
  BELLOWS_STANDS_IN(name, void*, void* wanted, std::size_t bytes, int rights, int flags, int file, \
                    off_t from) {                                                                  \
    return note(next_##name()(wanted, bytes, rights, flags, file, from), bytes, true,              \
                BELLOWS_CALLER);                                                                   \
  }
BELLOWS_MAPS(mmap)
BELLOWS_MAPS(mmap64)

BELLOWS_STANDS_IN(munmap, int, void* place, std::size_t bytes) {
  return next_munmap()(note(place, bytes, false, BELLOWS_CALLER), bytes);
}

BELLOWS_STANDS_IN(mremap, void*, void* old, std::size_t was, std::size_t bytes, int flags,
                  void* wanted) {
  void* const place = next_mremap()(old, was, bytes, flags, wanted);
  if (place != MAP_FAILED) note(old, was, false, BELLOWS_CALLER);
  return note(place, bytes, true, BELLOWS_CALLER);
}

// These are operator new and operator delete, the first of each without and with an alignment.
BELLOWS_STANDS_IN(_Znwm, void*, std::size_t bytes) {
  return new_block(bytes, kUsualAlignment, BELLOWS_CALLER, [=] { return next__Znwm()(bytes); });
}

BELLOWS_STANDS_IN(_ZnwmSt11align_val_t, void*, std::size_t bytes, std::size_t alignment) {
  return new_block(bytes, alignment, BELLOWS_CALLER,
                   [=] { return next__ZnwmSt11align_val_t()(bytes, alignment); });
}

BELLOWS_STANDS_IN(_ZdlPvSt11align_val_t, void, void* block, std::size_t alignment) {
  if (!give_back(block)) next__ZdlPvSt11align_val_t()(block, alignment);
}

BELLOWS_STANDS_IN(_ZdlPv, void, void* block) {
  if (!give_back(block)) next__ZdlPv()(block);
}

BELLOWS_STANDS_IN(_ZdlPvm, void, void* block, std::size_t bytes) {
  if (!give_back(block)) next__ZdlPvm()(block, bytes);
}

// The other forms call a plainer one, as the standard has it. Those of a preloaded allocator do
// not.
using Alignment = std::align_val_t;
using Nothrow = const std::nothrow_t&;
#define BELLOWS_NEW(name, is_array, parameters, plainer)              \
  BELLOWS_STANDS_IN(name, void*, BELLOWS_UNPACK parameters) {         \
    return new_by(BELLOWS_CALLER, is_array, [=] { return plainer; }); \
  }
#define BELLOWS_NEW_OR_NULL(name, is_array, parameters, plainer)           \
  BELLOWS_STANDS_IN(name, void*, BELLOWS_UNPACK parameters, Nothrow) try { \
    return new_by(BELLOWS_CALLER, is_array, [=] { return plainer; });      \
  } catch (const std::bad_alloc&) {                                        \
    return nullptr;                                                        \
  }
#define BELLOWS_DELETE(name, parameters, plainer)            \
  BELLOWS_STANDS_IN(name, void, BELLOWS_UNPACK parameters) { \
    plainer;                                                 \
  }
BELLOWS_NEW(_Znam, true, (std::size_t bytes), operator new(bytes))
BELLOWS_NEW(_ZnamSt11align_val_t, true, (std::size_t bytes, Alignment to), operator new(bytes, to))
BELLOWS_NEW_OR_NULL(_ZnwmRKSt9nothrow_t, false, (std::size_t bytes), operator new(bytes))
BELLOWS_NEW_OR_NULL(_ZnamRKSt9nothrow_t, true, (std::size_t bytes), operator new[](bytes))
BELLOWS_NEW_OR_NULL(_ZnwmSt11align_val_tRKSt9nothrow_t, false,
                    (std::size_t bytes, Alignment to), operator new(bytes, to))
BELLOWS_NEW_OR_NULL(_ZnamSt11align_val_tRKSt9nothrow_t, true,
                    (std::size_t bytes, Alignment to), operator new[](bytes, to))
BELLOWS_DELETE(_ZdaPv, (void* block), operator delete(block))
BELLOWS_DELETE(_ZdaPvm, (void* block, std::size_t), operator delete[](block))
BELLOWS_DELETE(_ZdlPvRKSt9nothrow_t, (void* block, Nothrow), operator delete(block))
BELLOWS_DELETE(_ZdaPvRKSt9nothrow_t, (void* block, Nothrow), operator delete[](block))
BELLOWS_DELETE(_ZdaPvSt11align_val_t, (void* block, Alignment to), operator delete(block, to))
BELLOWS_DELETE(_ZdlPvmSt11align_val_t,
               (void* block, std::size_t, Alignment to), operator delete(block, to))
BELLOWS_DELETE(_ZdaPvmSt11align_val_t,
               (void* block, std::size_t, Alignment to), operator delete[](block, to))
BELLOWS_DELETE(_ZdlPvSt11align_val_tRKSt9nothrow_t,
               (void* block, Alignment to, Nothrow), operator delete(block, to))
BELLOWS_DELETE(_ZdaPvSt11align_val_tRKSt9nothrow_t,
               (void* block, Alignment to, Nothrow), operator delete[](block, to))

// It may hand the buffer straight to the system, by no call that has a stand-in.
BELLOWS_STANDS_IN(fread, std::size_t, void* to, std::size_t each, std::size_t count, void* file) {
  before_writing(to, each * count);
  return next_fread()(to, each, count, file);
}

// Linux refuses a futex on a protected page, unless it is private. That of std::atomic is not.
BELLOWS_STANDS_IN(syscall, long, long number, long first, long second, long third, long fourth,
                  long fifth, long sixth) {
  if (number == SYS_futex && (second & FUTEX_PRIVATE_FLAG) == 0 && note_futex != nullptr)
    note_futex(reinterpret_cast<const void*>(first));
  return next_syscall()(number, first, second, third, fourth, fifth, sixth);
}

// An allocator may take a mutex, so the search for that call must not fail, which allocates.
BELLOWS_STANDS_IN(pthread_mutex_lock, int, pthread_mutex_t* lock) {
  if (note_lock != nullptr) note_lock(lock, sizeof *lock);
  return next_pthread_mutex_lock()(lock);
}

#define BELLOWS_LOCKS(name, Pointer)                         \
  BELLOWS_STANDS_IN(name, int, Pointer lock) {               \
    if (note_lock != nullptr) note_lock(lock, sizeof *lock); \
    return next_##name()(lock);                              \
  }
BELLOWS_LOCKS(mtx_lock, pthread_mutex_t*)
BELLOWS_LOCKS(mtx_trylock, pthread_mutex_t*)
BELLOWS_LOCKS(pthread_spin_lock, int*)
BELLOWS_LOCKS(pthread_spin_trylock, int*)
BELLOWS_LOCKS(pthread_mutex_trylock, pthread_mutex_t*)
BELLOWS_LOCKS(pthread_rwlock_tryrdlock, pthread_rwlock_t*)
BELLOWS_LOCKS(pthread_rwlock_trywrlock, pthread_rwlock_t*)

#endif

BELLOWS_STANDS_IN(pthread_attr_setstack, int, pthread_attr_t* how, void* stack, std::size_t bytes) {
  if (heap::note_stack != nullptr) heap::note_stack(stack, bytes);
  return next_pthread_attr_setstack()(how, stack, bytes);
}

// One of these does not come back to the same bytes, so it must be noted under a sanitizer too.
BELLOWS_ALWAYS_STANDS_IN(pthread_rwlock_rdlock, int, pthread_rwlock_t* lock) {
  if (note_lock != nullptr) note_lock(lock, sizeof *lock);
  return next_pthread_rwlock_rdlock()(lock);
}

BELLOWS_ALWAYS_STANDS_IN(pthread_rwlock_wrlock, int, pthread_rwlock_t* lock) {
  if (note_lock != nullptr) note_lock(lock, sizeof *lock);
  return next_pthread_rwlock_wrlock()(lock);
}

// NOLINTEND(bugprone-reserved-identifier, readability-identifier-naming)

}  // namespace bellows::node
