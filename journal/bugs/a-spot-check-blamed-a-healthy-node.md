# A spot check caught a slip, a healthy node was blamed, and the job finished

**How it showed.** A kernel read an undeclared corner, from some superstep on. A spot check caught it. The job then retired that node as sick, went on, and finished with a wrong answer.

**Cause.** The finding was treated as a crash, which a second node must confirm. But checks are rationed by the clock, so the second node made none, and seemed to succeed.
In a shadow, the finding only aborted the resize.

**Fix.** What a check has proved is a *slip* (`src/grid/slip.hpp`). It needs no second node, whether an owner or a shadow met it. The job writes its last save to disk and stops.
Since the slip may have been made before it was caught, the results are marked as in doubt, and only `bellows amend` reopens the job.
The process keeps the finding apart from the task that made it, so an abort, a rollback or being cut off does not lose it. Only the node's death before it has been heard does.

**Test.** The first two tests of `tests/e2e/test_slips.py`.

**Cost.** Such a job can no longer be resumed by `bellows run` alone.
