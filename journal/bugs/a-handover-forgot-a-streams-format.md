# A handover forgot a stream's format

An independent tester of the languages found it.

**How it showed.** The first iteration wrote a log's heading, and set `std::setprecision(15)` with it. After a release of the coordinator, the log silently had six digits.

**Cause.** The format is state that one call leaves for the next, but the guard allows streams.

**Fix.** What the loop sets travels in the cursor (`state/stream_formats.cpp`). To stop such programs would have stopped nearly every one that uses a manipulator. The first way of doing that [was wrong](a-replay-kept-a-passing-format.md).

**Test.** `test_a_streams_format_moves_with_the_loop`, in `tests/e2e/test_loop_state.py`.
