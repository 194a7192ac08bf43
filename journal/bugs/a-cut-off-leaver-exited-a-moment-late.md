# A leaver that was cut off exited a moment after its deadline

**How it showed.** Found by the check of the promises. A leaver that was cut off decided in time to go by itself, but its process ended up to 0.8 s late.

**Cause.** It stops a quarter of a second before the deadline, and then waited for a second to send its last messages.

**Fix.** One that goes unreleased does not wait for them.

**Test.** `ProcessWorld.ALeaverThatGoesAtItsDeadlineDoesNotWaitForItsLinks`.
