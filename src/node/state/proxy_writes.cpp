#include "node/state/proxy_writes.hpp"

#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "base/clock.hpp"
#include "node/computation/fence.hpp"
#include "node/computation/sandbox.hpp"

namespace bellows::node {
namespace {

/// So many take about a third of that time.
constexpr int kMostWrites = 500;
constexpr Seconds kWhile = 0.01;
/// The next calls are likely to do the same.
constexpr int kCallsAfterTooMany = 100;

constexpr long kUnopened = -2;
/// Of this process's memory. A fork of it is thawed, or a sandbox.
long descriptor = kUnopened;

}  // namespace

bool write_by_proxy(const Store& store) {
  if (is_sandboxed()) return false;
  if (descriptor == kUnopened) {
    descriptor =
        syscall(SYS_openat, AT_FDCWD, "/proc/self/mem", O_WRONLY | O_CLOEXEC, 0L, 0L, fence::kPass);
  }
  return descriptor >= 0 &&
         syscall(SYS_pwrite64, descriptor, store.value.data(), store.bytes, store.place, 0L,
                 fence::pass_with_flags(0)) == static_cast<long>(store.bytes);
}

void ProxyAllowance::begin_call() {
  spent_ = 0;
  if (calls_without_ > 0) --calls_without_;
}

bool ProxyAllowance::spend() {
  if (calls_without_ > 0) return false;
  const Seconds now = steady_seconds();
  if (spent_ == 0 || now - since_ > kWhile) spent_ = 0, since_ = now;
  if (++spent_ == kMostWrites) calls_without_ = kCallsAfterTooMany;
  return true;
}

}  // namespace bellows::node
