# In a few fresh seeds a resize stalls, or the job waits twice for nodes that are gone

**How it showed.** In fresh seeds of the simulator, with channels, open orders and skewing. No answer was wrong, and no save was lost.

| Seeds | What happens |
|---|---|
| 5910005087 | A superstep stalls for 2.05 s, as the coordinator and a second node are asked back during a drain. It may be [the handover](a-handover-on-full-links-stalls.md) |
| 5910005191, 5910005656 | With faulty newcomers, a superstep stalls for 3.4 and 3.7 s while one tile is being moved. In the first, the shadow's load leaps from 0.1 to 3.7 s in that superstep. Neither was traced further |
| 3515, 5607 | Likewise, for 2.6 and 2.3 s, in the superstep in which a move to a newcomer is committed. In the second, one node owns every tile |
| 5910017720 | Likewise for 3.0 s, while four tiles are moved between two nodes |
| 5910017837 | A newcomer keeps copies and owns no tile. A kernel hangs there, and after 90 s the node is set aside, which costs a rollback. It is the same without channels |
| 5910006281, 5910006367 | Every node with tiles is lost. A newcomer coordinates and waits 120 s for them, but is asked back, and leaves before the wait is over. Its successor begins the wait again, so the job stands for over 200 s before it goes back to its checkpoint |
| 724, with `--members` | Both owners are lost just after the first save, and the job waits for their copies. Three leavers that own no tile are kept until their deadline, and leave unreleased. No sum is under way |
| 297 | A firewall refuses the coordinator as the job starts. It counts all the others as lost, [as it does one](a-refused-node-is-lost-at-once.md) |
| 45, with `--no-channels --deep-drains --last-copy` | A superstep stalls for 4.4 s. It was not traced |

**Cause.** None seems to lie in the channels or the open orders. The first three tell the very same story with `--no-channels`, and in the last three the job is not computing when things go wrong. 3515, 5607 and 5910017720 tell other stories without channels, but stall in a resize, where their faces go as messages.
The wait is a coordinator's own, and the record does not say when it began. [A leaver that is due](one-save-was-waited-for-twice.md) shortens it only while that leaver is there.

Two more were seen last, and are not listed as known failures. In 5910027329 a superstep stalls for 5.3 s for a deadline that did not need it, also without channels.
In 5910027888, with `--skewing`, one stalls for 2.7 s in a long stretch. That may well belong to skewing, and was not traced.

**Still open.** To mend the waits, the record would have to carry their beginning, and a successor would have to trust that its predecessor could have heard the missing nodes.

**Test.** The seeds in `tests/sim/known-failures.txt`. 724, 3515, 5607 and 5910017720 pass since [the early cut](../the-early-cut.md) changed their stories, which mends nothing. So do 297 and 5910006281, since newcomers [leave the ledger alone](newcomers-crowd-the-ledger.md).

Seed 5910006367 has told another story since open orders began to wait for the disk, and is among the regressions. Its cause was not mended.
