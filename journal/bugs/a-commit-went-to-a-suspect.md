# Tiles were committed to a newcomer that was already suspected dead

**How it showed.** A newcomer died while the ledger was away. When the ledger came back, its tiles were committed to it, a tenth of a second before it was counted as lost. That cost a rollback.

**Cause.** Its last report said that it was ready, and was still recent. That its connections had broken since was known only to the part of the coordinator that looks for failures.

**Fix.** Nothing is committed to a newcomer that is under suspicion, until it has answered.

**Test.** `Releases.NothingIsCommittedToANewcomerThatIsSuspected`.
