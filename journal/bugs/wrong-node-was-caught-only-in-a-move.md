# A node that computed wrongly was never caught, unless one of its tiles moved

**How it showed.** One node of three was wrong in every cell of every superstep. Nothing resized, and the job finished with a wrong digest and no warning.

**Cause.** Two nodes computed the same tile only during a move.

**Fix.** Audits. Each owner keeps the inputs and the result's hash of one superstep of one tile, and another node computes that again: after 2 s, at gaps that double up to
ten minutes, and before the end. The last audit needs no further superstep, and catches even a node that has only just turned wrong, because that one errs as a judge.
A shadow with no commit would have needed a superstep, which nobody knows to be the last, and would have had to be kept apart from resizes everywhere.

**Test.** `Dispute.AWrongNodeIsCaughtThoughNoTileMoves`, `Dispute.ANodeThatTurnsWrongInTheLastSuperstepsIsCaught`, and
`test_a_working_node_that_computes_wrongly_stops_the_job_though_no_tile_moves`.

**Cost.** For each node and audit, one more kernel, one copy of a tile and its transfer. Audits are at least 100 supersteps apart, so that is under 1% divided by the tiles on a node.
Each node holds one more tile, and two beyond that while it judges. The end of a job waits for one transfer and one kernel. Kernels that take over a tenth of the stall budget
are audited only at the end, so that no superstep stalls. The order and the report have new fields.
Measured on three nodes, with 64 tiles and 4,000 supersteps of 1 to 3 ms, with and without the routine audits: 4% more processor time in five pairs of runs, and 11% more wall time in eight.
The machine was so busy that single pairs ranged from 21% faster to 36% slower, so neither figure can be told from zero. The end took 0.05 and 0.07 s, and 0.03 and 0.04 s before there were audits.
[Large tiles cost memory](audits-took-nodes-over-their-memory.md).
