# A coordinator that had just woken passed for one that was gone

**How it showed.** While the ledger was away and the machine stalled now and then, `bellows suspend` said that no coordinator answered, and how to resume the job. The job was running.

**Cause.** The command went by one glance. For 0.7 s after a pause, a coordinator answers a request for its status only with "ask again", and that counted as silence.

**A wrong guess.** We took it for a timeout, and gave a second glance 3 s. That changed nothing.

**Fix.** The command asks again for up to 3 s while it is told to, and gives up only after two silences.

**Test.** `test_a_request_that_waits_in_vain_for_the_ledger_says_so`, when the machine happens to stall. With the node paused for 1.5 s in every 2.8, it failed 6 times of 6 before, and never in 6 after. No test does that, since its verdict would depend on the clock.
