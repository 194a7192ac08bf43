# Two tiles differed on a staggered point between two comparisons

**How it showed.** A phase that ran once, in superstep 100, left out the last staggered point of each tile. The next phase fed the unlike points into the cells, and the one after that
computed them afresh. The job finished with a wrong answer.

**Cause.** To save time, the points that two tiles share were compared only after one superstep in 64.

**Fix.** They are compared after every superstep that changes the field. Fields that it has not changed are no longer hashed.

**Test.** `Layouts.TilesThatDifferOnAStaggeredPointStopTheJob`, with a mistake in superstep 500 alone.

**Cost.** The elastic example, whose fields are staggered, took a median of 1.52 s of processor time against 1.42 s (128^3 cells, 30 steps, five runs each).
That includes the other new checks, and single runs differed by a third.
