#include "base/compress.hpp"

#include <gtest/gtest.h>
#include <sys/resource.h>

#include <cstdlib>
#include <new>

namespace bellows {
namespace {

/// For a process of its own. Its heap is full, but for a hole that is too small for zstd's tables.
[[noreturn]] void compress_with_little_memory() {
  const Bytes plain(std::size_t{64} << 10, 'x');
  compress("so that the thread has its context");
  void* volatile const hole = std::malloc(plain.size() * 3 / 2);
  const rlimit nothing_more{1, 1};
  setrlimit(RLIMIT_AS, &nothing_more);
  for (void* volatile block = hole; block != nullptr;) block = std::malloc(4096);  // NOLINT
  std::free(hole);
  try {
    compress(plain);
  } catch (const std::bad_alloc&) {
    std::_Exit(EXIT_SUCCESS);
  }
  std::_Exit(EXIT_FAILURE);
}

TEST(Compress, AWantOfMemoryIsNotTakenForABug) {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  GTEST_SKIP() << "a sanitizer's malloc cannot be made to fail";
#endif
  EXPECT_EXIT(compress_with_little_memory(), ::testing::ExitedWithCode(EXIT_SUCCESS), "");
}

}  // namespace
}  // namespace bellows
