#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/types.hpp"

// Keeps track of which thread is in which of the program's own functions, so that a crash or a hang
// can be laid at the door of a phase, a tile and a superstep.
namespace bellows::grid {

/// One call of one of the program's functions.
struct Call {
  const char* function = "";   ///< "phase", say. Both texts outlive the call.
  const char* name = nullptr;  ///< Of the phase, if it is one.
  std::optional<TileId> tile;
  Step step = 0;          ///< The superstep that it belongs to; zero before the first.
  bool is_swept = false;  ///< Other parts of its tile may be at other supersteps.
  std::optional<std::uint32_t> member{};  ///< Of the tile, if the program has several.
};

/// As in "phase 'flow' failed on tile 3 in superstep 60", for the verb "failed".
std::string describe(const Call& call, const char* verb);

/// Marks this thread as being in a call, for as long as it lives. It reads no clock and takes no
/// lock, since it is on the path of every tile.
class InCall {
 public:
  explicit InCall(const Call& call);
  ~InCall();
  InCall(const InCall&) = delete;
  InCall& operator=(const InCall&) = delete;

 private:
  bool is_outermost_;
};

/// The call that this thread is in. A signal handler may ask.
std::optional<Call> own_call();

/// Of the calls that are under way on any thread. A signal handler may ask.
std::optional<Step> earliest_running_step();

/// That, or else the superstep of the latest kernel. Decisions that have returned do not count,
/// since they are made well ahead. A signal handler may ask.
Step present_step();

struct RunningCall {
  Call call;
  std::uint64_t serial = 0;  ///< No two calls of a process share one.
};

/// The calls that are under way on any thread.
std::vector<RunningCall> running_calls();

/// Every core already runs a tile, so a team of threads in each kernel would only fight the others.
/// And a sum over a team would depend on its size, which differs from node to node. This holds for
/// the calling thread, and for libraries that the program is linked with.
void forbid_teams_of_threads();

/// Has every thread run `prepare` before its first call.
void before_first_call(void (*prepare)());

}  // namespace bellows::grid
