# An inquiry found the wrong node, and the job did not name it

**How it showed.** One of three working nodes computed differently. In 3 runs of 60 on a busy machine, the job stopped in doubt, as it should, but said only that one of two nodes was faulty. No result was wrong.

**Cause.** The first difference opens an inquiry, which ends the audit before it and has each node judge the other neighbour. If the wrong node's first judge was late, the case rested on the wrong node's two differences.
A node reports one at a time, and dropped the second while the first was on its way to the record. The inquiry had that opinion all the same, but the verdict read only the record.

**Fix.** The verdict also counts the inquiry's opinions. Then 150 runs of 150 named the node.

**Test.** `Dispute.ItIsNamedThoughItsFirstJudgeIsLate`. A late judge alone did not show it: the ledger must be slow too.
