# On thin links, a job that grew and shrank made no save for minutes

**How it showed.** On links of 4 Mbit/s, with no fault, 227 s passed without a save. The job was still `exposed` 80 s after a release.

**Cause.** On those links a whole save took about 70 s, a grow 75 s, and a drain 93 s. A save was under way for most of the gap. It gave way to the grow until 90 s of work were at risk,
and the drain then began before it had ended. A drain makes a save of its own, which counts only at its end.

**Still open.** Three minutes cannot hold a save, a drain and another save on such links. To finish the first save would make the leavers late, and a leaver that is killed takes its copies with it, so the drain goes first.
Nothing that was reported is lost by it, and a drain at risk writes the last save to disk. But a loss then takes back more than the three minutes that are promised. Kestrel's links are 6,000 times as fast.

**Test.** A round of `tests/known/test_rounds.py`, which is expected to fail when its processes race as they did. It showed on a very busy machine, and not in one repeat on a quieter one.
