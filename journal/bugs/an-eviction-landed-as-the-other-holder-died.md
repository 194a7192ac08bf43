# A node was put out just as the other holder of its tiles died

**How it showed.** In the simulator, a firewall refused one of two nodes. The other decided to put it out, and lost power 15 ms before the ledger took that. The save was lost.
So it was if a node came back from a short cut, and its partner died before the repair had ended.

**Cause.** The last copy is judged when the decision is made, and a write that is on its way cannot be called back. A node that read that it was out dropped everything.

**Fix.** It keeps its saved copies when it joins again, until it hears of a newer save. A recovery that lacks a tile puts such a node to work, even if it has since been asked for, and finds the copy there.

**Test.** `LastCopy.ANodeThatIsPutOutJustAsItsPartnerDiesBringsTheSaveBack` and the two after it. Seed 3610207 of the regressions has a coordinator that is itself leaving.

**Cost.** Such a node holds those copies for one more save, within its `--memory`.
