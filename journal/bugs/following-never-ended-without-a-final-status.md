# `events --follow` never ended without a final status

**How it showed.** Found by an independent tester of the latest fixes. A finished job had lost `final-status`. `status` said that it had finished, but `events --follow` waited for good.

**Cause.** It knew of no other sign of an end.

**Fix.** When it starts, it also asks whether the history closes with the job's end while nothing runs.

**Test.** `test_following_ends_without_a_final_status`, seen to fail without the fix.
