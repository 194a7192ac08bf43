#pragma once

#include <pthread.h>

#include <array>
#include <atomic>
#include <cstddef>
#include <functional>

namespace bellows::node {

/// The program's locks that lie in frozen memory, and so last. Thread-safe.
class KnownLocks {
 public:
  /// The size tells a mutex from a lock for readers and writers.
  void add(void* lock, std::size_t bytes) {
    if (bytes != sizeof(pthread_mutex_t) && bytes != sizeof(pthread_rwlock_t)) return add_unknown();
    const std::size_t nth = count_++;
    if (nth < kMost) (bytes == sizeof(pthread_mutex_t) ? mutexes_ : shared_)[nth] = lock;
  }

  /// Linux writes to a lock that is robust or lends priority, and will not let threads wait on a
  /// protected page for one that processes may share.
  static bool needs_open_page(const void* lock, std::size_t bytes) {
    constexpr int kSuchKinds = 0xf0;
    if (bytes == sizeof(pthread_mutex_t))
      return (static_cast<const pthread_mutex_t*>(lock)->__data.__kind & kSuchKinds) != 0;
    return bytes == sizeof(pthread_rwlock_t) &&
           static_cast<const pthread_rwlock_t*>(lock)->__data.__shared != 0;
  }

  /// The program has one that cannot be asked, and so may always be held.
  void add_unknown() { count_ += kMost + 1; }

  /// Runs `look` while this thread has them all, unless another has one, or they are too many.
  void while_none_is_held(const std::function<void()>& look, std::size_t from = 0) const {
    const std::size_t count = count_;
    if (count > kMost) return;
    if (from == count) return look();
    auto* const mutex = static_cast<pthread_mutex_t*>(mutexes_[from].load());
    auto* const shared = static_cast<pthread_rwlock_t*>(shared_[from].load());
    if (mutex != nullptr && pthread_mutex_trylock(mutex) == 0) {
      while_none_is_held(look, from + 1);
      pthread_mutex_unlock(mutex);
    } else if (shared != nullptr && pthread_rwlock_trywrlock(shared) == 0) {
      while_none_is_held(look, from + 1);
      pthread_rwlock_unlock(shared);
    }
  }

 private:
  static constexpr std::size_t kMost = 64;

  std::atomic<std::size_t> count_ = 0;
  std::array<std::atomic<void*>, kMost> mutexes_{};
  std::array<std::atomic<void*>, kMost> shared_{};
};

}  // namespace bellows::node
