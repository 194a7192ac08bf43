# A drain was planned again without its newcomer

**Found by** a developer, in a stream of reclaims.

**How it showed.** A drain was aborted because "more nodes have come", and the next plan was the same. The newcomer then took tiles from others, in a wave.

**Cause.** The abort went by the draft of the record, and the choice of newcomers by the record as written. A busy coordinator took up to 3 s to write a join.

**Fix.** Both go by the draft.

**Test.** It has none of its own.
