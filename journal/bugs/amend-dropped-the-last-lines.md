# `amend` dropped the last lines of a job that it ended

**How it showed.** Found by a test of programs. The loop tested for the end at the top of its body, and printed its results there. A suspended job was amended with an earlier end. It finished at once, and printed nothing.

**Cause.** All that the new program said at the step of the amendment was thrown away, since the history had what the old one had said there. But that may have been nothing.

**Fix.** The job notes hashes of the lines that the body has emitted since its last superstep, as it already did at its end. Only those are left out, by the same rule as for a finished job.

**Cost.** 16 bytes for each such line, in the order of the next superstep. A checkpoint of an older Bellows has no such notes, and is treated as before.

**Test.** `Amending.AJobThatIsAmendedMidwayLosesNoLineAndRepeatsNone`.
