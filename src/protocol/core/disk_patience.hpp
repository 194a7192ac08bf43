#pragma once

#include <algorithm>
#include <utility>

#include "protocol/core/context.hpp"
#include "protocol/core/tasks.hpp"

namespace bellows::protocol {

/// A call to the shared disk that has not returned after this long is said to hang. That costs
/// nothing but a second opinion, so it need not outlast a busy file server.
inline Seconds hang_time(const Context& context) {
  return 2 * context.failure_timeout();
}

/// Whether a task of Pool::kCheckpoint that has been waited for since then hangs.
inline bool disk_hangs(Context& context, Seconds since) {
  return context.due(std::max(since, context.disk_answered_at()) + hang_time(context));
}

/// Runs a task in that pool, and notes when it ends.
template <class Work, class Done>
void use_disk(Context& context, Tasks& tasks, const char* name, Work work, Done done) {
  tasks.run(Pool::kCheckpoint, name, {}, std::move(work), [&context, done](auto result) {
    context.disk_answered_at() = context.now();
    done(std::move(result));
  });
}

}  // namespace bellows::protocol
