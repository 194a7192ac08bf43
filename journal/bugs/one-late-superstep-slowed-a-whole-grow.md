# One late superstep slowed a whole grow

**How it showed.** Found in the run on separate machines. On 256 machines, 200 newcomers joined 56 nodes whose supersteps took 25 s. For a minute the owners' links were half idle, all alike, while over 100 newcomers waited for seeds.
The traces showed exactly two seeds on their way from each owner for 57 to 75% of the time, where twelve are allowed. Each took 0.5 s or more, and needed the wire for 0.15 s.

**Cause.** A superstep that is 0.17 s longer than planned [slows a grow's seeds to two at once](seeds-starved-the-halos-behind-a-short-queue.md), in case they are starving the halos. That lasted until no resize was under way.
Supersteps of 25 s differ by seconds, so one is soon that late, and every node sees it. In a stream of newcomers there is always a resize.

The traces do not say which rule slowed the seeds. We ruled out the one for the kernels' time, since those nodes had a core to spare. That was wrong: see the end.

**Fix.** If supersteps take over 10 s, the seeds are slowed, and then stopped, only while one is overdue. Their halos have most of a superstep to arrive in. Shorter supersteps, and the slowing for the kernels' sake, are as before.

**Test.** `LongStepGrow.OneOverdueSuperstepDoesNotSlowTheSeedsForGood`. Its grow takes 22 s, and without the fix 37 to 53 s.

**Cost.** Behind a short queue, each long superstep of a grow may now be late, and not only the first.

**It did not fill the links.** In a second run on 256 machines, with this fix, the three supersteps after the rollback carried 3.2, 3.6 and 2.9 GB of seeds, against 3.3, 3.8 and 2.6. Its owners had up to twelve seeds on their way for some 10 s after the rollback, and then two for good. Only the slowing for the kernels' sake can do that now: a node that has lost 0.3 s in one superstep stays slow for the whole grow, and in 25 s that is about 1%.
That rule is unchanged. It should go by how fast time is being lost. To lift it may not be enough, since the links were only 55 to 67% in use in those first seconds.

The simulated regrow did not change, since two seeds fill a simulated link unless its round trip is long. Paced processes on one machine waited 67 s against 70, in one run each.
