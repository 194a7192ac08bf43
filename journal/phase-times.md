# The time of each phase

**Problem:** the first question of every port was how long each phase takes, and only a trace could tell.
**Choice:** the coordinator adds up each phase's supersteps, their time and the nodes' mean time in kernels. The totals ride in the order and in each checkpoint's manifest.
**Stands.** An order grows by about 18 bytes for each phase.

| Where to keep the totals | Verdict |
|---|---|
| In each `step` event | `status` would have to read the whole history, and abridged events would lose them |
| In the cursor | They would roll back with the state, and always add up to `step`. But an order carries up to seven cursors, and shadows get them too |
| Once in the order | Kept. A successor has them, and so do every node's metrics. Replays are counted, which is where the time did go |

Short supersteps run several at a time, and their tally had only the mean of their kernels' time. Each now has its own, or a cheap phase would be given
its neighbours' computing. A superstep counts from the end of the one before, so a hold between the two shows as waiting.

A node's memory goes in its report, at most every 5 s and only after a change of 3%.

The extra bytes gave every simulated seed another story, and one of 10,000 then showed an older bug. A node that was counted as lost kept its speed test,
whose samples had been dropped. Taken back 43 s later, it called its own link sick. The test now ends with the loss.

In the report, a pause of 3 s among supersteps of 1 ms left nothing else to see. A logarithmic axis would hide a slowdown of a third, which is what one
looks for around a resize. So the axis ends at twice the ninetieth percentile if the highest value is over four times that, and what is cut off is capped and labelled.
The percentile counts a long superstep once, not once for each column of pixels: that pause was 15% of the chart's width.
