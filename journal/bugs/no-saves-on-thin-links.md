# On thin links, a job that grew and shrank made no save for minutes

**How it showed.** On links of 4 Mbit/s, with no fault, 227 s passed without a save. The job was still `exposed` 80 s after a release.

**Cause.** On those links a whole save took about 70 s, and a drain 93 s. A drain displaces the save under way, and makes one of its own, which counts only at its end.
Grows are not to blame: in 24 scripted scenes on such links, every gap of over two minutes had a drain in it, and every grow ended.

**Still open,** and it costs only time: no reported save is lost. Saves are now [spaced so as to leave room for a drain](a-drain-put-more-than-three-minutes-at-risk.md), which keeps the three minutes while a save takes up to about 30 s and no more than half of the nodes go.
At the rates above no order of work can keep them. Even with one save after another, 70 s are at risk when a save begins. Let a node be asked back 40 s into it.
To finish the save and then drain takes 30 + 93 s, and the leaver is late, and is killed with its copies. To drain first puts 70 + 40 + 93 s at risk.
Nor does it help to finish the save and then move it to the three that stay. Their next save takes 93 s, and cannot begin before the seeds have crossed, so over 70 + 23 + 93 s are at risk.
So the drain goes first. Nothing that was reported is lost by it, and a drain at risk writes the last save to disk. Kestrel's links are 6,000 times as fast.

**Test.** `Budget.NorOnLinksWhereADrainNeedsAllItsTime`, and a round of `tests/known/test_rounds.py`. Both are expected to fail.
