#pragma once

#include <bellows/unchecked.h>
#include <sys/mman.h>

#include <atomic>
#include <new>

/// Stands for the state of a machine, such as a processor that has begun to err. Unlike a variable,
/// it is the same in every copy of the process, so no witness sees it. What refers to it must
/// be a BELLOWS_UNCHECKED_VARIABLE.
inline std::atomic<bool>& make_machine_flag() {
  return *new (mmap(nullptr, 1, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0))
      std::atomic<bool>(false);
}
