# After a deep shrink, the first newcomers waited for the last

**How it showed.** Found by an independent tester of everyday use. 14 nodes with supersteps of 18 s got 50 more, in dribs over 90 s, and one of the 14 crashed after 48 s. The links stood for 14 Gbit/s at full size, on which all the seeds need 48 s.
That and three supersteps make 110 s. On real processes the slowest newcomer waited 171 to 190 s.

**Cause.** All newcomers shared the few owners' links evenly, so none was ready much before the last. And [waves that are planned again](../regrowing.md) become one, which committed only as a whole.
With that mended, an overdue save began when a tenth of the seeds were left, and the last newcomers waited 116 to 155 s.
Behind uplinks there were two more. A wave that left newcomers for later looked outgrown, so each arrival had it planned again. And if a save had once slowed the seeds, newcomers were taken in one at a time for good.

**Fix.**

- An owner seeds a newcomer before those that joined over 5 s later, and the oldest get the shares that can be fetched side by side.
- Those that are ready, and have waited 30 s, leave later ones behind in a wave of their own.
- Once the job has doubled and its last newcomers are seeding, a save waits for twice the time that the last took, but no longer than 150 s from the first resize.
- A wave is outgrown only by nodes that its plan did not know of, and the search for an uplink's limit goes on once a save has ended.

| Longest wait (s) | Before | After |
|---|--:|--:|
| Real processes | 171 | 98 and 99 |
| The same scene in the simulator | 157 | 99 |
| With no crash | 130 | 97 |
| With no crash, skewed costs, 25 Gbit/s and uplinks of 2:1 | 274 | 122 |
| The same at 4:1 | not over after 400 s | 240 |

On real processes the mean fell from 127 s to 85.

**Cost.** There are more waves, and `resize_begin` counts again the bytes of one that is split off. Those that start early may keep too large a share, so the superstep can end at 5.4 s where it was 4.4, until the next balancing.
The save that waits ended 4 to 16 s sooner in the simulator. But if a last newcomer hangs, it begins up to 75 s later for nothing.

**What remains.** At 4:1, the first save that crosses racks takes nine tenths of the one uplink for 140 s, in the middle of the grow. It was left, since saves come first.

**Wrong guesses.** We first had the coordinator admit only as many newcomers as the owners could serve. That gave 117 s, but left links idle: 50 that came at once needed 135 s, not 112.
To split any wave made a grow of three at once 25 s longer, since a save came between. To hold the later newcomers' pulls back strictly gained under 5 s.

**Test.** `Scale.TheFirstNewcomersDoNotWaitForTheLast`, and the three after it.
