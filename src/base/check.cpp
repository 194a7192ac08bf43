#include "base/check.hpp"

#include <cstdio>
#include <cstdlib>

namespace bellows {

void broken_invariant(const char* condition, const char* file, int line) {
  fmt::print(stderr, "bellows: broken invariant at {}:{}: {}\n", file, line, condition);
  std::abort();
}

}  // namespace bellows
