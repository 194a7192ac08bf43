# A leaver that had already gone was reported released

**How it showed.** The ledger was away past a deadline, and the leaver left by its own clock, with an error. When the ledger came back, the history called it `released`, and the job rolled back.

**Cause.** The last resort released every leaver that was due, without looking whether it was still there.

**Fix.** One whose connections are refused is left to be counted as lost, like any other.

**Test.** `Ladder.ALeaverThatWentByItsOwnClockIsNotReportedReleased`.
