# With long supersteps a drain ends in a rollback, where standing still would do

**How it showed.** Supersteps took 24 s, and four nodes of six were asked back. Their tiles could cross in a second, but they went only after 118 s, and the job went back to its last save.
So it is whenever a superstep on the nodes that stay takes about a minute or more, or when supersteps have just grown several times dearer.

**Cause.** The survivors first replay the superstep under way, and then run a whole one at the new size to check their tiles. The job stands still for a deadline only when
they have fallen far behind, and never because those supersteps are long. It also prices them by an average of up to 16, which trails a sudden change.
And nodes that are running ahead of the barrier cannot be stopped for up to four supersteps.

**Still open.** The deadline is now kept by [the last resort](a-release-needed-supersteps.md), and nothing saved is lost. But the work since the last save is done again, and the nodes go at the last moment.
There was no time to try the fix: to stand still at the next boundary whenever one more superstep would make a leaver late.
Until then, ask for fewer nodes at a time, or give such a job a longer `--release-within`.

**Test.** The tests of `OpenBugs` whose names end in `NeedsNoRollback`, which are expected to fail.
