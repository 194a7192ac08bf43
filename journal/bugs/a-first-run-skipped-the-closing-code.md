# Without a final status, the first `run` skipped the closing code

**How it showed.** Found by an independent tester of the latest fixes. The code after `run()` had been cut off, and `final-status` was lost. The advised `bellows run` failed with the same advice, and only a second worked.

**Cause.** It looked for closing code that was owed before it had restored the status from the history.

**Fix.** It also looks once the status is restored.

**Test.** `test_closing_code_is_run_again_without_a_final_status`, seen to fail without the fix.
