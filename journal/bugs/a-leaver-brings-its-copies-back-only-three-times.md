# A leaver brings its copies back only three times

**How it showed.** In a script, written after [three like bugs](a-leaver-that-came-back-went-with-the-last-copy.md). A leaver with the last copies was taken back, and was cut off again before they were repaired. When that cut healed it exited, while the job waited for it.

**Cause.** A leaver offered its copies only once, so that one whose link comes and goes could not keep a recovery from ever ending.

**Fix.** It offers them up to three times.

**Still open.** A fourth cut, each before the repair or a checkpoint has ended, still costs the save. Left to try: have the job tell the leaver whether it still awaits it, which changes `Dismissal`, and bound the job's tries instead.

**Test.** `Exits.ALeaverThatIsCutOffAgainBringsItsCopiesBackAgain`. `ExitsExpectedToFail.ALeaverBringsItsCopiesBackHoweverOftenItIsCutOff` is expected to fail.
