# Among a thousand nodes, resizes stall and a drain's save may not end

**Still open.** The answers were exact, and nothing that was saved was lost.

**How it shows.** In `./run bench thousand`, 500 processes grow to 1,000, one crashes, and 400 are taken back. In two runs on a quiet machine, both resizes stalled for 4.2 to 5.3 s. At `491a858` they stalled for 0.35 s at most.
In the one run that was long enough, the drain committed after 22 s, but no save ended in the next 150 s. The leavers went at their deadline, with the save on disk and the job `exposed`.

**Cause.** Not known, nor is the commit that brought it: `7a1920bd` was not run. In a third run the save did end, and the leavers went after 40 s, but supersteps took up to 12 s. With 700 processes on 15 cores, the release took 35 s and left two copies, but stalled for 3 s.

**Test.** `tests/known/test_thousand.py`, which is expected to fail.
