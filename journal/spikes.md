# One spike in the report

In the report, a pause of 3 s among supersteps of 1 ms left nothing else to see. A logarithmic axis would hide a slowdown of a third, which is what one
looks for around a resize. So the axis ends at twice the ninetieth percentile if the highest value is over four times that, and what is cut off is capped and labelled.
The percentile counts a long superstep once, not once for each column of pixels: that pause was 15% of the chart's width.
