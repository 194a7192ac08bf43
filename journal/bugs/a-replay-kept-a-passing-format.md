# A replay kept a stream's passing format for good

An independent tester of scientists' programs found it.

**How it showed.** A loop did `old = log.precision(2)`, ran some supersteps, and did `log.precision(old)`. After a release of the coordinator, every number had two digits. And a precision that the first iteration gave a redirected `std::cout` was lost, while a class derived from `ofstream` was stopped as impure.

**Cause.** [The earlier fix](a-handover-forgot-a-streams-format.md) carried the format of mid-iteration, and set it before the body was replayed from its top. It knew only exact `ofstream`s and `fstream`s that `main()` had opened.

**The first fix.** Formats belong to a run of the loop, as the globals do. The trail has them as they were at the iteration's top, and a replay begins with those. Streams are known from the constructor of `ios_base`, so their class does not matter. A stream is written to only when one run of the loop takes another's place, and only if the loop has formatted it.

**Not taken: only to look, and stop the job.** The same loop went wrong with no handover at all: after a worker's crash, and in check mode. There the runtime abandons or interleaves the body between the two calls of `precision()`. A rule that never writes could only fail that correct program at its first rollback. So this is no part of the guard's checks: it puts back the library's state, as is done for the place in a file.

**A wrong guess.** Going back to the trail's format is not enough. A format that hangs on `if (!log.is_open())` is not set a second time by the same process. So the loop's first change to each stream is made again when the run comes to that superstep.

**Locales.** A locale is code, and cannot travel. But its decimal point, separator and grouping now do, and the next process lays them over the stream's own.

**That left it open.** A handover or a resume did not carry the rest of a locale, such as its words and dates, the fill of a wide stream or of a static one that the loop makes, and what a later iteration gives a stream that the loop has put on the heap. Nor anything after an amendment that changes the streams of `main()`. A format that is set under `if (first)` can be lost if that very iteration is begun again while it has set a passing one.

**Fix.** No format is carried any more. A stream that outlives a call is part of the program's memory, so [the freeze](../the-freeze.md) refuses the call that formats it or writes to it.

**Test.** The way `streams`, in `tests/e2e/test_hidden_state.py`.
