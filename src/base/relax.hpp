#pragma once

namespace bellows {

/// For each turn of a loop that waits for another thread.
inline void relax() {
#ifdef __x86_64__
  __builtin_ia32_pause();
#endif
}

}  // namespace bellows
