# A leaver brought its copies back only three times

**How it showed.** In a script, written after [three like bugs](a-leaver-that-came-back-went-with-the-last-copy.md). A leaver with the last copies was taken back, and was cut off again before they were repaired. When that cut healed it exited, while the job waited for it.

**Cause.** A leaver offered its copies only once, and after a first fix three times, so that one whose link comes and goes could not keep a recovery from ever ending.

**Fix.** It offers them whenever the job is taking stock, and the bound is the job's. After the third, an offer is taken only while the recovery is waiting for absent nodes anyway, which it does once for each, for 120 s at most. No message has changed.

**Cost.** A leaver that can be heard but cannot hear is `joined` and `lost` every few seconds of that wait.

**Test.** `Exits.ALeaverBringsItsCopiesBackHoweverOftenItIsCutOff`, with four to seven cuts. `ALeaverThatCannotComeBackDoesNotKeepARecoveryWaiting` holds the bound.
