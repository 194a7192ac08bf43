# With `--release-within 3`, a drain was given up after 0.7 s

**How it showed.** A leaver with a notice of 3 s was released by the last resort, and the job rolled back, though its drain would have ended in time.

**Cause.** The last resort began 2 s before the deadline, however short the notice.

**Fix.** That margin is now at most a quarter of the notice.

**Test.** `Ladder.AShortNoticeIsNotSpentOnMargins`.
