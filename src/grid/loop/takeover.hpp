#pragma once

#include <memory>
#include <string_view>

#include "base/check.hpp"
#include "grid/loop/loop_run.hpp"
#include "wire/job.pb.h"

// How an amended program takes over the loop from an earlier one.
//
// What the job has done stands. Between two iterations the new body simply begins at its top.
// Anywhere else it has to be brought to the job's place by a replay, and is accepted only if that
// repeats the record: the same phases with the same globals, the same reductions, and in the end
// the job's own globals. A finished job's place is the end of its last iteration, where the body
// says whether to go on.
//
// A difference may be meant or not, and nothing on record tells which. So it is refused, until the
// user says whose globals go with the cells. See journal/amend-guesses-nothing.md.
namespace bellows::grid {

/// Says what the user can do instead.
struct TakeoverRefused : Error {
  using Error::Error;
};

/// What the user said to `amend`, as the job's settings keep it.
Takeover takeover_of(const wire::Computation& computation);

/// Gives a run that has made the first decision after superstep `step`. `globals` and `trail` are
/// those of the earlier program's cursor. Throws TakeoverRefused, or what the body throws.
std::unique_ptr<LoopRun> take_over_loop(const Definition& definition, Step step,
                                        std::string_view globals, wire::Trail trail);

}  // namespace bellows::grid
