// An allocator that is linked into a program.

#include <stddef.h>

void* __libc_malloc(size_t bytes);

void* malloc(size_t bytes) {
  return __libc_malloc(bytes);
}
